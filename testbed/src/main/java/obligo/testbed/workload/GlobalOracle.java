package obligo.testbed.workload;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import obligo.model.VerdictSink;

/** Judges the rules of {@code on epoch}, from the promotions and demotions alone. */
public final class GlobalOracle {
  private final List<Policy> policies;
  private final long epochs;

  /** For each shard, how many nodes are primary from the end of each epoch with news. */
  private final List<NavigableMap<Long, Integer>> primaries;

  GlobalOracle(List<Policy> policies, List<Entry> handovers, int shards, long epochs) {
    this.policies = policies;
    this.epochs = epochs;
    primaries =
        Stream.<NavigableMap<Long, Integer>>generate(() -> new TreeMap<>(Map.of(0L, 0)))
            .limit(shards)
            .toList();
    List<BitSet> holders = Stream.generate(BitSet::new).limit(shards).toList();
    for (Entry entry : handovers) {
      int shard = Events.shard(entry.event());
      holders.get(shard).set(entry.node(), entry.event().type() == Events.PROMOTED);
      primaries.get(shard).put(entry.epoch(), holders.get(shard).cardinality());
    }
  }

  /** Takes epochs in any order. */
  public void judge(long epoch, Judgements judgements) {
    for (int rule = 0; rule < policies.size(); rule++) {
      Policy policy = policies.get(rule);
      if (policy.family().trigger == Family.EVERY_EPOCH) {
        Outcome outcome = outcome(policy, epoch);
        judgements.accept(
            rule,
            VerdictSink.NONE,
            outcome.verdictWhenClosedAfter(epochs),
            outcome.decidable(),
            Judgements.REGIONS,
            policy.family() == Family.ONE_PRIMARY_ANYWHERE
                ? Judgements.SETTLEMENT
                : Judgements.NOBODY);
      }
    }
  }

  private Outcome outcome(Policy policy, long epoch) {
    int shard = policy.second();
    if (policy.family() != Family.SOME_PRIMARY) {
      return new Outcome(primariesAt(shard, epoch) <= 1, epoch);
    }
    long deadline = epoch + policy.epochs();
    for (long later = epoch; later <= deadline; later++) {
      if (primariesAt(shard, later) > 0) {
        return new Outcome(true, later);
      }
    }
    return new Outcome(false, deadline);
  }

  private int primariesAt(int shard, long epoch) {
    return Objects.requireNonNull(primaries.get(shard).floorEntry(epoch)).getValue();
  }
}
