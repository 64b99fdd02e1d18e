package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.Consumer;
import obligo.protocol.Gap;

/** The gaps of several nodes. Those of one node that touch are joined. */
final class GapSet {
  private final Int2ObjectMap<EpochRanges> byNode = new Int2ObjectLinkedOpenHashMap<>(2);
  private long lastEpoch = -1;

  /** Adds a gap, and gives the parts of it that are new. */
  void add(Gap gap, Consumer<Gap> fresh) {
    lastEpoch = Math.max(lastEpoch, gap.to());
    byNode
        .computeIfAbsent(gap.node(), _ -> new EpochRanges())
        .add(gap.from(), gap.to(), (from, to) -> fresh.accept(new Gap(gap.node(), from, to)));
  }

  /** No gap has a later one. */
  long lastEpoch() {
    return lastEpoch;
  }

  void forEach(Consumer<Gap> visitor) {
    for (var own : byNode.int2ObjectEntrySet()) {
      int node = own.getIntKey();
      own.getValue().forEach((from, to) -> visitor.accept(new Gap(node, from, to)));
    }
  }

  void forgetBefore(long epoch) {
    byNode.values().forEach(own -> own.forgetBefore(epoch));
    byNode.values().removeIf(EpochRanges::isEmpty);
  }
}
