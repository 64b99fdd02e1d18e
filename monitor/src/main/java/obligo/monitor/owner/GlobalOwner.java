package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.model.Event;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.Term;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.verdicts.Docket;
import obligo.verdicts.Page;
import org.jspecify.annotations.Nullable;

/**
 * Owns a hub's share of the rules of {@code on epoch} and {@code on start}. They have no keys to
 * vary, so each probe is one standing obligation at each node, which reports only what changes.
 */
public final class GlobalOwner {
  /** A ledger that runs far ahead must not fill the heap with instances that only it can see. */
  private static final long MOST_OPEN_INSTANCES = 200_000_000;

  private static final int MOST_EPOCHS_A_STEP = 256;

  /** Time enough for a new version's answers. Asking sooner would find nodes still compiling it. */
  private static final int ASK_AHEAD_EPOCHS = 10;

  /** A rule or a probe, by its version and its number there. */
  private record Numbered(int version, int number) {}

  private final Plans plans;
  private final Docket docket;
  private final Predicate<Rule> isMine;
  private final IntFunction<Source> sourceOf;
  private final List<Source> followed = new ArrayList<>();
  private final Map<Numbered, GlobalRule> rules = new LinkedHashMap<>();
  private final Map<Numbered, Obligation[]> standing = new HashMap<>();
  private final Progression progression = new Progression();
  private long lowestMark = -1;
  private int versionsSeen;

  /** The start of the first version that gives this hub rules, once there is one. */
  private long firstOwnEpoch;

  private int versionsStarted;
  private boolean unasked;

  /** Takes up what the docket has open, from the residuals of a checkpoint if there is one. */
  public GlobalOwner(
      Plans plans,
      Docket docket,
      Predicate<Rule> isMine,
      IntFunction<Source> sourceOf,
      byte @Nullable [] checkpoint) {
    this.plans = plans;
    this.docket = docket;
    this.isMine = isMine;
    this.sourceOf = sourceOf;
    docket.declareStart();
    docket.pages().forEach(this::open);
    if (checkpoint != null) {
      load(new ByteReader(checkpoint));
    }
    progress();
  }

  /** The last epoch that any node is known to have ended. */
  public long lastEnded() {
    long ended = -1;
    for (Source source : followed) {
      ended = Math.max(ended, source.ended());
    }
    return ended;
  }

  /** Whether even the slowest node has come further since the last {@link #progress}. */
  public boolean hasHeardFromAll() {
    for (Source source : followed) {
      if (source.mark() <= lowestMark) {
        return false;
      }
    }
    return true;
  }

  /**
   * Starts the instances of newly ended epochs, and decides what can be. True if epochs are left.
   */
  public boolean progress() {
    followNodesIfNeeded();
    startOnEpochRules();
    lowestMark = followed.stream().mapToLong(Source::mark).min().orElse(-1);
    long ended = lastEnded();
    docket.skipTo(Math.min(firstOwnEpoch, ended + 1));
    long last = Math.min(ended, docket.next() + MOST_EPOCHS_A_STEP);
    while (docket.next() <= last && docket.openInstances() < MOST_OPEN_INSTANCES) {
      Page page = docket.declareGlobal(docket.next());
      if (page != null) {
        open(page);
      }
    }
    askForNewRules();
    // Even an instance that is true whatever happens is not judged before its own epoch is over.
    boolean begun =
        docket.next() > 0 || followed.stream().anyMatch(source -> source.mark() == FOREVER);
    for (GlobalRule each : begun ? rules.values() : List.<GlobalRule>of()) {
      long lastChance = plans.lastChance(each.plan, each.rule);
      each.progress(lastChance != FOREVER && each.answeredThrough() >= lastChance);
    }
    return docket.next() > last && last < ended;
  }

  /**
   * Saves the residuals, and forgets what no instance can read.
   *
   * @return the first epoch that an owner recovering from this could ask any node about
   */
  public long save(ByteWriter out) {
    int version = plans.rulebook().inForceAt(docket.next()).number();
    rules
        .values()
        .removeIf(
            each ->
                each.open().isEmpty()
                    && (each.rule.rule().trigger() instanceof Trigger.OnStart
                        ? hasBegun(each.plan)
                        : each.plan.version().number() < version));
    Map<Numbered, Long> firstReads = firstReads();
    standing.entrySet().removeIf(entry -> trim(entry.getValue(), firstReads.get(entry.getKey())));
    for (GlobalRule each : rules.values()) {
      Term residual = each instanceof GlobalRule.OnStart start ? start.residual() : null;
      if (residual != null) {
        out.writeVarint(each.plan.version().number());
        out.writeVarint(each.number);
        Residuals.save(residual, each.plan, out);
      }
    }
    long floor = followed.isEmpty() ? FOREVER : plans.firstReadFrom(docket.next());
    return firstReads.values().stream().reduce(floor, Math::min);
  }

  /** Counts the instances that can read an epoch whose progress mark is late. */
  public Waits waits() {
    Waits waits = new Waits();
    long late = docket.next() - Waits.LATE_EPOCHS;
    for (Source source : followed) {
      for (GlobalRule each : source.mark() + 1 < late ? rules.values() : List.<GlobalRule>of()) {
        if (Arrays.stream(each.rule.probes())
            .anyMatch(probe -> place(each.plan.probes().get(probe)).contains(source.node()))) {
          EpochSet waiting =
              each.open()
                  .intersection(EpochSet.of(source.mark() + 1 - each.rule.reach().last(), late));
          for (int run = 0; run < waiting.runs(); run++) {
            waits.add(source, each.plan, each.number, waiting.end(run) - waiting.start(run));
          }
        }
      }
    }
    return waits;
  }

  /** An epoch exists as soon as any node has ended it, so the owner must hear from them all. */
  private void followNodesIfNeeded() {
    for (;
        versionsSeen < plans.latestVersion() && followed.isEmpty() && plans.areReady();
        versionsSeen++) {
      var ruleSet = plans.rulebook().versions().get(versionsSeen).ruleSet();
      if (ruleSet.rules().stream()
          .anyMatch(rule -> !(rule.trigger() instanceof Trigger.OnEvent) && isMine.test(rule))) {
        firstOwnEpoch = plans.rulebook().versions().get(versionsSeen).start();
        for (int node = 0; node < ruleSet.topology().nodes().size(); node++) {
          followed.add(sourceOf.apply(node));
          followed.getLast().follow();
        }
      }
    }
  }

  /**
   * Rules share probes, and a probe is asked from one epoch on. So all the rules of a version must
   * be known before the first of them asks, even those that have nothing open after a restart. A
   * rule of {@code on start} that is still to come gets a stand-in, so that it has asked by then.
   */
  private void startOnEpochRules() {
    int inForce = plans.rulebook().inForceAt(docket.next()).number();
    long soon = lastEnded() < 0 ? FOREVER : Math.max(docket.next(), lastEnded()) + ASK_AHEAD_EPOCHS;
    int newest = plans.rulebook().inForceAt(soon).number();
    for (int version = Math.max(versionsStarted + 1, inForce); version <= newest; version++) {
      Plan plan = plans.version(version);
      for (int number = 0; number < plan.rules().size(); number++) {
        Rule rule = plan.rules().get(number).rule();
        boolean toCome =
            rule.trigger() instanceof Trigger.OnStart && version > 1 && !hasBegun(plan);
        if ((toCome || rule.trigger() instanceof Trigger.OnEpoch) && isMine.test(rule)) {
          onEpoch(plan, number);
        }
      }
    }
    versionsStarted = Math.max(versionsStarted, newest);
  }

  private boolean hasBegun(Plan plan) {
    return docket.next() > plan.version().start();
  }

  private void open(Page page) {
    Plan plan = plans.inForceAt(page.epoch());
    int[] numbers = page.rules(0);
    for (int slot = 0; slot < numbers.length; slot++) {
      int number = numbers[slot];
      if (!page.isOpen(0, slot)) {
        continue;
      }
      if (plan.rules().get(number).rule().trigger() instanceof Trigger.OnEpoch) {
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
    unasked = true;
    return rule;
  }

  private Knowledge knowledge(Plan plan) {
    return probe ->
        Objects.requireNonNull(standing.get(new Numbered(plan.version().number(), probe)));
  }

  private void askForNewRules() {
    if (!unasked) {
      return;
    }
    unasked = false;
    firstReads()
        .forEach(
            (key, first) ->
                standing.computeIfAbsent(
                    key,
                    _ -> {
                      Probe probe = plans.version(key.version).probes().get(key.number);
                      Question question = new Question(key.version, List.of(probe));
                      return place(probe).stream()
                          .map(node -> ask(node, question, first))
                          .toArray(Obligation[]::new);
                    }));
  }

  private Obligation ask(int node, Question question, long first) {
    Source source = sourceOf.apply(node);
    Obligation obligation =
        new Obligation(source, question, first, first, Event.UNDECLARED, _ -> {});
    source.ask(obligation);
    return obligation;
  }

  /** For each probe in use, the first epoch that an instance, open or still to come, can read. */
  private Map<Numbered, Long> firstReads() {
    Map<Numbered, Long> firstReads = new LinkedHashMap<>();
    for (GlobalRule each : rules.values()) {
      long toCome = plans.firstReadFrom(Math.max(docket.next(), each.plan.version().start()));
      long first = Math.max(0, Math.min(each.firstRead(), toCome));
      for (int probe : each.rule.probes()) {
        firstReads.merge(new Numbered(each.plan.version().number(), probe), first, Math::min);
      }
    }
    return firstReads;
  }

  /** True if the obligations are of no more use. */
  private static boolean trim(Obligation[] obligations, @Nullable Long firstRead) {
    for (Obligation obligation : obligations) {
      if (firstRead == null) {
        obligation.release();
      } else {
        obligation.forgetBefore(firstRead);
      }
    }
    return firstRead == null;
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

  private static List<Integer> place(Probe probe) {
    return ((Place.Named) probe.strand().place()).members();
  }
}
