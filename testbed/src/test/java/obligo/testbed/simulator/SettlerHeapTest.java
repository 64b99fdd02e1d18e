package obligo.testbed.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.monitor.Budget;
import obligo.monitor.Monitor;
import obligo.monitor.Tuning;
import obligo.monitor.plan.Plans;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;

/** A busy node whose past is asked about, and whose monitor has a few MiB. */
class SettlerHeapTest {
  private static final int BUDGET_BYTES = 4 << 20;
  private static final List<String> FIELDS = List.of("a", "b", "c", "d", "e", "f");
  private static final String FIELD_LIST =
      FIELDS.stream().map(field -> field + ": int").collect(joining(", "));
  private static final String EVENTS =
      "event req(%s) event ack(%s)\n".formatted(FIELD_LIST, FIELD_LIST);
  private static final Topology TOPOLOGY = new Topology(List.of("asker", "busy"), Map.of());
  private static final int ASKER = 0;
  private static final int BUSY = 1;

  private final List<Verdict> verdicts = new ArrayList<>();

  @Test
  void manyIndexesOfOneEventTypeShareOneRoom() {
    int indexes = (1 << FIELDS.size()) - 1;
    VirtualCluster cluster =
        start(
            IntStream.rangeClosed(1, indexes)
                .mapToObj(
                    subset ->
                        "rule r%d on r: req at asker expect once[3,3] ack(%s) at busy"
                            .formatted(subset, sameFields(subset)))
                .collect(joining("\n")));
    int acks = 3_000;
    for (int epoch = 0; epoch < 8; epoch++) {
      long first = (long) acks * epoch;
      save(cluster, epoch, epoch < 3 ? 0 : 1, _ -> event(0, first - 3L * acks), ASKER);
      save(cluster, epoch, acks, i -> event(1, first + i), BUSY);
      cluster.runFor(Ledger.EPOCH_MS);
    }
    cluster.runFor(10_000);

    assertThat(verdicts).hasSize(5 * indexes).containsOnly(Verdict.MET);
    // What was last read from the journal is kept for a while, beside the histories.
    assertThat(weigh(cluster, BUSY)).isLessThan(3L * BUDGET_BYTES);
  }

  @Test
  void anInstanceWhoseMatchesCannotFitWaitsAloneAndIsNamedAndEndsWithItsRule() {
    String canary = "rule canary on r: req at asker expect once[0,1] ack(c == r.c) at busy\n";
    VirtualCluster cluster =
        start(
            canary
                + "rule past on r: req at asker expect not once[0,900] ack(a == r.a, b > r.b) at busy");
    int epochs = 300;
    for (int epoch = 0; epoch < epochs; epoch++) {
      save(cluster, epoch, epoch == epochs - 1 ? 1 : 0, _ -> event(0, 1), ASKER);
      save(cluster, epoch, 2_000, _ -> event(1, 1), BUSY);
      cluster.runFor(Ledger.EPOCH_MS);
    }
    cluster.runFor(10_000);

    assertThat(verdicts).containsExactly(Verdict.MET);
    Monitor owner = cluster.leader(ASKER).orElseThrow().monitor();
    assertThat(owner.status().costly()).isEqualTo(Map.of("past", 1L));

    var change =
        Amendment.of(
            cluster.plan().ruleSet(),
            List.of(new RuleFile("rules.obl", EVENTS + canary)),
            TOPOLOGY,
            List.of("past"));
    cluster.amend(Plans.propose(cluster.rulebook(0).version(1), change), _ -> {});
    cluster.runFor(1_000);
    for (int epoch = epochs; epoch < epochs + 60; epoch++) {
      save(cluster, epoch, 0, _ -> event(0, 1), ASKER);
      save(cluster, epoch, 0, _ -> event(1, 1), BUSY);
      cluster.runFor(Ledger.EPOCH_MS);
    }

    assertThat(verdicts).containsExactly(Verdict.MET, Verdict.UNDECIDED);
    assertThat(owner.status().costly()).isEmpty();
    assertThat(owner.status().openInstances()).isZero();
  }

  private static String sameFields(int subset) {
    return IntStream.range(0, FIELDS.size())
        .filter(field -> (subset >> field & 1) != 0)
        .mapToObj(field -> FIELDS.get(field) + " == r." + FIELDS.get(field))
        .collect(joining(", "));
  }

  private static Event event(int type, long value) {
    long[] words = new long[FIELDS.size()];
    Arrays.fill(words, value);
    return new Event(type, words, Event.NO_TEXTS);
  }

  private static void save(
      VirtualCluster cluster, long epoch, int count, LongFunction<Event> event, int node) {
    cluster.save(node, Batch.sealed(epoch, LongStream.range(0, count).mapToObj(event).toList()));
  }

  private static long weigh(VirtualCluster cluster, int node) {
    return Scales.bytesReachedFrom(cluster.leader(node).orElseThrow().monitor());
  }

  private VirtualCluster start(String rules) {
    Tuning usual = Tuning.DEFAULT;
    var tuning =
        new Tuning(
            usual.epochMs(),
            usual.patiencePercent(),
            usual.relay(),
            usual.fingerprintBits(),
            usual.rendezvous(),
            usual.subformulas(),
            100_000,
            usual.lagEpochs(),
            usual.checkpointEpochs(),
            usual.routerThreads());
    var plan =
        new VirtualCluster.Plan(
            Rules.compile(EVENTS + rules, TOPOLOGY),
            new Layout(List.of(0, 0), 1),
            tuning,
            0,
            false);
    var conditions =
        new Conditions() {
          @Override
          public Budget budget() {
            return Budget.forHeap(3L * BUDGET_BYTES);
          }
        };
    var cluster =
        new VirtualCluster(
            plan, new VirtualTime(), conditions, (_, _, _, _, verdict, _) -> verdicts.add(verdict));
    cluster.start();
    return cluster;
  }
}
