package obligo.sources.settings;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * What a setting takes for granted, and no process can check. Where that fails, a verdict can be
 * false. Exact writers need none of these.
 */
public enum Assumption {
  LATENESS(
      "\"lateness\"",
      "no record is later than that, or is lost on its way with no sign",
      source -> !source.isExact() && !source.isByArrival()),
  ANY_WRITERS(
      "\"writers\": \"any\"",
      "no writer is cut off before the node knows it, and the nodes' clocks are right at first",
      Source::isByClock),
  FORGETTING(
      "\"forget_after\"",
      "a writer that is silent for that long has stopped, and is not cut off",
      source -> source.timing().forgetAfterMs() < Long.MAX_VALUE),
  KAFKA(
      "\"from\": \"kafka\"",
      "producers drop nothing in an outage within \"max_outage\", and Kafka loses nothing before it is read",
      Source::isOfATopic),
  PAUSES(
      "\"ticks\": false",
      "no producer drops records while a partition pauses, unless the brokers have failed",
      source ->
          source.isOfATopic()
              && !source.takesSilenceForIdleness()
              && source.requireKafka().ticks() == Source.Ticks.NONE),
  IDLE_CUT(
      "\"idle\": \"cut\"",
      "no producer is cut off from the brokers, and the nodes' clocks are right at first",
      source -> source.isOfATopic() && source.takesSilenceForIdleness()),
  ARRIVAL(
      "\"time\": \"arrival\"",
      "nothing holds a post up for over a second, unless the node sees a fault",
      Source::isByArrival);

  private final String setting;
  private final String text;

  @SuppressWarnings("ImmutableEnumChecker") // It is a pure function.
  private final Predicate<Source> isNeededBy;

  Assumption(String setting, String text, Predicate<Source> isNeededBy) {
    this.setting = setting;
    this.text = text;
    this.isNeededBy = isNeededBy;
  }

  public static List<Assumption> of(Source source) {
    return Arrays.stream(values()).filter(it -> it.isNeededBy.test(source)).toList();
  }

  /** A heading and a line for each that these nodes or groups need, or nothing. */
  public static String describe(SequencedMap<String, List<Assumption>> byPlace) {
    var out = new StringBuilder();
    for (Assumption each : values()) {
      List<String> places =
          byPlace.entrySet().stream()
              .filter(it -> it.getValue().contains(each))
              .map(Map.Entry::getKey)
              .toList();
      if (!places.isEmpty()) {
        out.append("  ").append(each.describeAt(places)).append('\n');
      }
    }
    return out.isEmpty() ? "" : "Verdicts rest on what these settings assume:\n" + out;
  }

  private String describeAt(List<String> places) {
    int shown = Math.min(places.size(), 3);
    return "%s at %s%s: %s"
        .formatted(
            setting,
            String.join(", ", places.subList(0, shown)),
            shown < places.size() ? " and " + (places.size() - shown) + " more" : "",
            text);
  }
}
