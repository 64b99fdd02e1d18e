package obligo.cli.plan;

import java.util.List;
import obligo.language.RuleSet;
import obligo.language.Window;
import obligo.model.Layout;
import obligo.monitor.explain.PlanSummary;

/** Outlines rules as the old core monitors them. */
public final class OldOutlines {
  private OldOutlines() {}

  public static List<RuleOutline> of(RuleSet rules, Layout layout) {
    return PlanSummary.of(rules, layout).stream().map(OldOutlines::of).toList();
  }

  private static RuleOutline of(PlanSummary plan) {
    return new RuleOutline(
        plan.rule().rule().name(),
        () -> "on " + plan.rule().triggerText() + " expect " + plan.rule().formulaText(),
        plan.judged(),
        new Window(plan.reach().first(), plan.reach().last()),
        plan.asks().stream()
            .map(ask -> new RuleOutline.Ask(ask.what(), ask.travels(), ask.sharers()))
            .toList(),
        plan.rule().subformulas(),
        List.of(),
        plan.warnings().stream()
            .map(each -> new RuleOutline.Warning(each.costly(), each.reason(), each.remedy()))
            .toList());
  }
}
