package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import obligo.formats.Cursor;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictJson;
import obligo.formats.Versions;
import obligo.formats.Vocabulary;
import obligo.node.subscription.Subscription;

/** Sends a subscription as lines of JSON. The status has gone, so a problem is a line too. */
final class VerdictLines {
  private static final Duration PROBE_AFTER = Duration.ofMinutes(1);
  private static final Duration PROGRESS_EVERY = Duration.ofSeconds(2);

  private final Versions versions = new Versions();
  private final OutputStream out;
  private final VerdictJson lines;
  private final boolean reportsProgress;
  private Cursor cursor;
  private long wroteNanos = System.nanoTime();

  VerdictLines(Vocabulary vocabulary, Cursor start, boolean reportsProgress, OutputStream out) {
    this.reportsProgress = reportsProgress;
    this.out = out;
    this.lines = new VerdictJson(vocabulary, versions, out);
    this.cursor = start;
  }

  /** Returns at the end of the log. If it throws, the stream is to be cut short. */
  void send(Subscription subscription) throws IOException, InterruptedException {
    out.flush();
    for (var frame = subscription.next();
        !(frame instanceof VerdictFrame.End);
        frame = subscription.next()) {
      if (frame instanceof VerdictFrame.Refusal(String reason)) {
        write(Problem.gone(reason).json());
        throw Problem.gone(reason);
      } else if (frame instanceof VerdictFrame.Missing missing) {
        if (subscription.isCutOff()) {
          for (VerdictFrame.Missing each : subscription.allAsMissing()) {
            write(each);
          }
          throw Problem.unavailable(missing.reason());
        }
        write(missing);
      } else if (frame instanceof VerdictFrame.Version version) {
        versions.add(version);
      } else if (frame instanceof VerdictFrame.Verdicts verdicts) {
        cursor = lines.write(verdicts, cursor);
        wroteNanos = verdicts.block().count() > 0 ? System.nanoTime() : wroteNanos;
      }
      if (!subscription.hasVerdictsReady()) {
        lines.flush();
      }
      probeIfIdle();
    }
    lines.flush();
  }

  private void write(VerdictFrame.Missing missing) throws IOException {
    write(Problem.unavailable(missing.reason()).json(Map.of("partition", missing.partition())));
  }

  private void write(String json) throws IOException {
    lines.flush();
    out.write((json.strip() + "\n").getBytes(UTF_8));
    out.flush();
  }

  /**
   * Only a write shows that a subscriber has gone, and JSON allows a space before a line. One that
   * asked gets its cursor, which has passed the verdicts that its filter leaves out.
   */
  private void probeIfIdle() throws IOException {
    if (reportsProgress && System.nanoTime() - wroteNanos > PROGRESS_EVERY.toNanos()) {
      write("{\"cursor\":\"" + cursor + "\"}");
      wroteNanos = System.nanoTime();
    } else if (System.nanoTime() - wroteNanos > PROBE_AFTER.toNanos()) {
      out.write(' ');
      out.flush();
      wroteNanos = System.nanoTime();
    }
  }
}
