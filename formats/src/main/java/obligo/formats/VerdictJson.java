package obligo.formats;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.UUID;
import obligo.formats.VerdictFrame.Verdicts;
import obligo.formats.VerdictFrame.Version;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Evidence;
import obligo.model.Field;
import obligo.model.Schema;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import org.jspecify.annotations.Nullable;

/**
 * Writes verdicts as JSON, one to a line, and holds some back until {@link #flush}. Lines are put
 * together by hand: they hold little but numbers and NAMEs, which need no escapes, and a
 * generator's garbage for each of a million undecided instances would double a process's heap.
 */
public final class VerdictJson implements VerdictSink {
  public static final String CONTENT_TYPE = "application/x-ndjson";
  private static final int BUFFER_CHARS = 32 * 1024;

  private @Nullable Schema schemaOfEvents;
  private @Nullable EventJson events;
  private Vocabulary vocabulary;
  private final Versions versions;
  private final OutputStream out;
  private final StringBuilder lines = new StringBuilder();
  private byte[] bytes = {};
  private long timedEpoch = -1;
  private String time = "";

  public VerdictJson(Vocabulary vocabulary, Versions versions, OutputStream out) {
    this.vocabulary = vocabulary;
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
    endLine(epoch, verdict, evidence);
  }

  /**
   * Writes a frame's verdicts, each with the cursor after it. Returns the cursor after them all.
   */
  public Cursor write(Verdicts frame, Cursor before) {
    versions.withMostNodes().ifPresent(this::learnNodesOf);
    String head = ",\"cursor\":\"" + before.textBefore(frame.partition());
    String tail = before.textAfter(frame.partition(), frame.history()) + '"';
    VerdictBlock.Reader reader = frame.block().reader();
    reader.replay(
        (rule, node, epoch, index, verdict, evidence) -> {
          beginLine(rule, node, epoch, index, verdict);
          String count = Long.toString(frame.first() + reader.covered(), Cursor.RADIX);
          lines.append(head).append(count).append(tail);
          endLine(epoch, verdict, evidence);
        });
    return before.with(frame.partition(), frame.end());
  }

  public void flush() throws IOException {
    drain();
    out.flush();
  }

  private void learnNodesOf(Version version) {
    if (version.nodes().size() > vocabulary.topology().nodes().size()) {
      vocabulary = vocabulary.widened(version.schema(), version.topology());
      events = null;
    }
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

  private void endLine(long epoch, Verdict verdict, @Nullable Evidence evidence) {
    if (evidence != null) {
      Event trigger = evidence.trigger();
      if (trigger != null) {
        appendTrigger(trigger, versions.inForceAt(epoch).schema());
      }
      if (verdict != Verdict.MET) {
        lines.append(",\"reason\":");
        appendText(evidence.reason());
      }
      if (evidence.delay() > 0) {
        lines.append(",\"own_epoch\":").append(epoch - evidence.delay());
      }
    }
    appendTime(epoch);
    lines.append("}\n");
    if (lines.length() >= BUFFER_CHARS) {
      try {
        drain();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // To compare two schemas is to read all of them.
  private void appendTrigger(Event trigger, Schema schema) {
    EventType type = schema.type(trigger.type());
    if (type.isFlat()) {
      appendFlatTrigger(trigger, type);
      return;
    }
    if (events == null || schema != schemaOfEvents) {
      schemaOfEvents = schema;
      events = new EventJson(new Vocabulary(schema, vocabulary.topology()));
    }
    EventJson json = events;
    lines.append(",\"trigger\":").append(Json.write(out -> json.write(trigger, out)));
  }

  /** Verdicts come in runs of one epoch, so its time is spelt out once for each run. */
  private void appendTime(long epoch) {
    if (epoch != timedEpoch && vocabulary.timetable().isPresent()) {
      timedEpoch = epoch;
      time = ",\"time\":\"" + vocabulary.timetable().get().startText(epoch) + '"';
    }
    lines.append(time);
  }

  private void appendFlatTrigger(Event trigger, EventType type) {
    lines.append(",\"trigger\":{\"type\":\"").append(type.name()).append('"');
    long[] words = trigger.words();
    for (Field field : type.fields()) {
      int slot = field.slot();
      lines.append(",\"").append(field.name()).append("\":");
      switch (field.type()) {
        case INT -> lines.append(words[slot]);
        case BOOL -> lines.append(words[slot] != 0);
        case TEXT -> appendText(trigger.texts()[slot]);
        case NODE -> appendText(vocabulary.nodeName((int) words[slot]));
        case UUID -> appendText(new UUID(words[slot], words[slot + 1]).toString());
      }
    }
    lines.append('}');
  }

  private void appendText(String text) {
    for (int i = 0; i < text.length(); i++) {
      char letter = text.charAt(i);
      if (letter < ' ' || letter > '~' || letter == '"' || letter == '\\') {
        lines.append(Json.write(json -> json.writeString(text)));
        return;
      }
    }
    lines.append('"').append(text).append('"');
  }

  private void drain() throws IOException {
    if (bytes.length < lines.length()) {
      bytes = new byte[lines.capacity()];
    }
    for (int i = 0; i < lines.length(); i++) {
      bytes[i] = (byte) lines.charAt(i);
    }
    out.write(bytes, 0, lines.length());
    lines.setLength(0);
  }
}
