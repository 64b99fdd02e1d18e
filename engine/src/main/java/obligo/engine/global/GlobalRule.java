package obligo.engine.global;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import obligo.engine.owner.Waits;
import obligo.engine.rules.Plans;
import obligo.engine.rules.StepReach;
import obligo.language.Abandonments;
import obligo.logic.Facts;
import obligo.logic.Residual;
import obligo.logic.SlotUse;
import obligo.model.Epochs;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.RulePlan;
import obligo.protocol.Coverage;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/** The instances of one version of one rule that no event triggers, and their facts. */
abstract sealed class GlobalRule permits EpochRule, StartRule {
  /** Later steps pile up with the keys that have been seen, so a rule sheds them now and then. */
  private static final int LOOKUPS_BEFORE_SHEDDING = 1_000;

  /** A row of a slot, in an array that is two thirds full. */
  private static final int FACT_BYTES = 60;

  private static final int JUDGED_EVENT_BYTES = 240;

  private static final int LATE_EPOCHS = 32;
  private static final String RETIRED = "the rule was changed or removed";

  final int version;
  final int number;
  final PendingInstances pending;
  Facts facts;
  private final Plan plan;
  private final long stepReach;
  private final long pastEpochs;
  private final List<SlotReader> readers = new ArrayList<>();
  private RulePlan withSteps;
  private int slotsAsked;
  private long askedFrom;
  private long failures;
  private KeptPast past = KeptPast.NONE;

  /** All slots have been answered through this epoch, those of the steps that it calls for too. */
  private long settled = -1;

  private long judged = -1;
  private long lastChance = FOREVER;
  private boolean isAbandoned;
  private boolean hasStoppedReading;
  private boolean hasNews = true;
  private Runnable whenWoken = () -> {};

  GlobalRule(int version, int number, Plan plan, PendingInstances pending, long pastEpochs) {
    this.version = version;
    this.number = number;
    this.plan = plan;
    this.pending = pending;
    this.pastEpochs = pastEpochs;
    facts = new Facts(pastEpochs);
    withSteps = plan.rule(number);
    stepReach = new StepReach(withSteps).epochs();
    withSteps.begin(facts, null, VerdictSink.NONE, 0, VerdictSink.NONE);
  }

  /** What is left of the oldest instance that is open or still to come. */
  abstract Residual oldest();

  /** It grows whenever the rule has got past some epoch for good. */
  long position() {
    return oldest().epoch();
  }

  /** The epoch of the last instance that it can have. */
  abstract long newestEpoch();

  /**
   * Gives at most so many verdicts, and returns how many it gave.
   *
   * @param whyEnded why the instances that the facts do not decide end too; null if they stay open
   */
  abstract int decide(int most, @Nullable String whyEnded);

  /** How many open instances there are from one epoch to another. */
  abstract long openBetween(long first, long last);

  abstract boolean isOver();

  /** Notes that the facts have changed, in no epoch before this one. */
  void noteFactsFrom(long epoch) {}

  /** How many facts {@link #decide} has last read, by estimate. */
  int factsRead() {
    return facts.size();
  }

  /** How many runs of epochs its open instances make. The log keeps each by itself. */
  int runs() {
    return 1;
  }

  /** Notes whether the log has room for more {@link #runs}. */
  void setLogsRoom(LogsRoom room) {}

  /** Whether verdicts wait since it has too many runs. */
  boolean isScattered() {
    return false;
  }

  /** How many of its verdicts have been broken or undecided. */
  final long failures() {
    return failures;
  }

  final RulePlan rule() {
    return plan.rule(number);
  }

  final long lastChance() {
    return lastChance;
  }

  final void wake() {
    hasNews = true;
    whenWoken.run();
  }

  final void whenWoken(Runnable action) {
    whenWoken = action;
  }

  final boolean isAbandoned() {
    return isAbandoned;
  }

  final boolean hasNews() {
    return hasNews;
  }

  void follow(Plans plans) {
    lastChance = plans.lastChance(version, number);
    isAbandoned = plans.isAbandoned(version, number);
    noteFactsFrom(0);
    wake();
  }

  /** Asks what has yet to be asked, and gives at most so many verdicts. Returns the work done. */
  final long progress(Asker asker, int mostVerdicts) {
    if (hasStoppedReading) {
      withSteps = withSteps.following(facts);
      int given = decide(mostVerdicts, isAbandoned ? Abandonments.REASON : null);
      hasNews = given == mostVerdicts;
      return 1L + given + factsRead();
    } else if (isAbandoned) {
      // Its new steps stay unanswered, but no instance can be judged without their slots.
      withSteps = withSteps.following(facts);
    } else {
      ask(asker);
    }
    readers.forEach(SlotReader::tellCoverage);
    readers.forEach(SlotReader::addUpIfLarge);
    settled =
        Math.max(
            settled,
            readers.stream().mapToLong(SlotReader::through).reduce(pending.next() - 1, Math::min));
    boolean isRetired = lastChance != FOREVER && readers.stream().allMatch(SlotReader::isComplete);
    int given =
        decide(mostVerdicts, isAbandoned ? Abandonments.REASON : isRetired ? RETIRED : null);
    hasNews = given == mostVerdicts;
    judged =
        hasNews
            ? judged
            : readers.stream()
                .mapToLong(SlotReader::throughInStep)
                .reduce(pending.next() - 1, Math::min);
    return 1L + given + factsRead();
  }

  /** The heap that its facts take, by estimate. */
  final long bytes() {
    return (long) FACT_BYTES * facts.size();
  }

  /** The same at the worst moment of a judgement, with the events that they report. */
  final long bytesWhileJudged() {
    long bytes = 0;
    for (Lookup lookup : withSteps.lookups()) {
      boolean hasEvents = lookup.query() instanceof Query.Events events && events.reportsEvents();
      bytes += (long) facts.size(lookup.slot()) * (hasEvents ? JUDGED_EVENT_BYTES : 2 * FACT_BYTES);
    }
    return bytes;
  }

  /** Whether it has given every verdict that it can through this epoch, short of late nodes. */
  final boolean hasJudged(long epoch) {
    return judged >= epoch;
  }

  /** The epoch through which every node has answered it. */
  final long settled() {
    return settled;
  }

  /** Whether it keeps facts for the sake of a node that is seconds late. */
  final boolean isHeldUp() {
    return settled < judged - LATE_EPOCHS;
  }

  /**
   * It is judged by the facts and the coverage of its last {@link #progress}, and gets no more
   * until it has forgotten those.
   */
  final void stopReading() {
    close();
    hasStoppedReading = true;
  }

  final boolean hasStoppedReading() {
    return hasStoppedReading;
  }

  /** Its next {@link #progress} asks again for all that it reads. */
  final void forgetFacts() {
    close();
    hasStoppedReading = false;
    facts = new Facts(pastEpochs);
    withSteps = rule();
    withSteps.begin(facts, null, VerdictSink.NONE, 0, VerdictSink.NONE);
    slotsAsked = 0;
    askedFrom = pending.next();
    settled = -1;
    judged = -1;
  }

  private void ask(Asker asker) {
    if (slotsAsked > rule().lookups().size() + LOOKUPS_BEFORE_SHEDDING && firstRead() > askedFrom) {
      forgetFacts();
    }
    // What is kept of a slot's past may call for further steps at once.
    withSteps = withSteps.following(facts);
    while (slotsAsked < withSteps.lookups().size()) {
      askNewSlots(asker);
      withSteps = withSteps.following(facts);
    }
  }

  private void askNewSlots(Asker asker) {
    noteFactsFrom(0);
    long[] first = oldest().keepFrom(facts);
    for (; slotsAsked < first.length; slotsAsked++) {
      Lookup lookup = withSteps.lookups().get(slotsAsked);
      long from = Math.max(0, first[slotsAsked]);
      long to = Epochs.plus(newestEpoch(), lookup.last());
      if (from <= to && from != FOREVER) {
        KeptPast.Slot name = asker.nameOf(lookup);
        readers.add(asker.read(this, lookup, name, Math.max(from, recall(name, lookup, from)), to));
      }
    }
  }

  /** Gives a new slot what is kept of its past, and returns the first epoch to ask about. */
  private long recall(KeptPast.Slot name, Lookup lookup, long from) {
    if (past.restore(name, lookup, facts)) {
      return past.through() + 1;
    }
    if (lookup.query() instanceof Query.Events) {
      facts.unasked(lookup.slot(), from, floor() - 1);
    }
    return floor();
  }

  /** No step that is new since its past was kept can read an earlier epoch. */
  private long floor() {
    return Math.max(0, past.through() + 1 - stepReach);
  }

  /**
   * Keeps its facts, if it reads epochs before this one and they fit in so many bytes. Returns what
   * a successor needs, which is null if it can ask about everything again.
   */
  final byte @Nullable [] keepPast(long oldBefore, long mostBytes) {
    if (firstAsked() < oldBefore && settled > past.through() && !hasStoppedReading) {
      KeptPast newer = KeptPast.of(readers, facts, settled);
      past = newer.toBytes().length <= mostBytes ? newer : past;
    }
    if (firstRead() > past.through()) {
      past = KeptPast.NONE;
    }
    return past.through() < 0 ? null : past.toBytes();
  }

  /** It must not have asked anything yet. */
  final void resume(KeptPast kept) {
    past = kept;
  }

  /**
   * The first epoch that a successor could ask about, given what {@link #keepPast} has returned.
   */
  final long firstAsked() {
    return Math.max(firstRead(), floor());
  }

  final void close() {
    readers.forEach(SlotReader::close);
    readers.clear();
  }

  /** The first epoch that {@link #oldest} reads. */
  final long firstRead() {
    Residual oldest = oldest();
    return SlotUse.of(oldest.formula(), oldest.epoch(), oldest.epoch()).stream()
        .mapToLong(use -> Math.max(0, use.first()))
        .reduce(FOREVER, Math::min);
  }

  /** With no reason, the facts are the evidence. */
  final void record(EpochInstances instances, Verdict verdict, @Nullable String reason) {
    Evidence evidence = null;
    if (verdict != Verdict.MET) {
      failures++;
      evidence =
          new Evidence(
              null,
              reason != null
                  ? reason
                  : plan.reason(withSteps, oldest().formula(), instances.epoch(), facts, verdict));
    }
    pending.decide(instances, 0, instances.slotOf(0, number), verdict, evidence);
  }

  /**
   * Counts the instances that read an epoch, up to this one, which a node has yet to answer for.
   */
  final void countWaits(long epoch, Waits waits) {
    Map<Integer, Long> counted = new TreeMap<>();
    for (SlotReader reader : readers) {
      for (Coverage.Late late : reader.behind(epoch)) {
        long waiting = openBetween(late.through() + 1 - reader.lookup().last(), epoch);
        long before = counted.getOrDefault(late.node(), 0L);
        if (waiting > before) {
          counted.put(late.node(), waiting);
          waits.add(late.node(), late.through(), rule().source().name(), waiting - before);
        }
      }
    }
  }
}
