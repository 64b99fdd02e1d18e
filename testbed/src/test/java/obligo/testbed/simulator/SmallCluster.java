package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.control.Proposal;
import obligo.engine.Monitor;
import obligo.engine.NodeMonitor;
import obligo.engine.Tuning;
import obligo.engine.session.SessionMeter;
import obligo.language.Amendment;
import obligo.language.Circumstances;
import obligo.language.RuleFile;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.transport.Address;

/**
 * A few nodes and one hub in virtual time, whose ledgers and operator a test plays by hand. Events
 * are {@code req} and {@code ack}, and the group {@code others} is every node but the first.
 */
final class SmallCluster {
  static final int REQ = 0;
  static final int ACK = 1;

  /** Instances with a longer window may move to the store. */
  static final int LONGEST_NEAR_WINDOW = 600;

  private static final String EVENTS = "event req(k: int, n: int) event ack(k: int, n: int)\n";

  private record Logged(String rule, long epoch, Verdict verdict) {}

  /** It is static, or whoever weighs a hub would weigh the whole cluster with it. */
  private static final class HubListener implements SessionMeter {
    Runnable beforeAnswer = () -> {};

    @Override
    public void wroteAnswer(Obligations batch, Matches matches, int bytes) {
      beforeAnswer.run();
    }
  }

  /** It is static for the same reason. */
  private static final class NodeListener implements SessionMeter {
    Consumer<Obligations> whenAsked = _ -> {};

    @Override
    public void asked(Obligations batch) {
      whenAsked.accept(batch);
    }
  }

  final VirtualCluster virtual;
  private final Topology topology;
  private final Budget usualBudget;
  private final List<Logged> logged = new ArrayList<>();
  private final VirtualTime time = new VirtualTime();
  private final Gates gates = new Gates(time);
  private final Map<Integer, Budget> budgets = new HashMap<>();
  private final Map<Integer, Capacity> capacities = new HashMap<>();
  private final HubListener hubListener = new HubListener();
  private final NodeListener nodeListener = new NodeListener();
  private long hubAnsweredMs = -1;
  private int term;
  private boolean storesNothing;
  private long storeDelayMs;

  SmallCluster(List<String> nodes, String rules, Budget budget) {
    this(nodes, rules, budget, 0);
  }

  /** Each packet takes so long. */
  SmallCluster(List<String> nodes, String rules, Budget budget, long delayMs) {
    this(nodes, rules, budget, delayMs, Tuning.DEFAULT);
  }

  SmallCluster(List<String> nodes, String rules, Budget budget, long delayMs, Tuning tuning) {
    usualBudget = budget;
    topology = new Topology(nodes, Map.of("others", nodes.subList(1, nodes.size())));
    var layout = new Layout(Collections.nCopies(nodes.size(), 0), 1);
    var conditions =
        new Conditions() {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            arriveAfterMs.accept(delayMs);
          }

          @Override
          public Budget budget() {
            return budget;
          }

          @Override
          public Budget budgetOf(Address seat) {
            return budgets.getOrDefault(seat.participant(), budget);
          }

          @Override
          public long storeCommitMs() {
            return Conditions.super.storeCommitMs() + storeDelayMs;
          }

          @Override
          public long durableAgeEpochs() {
            return storesNothing ? Integer.MAX_VALUE : Conditions.super.durableAgeEpochs();
          }

          @Override
          public Capacity capacityOf(Address seat) {
            return capacities.getOrDefault(seat.participant(), Capacity.UNLIMITED);
          }

          @Override
          public SessionMeter listenerOf(Address seat) {
            return layout.isHub(seat.participant()) ? hubListener : nodeListener;
          }
        };
    virtual =
        new VirtualCluster(
            new VirtualCluster.Plan(
                Rules.compile(EVENTS + rules, topology), layout, tuning, 0, false),
            time,
            conditions,
            (rule, _, epoch, _, verdict, _) ->
                logged.add(new Logged(nameOf(rule, epoch), epoch, verdict)));
    virtual.start();
    virtual.runFor(1_000);
  }

  /** So many events of a type, with the key of each by its place. Their {@code n} is 0. */
  static List<Event> events(int type, int count, LongUnaryOperator key) {
    return LongStream.range(0, count)
        .mapToObj(i -> new Event(type, new long[] {key.applyAsLong(i), 0}, Event.NO_TEXTS))
        .toList();
  }

  /** Each commit that a store begins from now on takes so much longer. */
  void delayStores(long delayMs) {
    storeDelayMs = delayMs;
  }

  /** No rule with a deadline counts as lasting for the monitors that start from now on. */
  void storeNothing() {
    storesNothing = true;
  }

  long nextEpoch(int node) {
    return virtual.journal(node).position().epoch();
  }

  /** Saves a node's next epoch, whether or not there is room. */
  void seal(int node, List<Event> events) {
    virtual.save(node, Batch.sealed(nextEpoch(node), events));
  }

  /** Saves it only if ingest would. */
  boolean offer(int node, List<Event> events) {
    boolean hasRoom = hasRoom(node, events);
    if (hasRoom) {
      seal(node, events);
    }
    return hasRoom;
  }

  boolean hasRoom(int node, List<Event> events) {
    return gates.admit(virtual, node, budgetOf(node), Batch.sealed(nextEpoch(node), events));
  }

  boolean hasRoomForKeys(int node, Batch batch) {
    return ((NodeMonitor) monitor(node)).pressureIn(budgetOf(node).heap()).keys().admits(batch);
  }

  private Budget budgetOf(int node) {
    return budgets.getOrDefault(node, usualBudget);
  }

  void tick() {
    virtual.runFor(Ledger.EPOCH_MS);
  }

  /** Lets so many epochs pass, which these nodes seal empty. */
  void idle(int epochs, int... nodes) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      for (int node : nodes) {
        seal(node, List.of());
      }
      tick();
    }
  }

  /** Makes a new version, and returns its first epoch. */
  long change(String rules, String... abandoned) {
    return change(Circumstances.NONE, rules, abandoned);
  }

  long change(Circumstances circumstances, String rules, String... abandoned) {
    Rulebook.Version base = virtual.rulebook(0).versions().getLast();
    var change =
        Amendment.of(
            base.ruleSet(),
            List.of(new RuleFile("rules.obl", EVENTS + rules)),
            topology,
            List.of(abandoned));
    List<Proposal.Outcome> outcomes = new ArrayList<>();
    virtual.amend(virtual.proposal(base, change.madeIn(circumstances)), outcomes::add);
    for (int waitedMs = 0; outcomes.isEmpty() && waitedMs < 5_000; waitedMs++) {
      virtual.runFor(1);
    }
    assertThat(outcomes).singleElement().isInstanceOf(Proposal.Enacted.class);
    return virtual.rulebook(0).versions().getLast().start();
  }

  /** Gives every participant a new monitor. */
  void restartAll() {
    term++;
    for (int participant = 0; participant < virtual.plan().layout().participants(); participant++) {
      virtual.lead(new Address(participant, 0), term);
    }
  }

  /** Gives one participant a new monitor, with a budget of its own. */
  void failOver(int participant, Budget budget) {
    budgets.put(participant, budget);
    virtual.lead(new Address(participant, 0), ++term);
  }

  /** Gives one participant a new monitor, whose work takes time. */
  void failOver(int participant, Capacity capacity) {
    capacities.put(participant, capacity);
    virtual.lead(new Address(participant, 0), ++term);
  }

  /** Runs this as the hub begins to write answers, at most once a millisecond. */
  void beforeHubAnswers(Runnable task) {
    hubListener.beforeAnswer =
        () -> {
          if (hubAnsweredMs != time.nowMs()) {
            hubAnsweredMs = time.nowMs();
            task.run();
          }
        };
  }

  void beforeAnOwnerAsks(Consumer<Obligations> listener) {
    nodeListener.whenAsked = listener;
  }

  Monitor monitor(int node) {
    return virtual.leader(node).orElseThrow().monitor();
  }

  /** How many verdicts the log has, of all rules. */
  int verdicts() {
    return logged.size();
  }

  List<Verdict> verdictsOf(String rule) {
    return verdictsOf(rule, 0, Long.MAX_VALUE);
  }

  /** Those of the instances from one epoch up to another, which is left out. */
  List<Verdict> verdictsOf(String rule, long from, long end) {
    return logged.stream()
        .filter(each -> each.rule.equals(rule) && each.epoch >= from && each.epoch < end)
        .map(Logged::verdict)
        .toList();
  }

  private String nameOf(int rule, long epoch) {
    return virtual.rulebook(0).inForceAt(epoch).ruleSet().rules().get(rule).name();
  }
}
