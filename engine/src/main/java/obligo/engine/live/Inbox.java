package obligo.engine.live;

import java.util.ArrayList;
import java.util.List;
import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.InstanceState;
import obligo.model.Prefetch;
import obligo.protocol.Matches;

/**
 * The matches and alarms that have come for all of a node's slabs, and have not reached their
 * instances yet. The way from a match to its outlook has five steps, and each is likely to miss the
 * processor's cache. Taking one step for many matches at a time lets those misses overlap.
 *
 * <p>Coverage does not wait here. So it is an error to judge an instance unless this is empty.
 */
final class Inbox {
  /** Room for more matches than this is given back after use. */
  private static final int KEPT_ROOM = 1 << 15;

  private final InstanceRoom room;
  private final CatchUp catchUp;
  private List<SlabBatch> batches = new ArrayList<>();
  private final List<SlabBatch> ringing = new ArrayList<>();
  private final int[] found = new int[Prefetch.BUNCH];
  private Matches matches = new Matches();

  /** Whether the last match woke all its readers for the evaluator, so the next need not. */
  private boolean areAllWoken;

  Inbox(InstanceRoom room, CatchUp catchUp) {
    this.room = room;
    this.catchUp = catchUp;
  }

  void add(SlabBatch batch, Matches news) {
    for (int i = 0; i < news.size(); i++) {
      batches.add(batch);
      matches.add(news.obligation(i), news.node(i), news.epoch(i), news.value(i), news.report(i));
    }
  }

  void addRinging(SlabBatch batch) {
    ringing.add(batch);
  }

  boolean isEmpty() {
    return batches.isEmpty() && ringing.isEmpty();
  }

  /** Moves on the outlooks of the instances that have news, and wakes those instances. */
  void open() {
    areAllWoken = false;
    for (int from = 0; from < batches.size(); from += Prefetch.BUNCH) {
      int count = Math.min(Prefetch.BUNCH, batches.size() - from);
      prefetch(from, count);
      for (int at = from; at < from + count; at++) {
        SlabBatch batch = batches.get(at);
        if (matches.isDeclined(at)) {
          handOnReaders(batch, matches.obligation(at));
        } else if (!areAllWoken || batch != batches.get(at - 1) || !isOfTheRowBefore(at)) {
          tellReaders(batch, at);
        } else {
          // Or a hot key would cost its readers times its matches, before any rule is charged.
          keep(batch, at);
        }
      }
    }
    if (batches.size() > KEPT_ROOM) {
      batches = new ArrayList<>();
      matches = new Matches();
    }
    batches.clear();
    matches.clear();
    long sum = 0;
    for (int i = 0; i < ringing.size(); i++) {
      sum += ringing.get(i).prefetch();
    }
    Prefetch.keep(sum);
    ringing.forEach(SlabBatch::ring);
    ringing.clear();
  }

  private void handOnReaders(SlabBatch batch, int row) {
    Slab slab = batch.slab;
    for (int link = batch.newestReader(row); link != Slab.NONE; link = slab.earlierReader(link)) {
      int instance = slab.instanceOf(link);
      if (slab.isOpen(instance)) {
        catchUp.take(slab.instance(instance));
        slab.leave(instance, InstanceState.CATCH_UP);
      }
    }
  }

  private boolean isOfTheRowBefore(int at) {
    return matches.obligation(at) == matches.obligation(at - 1);
  }

  private void prefetch(int from, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      SlabBatch batch = batches.get(from + i);
      found[i] = batch.newestReader(matches.obligation(from + i));
      sum += batch.slab.prefetch();
    }
    for (int i = 0; i < count; i++) {
      found[i] = batches.get(from + i).slab.instanceOf(found[i]);
    }
    for (int i = 0; i < count; i++) {
      Slab slab = batches.get(from + i).slab;
      sum += slab.entry(found[i]) + (slab.outlook[found[i]] == null ? 0 : 1);
    }
    for (int i = 0; i < count; i++) {
      Outlook outlook = batches.get(from + i).slab.outlook[found[i]];
      sum += outlook == null ? 0 : outlook.prefetch();
    }
    Prefetch.keep(sum);
  }

  private void tellReaders(SlabBatch batch, int at) {
    Slab slab = batch.slab;
    boolean isNeeded = false;
    boolean anyHasAnOutlook = false;
    int link = batch.newestReader(matches.obligation(at));
    for (; link != Slab.NONE; link = slab.earlierReader(link)) {
      int instance = slab.instanceOf(link);
      if (!slab.readsOn(instance)) {
        continue;
      }
      Outlook outlook = slab.outlook[instance];
      if (outlook != null) {
        int slot = link - slab.firstLink(instance);
        long offset = matches.epoch(at) - slab.epoch;
        slab.outlook[instance] = outlook.tree.after(outlook, slot, offset, matches.value(at));
      }
      slab.wake(instance);
      isNeeded |= slab.readsOn(instance);
      anyHasAnOutlook |= slab.outlook[instance] != null;
    }
    areAllWoken = isNeeded && !anyHasAnOutlook;
    if (isNeeded) {
      keep(batch, at);
    }
  }

  private void keep(SlabBatch batch, int at) {
    long before = batch.bytes();
    batch.keep(matches, at);
    room.grow(batch.bytes() - before);
  }
}
