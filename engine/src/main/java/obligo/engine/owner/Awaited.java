package obligo.engine.owner;

import java.util.List;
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

  /** Each node that has not answered for the whole window, with its own epoch. */
  public List<Coverage.Late> behind() {
    return batch.coverage().behind(batch.obligations().nodesOf(row), to);
  }
}
