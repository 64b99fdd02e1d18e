package obligo.engine.owner;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import obligo.protocol.Coverage;

/**
 * Counts, for an operator, the instances that wait for each node that is behind, or for their
 * rule's turn. This runs on the monitor's thread, and most of all when that is behind, so its work
 * does not grow with the instances times the members of their groups.
 */
public final class Waits {
  /** A node counts as behind once an answer is overdue by so many epochs. */
  public static final int OVERDUE_EPOCHS = 5;

  /** A window that waits for more nodes than these is wide. */
  private static final int FEW_NODES = 4;

  /** After so many counts in wide windows, only their few latest nodes are counted. */
  private static final int MOST_WIDE_COUNTS = 50_000;

  /** A node, how far it has answered, and the instances that wait for it by their rules' names. */
  public record Wait(int node, long through, Map<String, Long> instances, boolean isAtLeast) {}

  private static final class Tally {
    final Object2LongOpenHashMap<String> instances = new Object2LongOpenHashMap<>();
    long through = Long.MAX_VALUE;
    long lastCounted;
  }

  private final Int2ObjectMap<Tally> byNode = new Int2ObjectOpenHashMap<>();
  private final Map<String, Long> costly = new TreeMap<>();
  private final IntSet withUncounted = new IntOpenHashSet();
  private final Set<String> waitingRules = new HashSet<>();
  private final Set<Object> countedLists = Collections.newSetFromMap(new IdentityHashMap<>());
  private long wideCounts;
  private boolean isCut;
  private long begun;
  private String currentRule = "";
  private int currentInstances;

  public void add(int node, long through, String rule, long instances) {
    Tally tally = tallyOf(node);
    tally.through = Math.min(tally.through, through);
    tally.instances.addTo(rule, instances);
    waitingRules.add(rule);
  }

  /** Notes that more instances may wait for a node than are counted. */
  public void noteUncounted(int node) {
    withUncounted.add(node);
  }

  private Tally tallyOf(int node) {
    return byNode.computeIfAbsent(node, _ -> new Tally());
  }

  /** The windows that are added next are those of so many instances, which all read the same. */
  public void begin(String rule, int instances) {
    begun++;
    currentRule = rule;
    currentInstances = instances;
  }

  /**
   * Counts them for each node that has not answered an obligation through an epoch, but only once
   * for each. Millions may wait, so this allocates nothing.
   */
  public void addWindow(AskedBatch batch, int row, long to) {
    if (batch.isComplete(row) || batch.answeredThrough(row) >= to) {
      return;
    }
    Coverage.Late[] late = batch.lateAt(row);
    for (int i = 0; i < late.length && late[i].through() < to; i++) {
      if (i == FEW_NODES && !mayCountWide(late, late.length)) {
        break;
      }
      addOnce(late[i].node(), late[i].through());
    }
    int[] place = batch.obligations().nodesOf(row);
    if (batch.through() < to && (place.length <= FEW_NODES || mayCountWide(place, place.length))) {
      for (int node : place) {
        addOnce(node, batch.through());
      }
    }
  }

  /**
   * The first window of each list of nodes is always counted, so that none seems not to be late.
   */
  private boolean mayCountWide(Object list, int nodes) {
    if (!countedLists.add(list) && wideCounts >= MOST_WIDE_COUNTS) {
      isCut = true;
      waitingRules.add(currentRule);
      return false;
    }
    wideCounts += nodes;
    return true;
  }

  private void addOnce(int node, long through) {
    if (tallyOf(node).lastCounted != begun) {
      tallyOf(node).lastCounted = begun;
      add(node, through, currentRule, currentInstances);
    }
  }

  /** Whether instances of this rule wait for some node. */
  public boolean has(String rule) {
    return waitingRules.contains(rule);
  }

  /** Adds instances that are late because of what their rule costs. */
  public void addCostly(String rule, long instances) {
    costly.merge(rule, instances, Long::sum);
  }

  public Map<String, Long> costly() {
    return costly;
  }

  public List<Wait> all() {
    return byNode
        .keySet()
        .intStream()
        .sorted()
        .mapToObj(
            node ->
                new Wait(
                    node,
                    tallyOf(node).through,
                    new TreeMap<>(tallyOf(node).instances),
                    isCut || withUncounted.contains(node)))
        .toList();
  }
}
