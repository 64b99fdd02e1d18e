package obligo.planner;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.logic.Facts;
import obligo.logic.Residual;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

class ReasonTest {
  private static final long EPOCH = 10;

  @Test
  void itListsMatchesAndSpeaksOfAbsenceOnlyAsFarAsWasAnswered() {
    Plan plan =
        Plans.expecting("eventually[0,30] capture at b and always[0,30] not release at pair");
    Facts facts = Plans.begun(plan.rule(0), EPOCH);
    facts.match(1, 1, 14, 1);
    assertThat(reason(plan, facts, Verdict.BROKEN)).isEqualTo("release at b +4");
    facts.heard(0, 22);
    assertThat(reason(plan, facts, Verdict.BROKEN))
        .isEqualTo("no capture up to +12; release at b +4");
    facts.heard(0, 40);
    assertThat(reason(plan, facts, Verdict.BROKEN)).isEqualTo("no capture; release at b +4");
  }

  @Test
  void itNamesGapsAndUnknownStates() {
    Plan plan = Plans.expecting("capture at c or held(id == h.id) at b");
    Facts facts = Plans.begun(plan.rule(0), EPOCH);
    facts.gap(0, 2, 9, 10);
    facts.state(1, 1, 3, 0, 1);
    facts.heard(0, EPOCH);
    facts.heard(1, EPOCH);
    assertThat(reason(plan, facts, Verdict.UNDECIDED))
        .isEqualTo("c has a gap or is closed; no capture; held unknown at +0");
  }

  @Test
  void itDoesNotDenyMatchesThatWereFoldedAway() {
    Plan plan = Plans.expecting("count[0,30](capture at b) >= 2");
    Facts facts = Plans.begun(plan.rule(0), EPOCH);
    facts.match(0, 1, 12, 1);
    facts.heard(0, 19);
    Residual residual = Residual.of(plan.rule(0).formula(), EPOCH, facts);
    residual.trim(facts);
    facts.heard(0, 40);
    assertThat(plan.reason(plan.rule(0), residual.formula(), EPOCH, facts, Verdict.BROKEN))
        .isEqualTo("no capture from +10");
  }

  @Test
  void itGivesTotalsExactly() {
    Plan plan = Plans.expecting("sum[0,9](amount of capture at b) <= h.amount");
    Facts facts = Plans.begun(plan.rule(0), EPOCH);
    facts.event(0, 1, 11, 0, capture(Long.MAX_VALUE));
    facts.event(0, 1, 12, 0, capture(3));
    assertThat(reason(plan, facts, Verdict.BROKEN))
        .isEqualTo("sum of capture.amount is 9223372036854775810 so far; capture at +1, +2");
  }

  @Test
  void itGivesNoLeastOfNothing() {
    Plan plan = Plans.expecting("min[0,9](amount of capture at b) <= 5");
    Facts facts = Plans.begun(plan.rule(0), EPOCH);
    facts.heard(0, 19);
    assertThat(reason(plan, facts, Verdict.BROKEN))
        .isEqualTo("min of capture.amount is none; no capture");
  }

  @Test
  void itSaysWhichEventALaterStepFollowed() {
    Plan plan = Plans.expecting("some[0,9] c: capture at b then release at c.payee");
    Facts facts = Plans.begun(plan.rule(0), EPOCH);
    facts.event(0, 1, 13, 0, capture(1));
    RulePlan rule = plan.rule(0).following(facts);
    facts.heard(0, 19);
    facts.heard(1, 19);
    assertThat(plan.reason(rule, rule.formula(), EPOCH, facts, Verdict.BROKEN))
        .isEqualTo("capture at +3; no release (for the capture at +3)");
  }

  private static Event capture(long amount) {
    return new Event(1, new long[] {1, amount, 2}, Event.NO_TEXTS);
  }

  private static String reason(Plan plan, Facts facts, Verdict verdict) {
    return plan.reason(plan.rule(0), plan.rule(0).formula(), EPOCH, facts, verdict);
  }
}
