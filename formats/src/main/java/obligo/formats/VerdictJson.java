package obligo.formats;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import obligo.formats.VerdictFrame.Verdicts;
import obligo.formats.VerdictFrame.Version;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import org.jspecify.annotations.Nullable;

/**
 * Writes verdicts as JSON, one to a line, and holds some back until {@link #flush}. The common line
 * is put together by hand: it holds only numbers and NAMEs, which need no escapes.
 */
public final class VerdictJson implements VerdictSink {
  public static final String CONTENT_TYPE = "application/x-ndjson";
  private static final int BUFFER_CHARS = 32 * 1024;

  private final Vocabulary vocabulary;
  private final EventJson events;
  private final Versions versions;
  private final OutputStream out;
  private final StringBuilder lines = new StringBuilder();

  public VerdictJson(Vocabulary vocabulary, Versions versions, OutputStream out) {
    this.vocabulary = vocabulary;
    this.events = new EventJson(vocabulary);
    this.versions = versions;
    this.out = out;
  }

  public static String word(Verdict verdict) {
    return switch (verdict) {
      case MET -> "met";
      case BROKEN -> "broken";
      case UNDECIDED -> "undecided";
    };
  }

  /** Writes a line with no cursor, for a verdict that is in no log. */
  @Override
  public void accept(
      int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {
    beginLine(rule, node, epoch, index, verdict);
    endLine(evidence);
  }

  /**
   * Writes a frame's verdicts, each with the cursor after it. Returns the cursor after them all.
   */
  public Cursor write(Verdicts frame, Cursor before) {
    String head = ",\"cursor\":\"" + before.textBefore(frame.partition());
    String tail = before.textAfter(frame.partition()) + '"';
    VerdictBlock.Reader reader = frame.block().reader();
    reader.replay(
        (rule, node, epoch, index, verdict, evidence) -> {
          beginLine(rule, node, epoch, index, verdict);
          String count = Long.toString(frame.first() + reader.covered(), Cursor.RADIX);
          lines.append(head).append(count).append(tail);
          endLine(evidence);
        });
    return before.with(frame.partition(), frame.next());
  }

  public void flush() throws IOException {
    drain();
    out.flush();
  }

  private void beginLine(int rule, int node, long epoch, int index, Verdict verdict) {
    Version version = versions.inForceAt(epoch);
    lines.append("{\"rule\":\"").append(version.rules().get(rule));
    if (node == NONE) {
      lines.append("\",\"epoch\":").append(epoch);
    } else {
      lines.append("\",\"node\":\"").append(vocabulary.nodeName(node));
      lines.append("\",\"epoch\":").append(epoch).append(",\"index\":").append(index);
    }
    lines.append(",\"verdict\":\"").append(word(verdict));
    lines.append("\",\"version\":").append(version.number());
  }

  private void endLine(@Nullable Evidence evidence) {
    if (evidence != null) {
      Event trigger = evidence.trigger();
      if (trigger != null) {
        lines.append(",\"trigger\":").append(Json.write(json -> events.write(trigger, json)));
      }
      lines.append(",\"reason\":").append(Json.write(json -> json.writeString(evidence.reason())));
    }
    lines.append("}\n");
    if (lines.length() >= BUFFER_CHARS) {
      try {
        drain();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void drain() throws IOException {
    out.write(lines.toString().getBytes(StandardCharsets.ISO_8859_1));
    lines.setLength(0);
  }
}
