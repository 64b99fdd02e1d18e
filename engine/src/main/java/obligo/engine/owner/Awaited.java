package obligo.engine.owner;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.protocol.Coverage;

/**
 * An obligation whose answers an instance still lacks.
 *
 * @param participant who was asked
 * @param from the first epoch that the instance reads of it
 * @param to the last one
 */
public record Awaited(int participant, AskedBatch batch, int row, long from, long to) {
  /** The last epoch of any of these windows, or -1. */
  public static long lastEpoch(List<Awaited> all) {
    return all.stream().mapToLong(Awaited::to).max().orElse(-1);
  }

  /** The first epoch of its window that some node has yet to answer for. */
  public long firstUnanswered() {
    return Math.max(from, batch.answeredThrough(row) + 1);
  }

  /** The nodes that have not answered for the whole window. It takes no time to find or compare. */
  public Nodes nodes() {
    if (batch.through() < to) {
      return new WholePlace(participant, batch.obligations().nodesOf(row));
    }
    Coverage.Late[] late = batch.lateAt(row);
    // It equals none of them, so the search ends at the first that has answered.
    int count =
        ~Arrays.binarySearch(
            late, new Coverage.Late(0, to), (each, end) -> each.through() < end.through() ? -1 : 1);
    return new Latest(participant, late, count);
  }

  /**
   * Some nodes that one participant answers for. Those of two batches may differ and be the same.
   */
  public sealed interface Nodes {
    int participant();

    IntStream stream();
  }

  @SuppressWarnings("ArrayRecordComponent") // They are meant to be compared by identity.
  private record WholePlace(int participant, int[] place) implements Nodes {
    @Override
    public IntStream stream() {
      return IntStream.of(place);
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Likewise.
  private record Latest(int participant, Coverage.Late[] late, int count) implements Nodes {
    @Override
    public IntStream stream() {
      return Stream.of(late).limit(count).mapToInt(Coverage.Late::node);
    }
  }
}
