package obligo.verdicts;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import obligo.control.ControlAnswer;
import obligo.control.ControlLink;
import obligo.control.PartitionReport;
import obligo.verdicts.Message.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Holds nodes' requests for leases until the control log has vouched for the partition anew. One
 * that is put back with its memory cannot tell that by itself. But a node that was not put back
 * with it needs a new lease, and so never logs a verdict by the rules of an undone history.
 */
final class HistoryCheck {
  private static final int ASK_EVERY_MS = 250;

  /**
   * Its report does not follow the partition's progress, so a slow control log confirms it in the
   * end.
   */
  private static final class Round {
    final List<Envelope> requests;
    PartitionReport report;
    long askAtMs = Long.MIN_VALUE;
    boolean isAnswered;

    Round(List<Envelope> requests, PartitionReport report) {
      this.requests = requests;
      this.report = report;
    }
  }

  private final ControlLink link;
  private final ControlSession control;

  /** By owner: its last request, if that came after the round had begun. */
  private final Map<Integer, Envelope> waiting = new TreeMap<>();

  private @Nullable Round round;

  HistoryCheck(ControlLink link, ControlSession control) {
    this.link = link;
    this.control = control;
  }

  void hold(Envelope request) {
    waiting.put(request.owner(), request);
  }

  /** Returns when to call again, or Long.MAX_VALUE. The partition's standing must be known. */
  long step(long nowMs, Consumer<Envelope> toTheLog) {
    if (round != null && round.isAnswered && control.isLevel()) {
      round.requests.forEach(toTheLog);
      round = null;
    }
    if (round == null && !waiting.isEmpty()) {
      round = new Round(List.copyOf(waiting.values()), control.firstReport());
      waiting.clear();
    }
    return round == null || round.isAnswered ? Long.MAX_VALUE : askIfDue(round, nowMs);
  }

  private long askIfDue(Round open, long nowMs) {
    if (nowMs >= open.askAtMs) {
      open.askAtMs = nowMs + ASK_EVERY_MS;
      PartitionReport now = control.firstReport();
      // An acceptance of a loss goes by these parts of the last report.
      if (now.standing().hasHalted() != open.report.standing().hasHalted()
          || !now.lineage().equals(open.report.lineage())) {
        open.report = now;
      }
      link.call(
          open.report,
          answer -> {
            control.receive(answer);
            open.isAnswered |= answer instanceof ControlAnswer.Terms;
          });
    }
    return open.askAtMs;
  }
}
