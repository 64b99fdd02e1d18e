package obligo.monitor;

import java.util.List;
import java.util.Map;
import obligo.engine.Fenced;
import obligo.engine.MonitorStatus;
import obligo.model.BadInput;
import obligo.monitor.owner.InstanceEvaluator;
import obligo.verdicts.VerdictProducer;

/** What the two kinds of monitor do alike with their producer. */
final class Reports {
  private Reports() {}

  static VerdictProducer open(MonitorContext context) {
    return new VerdictProducer(
        context.layout(),
        context.self().participant(),
        context.term(),
        context.nonce(),
        context.rulebook());
  }

  /** Ends a monitor that the log will take nothing more from. */
  static void requireStanding(VerdictProducer producer) {
    if (producer.refusal().isPresent()) {
      throw new BadInput(producer.refusal().get());
    }
    if (producer.deposedBecause().isPresent()) {
      throw new Fenced(producer.deposedBecause().get(), producer.laterTerm());
    }
  }

  static MonitorStatus status(
      VerdictProducer producer,
      InstanceEvaluator evaluator,
      Map<String, Long> costly,
      boolean knowsAllInstances,
      long nowMs) {
    List<MonitorStatus.Wait> behind =
        evaluator.waits().all().stream()
            .map(each -> new MonitorStatus.Wait(each.node(), each.watermark(), each.instances()))
            .toList();
    return new MonitorStatus(
        true,
        producer.pending().firstUndeclared() - 1,
        producer.loggedThrough(),
        producer.unloggedMs(nowMs),
        producer.pending().openInstances(),
        knowsAllInstances && producer.logged(producer.newsStamp()),
        behind,
        costly,
        null);
  }

  static MonitorStatus recovering() {
    return new MonitorStatus(false, -1, -1, 0, 0, false, List.of(), Map.of(), null);
  }
}
