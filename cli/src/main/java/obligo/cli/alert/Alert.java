package obligo.cli.alert;

import java.util.Map;

/**
 * What Alertmanager is told. It knows an alert by its labels, so sending one again is harmless.
 *
 * @param endsMs when it counts as resolved, unless it is sent again with a later end
 */
record Alert(
    Map<String, String> labels, Map<String, String> annotations, long startsMs, long endsMs) {

  Alert endingAt(long atMs) {
    return new Alert(labels, annotations, startsMs, atMs);
  }
}
