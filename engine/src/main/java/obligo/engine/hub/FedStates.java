package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.engine.join.Run;
import obligo.model.Epochs;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Feed;
import obligo.protocol.Matches;

/**
 * The changes that members have fed of one state. In a run, a change's position is its value, and a
 * reset, which sets all keys of its node, has the key zero.
 */
final class FedStates implements Rendezvous.Store {
  private record Key(long high, long low) {}

  private record Change(long epoch, boolean isReset, int node, int value) {}

  private static final Key ALL_KEYS = new Key(0, 0);
  private static final Comparator<Change> ORDER =
      Comparator.comparingLong(Change::epoch).thenComparing(change -> !change.isReset);

  /** With its part of a key and of the table. */
  private static final int CHANGE_BYTES = 128;

  /** Forgetting visits every key, so it waits until there are so many epochs to forget. */
  private static final int TRIM_EPOCHS = 256;

  private final Map<Key, List<Change>> changes = new HashMap<>();
  private final IntSet nodesHeard = new IntOpenHashSet();
  private long count;
  private long newest;
  private long first;

  @Override
  public void unpack(Answers fed, Run.Builder rows) {
    Matches matches = fed.matches();
    for (int at = 0; at < matches.size(); at++) {
      // Most feeds begin by saying that all is off, which every obligation takes for granted.
      if (nodesHeard.add(matches.node(at)) && matches.value(at) == Feed.RESET + Matches.OFF) {
        continue;
      }
      rows.add(
          matches.keyHigh(at),
          matches.keyLow(at),
          matches.epoch(at),
          matches.node(at),
          (int) matches.value(at),
          null);
    }
  }

  @Override
  public long filedHigh(long keyHigh) {
    return keyHigh;
  }

  @Override
  public boolean concernsAll(Run run) {
    return run.find(ALL_KEYS.high, ALL_KEYS.low, 0) >= 0;
  }

  @Override
  public void meet(RoutedBatch batch, int row, Run run) {
    for (Change change : inOrder(changesIn(run, ALL_KEYS), changesIn(run, keyOf(batch, row)))) {
      tell(batch, row, change);
    }
  }

  @Override
  public void keep(Run run) {
    for (int row = 0; row < run.size() && first < Epochs.FOREVER; row++) {
      changes
          .computeIfAbsent(new Key(run.high(row), run.low(row)), _ -> new ArrayList<>(2))
          .add(changeAt(run, row));
      count++;
      newest = Math.max(newest, run.epoch(row));
    }
  }

  @Override
  public void lookUp(RoutedBatch batch, IntList rows) {
    for (int i = 0; i < rows.size(); i++) {
      int row = rows.getInt(i);
      Map<Integer, Integer> values = new HashMap<>();
      for (Change change : inForceFrom(batch.rows().from(row), historyOf(keyOf(batch, row)))) {
        if (alters(change, values)) {
          tell(batch, row, change);
        }
      }
    }
  }

  @Override
  public long bytes() {
    return count * CHANGE_BYTES;
  }

  /**
   * If even the last values do not fit, it keeps nothing more, and new obligations go elsewhere.
   */
  @Override
  public long trim(long keepFrom, long mostBytes) {
    if (keepFrom >= first + TRIM_EPOCHS) {
      forgetBefore(keepFrom);
    }
    while (bytes() > mostBytes && first < newest) {
      forgetBefore((first + newest + 1) / 2);
    }
    if (bytes() > mostBytes) {
      changes.clear();
      count = 0;
      first = Epochs.FOREVER;
    }
    return first;
  }

  private void forgetBefore(long epoch) {
    List<Change> resets = inOrder(changes.getOrDefault(ALL_KEYS, List.of()), List.of());
    List<Change> keptResets = inForceFrom(epoch, resets);
    keptResets.removeIf(reset -> reset.epoch <= epoch && reset.value == Matches.OFF);
    Set<Integer> nodesWithResets = new HashSet<>();
    keptResets.forEach(reset -> nodesWithResets.add(reset.node));
    changes.remove(ALL_KEYS);
    changes.replaceAll((_, own) -> inForceFrom(epoch, inOrder(resets, own)));
    for (List<Change> own : changes.values()) {
      own.removeIf(
          change ->
              change.isReset
                  || (change.epoch <= epoch
                      && change.value == Matches.OFF
                      && !nodesWithResets.contains(change.node)));
    }
    changes.put(ALL_KEYS, keptResets);
    changes.values().removeIf(List::isEmpty);
    count = changes.values().stream().mapToLong(List::size).sum();
    first = epoch;
  }

  private List<Change> historyOf(Key key) {
    return inOrder(changes.getOrDefault(ALL_KEYS, List.of()), changes.getOrDefault(key, List.of()));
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

  private static void tell(RoutedBatch batch, int row, Change change) {
    if (change.epoch <= batch.rows().to(row) && batch.isAbout(row, change.node)) {
      batch.findings().add(row, change.node, change.epoch, change.value, Values.NONE);
    }
  }

  private static List<Change> inOrder(List<Change> resets, List<Change> own) {
    List<Change> all = new ArrayList<>(resets);
    all.addAll(own);
    all.sort(ORDER);
    return all;
  }

  private static List<Change> changesIn(Run run, Key key) {
    List<Change> found = new ArrayList<>();
    for (int row = run.find(key.high, key.low, 0);
        row >= 0 && run.has(row, key.high, key.low);
        row++) {
      found.add(changeAt(run, row));
    }
    return found;
  }

  private static Change changeAt(Run run, int row) {
    int value = run.position(row);
    return new Change(run.epoch(row), value >= Feed.RESET, run.node(row), value % Feed.RESET);
  }

  private static Key keyOf(RoutedBatch batch, int row) {
    return new Key(batch.rows().keyHigh(row), (int) batch.rows().keyLow(row));
  }
}
