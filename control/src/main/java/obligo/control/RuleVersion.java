package obligo.control;

import java.util.Arrays;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * A version of the rules after the first, as it is logged: see {@link Rulebook.Version}.
 *
 * @param text the bytes of its {@code Amendment}, which has its new declarations of events too
 * @param isAdopted see {@link Rulebook.Version}
 */
@SuppressWarnings("ArrayRecordComponent")
public record RuleVersion(int number, long notice, long start, byte[] text, boolean isAdopted) {
  private static final int ABSENT = 0;
  private static final int MADE = 1;
  private static final int ADOPTED = 2;

  public RuleVersion(int number, long notice, long start, byte[] text) {
    this(number, notice, start, text, false);
  }

  /**
   * Returns the rulebook with this version added.
   *
   * @throws BadInput if the version is malformed, or cannot follow the book's last
   */
  public Rulebook addTo(Rulebook book) {
    if (number != book.version() + 1
        || notice <= book.versions().getLast().start()
        || start < notice) {
      throw new BadInput("Version " + number + " is out of order");
    }
    return book.extend(notice, start, text, isAdopted);
  }

  RuleVersion adopted() {
    return new RuleVersion(number, notice, start, text, true);
  }

  boolean isTheSameChangeAs(RuleVersion other) {
    return notice == other.notice && start == other.start && Arrays.equals(text, other.text);
  }

  /** What comes before it says whether it is adopted. */
  static RuleVersion read(ByteReader in) {
    return new RuleVersion(
        in.readInt(), in.readAtMost(Epochs.FOREVER), in.readAtMost(Epochs.FOREVER), in.readBytes());
  }

  static @Nullable RuleVersion readOptional(ByteReader in) {
    return switch (in.readBelow(ADOPTED + 1)) {
      case ABSENT -> null;
      case MADE -> read(in);
      default -> read(in).adopted();
    };
  }

  void write(ByteWriter out) {
    out.writeVarint(number);
    out.writeVarint(notice);
    out.writeVarint(start);
    out.writeBytes(text);
  }

  static void writeOptional(@Nullable RuleVersion version, ByteWriter out) {
    out.writeVarint(version == null ? ABSENT : version.isAdopted ? ADOPTED : MADE);
    if (version != null) {
      version.write(out);
    }
  }
}
