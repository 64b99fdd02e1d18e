package obligo.verdicts;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import obligo.control.ControlAnswer;
import obligo.control.ControlLink;
import obligo.control.PartitionReport;
import obligo.verdicts.Message.Envelope;

/**
 * Holds nodes' requests for leases until the control log has vouched for the partition anew. One
 * that is put back with its memory cannot tell that by itself. But a node that was not put back
 * with it needs a new lease, and so never logs a verdict by the rules of an undone history.
 */
final class HistoryCheck {
  private static final int ASK_EVERY_MS = 250;

  /** While the control log is away, further requests wait for one of these to end. */
  private static final int MOST_ROUNDS = 4;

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

  /** By owner: its last request, if that came after the last round had begun. */
  private final Map<Integer, Envelope> waiting = new TreeMap<>();

  /** The oldest is first. An answer to one was asked for after all before it began. */
  private final List<Round> rounds = new ArrayList<>();

  HistoryCheck(ControlLink link, ControlSession control) {
    this.link = link;
    this.control = control;
  }

  void hold(Envelope request) {
    waiting.put(request.owner(), request);
  }

  /** Returns when to call again, or Long.MAX_VALUE. The partition's standing must be known. */
  long step(long nowMs, Consumer<Envelope> toTheLog) {
    while (hasPassedAny()) {
      rounds.removeFirst().requests.forEach(toTheLog);
    }
    if (!waiting.isEmpty() && mayBeginARound(nowMs)) {
      rounds.add(new Round(List.copyOf(waiting.values()), control.firstReport()));
      waiting.clear();
    }
    return rounds.isEmpty() || rounds.getLast().isAnswered
        ? Long.MAX_VALUE
        : askIfDue(rounds.getLast(), nowMs);
  }

  /** Whether the next step gives requests to the log. */
  boolean hasPassedAny() {
    return !rounds.isEmpty() && rounds.stream().anyMatch(it -> it.isAnswered) && control.isLevel();
  }

  /** A new one takes the place of a repeated call, so the control log gets no more calls. */
  private boolean mayBeginARound(long nowMs) {
    return rounds.isEmpty() || (rounds.size() < MOST_ROUNDS && nowMs >= rounds.getLast().askAtMs);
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
