package obligo.engine;

import java.util.Map;

/** What the threads of a lane have in common. Each tells its hub how it is getting on. */
abstract class LaneMonitor implements Monitor {
  record Report(
      long rowsSearched, long addressedAs, boolean isCatchingUp, Map<Integer, String> spoiled) {
    static final Report NONE = new Report(0, 0, false, Map.of());
  }

  private static final int REPORT_EVERY_MS = 100;
  private static final int IDLE_STEP_MS = 1_000;

  /** So many tasks from another thread count as one unit of work. */
  static final int TASKS_A_UNIT = 4;

  final LaneThread thread;
  private final LaneHost host;
  private Report sent = Report.NONE;
  private long sendAtMs = Long.MIN_VALUE;

  /** Only the hub's thread touches it. */
  private Report heard = Report.NONE;

  LaneMonitor(LaneThread thread, LaneHost host) {
    this.thread = thread;
    this.host = host;
  }

  /** For the hub's thread. */
  final Report lastReport() {
    return heard;
  }

  /** Returns when to call again. */
  final long report(Report report, long nowMs) {
    if (!report.equals(sent) && nowMs >= sendAtMs) {
      sent = report;
      sendAtMs = nowMs + REPORT_EVERY_MS;
      host.post(thread, LaneThread.HUB, () -> heard = report);
    }
    return report.equals(sent) ? nowMs + IDLE_STEP_MS : sendAtMs;
  }

  @Override
  public final MonitorStatus status() {
    throw new UnsupportedOperationException("A lane owns no instances");
  }
}
