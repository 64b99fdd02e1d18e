package obligo.language;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;

/**
 * What is logged with a change besides its rules. An item that has its default is left out.
 *
 * <pre>
 * details = (tag value)*
 * </pre>
 *
 * @param startsNow whether no rule waits for the journals to hold all that it reads
 * @param by who made it, in their own words, or empty
 * @param why likewise
 * @param madeAtMs by the clock of the control log's leader, or 0. Like the {@link Circumstances},
 *     it is no part of what the operator asked for
 */
public record ChangeDetails(
    ChangedSources sources, boolean startsNow, String by, String why, long madeAtMs) {
  public static final ChangeDetails NONE = new ChangeDetails(ChangedSources.NONE, false, "", "", 0);

  private static final int SOURCES = 0;
  private static final int STARTS_NOW = 1;
  private static final int BY = 2;
  private static final int WHY = 3;
  private static final int MADE_AT = 4;

  private static final int LONGEST_NAME = 200;
  private static final int LONGEST_REASON = 2000;

  /** Throws {@link BadInput} unless both texts are single lines of a modest length. */
  public static ChangeDetails asked(boolean startsNow, String by, String why) {
    return new ChangeDetails(
        ChangedSources.NONE,
        startsNow,
        oneLine("by", by, LONGEST_NAME),
        oneLine("why", why, LONGEST_REASON),
        0);
  }

  /** A line break would end the comment in which {@code rules show} prints it. */
  private static String oneLine(String name, String text, int longest) {
    if (text.length() > longest || text.matches("(?s).*[\\p{Cc}\\p{Cs}\\p{Zl}\\p{Zp}].*")) {
      throw new BadInput(
          "'%s' must be one line of at most %d characters, with no control character"
              .formatted(name, longest));
    }
    return text;
  }

  public ChangeDetails with(ChangedSources changed) {
    return new ChangeDetails(changed, startsNow, by, why, madeAtMs);
  }

  public ChangeDetails madeAt(long timeMs) {
    return new ChangeDetails(sources, startsNow, by, why, timeMs);
  }

  void write(ByteWriter out) {
    if (!sources.isEmpty()) {
      out.writeVarint(SOURCES);
      sources.write(out);
    }
    if (startsNow) {
      out.writeVarint(STARTS_NOW);
    }
    writeText(BY, by, out);
    writeText(WHY, why, out);
    if (madeAtMs > 0) {
      out.writeVarint(MADE_AT);
      out.writeVarint(madeAtMs);
    }
  }

  private static void writeText(int tag, String text, ByteWriter out) {
    if (!text.isEmpty()) {
      out.writeVarint(tag);
      out.writeText(text);
    }
  }

  /** Reads all that is left. */
  static ChangeDetails read(ByteReader in) {
    ChangedSources sources = ChangedSources.NONE;
    boolean startsNow = false;
    String by = "";
    String why = "";
    long madeAtMs = 0;
    while (in.hasMore()) {
      switch (in.readInt()) {
        case SOURCES -> sources = ChangedSources.read(in);
        case STARTS_NOW -> startsNow = true;
        case BY -> by = in.readText();
        case WHY -> why = in.readText();
        case MADE_AT -> madeAtMs = in.readVarint();
        default -> throw in.bad("no change of the rules has such a detail");
      }
    }
    return new ChangeDetails(sources, startsNow, by, why, madeAtMs);
  }
}
