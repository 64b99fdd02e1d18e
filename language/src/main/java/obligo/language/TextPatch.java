package obligo.language;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * A text as stretches of an older one, with new lines between them.
 *
 * <pre>
 * patch = count (new-text from length)...
 * </pre>
 */
record TextPatch(List<Piece> pieces) {
  /** Some new text, and then so many characters of the old. */
  record Piece(String added, int from, int length) {}

  /** An older text, ready to be compared with. */
  static final class Original {
    private static final int REPEATED = -1;

    private final String text;
    private final Map<String, Integer> offsetOfLine = new HashMap<>();

    Original(String text) {
      this.text = text;
      for (int at = 0; at < text.length(); at = endOfLine(text, at)) {
        offsetOfLine.merge(text.substring(at, endOfLine(text, at)), at, (_, _) -> REPEATED);
      }
    }

    /** A stretch begins at a line that the old text has just once, such as a rule's first. */
    TextPatch patchTo(String next) {
      List<Piece> pieces = new ArrayList<>();
      int covered = 0;
      for (int at = 0; at < next.length(); at = Math.max(covered, endOfLine(next, at))) {
        int from = offsetOfLine.getOrDefault(next.substring(at, endOfLine(next, at)), REPEATED);
        if (from != REPEATED) {
          int before = 0;
          while (at - before > covered && agree(from - before - 1, next, at - before - 1)) {
            before++;
          }
          int after = 0;
          while (agree(from + after, next, at + after)) {
            after++;
          }
          pieces.add(
              new Piece(next.substring(covered, at - before), from - before, before + after));
          covered = at + after;
        }
      }
      pieces.add(new Piece(next.substring(covered), 0, 0));
      return new TextPatch(pieces);
    }

    private boolean agree(int here, String next, int there) {
      return here >= 0
          && here < text.length()
          && there < next.length()
          && text.charAt(here) == next.charAt(there);
    }

    private static int endOfLine(String text, int at) {
      int newline = text.indexOf('\n', at);
      return newline < 0 ? text.length() : newline + 1;
    }
  }

  String applyTo(String original) {
    var text = new StringBuilder(pieces.stream().mapToInt(Piece::length).sum());
    for (Piece piece : pieces) {
      text.append(piece.added).append(original, piece.from, piece.from + piece.length);
    }
    return text.toString();
  }

  void write(ByteWriter out) {
    out.writeVarint(pieces.size());
    for (Piece piece : pieces) {
      out.writeText(piece.added);
      out.writeVarint(piece.from);
      out.writeVarint(piece.length);
    }
  }

  static TextPatch read(ByteReader in) {
    List<Piece> pieces = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      pieces.add(new Piece(in.readText(), in.readInt(), in.readInt()));
    }
    return new TextPatch(pieces);
  }
}
