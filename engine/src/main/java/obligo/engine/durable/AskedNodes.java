package obligo.engine.durable;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.protocol.InstanceId;
import obligo.protocol.KeyDigest;
import obligo.protocol.Lasting;
import obligo.protocol.Obligations;
import obligo.protocol.Question;

/** The nodes that an owner's lasting instances read. It sends each its obligations, in order. */
final class AskedNodes {
  /** A batch is made from at most so many instances. */
  private static final int INSTANCES_A_BATCH = 4096;

  private static final int WEIGHT_A_BATCH = 1 << 15;

  private final DurableContext context;
  private final InstanceTable instances;
  private final KeyDigest key;
  private final Map<Integer, AskedNode> byNode = new TreeMap<>();

  /** That of the batches which are being made. */
  private Weight weight = new Weight();

  AskedNodes(DurableContext context, InstanceTable instances) {
    this.context = context;
    this.instances = instances;
    key = new KeyDigest(context.plans().cache().digestSecret());
    Progress.HEARD.forEach(
        context.tables(),
        (in, node) -> byNode.put(node, new AskedNode(context, node, Heard.read(in), instances)));
  }

  Collection<AskedNode> all() {
    return byNode.values();
  }

  Heard heard(int node) {
    return requireNonNull(byNode.get(node)).heard();
  }

  void receive(int node, Lasting.ToOwner frame) {
    AskedNode asked = byNode.get(node);
    if (asked == null) {
      throw new BadInput("A node answers lasting obligations that it was never sent");
    }
    asked.receive(frame);
  }

  void restarted(int node) {
    AskedNode asked = byNode.get(node);
    if (asked != null) {
      asked.restart();
    }
  }

  /** Makes sure that a new instance's nodes and slots are saved together with it. */
  void introduce(StoredInstance instance) {
    for (Lookup lookup : instance.rule.lookups()) {
      var _ = instances.storedNumberOf(lookup);
      for (int node : instance.nodesOf(lookup, context.node())) {
        byNode.computeIfAbsent(
            node,
            _ ->
                new AskedNode(
                    context, node, new Heard(InstanceId.firstOf(instance.id.epoch())), instances));
      }
    }
  }

  /**
   * Asks about some more of the instances before this one, which must all be saved. Nodes that are
   * equally far share one reading of the rows. Returns the work done.
   */
  int askUpTo(InstanceId end, int budget) {
    NavigableMap<InstanceId, List<AskedNode>> byFirst = new TreeMap<>();
    for (AskedNode asked : all()) {
      InstanceId first = asked.asksFrom();
      if (first != null && first.isBefore(end)) {
        byFirst.computeIfAbsent(first, _ -> new ArrayList<>()).add(asked);
      }
    }
    int work = 0;
    while (work < budget && !byFirst.isEmpty()) {
      var together = byFirst.pollLastEntry();
      List<StoredInstance> rows = instances.scan(together.getKey(), end, INSTANCES_A_BATCH);
      Map<Integer, Lasting.Keep> batches = new HashMap<>();
      int taken = 0;
      for (weight = new Weight(); taken < rows.size() && weight.rows() < WEIGHT_A_BATCH; ) {
        addWhatItLacks(rows.get(taken++), batches);
      }
      boolean isAll = taken == rows.size() && taken < INSTANCES_A_BATCH;
      InstanceId reached = isAll ? end : rows.get(taken - 1).id.next();
      together.getValue().forEach(asked -> asked.ask(batches.get(asked.node()), reached));
      work += 1 + rows.size();
    }
    return work;
  }

  /**
   * Notes a verdict. Obligations with a last epoch end by themselves, and the others must be told.
   */
  void decided(StoredInstance instance) {
    for (Lookup lookup : instance.rule.lookups()) {
      if (lookup.last() == Epochs.FOREVER) {
        instance
            .nodesOf(lookup, context.node())
            .forEach(node -> requireNonNull(byNode.get(node)).releases().add(instance));
      }
    }
  }

  /** Tells nodes of some more of those verdicts, and returns the work done. */
  int release(int budget) {
    int work = 0;
    for (AskedNode asked : all()) {
      List<StoredInstance> decided = work < budget ? asked.takeReleased() : List.of();
      Map<Integer, Lasting.Keep> batches = new HashMap<>(0);
      weight = new Weight();
      for (StoredInstance instance : decided) {
        for (Lookup lookup : instance.rule.lookups()) {
          if (lookup.last() == Epochs.FOREVER
              && instance.nodesOf(lookup, context.node()).contains(asked.node())) {
            add(instance, lookup, asked.node(), 0, batches);
          }
        }
      }
      batches.values().forEach(asked::release);
      work += decided.size();
    }
    return work;
  }

  /** The first epoch that any stored instance may yet ask about. */
  long firstOwedEpoch() {
    long first = Epochs.FOREVER;
    for (AskedNode asked : all()) {
      long ofTheUnanswered = context.plans().firstReadFrom(asked.heard().firstUnanswered().epoch());
      first = Math.min(first, Math.min(ofTheUnanswered, asked.heard().firstOwedEpoch()));
    }
    return first;
  }

  boolean haveAnsweredBefore(InstanceId end) {
    return all().stream().noneMatch(asked -> asked.heard().cursor().end().isBefore(end));
  }

  boolean isAnyShortOfCredit() {
    return all().stream().anyMatch(AskedNode::isShortOfCredit);
  }

  boolean areWritten() {
    return all().stream().allMatch(AskedNode::isWritten);
  }

  /** Writes the cursors, for a cut that follows at once. */
  void write() {
    all().stream().filter(asked -> !asked.isWritten()).forEach(AskedNode::write);
    all().forEach(asked -> asked.releases().write());
  }

  private void addWhatItLacks(StoredInstance instance, Map<Integer, Lasting.Keep> batches) {
    for (Lookup lookup : instance.rule.lookups()) {
      for (int node : instance.nodesOf(lookup, context.node())) {
        long through = heard(node).through(instance.id);
        if (through < instance.to(lookup) && !instance.isSatisfied(lookup, through)) {
          add(instance, lookup, node, Math.max(instance.from(lookup), through + 1), batches);
        }
      }
    }
  }

  private void add(
      StoredInstance instance,
      Lookup lookup,
      int node,
      long from,
      Map<Integer, Lasting.Keep> batches) {
    Lasting.Keep batch =
        batches.computeIfAbsent(
            node, _ -> new Lasting.Keep(new Obligations(new int[] {node}), new ArrayList<>()));
    lookup.key(instance.trigger(), key);
    key.finish();
    Obligations rows = batch.obligations();
    rows.add(
        rows.number(new Question(lookup.query().name(), lookup.need())),
        key.high(),
        key.low(),
        lookup.arguments(instance.trigger(), context.node(), instance.id.epoch(), instance.index),
        from,
        instance.to(lookup));
    weight.add(rows.arguments(rows.size() - 1));
    batch.tags().add(new Lasting.Tag(instance.id, instances.storedNumberOf(lookup)));
  }
}
