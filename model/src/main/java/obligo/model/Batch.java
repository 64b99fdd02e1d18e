package obligo.model;

import java.util.List;

/**
 * Consecutive events of one node in one epoch.
 *
 * @param through the last epoch that this batch ends; {@code epoch} unless empty ones follow
 * @param lateEvents how many of its first events may have happened before its epoch. Only a source
 *     has any, and its batches hold whole epochs
 */
public record Batch(
    long epoch,
    int offset,
    List<Event> events,
    End end,
    long through,
    boolean restate,
    boolean close,
    int lateEvents) {
  /** What a node says of a batch for an epoch that it no longer keeps. */
  public static final String EXPIRED = "older than the journal's retention";

  /** What a batch says of its epoch. */
  public enum End {
    SEAL,
    MORE,
    GAP
  }

  /** One whose events all happened in its epoch. */
  public Batch(
      long epoch,
      int offset,
      List<Event> events,
      End end,
      long through,
      boolean restate,
      boolean close) {
    this(epoch, offset, events, end, through, restate, close, 0);
  }

  /** A whole, complete epoch. */
  public static Batch sealed(long epoch, List<Event> events) {
    return new Batch(epoch, 0, events, End.SEAL, epoch, false, false);
  }

  /** Closes a node where it stands, without ending another epoch. */
  public static Batch closing(Position at) {
    return new Batch(at.epoch(), at.offset(), List.of(), End.MORE, at.epoch(), false, true);
  }

  public Position start() {
    return new Position(epoch, offset);
  }

  /** Where the batch after this one begins. */
  public Position next() {
    return end == End.MORE
        ? new Position(epoch, offset + events.size())
        : new Position(through + 1, 0);
  }
}
