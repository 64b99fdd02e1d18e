package obligo.monitor.owner;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.language.Place;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Topology;
import obligo.monitor.Budget;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.SamplePlans;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which rules are costly, and how much of a monitor's time they get. */
class CostlyInstancesTest {
  private static final long NANOS_A_MS = 1_000_000;
  private static final int WORK_A_TASK = 5_000;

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

  private static final class Instance extends InstanceGroup {
    Instance(Plan plan, int slots) {
      super(plan, 0, new long[0], nCopies(slots, plan.rules().getFirst()).toArray(RulePlan[]::new));
    }

    @Override
    int nodeOf(Place place) {
      return 0;
    }

    @Override
    void decide(int slot, CoreFormula.Truth truth, @Nullable String reason) {}

    @Override
    List<Integer> ruleNumbers(int slot) {
      return List.of(0);
    }
  }

  private long nowNanos;
  private long busyNanos;
  private long longestTurnNanos;

  @Test
  void aProcessorThatIsAsFastAsItShouldBeGivesItMostOfItsTime() {
    serveForAMinute(10);

    assertThat(busyNanos / (double) nowNanos).isBetween(0.75, 0.85);
  }

  @Test
  void onASlowProcessorItTakesShortTurnsAndLeavesMostOfTheTimeToOthers() {
    serveForAMinute(100);

    assertThat(longestTurnNanos).isLessThanOrEqualTo(6 * NANOS_A_MS);
    assertThat(busyNanos / (double) nowNanos).isBetween(0.1, 0.25);
  }

  @Test
  void anInstanceThatWasDecidedInTheQueueDoesNotKeepNewsFromItsNeighbour() {
    var group = new Instance(SamplePlans.PLANS.version(1), 2);
    new CostlyInstances(1, 100, () -> 0).add(group, 0, 0);
    group.forget(0);

    assertThat(group.isWhollyQueued()).isFalse();
  }

  @Test
  void manyTurnsMakeARuleCostlyOnlyIfEachTakesMoreThanItsLengthExplains() {
    var costly = new CostlyInstances(250_000, 100, () -> 0);

    for (int turn = 0; turn < 10_000; turn++) {
      RULES.forEach(rule -> costly.charge(rule, 100, 0));
    }

    assertThat(costly.isBehind(RULES.getFirst(), 0)).isTrue();
    assertThat(costly.isBehind(RULES.getLast(), 0)).isFalse();
  }

  private void serveForAMinute(long nanosAUnit) {
    var costly = new CostlyInstances(1, 100, () -> nowNanos);
    costly.add(new Instance(SamplePlans.PLANS.version(1), 1), 0, 0);
    while (nowNanos < 60_000 * NANOS_A_MS) {
      long startNanos = nowNanos;
      long againMs =
          costly.serve(
              Budget.DEFAULT.workAStep(),
              Budget.DEFAULT.workAnEpoch(),
              nowNanos / NANOS_A_MS,
              task -> {
                nowNanos += WORK_A_TASK * nanosAUnit;
                costly.add(task.group(), task.slot(), task.sinceMs());
                return WORK_A_TASK;
              });
      busyNanos += nowNanos - startNanos;
      longestTurnNanos = Math.max(longestTurnNanos, nowNanos - startNanos);
      nowNanos = Math.max(nowNanos, againMs * NANOS_A_MS);
    }
  }
}
