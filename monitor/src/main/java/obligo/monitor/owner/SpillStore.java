package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.monitor.logic.Awaited;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.time.FlushPolicy;

/**
 * What waits for nodes that are far behind, until one of them is near enough to be asked. A group
 * of instances that waits for nothing else has left memory, and takes a few bytes here.
 */
final class SpillStore {
  /** Instances that have left the evaluator. */
  interface Item {
    /** Gives them back to it. Returns its work. */
    long resume(InstanceEvaluator evaluator);

    void countWaits(long watermark, long late, Map<String, Long> byRule);
  }

  /** A group that could not be read from the journal again, and so is kept, without its answers. */
  record KeptGroup(InstanceGroup group) implements Item {
    @Override
    public long resume(InstanceEvaluator evaluator) {
      if (!group.isLive && group.open > 0) {
        evaluator.open(group);
      }
      return 1;
    }

    @Override
    public void countWaits(long watermark, long late, Map<String, Long> byRule) {
      group.countWaits(watermark, late, byRule);
    }
  }

  private static final class Section {
    final NodeSet nodes;
    final WaitQueue parked = new WaitQueue(null);
    final NavigableMap<Long, List<Item>> items = new TreeMap<>();

    /** Since when only some of its nodes have been near enough for what waits longest. */
    long partlyNearMs = Long.MAX_VALUE;

    Section(NodeSet nodes) {
      this.nodes = nodes;
    }

    long firstWanted() {
      return Math.min(parked.firstDue(), items.isEmpty() ? Long.MAX_VALUE : items.firstKey());
    }
  }

  private static final int WAIT_FOR_THE_OTHERS_MS = 3_000;

  private final LaggingNodes laggingNodes;
  private final FlushPolicy policy;
  private final Map<NodeSet, Section> sections = new LinkedHashMap<>();

  SpillStore(LaggingNodes laggingNodes, FlushPolicy policy) {
    this.laggingNodes = laggingNodes;
    this.policy = policy;
  }

  boolean isEmpty() {
    return sections.isEmpty();
  }

  /** Keeps the dependency of a live group, whose obligation has not been sent. */
  void park(Dependency dependency) {
    OwnedObligation parked = dependency.obligation;
    sectionOf(parked.nodes()).parked.add(dependency, parked.from());
  }

  /**
   * Says whether a group should leave memory, since nothing that it has asked can move it on. If
   * so, it gives the nodes that it waits for, each with the epoch that they must be near.
   *
   * @param isWhole whether all its instances have just had a turn
   */
  Map<NodeSet, Long> stuckOn(InstanceGroup group, boolean isWhole) {
    if ((isEmpty() && laggingNodes.isEmpty())
        || !group.mayBeSpilled()
        || group.owesVerdicts()
        || (group.queued != null && !group.queued.isEmpty())) {
      return Map.of();
    }
    Map<NodeSet, Long> awaited = new LinkedHashMap<>();
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      OwnedObligation asked = each.obligation;
      boolean isWanted = !each.isReleased && !(isWhole && each.awaited == Awaited.KEPT);
      if (isWanted && asked.isParked) {
        awaited.merge(asked.nodes(), laggingNodes.roundUp(asked.from(), group.anchor), Math::min);
      } else if (isWanted && asked.through() < FOREVER) {
        return Map.of();
      }
    }
    return group.awaitsInstances() ? Map.of() : awaited;
  }

  void add(NodeSet nodes, long from, Item item) {
    itemsAt(nodes, from).add(item);
  }

  /** The items that wait for these nodes to be near this epoch. More may be added to the list. */
  List<Item> itemsAt(NodeSet nodes, long from) {
    return sectionOf(nodes).items.computeIfAbsent(from, _ -> new ArrayList<>(1));
  }

  /** Has every item resumed, wherever its nodes are. Those that must still wait come back. */
  void recallAll() {
    for (Section section : sections.values()) {
      var waiting = new ArrayList<>(section.items.values());
      section.items.clear();
      for (int i = 0; i < waiting.size(); i++) {
        // Keys before any epoch are due at once, and these keep the items in their order.
        section.items.put((long) i - waiting.size() - 1, waiting.get(i));
      }
    }
  }

  /**
   * Resumes some of what can be, oldest first, and has the lagging nodes say when the rest can.
   * Returns its work, or 0. Parked obligations are sent even if there is no room, since their
   * answers make some.
   */
  long resumeSome(InstanceEvaluator evaluator, long budget, boolean hasRoom) {
    long work = 0;
    sections.values().removeIf(section -> section.firstWanted() == Long.MAX_VALUE);
    for (Section section : List.copyOf(sections.values())) {
      NodeSet nodes = section.nodes;
      long limit = limitOf(section);
      while (work < budget && section.parked.firstDue() <= Math.min(limit, FOREVER)) {
        for (Dependency parked : section.parked.poll(limit, budget - work)) {
          evaluator.unpark(parked);
          work++;
        }
      }
      while (hasRoom
          && work < budget
          && !section.items.isEmpty()
          && section.items.firstKey() <= limit) {
        for (Item item : section.items.pollFirstEntry().getValue()) {
          work += item.resume(evaluator);
        }
      }
      long wanted = hasRoom ? section.firstWanted() : section.parked.firstDue();
      if (wanted > limit) {
        nodes.stream()
            .filter(node -> laggingNodes.limitOf(node) < wanted)
            .forEach(node -> laggingNodes.want(node, wanted));
      }
    }
    return work;
  }

  void countWaits(long late, Waits waits) {
    sections.forEach(
        (nodes, section) -> {
          long watermark = nodes.stream().mapToLong(laggingNodes::watermarkOf).min().orElseThrow();
          List<InstanceGroup> parked = new ArrayList<>();
          section.parked.forEachDueBefore(FOREVER, each -> parked.add(each.group));
          Map<String, Long> byRule = Waits.count(parked, watermark, late);
          section
              .items
              .values()
              .forEach(items -> items.forEach(item -> item.countWaits(watermark, late, byRule)));
          nodes.stream()
              .filter(laggingNodes::contains)
              .forEach(node -> waits.add(node, laggingNodes.watermarkOf(node), byRule));
        });
  }

  /**
   * The last epoch for which a section may be resumed. Nodes that were away together mostly come
   * back together, so the first waits a little for the others. To ask each as it came would
   * multiply the obligations. A single one is not waited for, since it may well be dead.
   */
  private long limitOf(Section section) {
    var limits = section.nodes.stream().mapToLong(laggingNodes::limitOf).summaryStatistics();
    long wanted = section.firstWanted();
    long nowMs = policy.nowMs();
    boolean isPartlyNear = limits.getMin() < wanted && wanted <= limits.getMax();
    section.partlyNearMs = isPartlyNear ? Math.min(section.partlyNearMs, nowMs) : Long.MAX_VALUE;
    boolean hasWaited = section.partlyNearMs <= nowMs - WAIT_FOR_THE_OTHERS_MS;
    long far = section.nodes.stream().filter(node -> laggingNodes.limitOf(node) < wanted).count();
    return hasWaited || far == 1 ? limits.getMax() : limits.getMin();
  }

  private Section sectionOf(NodeSet nodes) {
    return sections.computeIfAbsent(nodes, Section::new);
  }
}
