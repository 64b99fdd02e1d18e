package obligo.sources;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteWriter;

/**
 * The times that a source has ended as gaps because events were lost. If a restore lost them, those
 * epochs had been sealed before, and the events that are left may have had other indexes.
 */
public final class LostTimes {
  /** Beyond this the oldest two are joined. */
  private static final int MOST_SPANS = 8;

  /** From one time up to, but not including, another. Both are in milliseconds since 1970. */
  public record Span(long fromMs, long untilMs) {}

  private final List<Span> spans = new ArrayList<>();

  /** It must begin no earlier than the last has ended. */
  void add(long fromMs, long untilMs) {
    boolean followsOn = !spans.isEmpty() && spans.getLast().untilMs >= fromMs;
    spans.add(new Span(followsOn ? spans.removeLast().fromMs : fromMs, untilMs));
    if (spans.size() > MOST_SPANS) {
      spans.addFirst(new Span(spans.removeFirst().fromMs, spans.removeFirst().untilMs));
    }
  }

  /** When a loss began that goes on at this time, before which all is sealed. */
  public long startOfOneUpTo(long sealedUntilMs) {
    boolean followsOn = !spans.isEmpty() && spans.getLast().untilMs >= sealedUntilMs;
    return followsOn ? Math.min(spans.getLast().fromMs, sealedUntilMs) : sealedUntilMs;
  }

  List<Span> spans() {
    return List.copyOf(spans);
  }

  /** They come last in a position, and so need no count. */
  void write(ByteWriter out) {
    for (Span span : spans) {
      out.writeVarint(span.fromMs);
      out.writeVarint(span.untilMs);
    }
  }
}
