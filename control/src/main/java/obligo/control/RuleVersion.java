package obligo.control;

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
 */
@SuppressWarnings("ArrayRecordComponent")
public record RuleVersion(int number, long notice, long start, byte[] text) {
  /**
   * Returns the rulebook with this version added.
   *
   * @throws BadInput if the version is malformed, or cannot follow the book's last
   */
  public Rulebook addTo(Rulebook book, boolean isAdopted) {
    if (number != book.version() + 1
        || notice <= book.versions().getLast().start()
        || start < notice) {
      throw new BadInput("Version " + number + " is out of order");
    }
    return book.extend(notice, start, text, isAdopted);
  }

  static RuleVersion read(ByteReader in) {
    return new RuleVersion(
        in.readInt(), in.readAtMost(Epochs.FOREVER), in.readAtMost(Epochs.FOREVER), in.readBytes());
  }

  static @Nullable RuleVersion readOptional(ByteReader in) {
    return in.readBool() ? read(in) : null;
  }

  void write(ByteWriter out) {
    out.writeVarint(number);
    out.writeVarint(notice);
    out.writeVarint(start);
    out.writeBytes(text);
  }

  static void writeOptional(@Nullable RuleVersion version, ByteWriter out) {
    out.writeBool(version != null);
    if (version != null) {
      version.write(out);
    }
  }
}
