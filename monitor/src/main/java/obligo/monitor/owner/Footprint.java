package obligo.monitor.owner;

import java.util.List;
import obligo.model.Event;
import obligo.monitor.logic.CoreFormula;

/** What the parts of an open instance take of the heap, with compact headers and references. */
public final class Footprint {
  private static final int BYTES_AN_OBJECT = 16;
  private static final int BYTES_A_REFERENCE = 4;
  private static final int BYTES_A_LITERAL = 40;

  /** A shorter text is charged two bytes a character, which saves reading it. */
  private static final int SHORTEST_READ_TEXT = 64;

  private Footprint() {}

  static long ofWords(int count) {
    return BYTES_AN_OBJECT + (long) Long.BYTES * count;
  }

  static long ofReferences(int count) {
    return BYTES_AN_OBJECT + (long) BYTES_A_REFERENCE * count;
  }

  public static long of(Event event) {
    long bytes = BYTES_AN_OBJECT + ofWords(event.words().length);
    for (String text : event.texts()) {
      boolean isNarrow =
          text.length() >= SHORTEST_READ_TEXT && text.chars().allMatch(unit -> unit <= 0xFF);
      bytes += 3L * BYTES_AN_OBJECT + (isNarrow ? 1L : 2L) * text.length();
    }
    return bytes;
  }

  /** A literal's operands belong to the plan, and are left out. */
  static long of(CoreFormula residual) {
    return switch (residual) {
      case CoreFormula.Truth _ -> 0;
      case CoreFormula.TemporalLiteral _ -> BYTES_A_LITERAL;
      case CoreFormula.Not _ -> BYTES_AN_OBJECT + BYTES_A_LITERAL;
      case CoreFormula.And(var parts) -> of(parts);
      case CoreFormula.Or(var parts) -> of(parts);
    };
  }

  private static long of(List<CoreFormula> parts) {
    long bytes = 2L * BYTES_AN_OBJECT + ofReferences(parts.size());
    for (CoreFormula part : parts) {
      bytes += of(part);
    }
    return bytes;
  }
}
