package obligo.engine.catchup;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;
import obligo.protocol.Coverage;

/** Values that wait for any node of a place to answer through their epochs. */
final class Alarms {
  private final Long2ObjectSortedMap<LongArrayList> byEpoch = new Long2ObjectAVLTreeMap<>();

  void set(long epoch, long value) {
    byEpoch.computeIfAbsent(epoch, _ -> new LongArrayList(2)).add(value);
  }

  /** Takes out the values whose epochs some node has reached between these two coverages. */
  void ring(Coverage before, Coverage now, LongConsumer taker) {
    ring(before.through(), now.through(), taker);
    now.forEachFormerlyLate(before.late(), (was, reached) -> ring(was.through(), reached, taker));
  }

  private void ring(long after, long through, LongConsumer taker) {
    if (after < through && !byEpoch.isEmpty() && byEpoch.firstLongKey() <= through) {
      Long2ObjectSortedMap<LongArrayList> due = byEpoch.subMap(after + 1, through + 1);
      due.values().forEach(values -> values.forEach(taker));
      due.clear();
    }
  }
}
