package obligo.engine.explain;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one node's journal says to the obligations of one instance.
 *
 * @param firstKept the oldest epoch that the journal retains
 * @param through the watermark of this answer
 * @param rest why it goes no further
 * @param matches in the order of their epochs, for each query
 */
public record JournalAnswer(
    long firstKept, long through, Rest rest, List<Span> gaps, List<Match> matches) {

  /** What lies after the watermark. */
  public enum Rest {
    /** Saved epochs that were not asked about. */
    NOT_ASKED,
    /** Epochs that would have taken too long to read, or too much room to tell. */
    NOT_READ,
    NOT_SAVED,
    CLOSED
  }

  /** Epochs, with both ends included. */
  public record Span(long from, long to) {}

  /**
   * How many events match a query in one epoch, or a state's value from that epoch on.
   *
   * @param index of the first of those events
   * @param event that event, with long texts cut; given only for a node's first few matches
   * @param fields those that were asked for, if the lookup wants each event by itself
   */
  public record Match(
      long epoch,
      int query,
      int amount,
      @Nullable Integer index,
      @Nullable Map<String, Object> event,
      @Nullable Map<String, String> fields) {}
}
