package obligo.testbed.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import obligo.language.RuleSet;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.planner.Plan;
import obligo.planner.Triggers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PlanAgainstOracleTest {
  static LongStream seeds() {
    long count = Long.getLong("logic.seeds", 12);
    return LongStream.range(-count / 4, count - count / 4);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void eachVerdictIsTheOraclesAndComesWhenItIsDecidable(long seed) {
    RandomCase drawn = RandomCase.of(seed);
    RuleSet rules = drawn.compile();
    Trace trace = new Trace(drawn.batches());
    Oracle oracle = new Oracle(rules, trace, Knowledge.BY_EPOCH);
    Plan plan = Plan.of(rules);
    List<Instance> instances = oracle.instances();
    assertThat(new HashSet<>(triggered(plan, trace)))
        .isEqualTo(new HashSet<>(instances.stream().filter(Instance::triggered).toList()));
    for (Instance instance : instances) {
      Oracle.Ruling right = oracle.rule(instance);
      Oracle.Ruling found = PlannedJudge.rule(plan, trace, instance, seed % 3 == 0 ? 4 : 1_000);
      long earliest = right.verdict() == Verdict.UNDECIDED ? instance.epoch() : right.knownAt();
      assertThat(found.verdict()).as(() -> instance.describe(rules)).isEqualTo(right.verdict());
      assertThat(found.knownAt())
          .as(() -> instance.describe(rules))
          .isBetween(earliest, right.knownAt());
    }
  }

  static List<Instance> triggered(Plan plan, Trace trace) {
    List<Instance> instances = new ArrayList<>();
    int[] rules = new int[plan.rules().size()];
    for (int node = 0; node < trace.nodes(); node++) {
      Triggers triggers = plan.triggersAt(node);
      for (int epoch = trace.length() - 1; epoch >= 0; epoch--) {
        List<Event> events = trace.at(node, epoch).events();
        for (int index = 0; index < events.size(); index++) {
          for (int i = triggers.match(events.get(index), rules) - 1; i >= 0; i--) {
            instances.add(new Instance(rules[i], node, epoch, index));
          }
        }
      }
    }
    return instances;
  }
}
