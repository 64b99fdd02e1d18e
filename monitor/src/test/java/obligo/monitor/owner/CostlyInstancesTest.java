package obligo.monitor.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Topology;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import org.junit.jupiter.api.Test;

class CostlyInstancesTest {
  private static final List<RulePlan> RULES =
      new Plans(
              Rulebook.of(
                  Rules.compile(
                      """
                      event placed(id: int)
                      event accepted(id: int)
                      event reserved(id: int)
                      rule brief on p: placed at a expect eventually[0,9] accepted(id == p.id) at b
                      rule lengthy on p: placed at a
                        expect (not reserved(id == p.id) at b until[0,4] accepted(id == p.id) at b)
                          and eventually[0,25] (accepted(id == p.id) at b
                            and eventually[0,12] reserved(id == p.id) at b)
                      """,
                      new Topology(List.of("a", "b"), Map.of()))))
          .version(1)
          .rules();

  @Test
  void manyTurnsMakeARuleCostlyOnlyIfEachTakesMoreThanItsLengthExplains() {
    var costly = new CostlyInstances(250_000, 100, () -> 0);

    for (int turn = 0; turn < 10_000; turn++) {
      RULES.forEach(rule -> costly.charge(rule, 100, 0));
    }

    assertThat(costly.isBehind(RULES.getFirst(), 0)).isTrue();
    assertThat(costly.isBehind(RULES.getLast(), 0)).isFalse();
  }
}
