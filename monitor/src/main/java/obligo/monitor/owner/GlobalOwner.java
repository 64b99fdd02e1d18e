package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.Term;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.survey.Statements;
import obligo.monitor.survey.Survey;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;

/** Owns a hub's share of the rules of {@code on epoch} and {@code on start}. */
public final class GlobalOwner {
  /** A ledger that runs far ahead must not fill the heap with instances that only it can see. */
  private static final long MOST_OPEN_INSTANCES = 200_000_000;

  /**
   * Nor with epochs: each that has an open instance takes some 200 bytes here, and as many in the
   * replica.
   */
  private static final long BYTES_AN_OPEN_EPOCH = 500;

  private static final int MOST_EPOCHS_A_STEP = 256;

  /** A rule that takes more than this part of a step's work waits in a queue with its like. */
  private static final int CHEAP_PART = 16;

  /** A hub relays and logs for other nodes, so those rules get only this part of its time. */
  private static final int COSTLY_PART = 4;

  /** What it may spend: see {@code Budget}. */
  public record Limits(long heapBytes, long workAStep, long workAnEpoch, int epochMs) {}

  /** So close to its start a version is asked about, even if that means waiting for its plan. */
  private static final int ASK_AHEAD_EPOCHS = 10;

  /** A rule, by its version and its number there. */
  private record Numbered(int version, int number) {}

  private record Laggard(int node, long mark) implements Waits.Awaited {}

  private final Plans plans;
  private final Docket docket;
  private final Predicate<Rule> isMine;
  private final Survey survey;
  private final LongBinaryOperator throttle;
  private final Limits limits;
  private final Queue<GlobalRule> queue = new ArrayDeque<>();
  private final Map<Numbered, GlobalRule> rules = new LinkedHashMap<>();
  private final Progression progression = new Progression();
  private long lowestMark = -1;
  private int versionsSeen;
  private boolean throttled;
  private long queueDueMs = Long.MIN_VALUE;
  private long work;
  private boolean lackedRoom;

  /** The start of the first version that gives this hub rules, once there is one. */
  private long firstOwnEpoch = FOREVER;

  /** Takes up what the docket has open, from the residuals of a checkpoint if there is one. */
  public GlobalOwner(
      Plans plans,
      Docket docket,
      Predicate<Rule> isMine,
      Survey survey,
      Limits limits,
      LongBinaryOperator throttle,
      @Nullable ByteReader checkpoint) {
    this.throttle = throttle;
    this.plans = plans;
    this.docket = docket;
    this.isMine = isMine;
    this.survey = survey;
    this.limits = limits;
    docket.declareStart();
    docket.pages().forEach(this::open);
    if (checkpoint != null) {
      load(checkpoint);
    }
    progress();
  }

  /** Whether even the slowest node has come further since the last {@link #progress}. */
  public boolean hasHeardFromAll() {
    return survey.lowestMark() > lowestMark;
  }

  /** Whether epochs have ended whose instances it was not yet allowed to start. */
  public boolean isThrottled() {
    return throttled;
  }

  /**
   * Starts the instances of newly ended epochs, and decides what can be. True if epochs are left.
   */
  public boolean progress() {
    surveyNewVersions();
    survey.makeRoom(this::firstRead);
    lowestMark = survey.lowestMark();
    long ended = throttle.applyAsLong(docket.next(), survey.lastEnded() + 1) - 1;
    throttled = ended < survey.lastEnded();
    docket.skipTo(Math.min(firstOwnEpoch, ended + 1));
    long last = Math.min(ended, docket.next() + MOST_EPOCHS_A_STEP);
    while (docket.next() <= last && hasRoom()) {
      Page page = docket.declareGlobal(docket.next());
      if (page != null) {
        open(page);
      }
    }
    lackedRoom = docket.next() <= last;
    // Even an instance that is true whatever happens is not judged before its own epoch is over.
    boolean begun = docket.next() > 0 || survey.anyClosed();
    for (GlobalRule each : begun ? rules.values() : List.<GlobalRule>of()) {
      if (each.lastWork <= limits.workAStep / CHEAP_PART) {
        progress(each);
      } else if (!each.queued) {
        each.queued = true;
        queue.add(each);
      }
    }
    return docket.next() <= ended && hasRoom();
  }

  private boolean hasRoom() {
    return docket.openInstances() < MOST_OPEN_INSTANCES
        && BYTES_AN_OPEN_EPOCH * docket.openEntries() < limits.heapBytes;
  }

  /**
   * Progresses some of the rules that were put off for their cost.
   *
   * @return when to call again, or {@code Long.MAX_VALUE}
   */
  public long catchUp(long nowMs) {
    if (!queue.isEmpty() && (nowMs >= queueDueMs || survey.lowestMark() >= FOREVER)) {
      long spent = 0;
      while (!queue.isEmpty() && spent < limits.workAStep) {
        GlobalRule next = queue.remove();
        next.queued = false;
        next.abandoned |= isCostly(next) && plans.lastEpochOf(next.plan, next.number) < FOREVER;
        progress(next);
        next.workWaited = next.lastWork;
        spent += next.lastWork;
      }
      for (GlobalRule waiting : queue) {
        waiting.workWaited += spent;
      }
      queueDueMs =
          nowMs + (long) ((double) COSTLY_PART * spent * limits.epochMs / limits.workAnEpoch);
    }
    return queue.isEmpty() ? Long.MAX_VALUE : survey.lowestMark() >= FOREVER ? nowMs : queueDueMs;
  }

  /** Whether epochs that had to wait for room can be started now. */
  public boolean hasRoomAgain() {
    return lackedRoom && hasRoom();
  }

  /** The rules that are late because of their cost, each with its open instances. */
  public Map<String, Long> costly() {
    Map<String, Long> byName = new TreeMap<>();
    for (GlobalRule each : queue) {
      EpochSet open = each.open();
      for (int run = 0; isCostly(each) && run < open.runs(); run++) {
        byName.merge(
            each.plan.written(each.number).name(), open.end(run) - open.start(run), Long::sum);
      }
    }
    return byName;
  }

  /** A running count of the work of progression. */
  public long progressionWork() {
    return work;
  }

  private void progress(GlobalRule rule) {
    long lastChance = plans.lastChance(rule.plan, rule.number);
    rule.progress(
        rule.abandoned || (lastChance != FOREVER && rule.answeredThrough() >= lastChance));
    work += rule.lastWork;
  }

  /** Whether it waits longer between two turns than a verdict may be late. */
  private boolean isCostly(GlobalRule rule) {
    return COSTLY_PART * rule.workWaited > Waits.LATE_EPOCHS * limits.workAnEpoch;
  }

  /**
   * Saves the residuals, and forgets what no instance can read.
   *
   * @return the first epoch that an owner recovering from this could ask any node about
   */
  public long save(ByteWriter out) {
    rules.values().removeIf(each -> each.open().isEmpty());
    queue.removeIf(each -> each.open().isEmpty());
    long floor = FOREVER;
    for (int version : survey.versions()) {
      long first = firstRead(version);
      floor = Math.min(floor, first);
      if (first == FOREVER && !hasRules(version)) {
        survey.end(version);
      } else {
        survey.statements(version).forgetBefore(first);
      }
    }
    for (GlobalRule each : rules.values()) {
      Term residual = each instanceof GlobalRule.OnStart start ? start.residual() : null;
      if (residual != null) {
        out.writeVarint(each.plan.version().number());
        out.writeVarint(each.number);
        Residuals.save(residual, each.plan, out);
      }
    }
    return firstOwnEpoch == FOREVER ? floor : Math.min(floor, plans.firstReadFrom(docket.next()));
  }

  /** Counts the instances that can read an epoch whose progress mark is late. */
  public Waits waits() {
    Waits waits = new Waits();
    long late = docket.next() - Waits.LATE_EPOCHS;
    for (int version : survey.versions()) {
      Statements statements = survey.statements(version);
      List<GlobalRule> itsRules = rulesOf(version).toList();
      for (int node = 0; node < statements.nodes(); node++) {
        Laggard laggard = new Laggard(node, statements.mark(node));
        if (laggard.mark + 1 < late) {
          itsRules.forEach(each -> each.countWaits(laggard, late, waits));
        }
      }
    }
    return waits;
  }

  /**
   * An epoch exists as soon as any node has ended it. So a hub that has ever had a rule goes on
   * hearing from them all, even under a version that gives it none.
   */
  private void surveyNewVersions() {
    long soon = Math.max(docket.next(), survey.lastEnded()) + ASK_AHEAD_EPOCHS;
    int newest = plans.rulebook().inForceAt(plans.areReady() ? FOREVER : soon).number();
    while (versionsSeen < newest) {
      Rulebook.Version version = plans.rulebook().version(++versionsSeen);
      if (firstOwnEpoch == FOREVER && version.ruleSet().rules().stream().anyMatch(this::owns)) {
        firstOwnEpoch = version.start();
      }
      long first = firstOwnEpoch == FOREVER ? FOREVER : firstRead(versionsSeen);
      if (first < FOREVER || hasRules(versionsSeen)) {
        Plan plan = plans.version(versionsSeen);
        survey.begin(plan, ownedIn(plan), first);
      }
    }
  }

  /**
   * The first epoch that an instance of a version, open or to come, can read; or {@code FOREVER}.
   */
  private long firstRead(int version) {
    long start = Math.max(docket.next(), plans.rulebook().version(version).start());
    boolean isOver = version < plans.rulebook().inForceAt(docket.next()).number();
    long toCome = isOver ? FOREVER : plans.firstReadFrom(start);
    return Math.max(0, rulesOf(version).mapToLong(GlobalRule::firstRead).reduce(toCome, Math::min));
  }

  private boolean owns(Rule rule) {
    return !(rule.trigger() instanceof Trigger.OnEvent) && isMine.test(rule);
  }

  private List<RulePlan> ownedIn(Plan plan) {
    return IntStream.range(0, plan.rules().size())
        .filter(number -> owns(plan.written(number)))
        .mapToObj(plan.rules()::get)
        .toList();
  }

  private boolean hasRules(int version) {
    return rulesOf(version).findAny().isPresent();
  }

  private Stream<GlobalRule> rulesOf(int version) {
    return rules.values().stream().filter(each -> each.plan.version().number() == version);
  }

  private void open(Page page) {
    Plan plan = plans.inForceAt(page.epoch());
    int[] numbers = page.rules(0);
    for (int slot = 0; slot < numbers.length; slot++) {
      int number = numbers[slot];
      if (!page.isOpen(0, slot)) {
        continue;
      }
      if (plan.written(number).trigger() instanceof Trigger.OnEpoch) {
        onEpoch(plan, number).add(page.epoch());
      } else {
        add(new GlobalRule.OnStart(plan, number, knowledge(plan), docket, page, progression));
      }
    }
  }

  private GlobalRule.OnEpoch onEpoch(Plan plan, int number) {
    return rules.get(new Numbered(plan.version().number(), number))
            instanceof GlobalRule.OnEpoch known
        ? known
        : add(new GlobalRule.OnEpoch(plan, number, knowledge(plan), docket));
  }

  private <T extends GlobalRule> T add(T rule) {
    rules.put(new Numbered(rule.plan.version().number(), rule.number), rule);
    return rule;
  }

  private Knowledge knowledge(Plan plan) {
    return probe -> survey.statements(plan.version().number()).witnesses(probe);
  }

  private void load(ByteReader in) {
    while (in.hasMore()) {
      Numbered key = new Numbered(in.readInt(), in.readInt());
      Term residual = Residuals.load(plans.version(key.version), in);
      if (rules.get(key) instanceof GlobalRule.OnStart start) {
        start.resume(residual);
      }
    }
  }
}
