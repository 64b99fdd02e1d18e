package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An idle cluster starts a new version at its next epoch, which its ledgers may be about to end.
 */
class ChangeAsLedgersBeginTest {
  private static final int LATENCY_MS = 40;
  private static final int PROMISED_EPOCHS = 5;

  private ScriptedCluster run = start(new Layout(List.of(0, 0, 0), 1));

  @Test
  void theFirstVerdictIsOnTimeAfterAnEarlierChange() {
    assertThat(verdictsInTime(2_500)).containsExactly(Verdict.MET);
  }

  /** Owners that were past the version's first epoch when they heard of it had to start again. */
  @Test
  void theFirstVerdictIsOnTimeAfterAChangeAtThatVeryMoment() {
    assertThat(verdictsInTime(0)).containsExactly(Verdict.MET);
  }

  /** A negative lead puts the change after the end of the first epoch. */
  @ParameterizedTest
  @MethodSource("leads")
  void everyVerdictIsOnTimeWheneverTheChangeComes(int changeLeadsByMs) {
    int epochs = 4;
    run.links = (_, _, arriveAfterMs) -> arriveAfterMs.accept(LATENCY_MS);
    run.controlLatencyMs = LATENCY_MS;
    run.time.after(
        3_000 - changeLeadsByMs, () -> addRule("rule q on p: ping at a expect ack at b"));
    run.runFor(3_000);

    for (int epoch = 0; epoch < epochs + PROMISED_EPOCHS; epoch++) {
      assertThat(run.verdicts).hasSizeGreaterThan(epoch - PROMISED_EPOCHS);
      run.seal("a", epoch, epoch, run.event("pay", epoch));
      run.seal("b", epoch, epoch, run.event("approve", epoch));
      run.seal("c", epoch, epoch);
      run.runFor(Ledger.EPOCH_MS);
    }

    assertThat(run.cluster.rulebook(0).version()).isEqualTo(2);
  }

  /** The owners of partition 0 waited for their own poll, and then for those of the others. */
  @ParameterizedTest
  @MethodSource("leads")
  void soIsItWithSeveralPartitions(int changeLeadsByMs) {
    for (var partitionOfNode : List.of(List.of(0, 1, 2), List.of(1, 0, 2), List.of(1, 2, 2))) {
      run = start(new Layout(partitionOfNode, 3));

      everyVerdictIsOnTimeWheneverTheChangeComes(changeLeadsByMs);
    }
  }

  /** The node is past the version's first epoch when it hears of it, and has to start again. */
  @Test
  @KnownBug(value = "P8", fails = "size of: .[MET, ]*. to be greater than")
  void soIsItIfALedgerLeapsDuringTheChange() {
    int leapsAt = 20;
    for (int changeLeadsByMs : leads().toArray()) {
      run = start(new Layout(List.of(0, 0, 0), 1));
      run.links = (_, _, arriveAfterMs) -> arriveAfterMs.accept(LATENCY_MS);
      run.controlLatencyMs = LATENCY_MS;
      run.time.after(
          3_000 + leapsAt * Ledger.EPOCH_MS - changeLeadsByMs,
          () -> addRule("rule q on p: ping at a expect ack at b"));
      run.runFor(3_000);

      for (int epoch = 0; epoch <= leapsAt + PROMISED_EPOCHS; epoch++) {
        assertThat(run.verdicts)
            .as("lead %d", changeLeadsByMs)
            .hasSizeGreaterThan(epoch - PROMISED_EPOCHS);
        if (epoch <= leapsAt) {
          run.seal("a", epoch, epoch == leapsAt ? epoch + 110 : epoch, run.event("pay", epoch));
        }
        run.seal("b", epoch, epoch, run.event("approve", epoch));
        run.seal("c", epoch, epoch);
        run.runFor(Ledger.EPOCH_MS);
      }
    }
  }

  private static ScriptedCluster start(Layout layout) {
    return new ScriptedCluster(
        new Topology(List.of("a", "b", "c"), Map.of()),
        layout,
        Tuning.DEFAULT,
        Capacity.UNLIMITED,
        "rule r on p: pay at a expect once[0,10] approve(k == p.k) at all");
  }

  private static IntStream leads() {
    return IntStream.rangeClosed(-15, 15).map(step -> 20 * step);
  }

  private List<Verdict> verdictsInTime(long changeLeadsByMs) {
    run.links = (_, _, arriveAfterMs) -> arriveAfterMs.accept(LATENCY_MS);
    run.controlLatencyMs = LATENCY_MS;
    run.runFor(5_000 - changeLeadsByMs);
    addRule("rule q on p: ping at a expect ack(k == p.k) at b");
    run.runFor(changeLeadsByMs);
    for (int epoch = 0; epoch < PROMISED_EPOCHS; epoch++) {
      run.seal("a", epoch, epoch, run.event(epoch == 0 ? "pay" : "ack", 7));
      run.seal("b", epoch, epoch, run.event("approve", 7));
      run.seal("c", epoch, epoch);
      run.runFor(Ledger.EPOCH_MS);
    }
    return run.verdicts;
  }

  private void addRule(String rule) {
    Rulebook.Version base = run.cluster.rulebook(0).versions().getLast();
    RuleSet rules = base.ruleSet();
    var source = new RuleFile("more", rules.sources().getFirst().text() + "\n" + rule);
    run.cluster.amend(
        run.cluster.proposal(base, Amendment.of(rules, List.of(source), rules.topology())),
        _ -> {});
  }
}
