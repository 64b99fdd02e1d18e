package obligo.monitor;

import java.util.List;
import java.util.Map;
import obligo.model.BadInput;
import obligo.monitor.owner.InstanceEvaluator;
import obligo.verdicts.Reporter;

/** What the two kinds of monitor do alike with their reporter. */
final class Reports {
  private Reports() {}

  static Reporter open(Seating seating) {
    return new Reporter(
        seating.layout(),
        seating.self().participant(),
        seating.term(),
        seating.nonce(),
        seating.rulebook());
  }

  /** Ends a monitor that the log will take nothing more from. */
  static void requireStanding(Reporter reporter) {
    if (reporter.refusal().isPresent()) {
      throw new BadInput(reporter.refusal().get());
    }
    if (reporter.deposedBecause().isPresent()) {
      throw new Deposed(reporter.deposedBecause().get());
    }
  }

  static MonitorStatus status(Reporter reporter, InstanceEvaluator evaluator) {
    List<MonitorStatus.Wait> behind =
        evaluator.waits().all().stream()
            .map(each -> new MonitorStatus.Wait(each.node(), each.watermark(), each.instances()))
            .toList();
    return new MonitorStatus(
        true,
        reporter.docket().next() - 1,
        reporter.docket().openInstances(),
        reporter.logged(reporter.newsStamp()),
        behind,
        evaluator.costlyRules());
  }

  static MonitorStatus recovering() {
    return new MonitorStatus(false, -1, 0, false, List.of(), Map.of());
  }
}
