package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.engine.late.Relocation;
import obligo.engine.owner.AskedBatch;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.Handover;
import obligo.engine.owner.InstanceHolder;
import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.InstanceVisitor;
import obligo.engine.owner.OpenInstance;
import obligo.engine.owner.RunningTotals;
import obligo.engine.owner.SlowLanes;
import obligo.engine.owner.Waits;
import obligo.engine.paths.WorkPath;
import obligo.engine.rules.Plans;
import obligo.language.Abandonments;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.model.Epochs;
import obligo.model.Verdict;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.RulePlan;
import obligo.protocol.Question;
import obligo.protocol.Vocabulary;
import obligo.verdicts.pending.Doubts;
import org.jspecify.annotations.Nullable;

/**
 * Some open instances of one version of the rules, which ask their questions together. An instance
 * is judged when it is added, and then only when it has news: a match, a gap, or the silence that
 * its forecast waits for.
 */
final class Job implements SlowLanes.Holder, InstanceHolder {
  /** Reading so many facts counts as one unit of work. */
  private static final int FACTS_A_UNIT = 16;

  /** A step takes as much heap as so many matches. */
  private static final int FACTS_A_STEP = 12;

  /** While they are judged or added up, matches take so many times the heap that they do else. */
  private static final double COPIES_OF_A_MATCH = 3.5;

  private final OwnerContext owner;
  private final int version;
  private final Plan plan;
  private final Vocabulary vocabulary;
  private final Facts facts;
  private final Consumer<Job> whenWoken;
  private final InstanceRows rows = new InstanceRows();
  private final JobLookups lookups;
  private final BitSet woken = new BitSet();

  /** The instances that have news, and wait in their rule's lane. */
  private final BitSet deferred = new BitSet();

  /** The instances that a settler has declined. They ask only in patient batches. */
  private final BitSet patient = new BitSet(0);

  /** The instances that have asked again, so that their late events can be moved. */
  private final BitSet askedInFull = new BitSet(0);

  /** Of the instances whose matches are too many to hold or to judge at once. */
  private final Int2ObjectMap<Horizon> horizons = new Int2ObjectOpenHashMap<>(0);

  /** Of the instances that have had many facts, how many more call for a fold. */
  private final Int2IntMap factsToFoldAt = new Int2IntOpenHashMap(0);

  private final long startedMs;
  private long firstEpoch = Epochs.FOREVER;
  private int open;
  private long triggerBytes;
  private long workOfAFailure;

  /**
   * Whether its only instance has outgrown the heap, and so asks nothing and is not judged. It
   * waits for the store, a change of its rule, or a new monitor.
   */
  private boolean isOutgrown;

  /** No instance can be parked until this epoch is overdue. */
  private long firstWindowEnd = -1;

  /** Nor until this time. */
  private long parkAtMs = Long.MIN_VALUE;

  /** The durable path has been offered every instance before this epoch. */
  private long firstUnoffered = Epochs.FOREVER;

  Job(OwnerContext owner, int version, long nowMs, Consumer<Job> whenWoken) {
    startedMs = nowMs;
    this.owner = owner;
    this.version = version;
    this.whenWoken = whenWoken;
    plan = owner.plans().version(version);
    vocabulary = owner.plans().cache().vocabularyOf(plan);
    facts = owner.facts();
    lookups = new JobLookups(owner, rows);
  }

  /** When it had its first turn. */
  @Override
  public long startedMs() {
    return startedMs;
  }

  long firstEpoch() {
    return firstEpoch;
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public int open() {
    return open;
  }

  @Override
  public int version() {
    return version;
  }

  boolean hasNews() {
    return !woken.isEmpty();
  }

  @SuppressWarnings("ReferenceEquality") // An event that was read twice is in the heap twice.
  void add(OpenInstance instance) {
    open++;
    if (rows.size() == 0 || rows.trigger[rows.size() - 1] != instance.trigger()) {
      long bytes = InstanceRoom.bytesOf(instance.trigger().words(), instance.trigger().texts());
      triggerBytes += bytes;
      grow(bytes);
    }
    firstEpoch = Math.min(firstEpoch, instance.epoch());
    firstUnoffered = Math.min(firstUnoffered, instance.epoch());
    RulePlan rule = plan.rule(instance.rule());
    Optional<RulePlan> remainder =
        owner.plans().inherited().remainderOf(instance.epoch(), instance.index(), rule);
    int row = rows.add(instance, remainder.orElse(rule));
    lookups.add(row);
    wake(row);
  }

  /** Adds its only instance, which is to read its windows a span at a time. */
  void addOversized(OpenInstance instance) {
    add(instance);
    var _ = narrow(0);
  }

  boolean hasHorizon() {
    return !horizons.isEmpty();
  }

  /** Has its only instance ask about fewer epochs at a time. False if it has others. */
  boolean narrow() {
    if (size() == 1
        && open == 1
        && (hasHorizon() || lookups.matchesOf(0) >= AskedBatch.MOST_COUNTED)) {
      var _ = narrow(0);
    }
    return size() == 1;
  }

  /**
   * For a batch that is about to take so many bytes, some of them for totals. No horizon bounds
   * those of a {@code distinct}. Returns whether the instance has stopped, and so has given up its
   * batches.
   */
  boolean stopsIfOutgrown(long bytes, LongSupplier ofTotals) {
    if (size() > 1 || open == 0) {
      return false;
    }
    // The store needs room too, if it takes the rule.
    long room = owner.limits().judgementBytes() / (owner.durable().takesSoon(rows.rule[0]) ? 2 : 1);
    if (COPIES_OF_A_MATCH * bytes > room && COPIES_OF_A_MATCH * ofTotals.getAsLong() > room) {
      isOutgrown = true;
      patient.set(0);
      lookups.forgetAnswers(0);
      woken.clear();
    }
    return isOutgrown;
  }

  private boolean narrow(int row) {
    Horizon horizon = horizons.get(row);
    if (horizon == null) {
      horizons.put(row, new Horizon(lookups.firstLooseEpoch(row), owner.clock().getAsLong()));
      patient.set(row);
      lookups.forgetAnswers(row);
    } else if (horizon.narrow(owner.clock().getAsLong())) {
      lookups.forgetLooseAnswers(row);
    } else {
      return false;
    }
    wake(row);
    return true;
  }

  /** Looks further if an old span has taken since then, as other nodes may decide the instance. */
  void widenIfStuck(long overdueBefore, long sinceMs) {
    for (var each : horizons.int2ObjectEntrySet()) {
      int row = each.getIntKey();
      Horizon horizon = each.getValue();
      if (limitOf(row).ofSteps() < overdueBefore
          && horizon.movedAtMs() <= sinceMs
          && isAsleep(row)
          && lookups.isCutShort(row, limitOf(row))
          && horizon.lookFurther(owner.clock().getAsLong())) {
        lookups.forgetLooseAnswers(row);
        wake(row);
      }
    }
  }

  void took(WorkPath path) {
    owner.paths().took(path);
  }

  /** So many facts are not worth adding up or folding. */
  int fewFacts() {
    return owner.limits().fewFacts();
  }

  /** An obligation with fewer matches keeps them apart. */
  int leastMatchesOfATotal() {
    return Relocation.factsKeptApart(owner.pending());
  }

  @Nullable RunningTotals totalsOf(int row, int slot) {
    return lookups.totalsOf(row, slot);
  }

  Question questionOf(Lookup lookup) {
    return vocabulary.question(lookup.query().id(), lookup.need());
  }

  void grow(long bytes) {
    owner.room().grow(bytes);
  }

  @Override
  public long bytes() {
    return (long) InstanceRoom.INSTANCE_BYTES / 2 * size() + triggerBytes + lookups.bytes();
  }

  @Override
  public void visitIfOpen(int row, Visitor visitor) {
    if (rows.isOpen(row)) {
      visitor.visit(rows.rule[row].number(), lookups.matchesOf(row));
    }
  }

  @Override
  public List<Awaited> awaitedByOne() {
    return IntStream.range(0, rows.size())
        .filter(rows::isOpen)
        .mapToObj(lookups::awaited)
        .findFirst()
        .orElse(List.of());
  }

  @Override
  public void visit(InstanceVisitor visitor) {
    IntStream.range(0, rows.size())
        .filter(rows::isOpen)
        .forEach(row -> visitor.visit(rows.epoch[row], rows.entry[row], rows.rule[row].number()));
  }

  @Override
  public void evict(InstanceState next, Consumer<OpenInstance> taker) {
    giveUp(_ -> true, next, taker);
  }

  void wake(int row) {
    if (rows.isOpen(row) && !deferred.get(row) && !isOutgrown) {
      if (woken.isEmpty()) {
        whenWoken.accept(this);
      }
      woken.set(row);
    }
  }

  /** Has an instance ask again, since a settler has declined one of its obligations. */
  void askPatiently(int row) {
    if (rows.isOpen(row) && !patient.get(row)) {
      patient.set(row);
      lookups.forgetAnswers(row);
      wake(row);
    }
  }

  /** Gives the rule of each patient instance that has not been answered through this epoch. */
  void forEachLateAtASettler(long epoch, Consumer<SlowLanes.Rule> visitor) {
    for (int row = patient.nextSetBit(0); row >= 0; row = patient.nextSetBit(row + 1)) {
      if (isOutgrown || lookups.awaitsAnyThrough(row, epoch)) {
        visitor.accept(new SlowLanes.Rule(version, rows.rule[row].number()));
      }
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
      int rule = rows.rule[row].number();
      // An instance's first turn asks its questions, and those should share their batches.
      boolean mayAsk =
          rows.judged[row] == 0
              && !isAbandoned(row)
              && !owner.lanes().isCostlyAtOnce(version, rule);
      if (!mayAsk && owner.lanes().defers(version, rule, this, row)) {
        deferred.set(row);
      } else {
        int cost = judgeAndCount(row, routes);
        owner.lanes().charge(version, rule, cost);
        if (mayAsk) {
          owner.lanes().noteFirstEvaluation(version, rule, cost);
        }
        work += cost;
      }
    }
    routes.send();
    return work;
  }

  @Override
  public int judgeDeferred(IntPriorityQueue instances, int budget) {
    var routes = new Routes(this, owner);
    int work = 0;
    while (work < budget && !instances.isEmpty()) {
      int row = instances.dequeueInt();
      deferred.clear(row);
      work += rows.isOpen(row) && !isOutgrown ? judgeAndCount(row, routes) : 0;
    }
    routes.send();
    return work;
  }

  private int judgeAndCount(int row, Routes routes) {
    long read = lookups.factsRead();
    long before = facts.workOnStandIns();
    workOfAFailure = 0;
    judge(row, routes);
    long onStandIns = facts.workOnStandIns() - before;
    return 1 + (int) (workOfAFailure + onStandIns + (lookups.factsRead() - read) / FACTS_A_UNIT);
  }

  private boolean isAsleep(int row) {
    return !woken.get(row) && !deferred.get(row);
  }

  /** Gives up the open instances of the chosen rules for another job, and forgets their answers. */
  void handBack(IntPredicate rules, Consumer<OpenInstance> taker) {
    giveUp(rules, InstanceState.IN_A_JOB, taker);
  }

  private void giveUp(IntPredicate rules, InstanceState next, Consumer<OpenInstance> taker) {
    for (int row = 0; row < rows.size(); row++) {
      if (rows.isOpen(row) && rules.test(rows.rule[row].number())) {
        taker.accept(rows.instance(row));
        leave(row, next);
      }
    }
  }

  /** Drops the instances that the durable path has taken. */
  void handOver(Handover durable) {
    if (!durable.hasReached(firstUnoffered)) {
      return;
    }
    firstUnoffered = Epochs.FOREVER;
    for (int row = 0; row < rows.size(); row++) {
      if (rows.isOpen(row)
          && durable.has(rows.epoch[row], rows.entry[row], rows.rule[row].number())) {
        leave(row, InstanceState.STORED);
      } else if (rows.epoch[row] >= durable.before().epoch()) {
        firstUnoffered = Math.min(firstUnoffered, rows.epoch[row]);
      }
    }
  }

  /** Parks the instances that await only windows which ended before this epoch. */
  void park(long overdueBefore, ParkedInstances parked) {
    long nowMs = owner.clock().getAsLong();
    if (overdueBefore <= firstWindowEnd || nowMs < parkAtMs) {
      return;
    }
    parkAtMs = nextWalkMs(nowMs);
    firstWindowEnd = Epochs.FOREVER;
    for (int row = 0; row < rows.size(); row++) {
      if (!rows.isOpen(row) || patient.get(row)) {
        continue;
      }
      List<Awaited> awaited = lookups.awaited(row);
      long end = Awaited.lastEpoch(awaited);
      if (end >= 0
          && end < overdueBefore
          && isAsleep(row)
          && parked.offer(rows.instance(row), awaited)) {
        leave(row, InstanceState.PARKED);
      } else {
        firstWindowEnd = Math.min(firstWindowEnd, end);
      }
    }
  }

  long firstOpenEpoch() {
    return IntStream.range(0, rows.size())
        .filter(rows::isOpen)
        .mapToLong(row -> rows.epoch[row])
        .min()
        .orElse(Epochs.FOREVER);
  }

  void countWaits(long epoch, Waits waits) {
    for (int row = 0; row < rows.size(); row++) {
      if (rows.isOpen(row)) {
        lookups.countWaits(row, epoch, waits);
      }
    }
  }

  Stream<String> oversleepers() {
    return IntStream.range(0, rows.size())
        .filter(row -> rows.isOpen(row) && isAsleep(row) && !isOutgrown && isProved(row))
        .mapToObj(
            row ->
                "an instance of %s in epoch %d is proved, but sleeps"
                    .formatted(rows.rule[row].source().name(), rows.epoch[row]));
  }

  /** A sleeper has asked all that it can, so this asks nothing. */
  private boolean isProved(int row) {
    var _ = lookups.gatherFacts(row, JobLookups.Limit.NONE, new Routes(this, owner));
    Forecast forecast = owner.evaluator().forecast(lookups.formulaOf(row), rows.anchor[row], facts);
    return forecast.isProved() && !relocationOf(row, forecast).mayHelp();
  }

  @SuppressWarnings("ReferenceEquality") // A residual is another object.
  private Relocation relocationOf(int row, Forecast forecast) {
    RulePlan rule = rows.rule[row];
    if (!forecast.isProved()
        || !owner.pending().doubts().hasAny()
        || horizons.containsKey(row)
        || (askedInFull.get(row) && lookups.hasTotals(row))
        || lookups.formulaOf(row) != plan.rule(rule.number()).formula()) {
      return Relocation.none();
    }
    OpenInstance it = rows.instance(row);
    return Relocation.of(
        owner.pending(), it.epoch(), it.delay(), rule, it.trigger(), forecast.verdict());
  }

  private boolean isAbandoned(int row) {
    return owner
        .plans()
        .isAbandoned(version, rows.rule[row].number(), owner.node(), rows.epoch[row]);
  }

  private void judge(int row, Routes routes) {
    int number = rows.rule[row].number();
    if (isAbandoned(row)) {
      decide(row, Verdict.UNDECIDED, Abandonments.REASON);
      return;
    }
    if (lookups.mostBinders(row) > owner.limits().mostSteps() && narrow(row)) {
      return;
    }
    JobLookups.Limit limit = limitOf(row);
    rows.judged[row]++;
    took(WorkPath.CATCH_UP);
    RulePlan rule =
        lookups.gatherFacts(row, limit, patient.get(row) ? routes.patient(number) : routes);
    long epoch = rows.anchor[row];
    Forecast forecast = owner.evaluator().forecast(lookups.formulaOf(row), epoch, facts);
    Relocation late = relocationOf(row, forecast);
    if (late.needsCounts() || (late.mayHelp() && lookups.hasTotals(row))) {
      rows.rule[row] = late.needsCounts() ? rule.counting() : rule;
      askedInFull.set(row);
      lookups.forgetAnswers(row);
      wake(row);
      return;
    }
    boolean isMoved = late.applyTo(facts);
    forecast = isMoved ? owner.evaluator().forecast(rule.formula(), epoch, facts) : forecast;
    Verdict verdict = forecast.verdict();
    if (forecast.isProved()
        && verdict == Verdict.UNDECIDED
        && owner.lanes().defersUndecided(version, number, this, row)) {
      deferred.set(row);
    } else if (forecast.isProved()) {
      decide(
          row,
          verdict,
          verdict == Verdict.MET
              ? ""
              : plan.reason(rule, lookups.formulaOf(row), epoch, facts, verdict),
          isMoved ? late.basis() : basisOf(row));
    } else {
      keepOpen(row, setAlarms(row, forecast.due(), limit), limit, !isMoved);
    }
  }

  private JobLookups.Limit limitOf(int row) {
    Horizon horizon = horizons.get(row);
    long lastChance = owner.plans().lastChance(version, rows.rule[row].number());
    long last = horizon == null ? Epochs.FOREVER : horizon.lastEpoch();
    long lag = horizon == null ? 0 : JobLookups.lagOf(rows.rule[row]);
    return new JobLookups.Limit(lastChance, last, Epochs.plus(last, lag));
  }

  /** For an instance that has just been judged in vain. */
  private void keepOpen(int row, boolean awaitsAnswers, JobLookups.Limit limit, boolean mayFold) {
    Horizon horizon = horizons.get(row);
    if (horizon != null && lookups.isCutShort(row, limit)) {
      if (!lookups.awaitsLooseAnswers(row)) {
        moveOn(row, horizon);
      }
    } else if (awaitsAnswers) {
      if (mayFold && Relocation.allowsFolding(owner.pending(), facts)) {
        foldIfDue(row);
      }
    } else if (limit.lastChance() == Epochs.FOREVER) {
      throw new IllegalStateException(
          "All is answered for an instance of "
              + rows.rule[row].source().name()
              + ", yet it has no verdict");
    } else {
      decide(row, Verdict.UNDECIDED, Plans.RULE_ENDED);
    }
  }

  private void foldIfDue(int row) {
    int size = facts.size();
    boolean isLarge = size >= Math.max(fewFacts(), factsToFoldAt.get(row));
    // Late events are told from a step's matches only while it has them all.
    boolean isOld =
        rows.judged[row] % owner.limits().foldEvery() == 0 && rows.rule[row].steps().isEmpty();
    if (isLarge || isOld) {
      boolean isFolded = lookups.fold(row);
      if (isLarge) {
        factsToFoldAt.put(row, isFolded ? 3 * facts.size() : size + size / 2);
      }
      if (isFolded) {
        wake(row);
      }
    }
  }

  /** For an instance whose own lookups have been answered up to its horizon. */
  private void moveOn(int row, Horizon reached) {
    int steps = rows.rule[row].steps().causes().size();
    double part =
        Math.max(
            owner.room().partOfASpan(lookups.looseFacts(row) + FACTS_A_STEP * steps),
            3.0 * lookups.mostBinders(row) / owner.limits().mostSteps());
    if (lookups.fold(row) || part < 0.5) {
      reached.advance(part, owner.clock().getAsLong());
    } else if (lookups.awaitsAStep(row)) {
      return;
    } else {
      reached.widen(owner.clock().getAsLong());
    }
    lookups.forgetLooseAnswers(row);
    wake(row);
  }

  /** Has the instance woken by any silence that could decide it. False if it awaits no answer. */
  private boolean setAlarms(int row, long due, JobLookups.Limit limit) {
    RulePlan rule = rows.rule[row];
    long[] epochs =
        lookups.isAnyNodePast(row, due)
            ? owner.evaluator().wakeEpochs(lookups.formulaOf(row), rows.anchor[row], facts)
            : new long[] {due};
    boolean waits = false;
    JobBatch lastBatch = null;
    long lastTo = -1;
    for (Lookup lookup : rule.lookups()) {
      JobBatch batch = lookups.awaited(row, lookup.slot());
      long to = batch == null ? -1 : lookups.lastAsked(row, lookup, limit);
      if (batch == null || (batch.equals(lastBatch) && to == lastTo)) {
        continue;
      }
      waits = true;
      lastBatch = batch;
      lastTo = to;
      for (long epoch : epochs) {
        if (epoch <= to && epoch < Epochs.FOREVER && epoch > batch.asked.coverage().least()) {
          batch.setAlarm(epoch, alarmOf(row));
        }
      }
      // No forecast foresees a close, the end of a rule, or a horizon.
      if (to == Epochs.FOREVER || !limit.equals(JobLookups.Limit.NONE)) {
        batch.setAlarm(to, alarmOf(row));
      }
    }
    return waits;
  }

  private long alarmOf(int row) {
    return (long) row << Integer.SIZE | Integer.toUnsignedLong(rows.judged[row]);
  }

  private Doubts.Basis basisOf(int row) {
    boolean hasAllFacts =
        owner.pending().doubts().hasAny() && !lookups.isFolded(row) && !lookups.hasTotals(row);
    int delay = (int) (rows.epoch[row] - rows.anchor[row]);
    return hasAllFacts ? Relocation.basisOf(delay, rows.rule[row], facts) : new Doubts.Basis(delay);
  }

  private void decide(int row, Verdict verdict, String reason) {
    decide(row, verdict, reason, basisOf(row));
  }

  private void decide(int row, Verdict verdict, String reason, Doubts.Basis basis) {
    leave(row, InstanceState.DECIDED);
    rows.instance(row).decide(owner.pending(), verdict, reason, basis);
    workOfAFailure = owner.pending().logsEvidenceOf(verdict) ? owner.lanes().countFailure() : 0;
  }

  private void leave(int row, InstanceState next) {
    rows.leave(row, next);
    patient.clear(row);
    horizons.remove(row);
    factsToFoldAt.remove(row);
    woken.clear(row);
    open--;
    lookups.release(row);
  }
}
