package obligo.engine.owner;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Counts open instances by their rules. Millions may be open just when a monitor is short of time,
 * so it looks at a bounded sample. The total is exact, and no verdict rests on the parts.
 */
public final class Census {
  /** Takes so many instances of one of a holder's rules, and the heap that they take. */
  public interface Tally {
    void add(InstanceHolder holder, int rule, long instances, long bytes);
  }

  /** To look at so many takes about a millisecond. */
  private static final int SAMPLE = 1 << 12;

  private static final int LEAST_OF_A_HOLDER = 8;

  private Census() {}

  public static void take(
      List<InstanceHolder> holders, ToLongFunction<InstanceHolder> bytesOf, Tally tally) {
    long stride = 1 + holders.stream().mapToLong(InstanceHolder::open).sum() / SAMPLE;
    for (InstanceHolder holder : holders) {
      take(
          holder,
          Math.clamp(holder.open() / LEAST_OF_A_HOLDER, 1, (int) stride),
          bytesOf.applyAsLong(holder),
          tally);
    }
  }

  /** Its heap is shared out by the matches that its instances read. */
  private static void take(InstanceHolder holder, int stride, long bytes, Tally tally) {
    var rules = new IntArrayList();
    var weights = new IntArrayList();
    InstanceHolder.Visitor sampler =
        (rule, matches) -> {
          rules.add(rule);
          weights.add(1 + matches);
        };
    // An even stride could keep meeting the same one of an event's rules.
    for (int first = 0; first < holder.size(); first += stride) {
      int instance = first + Math.floorMod(HashCommon.mix(first + holder.open()), stride);
      if (instance < holder.size()) {
        holder.visitIfOpen(instance, sampler);
      }
    }
    if (rules.isEmpty()) {
      holder.forEachOpen(sampler);
    }
    double bytesAWeight = (double) bytes / (double) weights.intStream().asLongStream().sum();
    long counted = 0;
    for (int at = 0; at < rules.size(); at++) {
      long upToIt = (at + 1L) * holder.open() / rules.size();
      tally.add(
          holder, rules.getInt(at), upToIt - counted, (long) (weights.getInt(at) * bytesAWeight));
      counted = upToIt;
    }
  }
}
