package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import obligo.backtest.Completion;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the instances that are open when their nodes close. */
class ClosingTest {
  private static final RuleSet RULES =
      Rules.compile(
          """
          event hold(id: int)
          event capture(id: int)
          rule settled on h: hold at a expect eventually[0,30] capture(id == h.id) at b
          """,
          new Topology(List.of("a", "b"), Map.of()));

  private final VirtualTime time = new VirtualTime();
  private final Map<Verdict, Long> loggedAtMs = new EnumMap<>(Verdict.class);
  private final List<Verdict> verdicts = new ArrayList<>();

  /** Under load, the evidence of what a close leaves undecided holds up all that is behind it. */
  @Test
  void whatTheLastEpochProvesIsLoggedBeforeWhatTheCloseEnds() {
    VirtualCluster cluster = start();
    cluster.save(0, Batch.sealed(0, List.of(event(0, 1), event(0, 2))));
    cluster.save(1, Batch.sealed(0, List.of(event(1, 1))));
    cluster.save(0, Batch.closing(new Position(1, 0)));
    cluster.save(1, Batch.closing(new Position(1, 0)));
    cluster.runFor(1_500);

    assertThat(loggedAtMs).containsOnlyKeys(Verdict.MET, Verdict.UNDECIDED);
    assertThat(loggedAtMs.get(Verdict.MET)).isLessThan(loggedAtMs.get(Verdict.UNDECIDED));
  }

  @ParameterizedTest(name = "{0} epochs before it")
  @ValueSource(ints = {0, 1, 3})
  void aNewRuleOfOnStartGetsItsVerdictIfTheLastNodeClosesWithoutEndingItsFirstEpoch(int early) {
    VirtualCluster cluster = start();
    cluster.save(0, new Batch(0, 0, List.of(), Batch.End.SEAL, 9, false, true));
    String text =
        RULES.sources().getFirst().text()
            + "rule calm on start expect always not hold at b\n"
            + "rule quiet on epoch expect not capture at b";
    var change = Amendment.of(RULES, List.of(new RuleFile("rules.obl", text)), RULES.topology());
    cluster.runFor(200);
    cluster.amend(cluster.proposal(cluster.rulebook(0).version(1), change), _ -> {});
    cluster.runFor(200);
    long last = cluster.rulebook(0).version(2).start() - early;

    cluster.save(1, new Batch(0, 0, List.of(), Batch.End.SEAL, last - 1, false, false));
    cluster.save(1, new Batch(last, 0, List.of(event(1, 1)), Batch.End.MORE, last, false, true));
    var completion = new Completion(cluster);
    for (int ms = 0; ms < 10_000 && !completion.reached(); ms++) {
      cluster.runFor(1);
    }

    assertThat(completion.reached()).isTrue();
    assertThat(verdicts).containsExactly(Verdict.UNDECIDED);
  }

  private VirtualCluster start() {
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(RULES, new Layout(List.of(0, 0), 1), Tuning.DEFAULT, 0, false),
            time,
            new Conditions() {},
            (_, _, _, _, verdict, _) -> {
              verdicts.add(verdict);
              loggedAtMs.put(verdict, time.nowMs());
            });
    cluster.start();
    cluster.runFor(1_000);
    return cluster;
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id}, new String[0]);
  }
}
