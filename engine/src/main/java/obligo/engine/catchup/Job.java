package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.engine.owner.Handover;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.Waits;
import obligo.engine.rules.Plans;
import obligo.language.Abandonments;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.logic.Formula;
import obligo.logic.Residual;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.RulePlan;
import obligo.planner.Values;
import obligo.verdicts.pending.EpochInstances;
import org.jspecify.annotations.Nullable;

/**
 * Some open instances of one version of the rules, which ask their questions together. An instance
 * is judged when it is added, and then only when it has news: a match, a gap, or the silence that
 * its forecast waits for.
 */
final class Job {
  /** What is left to prove of an instance, and the first epoch that each slot still reads. */
  private record Folded(Formula formula, LongList keepFrom) {}

  private final OwnerContext owner;
  private final int version;
  private final Plan plan;
  private final Facts facts;
  private final Consumer<Job> whenWoken;
  private final InstanceRows rows = new InstanceRows();
  private final Readings readings = new Readings();
  private final BitSet woken = new BitSet();
  private final Int2ObjectMap<Folded> folded = new Int2ObjectOpenHashMap<>(0);
  private final long startedMs;
  private long firstEpoch = Epochs.FOREVER;
  private int open;

  /** No instance can be parked until this epoch is overdue. */
  private long firstWindowEnd = -1;

  /** The durable path has been offered every instance before this epoch. */
  private long firstUnoffered = Epochs.FOREVER;

  Job(OwnerContext owner, int version, long nowMs, Consumer<Job> whenWoken) {
    startedMs = nowMs;
    this.owner = owner;
    this.version = version;
    this.whenWoken = whenWoken;
    plan = owner.plans().version(version);
    facts = owner.facts();
  }

  /** When it had its first turn. */
  long startedMs() {
    return startedMs;
  }

  long firstEpoch() {
    return firstEpoch;
  }

  int size() {
    return rows.size();
  }

  int open() {
    return open;
  }

  int version() {
    return version;
  }

  boolean hasNews() {
    return !woken.isEmpty();
  }

  void add(OpenInstance instance) {
    open++;
    firstEpoch = Math.min(firstEpoch, instance.epoch());
    firstUnoffered = Math.min(firstUnoffered, instance.epoch());
    wake(rows.add(instance, plan.rule(instance.rule())));
  }

  void wake(int row) {
    if (rows.isOpen(row)) {
      if (woken.isEmpty()) {
        whenWoken.accept(this);
      }
      woken.set(row);
    }
  }

  void ring(long alarm) {
    int row = (int) (alarm >>> Integer.SIZE);
    if (alarm == alarmOf(row)) {
      wake(row);
    }
  }

  /** Judges instances that have news, up to about so much work, and returns the work done. */
  int judgeSome(int budget) {
    var routes = new Routes(this, owner);
    int work = 0;
    for (int row = woken.nextSetBit(0); row >= 0 && work < budget; row = woken.nextSetBit(row)) {
      woken.clear(row);
      judge(row, routes);
      work += 1 + rows.readings[row] / 8;
    }
    routes.send();
    return work;
  }

  /** Gives up the open instances of the chosen rules, and forgets their answers. */
  void handBack(IntPredicate rules, Consumer<OpenInstance> taker) {
    for (int row = 0; row < rows.size(); row++) {
      if (rows.isOpen(row) && rules.test(rows.rule[row].number())) {
        taker.accept(rows.instance(row));
        leave(row, InstanceState.CATCH_UP);
      }
    }
  }

  /** Drops the instances that the durable path has taken. */
  void handOver(Handover durable) {
    if (durable.before() <= firstUnoffered) {
      return;
    }
    firstUnoffered = Epochs.FOREVER;
    for (int row = 0; row < rows.size(); row++) {
      if (rows.isOpen(row) && durable.has(rows.epoch[row], plan.rule(rows.rule[row].number()))) {
        leave(row, InstanceState.DURABLE);
      } else if (rows.epoch[row] >= durable.before()) {
        firstUnoffered = Math.min(firstUnoffered, rows.epoch[row]);
      }
    }
  }

  /** Parks the instances that await only windows which ended before this epoch. */
  void park(long overdueBefore, ParkedInstances parked) {
    if (overdueBefore <= firstWindowEnd) {
      return;
    }
    firstWindowEnd = Epochs.FOREVER;
    for (int row = 0; row < rows.size(); row++) {
      if (!rows.isOpen(row)) {
        continue;
      }
      long end = lastAwaited(row);
      if (end >= 0
          && end < overdueBefore
          && !woken.get(row)
          && parked.offer(rows.instance(row), absenceOf(row))) {
        leave(row, InstanceState.CATCH_UP);
      } else {
        firstWindowEnd = Math.min(firstWindowEnd, end);
      }
    }
  }

  private long lastAwaited(int row) {
    long end = -1;
    for (int slot = 0; slot < rows.readings[row]; slot++) {
      if (awaited(row, slot) != null) {
        end = Math.max(end, lastRead(row, rows.rule[row].lookups().get(slot)));
      }
    }
    return end;
  }

  private Absence absenceOf(int row) {
    Set<Absence.Source> sources = new LinkedHashSet<>();
    long from = Epochs.FOREVER;
    Absence.Probe probe = null;
    for (Lookup lookup : rows.rule[row].lookups()) {
      JobBatch batch = awaited(row, lookup.slot());
      if (batch != null) {
        from = Math.min(from, firstRead(row, lookup));
        probe =
            Absence.Probe.of(
                batch.asked.obligations(), readings.row(rows.firstReading[row] + lookup.slot()));
        batch.asked.forEachBehind(
            lastRead(row, lookup),
            late -> sources.add(new Absence.Source(batch.participant, late.node())));
      }
    }
    return new Absence(sources, from, Objects.requireNonNull(probe));
  }

  long firstOpenEpoch() {
    return IntStream.range(0, rows.size())
        .filter(rows::isOpen)
        .mapToLong(row -> rows.epoch[row])
        .min()
        .orElse(Epochs.FOREVER);
  }

  /** Counts the instances that wait for a node which has not answered through this epoch. */
  void countWaits(long epoch, Waits waits) {
    for (int row = 0; row < rows.size(); row++) {
      var counted = new BitSet();
      String rule = rows.rule[row].source().name();
      for (int slot = 0; rows.isOpen(row) && slot < rows.readings[row]; slot++) {
        JobBatch batch = awaited(row, slot);
        long to = lastRead(row, rows.rule[row].lookups().get(slot));
        if (batch != null && to <= epoch) {
          batch.asked.forEachBehind(
              to,
              late -> {
                if (!counted.get(late.node())) {
                  counted.set(late.node());
                  waits.add(late.node(), late.through(), rule, 1);
                }
              });
        }
      }
    }
  }

  Stream<String> oversleepers() {
    return IntStream.range(0, rows.size())
        .filter(row -> rows.isOpen(row) && !woken.get(row) && isProved(row))
        .mapToObj(
            row ->
                "an instance of %s in epoch %d is proved, but sleeps"
                    .formatted(rows.rule[row].source().name(), rows.epoch[row]));
  }

  private boolean isProved(int row) {
    RulePlan rule = rows.rule[row];
    rule.begin(facts, rows.trigger[row], owner.node(), rows.epoch[row], rows.index[row]);
    rule.lookups().forEach(lookup -> read(row, lookup));
    return owner.evaluator().forecast(formulaOf(row), rows.epoch[row], facts).isProved();
  }

  private void judge(int row, Routes routes) {
    int number = rows.rule[row].number();
    if (owner.plans().isAbandoned(version, number)) {
      decide(row, Verdict.UNDECIDED, Abandonments.REASON);
      return;
    }
    long lastChance = owner.plans().lastChance(version, number);
    rows.judged[row]++;
    RulePlan rule = gatherFacts(row, lastChance, routes);
    long epoch = rows.epoch[row];
    Forecast forecast = owner.evaluator().forecast(formulaOf(row), epoch, facts);
    Verdict verdict = forecast.verdict();
    if (forecast.isProved()) {
      decide(
          row,
          verdict,
          verdict == Verdict.MET ? "" : plan.reason(rule, formulaOf(row), epoch, facts, verdict));
    } else if (!setAlarms(row, forecast.due(), lastChance)) {
      if (lastChance == Epochs.FOREVER) {
        throw new IllegalStateException(
            "All is answered for an instance of "
                + rule.source().name()
                + ", yet it has no verdict");
      }
      decide(row, Verdict.UNDECIDED, Plans.RULE_ENDED);
    } else if (rows.judged[row] % owner.limits().foldEvery() == 0 && rule.steps().isEmpty()) {
      fold(row);
    }
  }

  /**
   * If a residual needs under half of the facts, goes on with that, and asks only what it reads.
   */
  private void fold(int row) {
    int before = facts.size();
    Residual residual = Residual.of(formulaOf(row), rows.epoch[row], facts);
    long[] keepFrom = residual.keepFrom(facts);
    residual.trim(facts);
    if (2 * facts.size() < before) {
      folded.put(row, new Folded(residual.formula(), LongList.of(keepFrom)));
      readings.release(rows.firstReading[row], rows.readings[row]);
      rows.readings[row] = 0;
      wake(row);
    }
  }

  private Formula formulaOf(int row) {
    Folded rest = folded.get(row);
    return rest == null ? rows.rule[row].formula() : rest.formula();
  }

  /** Fills the facts, and asks whatever the instance has not asked yet, later steps included. */
  private RulePlan gatherFacts(int row, long lastChance, Routes routes) {
    RulePlan rule = rows.rule[row];
    rule.begin(facts, rows.trigger[row], owner.node(), rows.epoch[row], rows.index[row]);
    int slot = 0;
    do {
      for (; slot < rule.lookups().size(); slot++) {
        Lookup lookup = rule.lookups().get(slot);
        if (slot == rows.readings[row]) {
          ask(row, lookup, lastChance, routes);
        }
        read(row, lookup);
      }
      rule = rule.following(facts);
    } while (slot < rule.lookups().size());
    rows.rule[row] = rule;
    return rule;
  }

  private void ask(int row, Lookup lookup, long lastChance, Routes routes) {
    rows.firstReading[row] = readings.moveToEnd(rows.firstReading[row], rows.readings[row]++);
    Event trigger = rows.trigger[row];
    long from = firstRead(row, lookup);
    long to = Math.min(lastRead(row, lookup), lastChance);
    if (to < from || from == Epochs.FOREVER || !lookup.isWorthAsking(trigger)) {
      readings.add(null, 0);
      return;
    }
    lookup.key(trigger, owner.key());
    owner.key().finish();
    Values arguments = lookup.arguments(trigger, owner.node(), rows.epoch[row], rows.index[row]);
    JobBatch batch = routes.batchFor(lookup.place(), trigger, owner.key());
    readings.add(batch, batch.add(row, lookup, owner.key(), arguments, from, to));
  }

  private void read(int row, Lookup lookup) {
    int reading = rows.firstReading[row] + lookup.slot();
    JobBatch batch = readings.batch(reading);
    if (batch != null) {
      batch.asked.copyTo(
          facts,
          lookup.slot(),
          lookup,
          readings.row(reading),
          firstRead(row, lookup),
          lastRead(row, lookup));
    } else if (lastRead(row, lookup) < 0 || !lookup.isWorthAsking(rows.trigger[row])) {
      facts.heard(lookup.slot(), Epochs.FOREVER);
    }
  }

  /** Has the instance woken by any silence that could decide it. False if it awaits no answer. */
  private boolean setAlarms(int row, long due, long lastChance) {
    RulePlan rule = rows.rule[row];
    long[] epochs =
        isAnyNodePast(row, due)
            ? owner.evaluator().wakeEpochs(formulaOf(row), rows.epoch[row], facts)
            : new long[] {due};
    boolean waits = false;
    for (int slot = 0; slot < rows.readings[row]; slot++) {
      JobBatch batch = awaited(row, slot);
      if (batch == null) {
        continue;
      }
      waits = true;
      long to = Math.min(lastRead(row, rule.lookups().get(slot)), lastChance);
      for (long epoch : epochs) {
        if (epoch <= to && epoch < Epochs.FOREVER && epoch > batch.asked.coverage().least()) {
          batch.setAlarm(epoch, alarmOf(row));
        }
      }
      // No forecast foresees a close, or the end of a rule.
      if (to == Epochs.FOREVER || lastChance < Epochs.FOREVER) {
        batch.setAlarm(to, alarmOf(row));
      }
    }
    return waits;
  }

  /** If so, that node's further silence may decide the instance while another node is late. */
  private boolean isAnyNodePast(int row, long due) {
    for (int slot = 0; slot < rows.readings[row]; slot++) {
      JobBatch batch = awaited(row, slot);
      if (batch != null && batch.asked.coverage().through() >= due) {
        return true;
      }
    }
    return false;
  }

  /** The batch that a slot reads, unless it has all that it needs. */
  private @Nullable JobBatch awaited(int row, int slot) {
    int reading = rows.firstReading[row] + slot;
    JobBatch batch = readings.batch(reading);
    return batch == null || batch.asked.isComplete(readings.row(reading)) ? null : batch;
  }

  private long firstRead(int row, Lookup lookup) {
    Folded rest = folded.get(row);
    long keepFrom = rest == null ? 0 : Math.max(0, rest.keepFrom().getLong(lookup.slot()));
    return Math.max(keepFrom, rows.epoch[row] + lookup.first());
  }

  private long lastRead(int row, Lookup lookup) {
    return Epochs.plus(rows.epoch[row], lookup.last());
  }

  private long alarmOf(int row) {
    return (long) row << Integer.SIZE | Integer.toUnsignedLong(rows.judged[row]);
  }

  private void decide(int row, Verdict verdict, String reason) {
    leave(row, InstanceState.DECIDED);
    EpochInstances pending = owner.pending().epochInstances(rows.epoch[row]);
    int entry = rows.entry[row];
    // While an instance moves to the store both paths hold it, and either may decide it first.
    int slot =
        pending != null && pending.isOpen(entry)
            ? pending.slotOf(entry, rows.rule[row].number())
            : -1;
    if (pending != null && slot >= 0 && pending.isOpen(entry, slot)) {
      Evidence evidence = verdict == Verdict.MET ? null : new Evidence(rows.trigger[row], reason);
      owner.pending().decide(pending, entry, slot, verdict, evidence);
    }
  }

  private void leave(int row, InstanceState next) {
    rows.leave(row, next);
    woken.clear(row);
    open--;
    folded.remove(row);
    readings.release(rows.firstReading[row], rows.readings[row]);
  }
}
