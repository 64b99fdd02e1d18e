package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.monitor.Tuning;
import org.junit.jupiter.api.Test;

/** Under load, the evidence of what a close leaves undecided holds up all that is behind it. */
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

  @Test
  void whatTheLastEpochProvesIsLoggedBeforeWhatTheCloseEnds() {
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(RULES, new Layout(List.of(0, 0), 1), Tuning.DEFAULT, 0, false),
            time,
            new Conditions() {},
            (_, _, _, _, verdict, _) -> loggedAtMs.put(verdict, time.nowMs()));
    cluster.start();
    cluster.runFor(1_000);
    cluster.save(0, Batch.sealed(0, List.of(event(0, 1), event(0, 2))));
    cluster.save(1, Batch.sealed(0, List.of(event(1, 1))));
    cluster.save(0, Batch.closing(new Position(1, 0)));
    cluster.save(1, Batch.closing(new Position(1, 0)));
    cluster.runFor(1_500);

    assertThat(loggedAtMs).containsOnlyKeys(Verdict.MET, Verdict.UNDECIDED);
    assertThat(loggedAtMs.get(Verdict.MET)).isLessThan(loggedAtMs.get(Verdict.UNDECIDED));
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id}, new String[0]);
  }
}
