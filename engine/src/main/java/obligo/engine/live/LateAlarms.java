package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.protocol.Coverage;

/**
 * The alarms of a batch for epochs that some of its nodes have passed and others have not. Each
 * rings only when a node of its own place moves between its epoch and the end of its window. Or
 * every answer of the nodes that are on time would wake all that wait for a late one.
 */
final class LateAlarms {
  private static final int OFFSET = 0;
  private static final int LINK = 1;
  private static final int STAMP = 2;
  private static final int WIDTH = 3;

  /** Stands for all the nodes that were not late. */
  private static final int THE_OTHERS = -1;

  /** A node has answered for the epochs after one, and through another. */
  private record Advance(int node, long after, long through) {
    boolean overlaps(long first, long last) {
      return after < through && after < last && through >= first;
    }
  }

  private final SlabBatch batch;
  private final IntArrayList alarms = new IntArrayList();
  private Coverage heard;

  /** No alarm rings for an epoch outside these. */
  private long first = Long.MAX_VALUE;

  private long last = -1;

  LateAlarms(SlabBatch batch) {
    this.batch = batch;
    heard = batch.coverage();
  }

  void set(long epoch, int link, int stamp) {
    int offset = batch.slab.offsetOf(epoch);
    alarms.add(offset);
    alarms.add(link);
    alarms.add(stamp);
    first = Math.min(first, batch.slab.epochAt(offset));
    last = Math.max(last, batch.slab.lastRead(link));
  }

  /** Wakes those that the answers since the last call may concern. True if no alarm is left. */
  boolean ring() {
    List<Advance> advances = advancesTo(batch.coverage());
    advances.removeIf(each -> !each.overlaps(first, last));
    if (advances.isEmpty()) {
      return false;
    }
    Slab slab = batch.slab;
    int[] all = alarms.elements();
    int kept = 0;
    for (int at = 0; at < alarms.size(); at += WIDTH) {
      int instance = slab.instanceOf(all[at + LINK]);
      if (!slab.isOpen(instance) || !slab.hasStamp(instance, all[at + STAMP])) {
        continue;
      }
      if (concerns(advances, slab.epochAt(all[at + OFFSET]), all[at + LINK])) {
        slab.wake(instance);
      } else {
        System.arraycopy(all, at, all, kept, WIDTH);
        kept += WIDTH;
      }
    }
    alarms.size(kept);
    return kept == 0;
  }

  private List<Advance> advancesTo(Coverage now) {
    List<Advance> advances = new ArrayList<>();
    advances.add(new Advance(THE_OTHERS, heard.through(), now.through()));
    now.forEachFormerlyLate(
        heard.late(),
        (was, reached) -> advances.add(new Advance(was.node(), was.through(), reached)));
    heard = now;
    return advances;
  }

  private boolean concerns(List<Advance> advances, long epoch, int link) {
    long end = batch.slab.lastRead(link);
    int[] place = batch.obligations().nodesOf(batch.slab.obligationOf(link));
    for (Advance each : advances) {
      if (each.overlaps(epoch, end)
          && (each.node == THE_OTHERS || Arrays.binarySearch(place, each.node) >= 0)) {
        return true;
      }
    }
    return false;
  }
}
