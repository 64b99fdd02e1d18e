package obligo.monitor.obligation;

import java.util.List;
import java.util.Map;

/** What answers the obligations of a session: a node's settler, or a hub's router. */
public interface ObligationHandler {
  /** Takes the obligations of one message. Later watermarks may cover them. */
  void admit(List<IncomingObligation> obligations, long message);

  /** How far the obligations of the first so many messages have been answered. */
  Watermarks watermarks(long messages);

  /** The gaps of each node that has any. The map is replaced whenever they change. */
  Map<Integer, Gaps> gaps();

  /** How crowded its keys are, so that the asker can choose the length of its fingerprints. */
  KeyDensity density();

  /** Only a router serves any. The object is replaced whenever they change. */
  default ServedIndexes served() {
    return ServedIndexes.NONE;
  }

  /** Begins a feed. Only a node has any. */
  Feed open(Feed.Terms terms);

  /**
   * Begins a feed that {@linkplain Feed.Terms#comesInSlices comes in slices}.
   *
   * @param onSlice has a message sent. All the feeds of one session must have the same
   */
  default Feed openInSlices(Feed.Terms terms, Runnable onSlice) {
    return open(terms);
  }

  void close(Feed feed);
}
