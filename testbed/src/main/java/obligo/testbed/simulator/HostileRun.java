package obligo.testbed.simulator;

import static obligo.testbed.simulator.Ledger.EPOCH_MS;
import static obligo.testbed.simulator.Ledger.START_MS;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.backtest.Completion;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.cli.traffic.Sites;
import obligo.engine.Monitor;
import obligo.engine.Tuning;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.IngestLimits.Limit;
import obligo.node.host.IngestQuota;
import obligo.storage.Quota;
import obligo.testbed.load.Scales;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.Instance;
import obligo.testbed.simulator.Attack.Harm;
import obligo.verdicts.triggers.Triggers;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link Attack} beside two canaries: ordinary rules on the same nodes, which must stay on
 * time. Monitors have a tenth of a core and a few MiB of heap, so that small attacks are enough. It
 * sees them only as a process does, through {@link Monitor} and the verdict log.
 */
final class HostileRun {
  private static final List<String> NODES =
      List.of("a", "b", "c0", "c1", "c2", "c3", "c4", "c5", "c6");
  private static final Topology TOPOLOGY =
      new Topology(NODES, Map.of("others", NODES.subList(1, NODES.size())));

  /** The second canary shares some of its triggering events with the hostile rule. */
  private static final String CANARIES =
      """
      event req(k: int, n: int, id: int, place: int, ping: int)
      event ack(k: int, n: int)
      event ping(id: int)
      event pong(id: int)
      rule canary on p: ping at a expect always[0,2] not pong(id == p.id) at b
      rule sibling on r: req(place == 0) at a expect eventually[0,2] ping(id == r.ping) at b
      """;

  private static final int CANARY_RULES = 2;
  private static final int CANARY_EPOCHS = 2;
  private static final Capacity CAPACITY = Capacity.ONE_CORE.withCores(0.1);
  static final Budget BUDGET = new Budget(36 << 20, Budget.DEFAULT.workAStep() / 10);

  /** The defaults are for a heap of 2,300 MiB, so they shrink with the heap. */
  static final IngestLimits LIMITS =
      IngestLimits.DEFAULT
          .with(Limit.MAX_EPOCH_EVENTS, IngestLimits.DEFAULT.maxEpochEvents() * 36 / 2300)
          .with(Limit.MAX_EPOCH_INSTANCES, IngestLimits.DEFAULT.maxEpochInstances() * 36 / 2300);

  private static final int EVENTS_A_BATCH = 1_000;

  /** A process needs the last third of its heap for itself. */
  private static final long MOST_HEAP_BYTES = 2 * (12L << 20);

  private static final long PROMISED_MS = 5L * EPOCH_MS;
  private static final int WEIGH_EVERY_EPOCHS = 250;

  /** How long the canaries go on after a costly rule has been removed. */
  private static final int EPOCHS_AFTER_REMOVAL = 60;

  /** Long enough for every window to end, after which the nodes close. */
  private static final int QUIET_EPOCHS = 700;

  private static final long PATIENCE_MS = 120_000;

  private final Attack attack;
  private final VirtualTime time = new VirtualTime();
  private final Gates gates = new Gates(time);
  private final VirtualCluster cluster;
  private final RuleSet rules;
  private final List<Quota> quotas = new ArrayList<>();
  private final int asker;
  private final int answerer;
  private final Map<Invariant, Violation> violations = new EnumMap<>(Invariant.class);
  private final Set<Instance> decided = new HashSet<>();

  /** How many requests the asker has saved in each epoch. */
  private final List<Integer> requests = new ArrayList<>();

  private int epochs;
  private int canaryVerdicts;
  private boolean removed;
  private boolean refused;

  HostileRun(long seed) {
    this(seed, BUDGET, LIMITS);
  }

  /** The seed chooses the attack, the sites and the partitions. */
  HostileRun(long seed, Budget budget, IngestLimits limits) {
    var dice = new Dice(seed);
    attack = Attack.of(seed);
    asker = NODES.indexOf(attack.asker);
    answerer = NODES.indexOf(attack.answerer);
    epochs = attack.harm.epochs;
    rules = Rules.compile(CANARIES + "rule hostile " + attack.rule, TOPOLOGY);
    int partitions = dice.between(1, 2);
    List<Integer> sites = new ArrayList<>(NODES.stream().map(_ -> dice.below(4)).toList());
    var layout = new Layout(sites.stream().map(site -> site % partitions).toList(), partitions);
    IntStream.range(0, partitions).forEach(sites::add);
    Rulebook first = Rulebook.of(rules);
    for (int node = 0; node < NODES.size(); node++) {
      var triggers = new Triggers(layout, node, first, first.version(1));
      quotas.add(
          new IngestQuota(
              limits, () -> (time.nowMs() - START_MS) / EPOCH_MS, _ -> triggers, () -> true));
    }
    cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(rules, layout, Tuning.DEFAULT, seed, /* parallel= */ false),
            time,
            new Network(new Sites(sites), Weather.CALM, budget, CAPACITY, dice)
                .with(Network.workersFor(seed)),
            (rule, node, epoch, index, verdict, evidence) ->
                audit(new Instance(rule, node, epoch, index), verdict, evidence));
  }

  Run.Result run() {
    try {
      cluster.start();
      cluster.runFor(START_MS + Sites.SAVE_MS);
      attack();
      finish();
      require(
          refused || attack.harm != Harm.EXCESS || !violations.isEmpty(),
          Invariant.HEAPS_ARE_BOUNDED,
          "it was never refused");
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      violations.put(
          Invariant.NO_MONITOR_FAILS,
          Run.failure(attack + ": " + e.getMessage(), cause.getStackTrace()));
    }
    return new Run.Result(List.copyOf(violations.values()), 0, decided.size(), 0, removed ? 1 : 0);
  }

  private void attack() {
    for (int epoch = 0; epoch < epochs && violations.isEmpty(); epoch++) {
      cluster.runFor(EPOCH_MS);
      for (int node = 0; node < NODES.size(); node++) {
        boolean isSilent = node == answerer && attack.harm == Harm.SILENCE;
        boolean rushes = node == asker && attack.harm == Harm.RUSH;
        sendThrough(node, isSilent ? -1 : rushes ? epochs - 1 : epoch);
      }
      // A verdict that never comes would otherwise go unnoticed until the end.
      int due = epoch - CANARY_EPOCHS - 5;
      require(
          canaryVerdicts > due,
          Invariant.VERDICTS_ARE_ON_TIME,
          "the canary of epoch " + due + " has no verdict");
      if (epoch % 10 == 0) {
        removeIfNamed(epoch);
      }
      if (epoch % WEIGH_EVERY_EPOCHS == WEIGH_EVERY_EPOCHS - 1 || epoch == epochs - 1) {
        weigh();
      }
    }
    require(
        removed || attack.harm != Harm.COSTLY || !violations.isEmpty(),
        Invariant.COSTLY_RULES_ARE_NAMED,
        "it was never named");
  }

  private void finish() {
    if (!violations.isEmpty()) {
      return;
    }
    for (int epoch = epochs; epoch < epochs + 2 * CANARY_EPOCHS + 5; epoch++) {
      cluster.runFor(EPOCH_MS);
      for (int node = 0; node < NODES.size(); node++) {
        sendThrough(node, node == answerer && attack.harm == Harm.SILENCE ? -1 : epoch);
      }
    }
    for (int node = 0; node < NODES.size(); node++) {
      sendThrough(node, epochs);
      long next = cluster.journal(node).position().epoch();
      cluster.save(
          node,
          new Batch(next, 0, List.of(), Batch.End.SEAL, epochs + QUIET_EPOCHS - 1L, false, true));
    }
    var completion = new Completion(cluster);
    for (long waitedMs = 0; !completion.reached() && waitedMs < PATIENCE_MS; waitedMs += 1_000) {
      cluster.runFor(1_000);
      if (waitedMs % 8_000 == 0) {
        weigh();
      }
    }
    require(completion.reached(), Invariant.MONITORS_COME_TO_REST, completion.whatIsLeft());
    require(
        decided.size() == instances(),
        Invariant.NOTHING_SAVED_IS_DROPPED,
        decided.size() + " verdicts for " + instances() + " instances");
  }

  private long instances() {
    long end = removed ? cluster.rulebook(0).version(2).start() : Long.MAX_VALUE;
    long hostile =
        attack.isGlobal()
            ? (long) (rules.rules().size() - CANARY_RULES) * (epochs + QUIET_EPOCHS)
            : requests.stream().limit(end).mapToLong(Integer::longValue).sum();
    return hostile + epochs + (asker == 0 ? epochs : 0);
  }

  private void sendThrough(int node, long last) {
    for (long epoch = cluster.journal(node).position().epoch(); epoch <= last; epoch++) {
      List<Event> events = epoch < epochs ? eventsOf(node, epoch) : List.of();
      int saved = 0;
      while (saved < events.size()) {
        List<Event> some = events.subList(saved, Math.min(events.size(), saved + EVENTS_A_BATCH));
        if (!offer(node, new Batch(epoch, saved, some, Batch.End.MORE, epoch, false, false))) {
          break;
        }
        saved += some.size();
      }
      require(
          offer(node, new Batch(epoch, saved, List.of(), Batch.End.SEAL, epoch, false, false)),
          Invariant.REFUSALS_ARE_NEEDED,
          NODES.get(node) + " could not end its epoch");
      if (node == asker) {
        requests.add(Math.min(saved, epoch < epochs ? attack.requests : 0));
      }
    }
  }

  /** Does what a process's ingest does with a batch. Returns whether it was saved. */
  private boolean offer(int node, Batch batch) {
    boolean hasRoom = gates.admit(cluster, node, BUDGET, batch);
    boolean isSaved = hasRoom && cluster.offer(node, batch, quotas.get(node)).isEmpty();
    refused |= !isSaved;
    require(
        isSaved
            || (attack.harm == Harm.FULLNESS && node == asker && !hasRoom)
            || (attack.harm == Harm.EXCESS && (node == asker || node == answerer)),
        Invariant.REFUSALS_ARE_NEEDED,
        NODES.get(node) + " was refused");
    return isSaved;
  }

  /**
   * A request's {@code n} is above that of every acknowledgement, and its {@code id} is that of
   * one.
   */
  private List<Event> eventsOf(int node, long epoch) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; node == asker && i < attack.requests; i++) {
      long id = epoch * attack.requests + i;
      events.add(event(0, 1, Integer.MAX_VALUE + id, id, i, epoch));
    }
    boolean acknowledges =
        node == answerer && (attack.harm != Harm.FLOOD || epoch == Attack.FLOOD_EPOCH);
    for (int i = 0; acknowledges && i < attack.acknowledgements; i++) {
      events.add(event(1, 1, epoch * attack.acknowledgements + i));
    }
    if (node <= 1) {
      events.add(event(2, epoch));
    }
    return events;
  }

  private static Event event(int type, long... words) {
    return new Event(type, words, Event.NO_TEXTS);
  }

  /** Does what an operator would. */
  private void removeIfNamed(int epoch) {
    for (int participant = 0; participant < cluster.plan().layout().participants(); participant++) {
      for (String rule : monitorOf(participant).status().costly().keySet()) {
        require(rule.startsWith("hostile"), Invariant.COSTLY_RULES_ARE_NAMED, rule + " was named");
        if (!removed && attack.harm == Harm.COSTLY) {
          removed = true;
          epochs = epoch + EPOCHS_AFTER_REMOVAL;
          var change =
              Amendment.of(
                  rules,
                  List.of(new RuleFile("rules.obl", CANARIES)),
                  TOPOLOGY,
                  List.of("hostile"));
          cluster.amend(cluster.proposal(cluster.rulebook(0).version(1), change), _ -> {});
        }
      }
    }
    if (removed && epoch == epochs - 10) {
      long open = monitorOf(asker).status().openInstances();
      require(
          open < 100,
          Invariant.COSTLY_RULES_ARE_NAMED,
          open + " instances are open, long after its removal");
    }
  }

  private void weigh() {
    for (int participant = 0; participant < cluster.plan().layout().participants(); participant++) {
      long bytes = Scales.bytesReachedFrom(monitorOf(participant));
      require(
          bytes <= MOST_HEAP_BYTES,
          Invariant.HEAPS_ARE_BOUNDED,
          cluster.nameOf(participant) + " holds " + (bytes >> 20) + " MiB");
    }
  }

  private void audit(Instance instance, Verdict verdict, @Nullable Evidence evidence) {
    boolean isCanary = instance.rule() < CANARY_RULES;
    canaryVerdicts += instance.rule() == 0 ? 1 : 0;
    if (!decided.add(instance)) {
      report(Invariant.EXACTLY_ONE_VERDICT, instance + " has two");
    } else if (!isRight(instance, verdict)) {
      report(Invariant.VERDICTS_ARE_RIGHT, instance + " is " + verdict);
    } else if (removed
        && evidence != null
        && !evidence.reason().contains("an operator abandoned")) {
      report(Invariant.EVIDENCE_IS_TRUE, instance + " ended because " + evidence.reason());
    } else if (isCanary) {
      long decidable = instance.epoch() + (instance.rule() == 0 ? CANARY_EPOCHS : 0);
      long delayMs = time.nowMs() + Sites.SERVE_MS - START_MS - (decidable + 1) * EPOCH_MS;
      require(
          delayMs <= PROMISED_MS,
          Invariant.VERDICTS_ARE_ON_TIME,
          instance + " took " + delayMs + " ms");
    }
  }

  private boolean isRight(Instance instance, Verdict verdict) {
    if (instance.rule() >= CANARY_RULES && attack.isGlobal() && instance.epoch() >= epochs) {
      boolean readsPastTheClose = instance.epoch() + 2 >= epochs + QUIET_EPOCHS;
      return verdict == (readsPastTheClose ? Verdict.UNDECIDED : Verdict.BROKEN);
    }
    if (instance.rule() >= CANARY_RULES && attack.harm == Harm.FLOOD) {
      return verdict == (instance.epoch() <= Attack.FLOOD_EPOCH ? Verdict.BROKEN : Verdict.MET);
    }
    return verdict == Verdict.MET
        || (verdict == Verdict.UNDECIDED && removed && instance.rule() >= CANARY_RULES);
  }

  private Monitor monitorOf(int participant) {
    return cluster.leader(participant).orElseThrow().monitor();
  }

  private void require(boolean holds, Invariant invariant, String otherwise) {
    if (!holds) {
      report(invariant, otherwise);
    }
  }

  private void report(Invariant invariant, String what) {
    violations.putIfAbsent(
        invariant,
        new Violation(invariant, "under %s, at %d ms: %s".formatted(attack, time.nowMs(), what)));
  }
}
