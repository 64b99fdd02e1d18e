package obligo.node.host;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import obligo.node.report.Trouble;
import obligo.sources.settings.Sink;

/** What the sinks have told the process that watches them. */
public final class SinkReports {
  private static final long SILENT_AFTER_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Report(String problem, long nanos) {}

  private final List<Sink> sinks;
  private final Map<String, Report> byTopic = new HashMap<>();

  SinkReports(List<Sink> sinks) {
    this.sinks = sinks;
    beginAgain();
  }

  /** The problem is empty while the sink delivers. */
  public synchronized void note(String topic, String problem) {
    byTopic.put(topic, new Report(problem, System.nanoTime()));
  }

  /** For as long as another process watches them, their silence here means nothing. */
  void beginAgain() {
    sinks.forEach(sink -> note(sink.topic().name(), ""));
  }

  synchronized List<Trouble> troubles() {
    List<Trouble> all = new ArrayList<>();
    byTopic.forEach(
        (topic, report) -> {
          String problem =
              System.nanoTime() - report.nanos > SILENT_AFTER_NANOS
                  ? "no process writes it. See logs/kafka.log on the machine that leads the log's first partition"
                  : report.problem;
          if (!problem.isEmpty()) {
            all.add(
                Trouble.Cause.SINK_STOPPED.of(topic, "this topic gets no verdicts: " + problem));
          }
        });
    return all;
  }
}
