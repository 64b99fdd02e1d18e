package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.engine.Tuning;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** Messages can carry whatever rules and settings are accepted. */
class CoderLimitsTest {
  private static final Topology TOPOLOGY = new Topology(List.of("a", "b"), Map.of());
  private static final String FAR = "eventually[1000000000000,1000000000000] ".repeat(5);

  @Test
  void aStateIsReportedForAWindowBeyondAllEpochs() {
    String rule = "rule far on p: pay at a expect " + FAR + "frozen(k == p.k) at b";
    var run = new ScriptedCluster(TOPOLOGY, Tuning.DEFAULT, rule);
    run.seal("b", 0, 5, run.event("freeze", 1));
    run.seal("a", 0, 5, run.event("pay", 1));
    run.runFor(2_000);
    run.restart("b");
    run.runFor(2_000);
    run.save("b", Batch.closing(new Position(6, 0)));
    run.runFor(3_000);

    assertThat(run.verdicts).containsExactly(Verdict.UNDECIDED);
  }

  @Test
  void aLaggingNodeIsAskedToSayWhenItReachesSuchAWindow() {
    String rules =
        "rule far on p: pay at a expect "
            + FAR
            + "approve(k == p.k) at b\n"
            + "rule near on p: ping at a expect eventually[0,2] ack(k == p.k) at b";
    var run = new ScriptedCluster(TOPOLOGY, Tuning.DEFAULT, rules);
    run.seal("a", 0, 0, run.event("ping", 1));
    for (int epoch = 1; epoch < 200; epoch++) {
      run.seal("a", epoch, epoch, run.event("pay", epoch));
      run.runFor(100);
    }
    run.seal("b", 0, 200, run.event("ack", 1));
    run.runFor(3_000);

    assertThat(run.verdicts).containsExactly(Verdict.MET);
  }

  @Test
  void oneObligationMayAskAboutThousandsOfEventTypes() {
    int types = 4_200;
    String rules =
        IntStream.range(0, types)
            .mapToObj(
                i ->
                    "event e%d(k: int) rule r%d on p: pay at a expect eventually[0,3] e%d(k == p.k) at b\n"
                        .formatted(i, i, i))
            .collect(Collectors.joining());
    var run = new ScriptedCluster(TOPOLOGY, Tuning.DEFAULT, rules);
    run.seal("a", 0, 9, run.event("pay", 1));
    run.seal("b", 0, 9, run.event("e3", 1), run.event("e4099", 1), run.event("e4199", 1));
    run.runFor(3_000);

    assertThat(run.verdicts).hasSize(types).filteredOn(Verdict.MET::equals).hasSize(3);
  }
}
