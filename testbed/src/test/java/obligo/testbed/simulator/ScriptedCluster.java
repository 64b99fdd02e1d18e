package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.engine.session.SessionMeter;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;

/** A cluster with local journals, for tests that say batch by batch what happens. */
final class ScriptedCluster {
  /** Takes a packet as {@link Conditions#carry} does. */
  interface Links {
    void carry(Address from, Address to, LongConsumer arriveAfterMs);
  }

  private static final String EVENTS =
      """
      event pay(k: int)
      event approve(k: int)
      event ping(k: int)
      event ack(k: int)
      event freeze(k: int)
      event thaw(k: int)
      state frozen(k) from freeze to thaw
      """;

  final VirtualTime time = new VirtualTime();
  final VirtualCluster cluster;
  final List<Verdict> verdicts = new ArrayList<>();
  final List<String> lateMatches = new ArrayList<>();
  Links links = (_, _, arriveAfterMs) -> arriveAfterMs.accept(5);
  int controlLatencyMs;
  private final RuleSet ruleSet;

  ScriptedCluster(Topology topology, Tuning tuning, String rules) {
    this(topology, tuning, Capacity.UNLIMITED, rules);
  }

  /** With one hub. */
  ScriptedCluster(Topology topology, Tuning tuning, Capacity capacity, String rules) {
    this(
        topology,
        new Layout(Collections.nCopies(topology.nodes().size(), 0), 1),
        tuning,
        capacity,
        rules);
  }

  /** Starts it, and lets it come to rest. */
  ScriptedCluster(
      Topology topology, Layout layout, Tuning tuning, Capacity capacity, String rules) {
    ruleSet = Rules.compile(EVENTS + rules, topology);
    var conditions =
        new Conditions() {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            links.carry(from, to, arriveAfterMs);
          }

          @Override
          public void carryControl(Address hub, boolean isReport, LongConsumer arriveAfterMs) {
            arriveAfterMs.accept(controlLatencyMs);
          }

          @Override
          public Capacity capacityOf(Address seat) {
            return capacity;
          }

          @Override
          public SessionMeter listenerOf(Address seat) {
            return new SessionMeter() {
              @Override
              public void lateMatch(String what) {
                lateMatches.add(what);
              }
            };
          }
        };
    cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(ruleSet, layout, tuning, 1, false),
            time,
            conditions,
            (_, _, _, _, verdict, _) -> verdicts.add(verdict));
    cluster.useLocalJournals();
    cluster.start();
    cluster.runFor(2_000);
  }

  Event event(String type, long key) {
    int id = ruleSet.schema().type(type).orElseThrow().id();
    return new Event(id, new long[] {key}, Event.NO_TEXTS);
  }

  /** Seals these epochs of a node, with the events in the first. */
  void seal(String node, long first, long last, Event... events) {
    save(node, new Batch(first, 0, List.of(events), Batch.End.SEAL, last, false, false));
  }

  void save(String node, Batch batch) {
    cluster.save(numberOf(node), batch);
  }

  void restart(String node) {
    cluster.lead(new Address(numberOf(node), 0), 0);
  }

  int numberOf(String node) {
    return ruleSet.topology().nodes().indexOf(node);
  }

  void runFor(long durationMs) {
    cluster.runFor(durationMs);
  }
}
