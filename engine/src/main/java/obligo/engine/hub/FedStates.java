package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.model.Epochs;
import obligo.protocol.Feed;
import obligo.protocol.Matches;

/**
 * The changes that members have fed of one state. A reset sets all keys of its node, and has the
 * key zero. A member that has named a key as {@linkplain Feed#BUSY busy} is asked about it from
 * then on.
 *
 * <p>A key with no change counts as off. That holds because each feed begins with a reset, which is
 * kept if it says "unknown", and no row is taken that begins before what is kept.
 */
final class FedStates implements Rendezvous.Store {
  private record Key(long high, int low) {}

  private record Change(long epoch, boolean isReset, int node, int value) {}

  private record Fed(Key key, Change change) {}

  private static final Comparator<Change> ORDER =
      Comparator.comparingLong(Change::epoch).thenComparing(change -> !change.isReset);

  /** With its part of a key and of the table. */
  static final int CHANGE_BYTES = 128;

  /** Forgetting visits every key, so it waits for so many epochs, or until changes have doubled. */
  private static final int TRIM_EPOCHS = 256;

  /** Each node's are in the order of their epochs. */
  private final Map<Key, List<Change>> changes = new HashMap<>();

  /** In the order of their epochs. A whole group may have some, so no key pays for them. */
  private List<Change> resets = new ArrayList<>();

  /** By key, the nodes that have named it. None of their changes of it are kept. */
  private final Map<Key, IntSet> busy = new HashMap<>();

  private long busyCount;
  private final Agenda agenda;
  private final IntSet nodesHeard = new IntOpenHashSet();
  private final List<Fed> fresh = new ArrayList<>();
  private long count;
  private long countAfterForgetting;
  private long newest;
  private long first;

  FedStates(Agenda agenda) {
    this.agenda = agenda;
  }

  @Override
  public void take(Matches matches) {
    for (int at = 0; at < matches.size(); at++) {
      // Most feeds begin by saying that all is off, which every obligation takes for granted.
      if (nodesHeard.add(matches.node(at)) && matches.value(at) == Feed.RESET + Matches.OFF) {
        continue;
      }
      int value = (int) matches.value(at);
      boolean isReset = value >= Feed.RESET && value != Feed.BUSY;
      var change =
          new Change(
              matches.epoch(at), isReset, matches.node(at), isReset ? value - Feed.RESET : value);
      fresh.add(new Fed(new Key(matches.keyHigh(at), matches.keyLow(at)), change));
    }
  }

  @Override
  public void join(Watches watches) {
    for (Fed fed : fresh) {
      tellWatches(watches, fed.key, fed.change);
      boolean isKept = first < Epochs.FOREVER && !busyAt(fed.key).contains(fed.change.node);
      if (isKept && fed.change.value == Feed.BUSY) {
        noteBusy(fed.key, fed.change.node);
      } else if (isKept) {
        if (fed.change.isReset) {
          resets.add(resetsThrough(fed.change.epoch).size(), fed.change);
        } else {
          changes.computeIfAbsent(fed.key, _ -> new ArrayList<>(2)).add(fed.change);
        }
        count++;
        newest = Math.max(newest, fed.change.epoch);
      }
    }
    fresh.clear();
    for (int watch = watches.linked(); watch < watches.size(); watch++) {
      lookUp(watches, watch);
    }
  }

  private void tellWatches(Watches watches, Key key, Change change) {
    if (change.isReset) {
      agenda.chargeLooks(watches.linked() / Agenda.NEIGHBOURS_A_LOOK);
      for (int watch = 0; watch < watches.linked(); watch++) {
        tell(watches, watch, change);
      }
      return;
    }
    for (int watch = watches.find(watches.head(key.high), key.high, key.low);
        watch != Watches.NONE;
        watch = watches.find(watches.next(watch), key.high, key.low)) {
      tell(watches, watch, change);
    }
  }

  private void lookUp(Watches watches, int watch) {
    var key = new Key(watches.high(watch), watches.low(watch));
    long from = watches.from(watch);
    busyAt(key).forEach(node -> tell(watches, watch, new Change(from, false, node, Feed.BUSY)));
    List<Change> own = changes.getOrDefault(key, List.of());
    List<Change> ofAllKeys = resets.isEmpty() ? resets : resetsThrough(watches.to(watch));
    if (own.isEmpty() && ofAllKeys.isEmpty()) {
      return;
    }
    List<Change> history = new ArrayList<>(ofAllKeys);
    history.addAll(own);
    history.sort(ORDER);
    agenda.chargeLooks(history.size());
    Map<Integer, Integer> values = new HashMap<>();
    for (Change change : inForceFrom(from, history)) {
      if (alters(change, values)) {
        tell(watches, watch, change);
      }
    }
  }

  private void noteBusy(Key key, int node) {
    busy.computeIfAbsent(key, _ -> new IntOpenHashSet(1)).add(node);
    busyCount++;
    List<Change> own = changes.get(key);
    if (own != null) {
      count -= own.size();
      own.removeIf(change -> change.node == node);
      count += own.size();
    }
  }

  private IntSet busyAt(Key key) {
    return busy.getOrDefault(key, IntSets.EMPTY_SET);
  }

  @Override
  public long bytes() {
    return (count + busyCount) * CHANGE_BYTES;
  }

  /**
   * If even the last values do not fit, it keeps nothing more, and new obligations go elsewhere.
   */
  @Override
  public long trim(long keepFrom, long mostBytes) {
    if (keepFrom >= first + TRIM_EPOCHS || (keepFrom > first && count > 2 * countAfterForgetting)) {
      forgetBefore(keepFrom);
    }
    while (bytes() > mostBytes && mostBytes > 0 && first < newest) {
      forgetBefore((first + newest + 1) / 2);
    }
    if (bytes() > mostBytes) {
      changes.clear();
      resets.clear();
      busy.clear();
      busyCount = 0;
      count = 0;
      first = Epochs.FOREVER;
    }
    return first;
  }

  private void forgetBefore(long epoch) {
    var resetAt = new Int2LongOpenHashMap();
    resetsThrough(epoch).forEach(reset -> resetAt.put(reset.node, reset.epoch));
    resets = inForceFrom(epoch, resets);
    resets.removeIf(reset -> reset.epoch <= epoch && reset.value == Matches.OFF);
    IntSet nodesWithResets = new IntOpenHashSet();
    resets.forEach(reset -> nodesWithResets.add(reset.node));
    agenda.chargeLooks(count);
    changes.replaceAll((_, own) -> own.size() == 1 ? own : inForceFrom(epoch, own));
    count = resets.size();
    for (List<Change> own : changes.values()) {
      own.removeIf(
          change ->
              change.epoch <= epoch
                  && (change.epoch < resetAt.get(change.node)
                      || (change.value == Matches.OFF && !nodesWithResets.contains(change.node))));
      count += own.size();
    }
    changes.values().removeIf(List::isEmpty);
    countAfterForgetting = count;
    first = epoch;
  }

  private List<Change> resetsThrough(long epoch) {
    // It follows every reset of its epoch, and equals none.
    var last = new Change(epoch, false, 0, 0);
    return resets.subList(0, ~Collections.binarySearch(resets, last, ORDER));
  }

  /** The changes after an epoch, and each node's last one before those. */
  private static List<Change> inForceFrom(long epoch, List<Change> history) {
    Set<Integer> settled = new HashSet<>();
    List<Change> inForce = new ArrayList<>();
    for (Change change : history.reversed()) {
      if (change.epoch > epoch || settled.add(change.node)) {
        inForce.add(change);
      }
    }
    return new ArrayList<>(inForce.reversed());
  }

  /** Applies a change to the values by node. True if it makes a difference. */
  private static boolean alters(Change change, Map<Integer, Integer> values) {
    Integer was = values.put(change.node, change.value);
    return change.value != (was == null ? Matches.OFF : was);
  }

  private void tell(Watches watches, int watch, Change change) {
    if (change.epoch > watches.to(watch) || !watches.isAbout(watch, change.node)) {
      return;
    }
    RoutedBatch batch = watches.batch(watch);
    if (batch.hasEnded() || batch.askedFrom(watches.row(watch), change.node) < Epochs.FOREVER) {
      return;
    }
    if (change.value == Feed.BUSY) {
      watches.askFrom(watch, change.node, Math.max(change.epoch, watches.from(watch)), agenda);
    } else {
      batch.addFed(watches.row(watch), change.node, change.epoch, change.value);
      agenda.noteMatch(batch);
    }
  }
}
