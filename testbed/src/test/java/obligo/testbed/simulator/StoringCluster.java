package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Amendment;
import obligo.language.ChangeDetails;
import obligo.language.RuleFile;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.state.MemoryStateStore;
import obligo.transport.Address;

/** Three nodes whose instances go to the store at an age of three epochs. */
class StoringCluster implements Conditions {
  static final int A = 0;
  static final int B = 1;
  static final int C = 2;
  static final int HUB = 3;

  static final int AUTH = 0;
  static final int CAPTURE = 1;
  static final int LEG = 2;

  private static final Topology NODES = new Topology(List.of("a", "b", "c"), Map.of());
  private static final String EVENTS =
      """
      event auth(id: int, ref: int)
      event capture(id: int, ref: int)
      event leg(id: int, ref: int)
      """;

  final List<Verdict> verdicts = new ArrayList<>();

  /** The same, each after its rule's name and its index. */
  final List<String> named = new ArrayList<>();

  /** The epoch of each. */
  final List<Long> verdictEpochs = new ArrayList<>();

  /** Those of the verdicts that are not met. */
  final List<String> reasons = new ArrayList<>();

  /** Of those that have any. */
  final List<Evidence> evidence = new ArrayList<>();

  final VirtualTime time = new VirtualTime();
  final VirtualCluster cluster;
  long epoch;
  private long term;

  StoringCluster(String rules) {
    var layout = new Layout(List.of(0, 0, 0), 1);
    cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                Rules.compile(EVENTS + rules, NODES), layout, tuning(), 0, false),
            time,
            this,
            (rule, _, itsEpoch, index, verdict, why) -> {
              named.add(nameOf(rule, itsEpoch) + " " + index + " " + verdict);
              verdicts.add(verdict);
              verdictEpochs.add(itsEpoch);
              if (why != null) {
                evidence.add(why);
                reasons.add(why.reason());
              }
            });
    cluster.start();
    cluster.runFor(1_000);
  }

  private String nameOf(int rule, long itsEpoch) {
    return cluster.rulebook(0).inForceAt(itsEpoch).ruleName(rule);
  }

  Tuning tuning() {
    return Tuning.DEFAULT;
  }

  @Override
  public long durableAgeEpochs() {
    return 3;
  }

  @Override
  public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    arriveAfterMs.accept(2);
  }

  /** Events with these ids, each of which is its ref too. */
  static List<Event> events(int type, long first, long end) {
    return LongStream.range(first, end)
        .mapToObj(id -> new Event(type, new long[] {id, id}, Event.NO_TEXTS))
        .toList();
  }

  /** Ends an epoch at all nodes, one of which has events. */
  void seal(int busyNode, List<Event> events) {
    end(busyNode, Batch.sealed(epoch, events));
  }

  void end(int busyNode, Batch batch) {
    for (int node = A; node <= C; node++) {
      cluster.save(node, node == busyNode ? batch : Batch.sealed(epoch, List.of()));
    }
    epoch++;
    cluster.runFor(100);
  }

  void idle(int epochs) {
    IntStream.range(0, epochs).forEach(_ -> seal(A, List.of()));
  }

  void stop(int participant) {
    cluster.leader(participant).ifPresent(VirtualMonitor::stop);
  }

  void restart(int participant) {
    stop(participant);
    cluster.lead(new Address(participant, 0), ++term);
  }

  void restartWith(int node, MemoryStateStore store) {
    stop(node);
    cluster.stores().replace(node, store);
    restart(node);
  }

  void change(String rules, String... abandoned) {
    change(ChangeDetails.NONE, rules, abandoned);
  }

  void change(ChangeDetails details, String rules, String... abandoned) {
    var base = cluster.rulebook(0).version(cluster.rulebook(0).version());
    var files = List.of(new RuleFile("rules.obl", EVENTS + rules));
    var change = Amendment.of(base.ruleSet(), files, NODES, List.of(abandoned));
    cluster.amend(cluster.proposal(base, change.with(details)), _ -> {});
  }
}
