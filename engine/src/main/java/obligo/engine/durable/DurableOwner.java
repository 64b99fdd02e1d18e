package obligo.engine.durable;

import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import obligo.engine.owner.Waits;
import obligo.logic.Residual;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.planner.Lookup;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting;
import obligo.protocol.Matches;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelvedSet;
import org.jspecify.annotations.Nullable;

/** Judges the stored instances that have news, and gives them their verdicts. */
final class DurableOwner {
  /** A status reads about so many rows, however many wait. */
  private static final int MOST_COUNTED = 2048;

  private static final int LEAST_COUNTED_OF_A_NODE = 16;

  private final DurableContext context;
  private final PendingInstances pending;
  private final ShelvedSet shelved;
  private final InstanceTable instances;
  private final AskedNodes nodes;
  private final Deadlines deadlines;
  private final Judge judge;
  private final Review review;

  /**
   * What a cursor has moved over and the rows still lack. Each match names its slot's stored
   * number. Until these are done, no other instance may be judged and nothing may be cut.
   */
  private final NavigableMap<InstanceId, Matches> arriving = new TreeMap<>();

  DurableOwner(
      DurableContext context, VerdictProducer producer, InstanceTable instances, AskedNodes nodes) {
    this.context = context;
    pending = producer.pending();
    shelved = producer.shelved();
    this.instances = instances;
    this.nodes = nodes;
    deadlines = new Deadlines(context.tables());
    judge = new Judge(context, instances, nodes, deadlines);
    review = new Review(context.tables(), instances);
  }

  /** Whether the rows have all that the cursors say. */
  boolean isConsistent() {
    return arriving.isEmpty();
  }

  /** Takes an open instance, for which it has had no answer. */
  void adopt(InstanceId id, Event trigger, int index) {
    StoredInstance instance = instances.create(id, trigger, index);
    context
        .plans()
        .inherited()
        .remainderOf(id.epoch(), index, instance.rule)
        .ifPresent(rest -> instance.residual = new Residual(rest.formula(), id.epoch()));
    nodes.introduce(instance);
    if (staysOpen(instance)) {
      instances.put(instance);
    }
  }

  void write() {
    deadlines.write();
    review.write();
  }

  /**
   * Does up to about so much work on each of answers, deadlines and the review. Returns how much.
   */
  int step(int budget) {
    review.noteVersion(context.plans().rulebook().version());
    int work = takeNews(budget);
    if (!isConsistent()) {
      return work;
    }
    int left = budget;
    for (AskedNode asked : nodes.all()) {
      if (left > 0) {
        List<InstanceId> due = deadlines.take(asked.node(), asked.heard().cursor().through(), left);
        due.stream().map(instances::get).forEach(this::staysOpen);
        left -= due.size();
      }
    }
    List<StoredInstance> reviewed = review.take(budget);
    reviewed.forEach(this::staysOpen);
    return work + budget - left + reviewed.size();
  }

  /** Counts instances before this one that wait for a node which is behind an epoch. */
  void countWaits(long epoch, InstanceId end, Waits waits) {
    int left = MOST_COUNTED;
    for (AskedNode asked : nodes.all()) {
      if (asked.heard().cursor().through() < epoch) {
        int limit = Math.max(LEAST_COUNTED_OF_A_NODE, left / 2);
        Set<InstanceId> due = new TreeSet<>(deadlines.peek(asked.node(), epoch, limit));
        instances.scan(asked.heard().cursor().end(), end, limit).forEach(each -> due.add(each.id));
        due.stream()
            .filter(id -> id.isBefore(end))
            .forEach(id -> countWait(id, asked, epoch, waits));
        left -= due.size();
      }
    }
  }

  private void countWait(InstanceId id, AskedNode asked, long epoch, Waits waits) {
    StoredInstance instance = instances.get(id);
    long through = asked.heard().through(id);
    if (instance != null
        && instance.rule.lookups().stream()
            .filter(lookup -> through < instance.to(lookup) && instance.to(lookup) <= epoch)
            .filter(lookup -> !instance.isSatisfied(lookup, epoch))
            .anyMatch(lookup -> instance.nodesOf(lookup, context.node()).contains(asked.node()))) {
      waits.add(asked.node(), through, instance.rule.source().name(), 1);
    }
  }

  /**
   * All of a node's news is taken together, which its credit bounds. So an owner that falls behind
   * on a hot key judges each instance once for many epochs, and catches up.
   */
  private int takeNews(int budget) {
    int work = applyArriving(budget);
    for (AskedNode asked : nodes.all()) {
      if (work < budget) {
        for (; asked.hasNews(); work++) {
          open(asked, asked.nextNews());
        }
        work += applyArriving(budget - work);
      }
    }
    return work;
  }

  private void open(AskedNode asked, Lasting.News news) {
    Matches matches = news.answers().matches();
    for (int row = 0; row < matches.size(); row++) {
      Lasting.Tag tag = news.tags().get(matches.obligation(row));
      // A row that an earlier session stored may begin before what has been heard since.
      if (matches.epoch(row) > asked.heard().through(tag.instance())) {
        arriving
            .computeIfAbsent(tag.instance(), _ -> new Matches())
            .add(
                tag.slot(),
                asked.node(),
                matches.epoch(row),
                matches.value(row),
                matches.report(row));
      }
    }
    asked.follow(news).forEach(tag -> arriving.computeIfAbsent(tag.instance(), _ -> new Matches()));
    for (Gap gap : news.answers().gaps()) {
      if (asked.heard().add(gap)) {
        review.request();
      }
    }
  }

  /** Gives at most so many rows what they lack, and returns how many. */
  int applyArriving(int budget) {
    int work = 0;
    for (; work < budget && !arriving.isEmpty(); work++) {
      var next = arriving.pollFirstEntry();
      StoredInstance instance = instances.get(next.getKey());
      if (instance != null) {
        add(next.getValue(), instance);
        if (staysOpen(instance) && next.getValue().size() > 0) {
          instances.put(instance);
        }
      }
    }
    return work;
  }

  private void add(Matches news, StoredInstance instance) {
    for (int row = 0; row < news.size(); row++) {
      Lookup lookup = instances.lookupOf(instance.rule, news.obligation(row));
      if (!instance.isSatisfied(lookup, news.epoch(row))) {
        instances
            .reports()
            .addMatch(
                instance,
                lookup.slot(),
                news.node(row),
                news.epoch(row),
                news.value(row),
                news.report(row));
      }
    }
  }

  /** Judges an instance, unless its row has gone. */
  private boolean staysOpen(@Nullable StoredInstance instance) {
    if (instance == null) {
      return false;
    }
    Judge.Decision decision = judge.judge(instance);
    if (decision != null) {
      nodes.decided(instance);
      decide(instance, decision);
      instances.delete(instance);
    }
    return decision == null;
  }

  /** Another path, or an earlier monitor, may have been first. */
  private void decide(StoredInstance instance, Judge.Decision decision) {
    InstanceId id = instance.id;
    var evidence = new Evidence(instance.trigger(), decision.reason());
    EpochInstances open = pending.epochInstances(id.epoch());
    int slot = open == null ? -1 : open.slotOf(id.entry(), id.rule());
    if (open != null && slot >= 0 && open.isOpen(id.entry(), slot)) {
      pending.decide(open, id.entry(), slot, decision.verdict(), evidence);
    } else {
      shelved.decide(new ShelfKey(id.epoch(), id.entry(), id.rule()), decision.verdict(), evidence);
    }
  }
}
