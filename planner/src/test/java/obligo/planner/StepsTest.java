package obligo.planner;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.logic.Facts;
import obligo.model.Event;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StepsTest {
  /** A match reports only the fields that its own binder's body reads. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "c: capture at a then capture(amount == c.amount) at b",
        "c: capture at a then release at c.payee",
        "d: capture at a then release at d.payee"
      })
  void aMatchCallsOnlyForTheStepsInsideItsOwnBinder(String second) {
    RulePlan rule =
        Plans.expecting(
                "(some[0,9] c: capture at b then release at c.payee) and (some[0,9] %s)"
                    .formatted(second))
            .rule(0);
    Facts facts = Plans.begun(rule, 10);

    facts.event(1, 0, 13, 0, new Event(1, new long[] {1, 5, 2}, Event.NO_TEXTS));

    assertThat(rule.following(facts).lookups()).hasSize(rule.lookups().size() + 1);
  }
}
