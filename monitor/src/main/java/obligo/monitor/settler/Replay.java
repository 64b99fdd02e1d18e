package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import obligo.model.Batch;

/**
 * One pass through the journal, for the keys of states that some watches may have. Their past did
 * not fit in memory, so whenever it outgrows its room here, half the keys are left to a later pass.
 */
final class Replay {
  private final long mostBytes;
  private final List<Watch> leftOut = new ArrayList<>();
  private List<Watch> watches;
  private States states;

  // Its watches ask about these epochs between them.
  private long first;
  private long last;

  private long next;
  private long bytesWhenPruned;

  Replay(StateSnapshot from, List<Watch> watches, long mostBytes) {
    this.mostBytes = mostBytes;
    this.watches = watches;
    next = from.next();
    states = from.onlyKeys(keysOf(watches));
    findEpochs();
  }

  /** Its states have taken all epochs before this one. */
  long next() {
    return next;
  }

  /** Whether it has taken all that it needs of the epochs before {@code end}. */
  boolean isDone(long end) {
    return next > Math.min(last, end - 1);
  }

  void follow(Batch epoch) {
    states.follow(epoch);
    next = epoch.through() + 1;
    if (states.bytes() > bytesWhenPruned + bytesWhenPruned / 4) {
      states.forgetBefore(Math.min(first, next - 1));
      while (states.bytes() > mostBytes && leaveOutHalf()) {
        states = states.onlyKeys(keysOf(watches));
        findEpochs();
      }
      bytesWhenPruned = states.bytes();
    }
  }

  /** Hands back all its watches, and last those that were left out. Returns how many. */
  int finish(long end, Consumer<Watch> resume) {
    watches.forEach(each -> each.setReplayed(states, Math.min(next, end)));
    watches.forEach(resume);
    leftOut.forEach(resume);
    return watches.size() + leftOut.size();
  }

  /** Keeps the keys that were asked about first. False if there is only one. */
  private boolean leaveOutHalf() {
    long[] keys = watches.stream().mapToLong(each -> each.asked.keyHigh()).distinct().toArray();
    if (keys.length < 2) {
      return false;
    }
    LongSet keptKeys = new LongOpenHashSet(keys, 0, keys.length / 2);
    List<Watch> kept = new ArrayList<>();
    List<Watch> others = new ArrayList<>();
    watches.forEach(each -> (keptKeys.contains(each.asked.keyHigh()) ? kept : others).add(each));
    leftOut.addAll(0, others);
    watches = kept;
    return true;
  }

  private void findEpochs() {
    first = FOREVER;
    last = 0;
    for (Watch each : watches) {
      first = Math.min(first, each.asked.from());
      last = Math.max(last, each.asked.last());
    }
  }

  private static LongPredicate keysOf(List<Watch> watches) {
    Int2ObjectMap<LongSet> byBitsDropped = new Int2ObjectArrayMap<>();
    for (Watch each : watches) {
      int dropped = Math.max(0, Long.SIZE - each.asked.keyBits());
      byBitsDropped
          .computeIfAbsent(dropped, _ -> new LongOpenHashSet())
          .add(each.asked.keyHigh() >>> dropped);
    }
    return high -> fitsAny(byBitsDropped, high);
  }

  private static boolean fitsAny(Int2ObjectMap<LongSet> byBitsDropped, long high) {
    for (var each : byBitsDropped.int2ObjectEntrySet()) {
      if (each.getValue().contains(high >>> each.getIntKey())) {
        return true;
      }
    }
    return false;
  }
}
