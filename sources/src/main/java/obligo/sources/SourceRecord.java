package obligo.sources;

import obligo.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * What a source has read of one record.
 *
 * @param timeNs since 1970, or {@link #NO_TIME}
 * @param event as a journal holds it. Null if its type is not declared, so that it is passed over
 * @param changesState whether it turns a state on or off
 * @param restates whether its epoch begins with every state off
 * @param node the node that it names, or {@link #NO_NODE}
 */
public record SourceRecord(
    long timeNs,
    String type,
    @Nullable Event event,
    @Nullable Id id,
    boolean changesState,
    boolean restates,
    int node) {
  public static final long NO_TIME = 0;
  public static final int NO_NODE = -1;

  /** A digest of a record's id and its event, of 96 bits. Equal digests are taken for a repeat. */
  public record Id(long high, int low) {}

  /** One that is passed over, whatever is declared later. */
  static SourceRecord nothingAt(long timeNs) {
    return new SourceRecord(timeNs, "", null, null, false, false, NO_NODE);
  }

  public long timeMs() {
    return Timestamps.toMs(timeNs);
  }

  /** Whether it makes any difference to its epoch. */
  boolean matters() {
    return event != null || restates;
  }

  SourceRecord at(long otherTimeNs) {
    return new SourceRecord(otherTimeNs, type, event, id, changesState, restates, node);
  }
}
