package obligo.engine;

import java.util.List;
import java.util.Map;
import obligo.engine.owner.Waits;
import obligo.model.BadInput;
import obligo.verdicts.VerdictProducer;

/** What nodes and hubs do alike with their client of the verdict log. */
final class Producers {
  static final MonitorStatus RECOVERING =
      new MonitorStatus(false, -1, -1, 0, 0, false, List.of(), Map.of(), JournalNeed.AT_THE_START);

  private Producers() {}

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
      Waits waits,
      JournalNeed need,
      boolean knowsAllInstances,
      long nowMs) {
    return new MonitorStatus(
        true,
        producer.pending().firstUndeclared() - 1,
        producer.loggedThrough(),
        producer.unloggedMs(nowMs),
        producer.openInstances(),
        knowsAllInstances && producer.logged(producer.newsStamp()),
        waits.all().stream()
            .map(
                each ->
                    new MonitorStatus.Wait(
                        each.node(), each.through(), each.instances(), each.isAtLeast()))
            .toList(),
        waits.costly(),
        need);
  }
}
