package obligo.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** The three bytes with which Windows and spreadsheets begin a file of UTF-8. */
public final class ByteOrderMark {
  private static final byte[] BYTES = "\ufeff".getBytes(UTF_8);

  private ByteOrderMark() {}

  /** How many bytes of it a text begins with: all or none. */
  public static int lengthIn(byte[] text) {
    return Arrays.equals(Arrays.copyOf(text, BYTES.length), BYTES) ? BYTES.length : 0;
  }

  /** Files that have been joined may each begin with one, so it is taken from every line. */
  public static InputStream skip(InputStream text) throws IOException {
    var rest = new Unmarked(text);
    rest.skipMarks();
    return rest;
  }

  /** The same for a text in memory, which is copied only if a later line has one. */
  public static byte[] skipInLaterLines(byte[] text) {
    if (untilAMarkedLine(text, 0, text.length) == text.length) {
      return text;
    }
    try (InputStream in = skip(new ByteArrayInputStream(text))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** How many of these bytes come before a later line that may begin with one. */
  private static int untilAMarkedLine(byte[] text, int from, int count) {
    for (int at = 1; at < count; at++) {
      if (text[from + at] == BYTES[0] && endsALine(text[from + at - 1])) {
        return at;
      }
    }
    return count;
  }

  private static boolean endsALine(byte last) {
    return last == '\n' || last == '\r';
  }

  /** Each read ends before a line that may have a mark, which the next read then looks for. */
  private static final class Unmarked extends InputStream {
    private static final int MOST_OF_A_READ = 8 << 10;

    private final PushbackInputStream in;
    private boolean isAtALine = true;

    Unmarked(InputStream text) {
      in = new PushbackInputStream(text, MOST_OF_A_READ);
    }

    void skipMarks() throws IOException {
      while (isAtALine) {
        byte[] first = in.readNBytes(BYTES.length);
        isAtALine = lengthIn(first) > 0;
        if (!isAtALine) {
          in.unread(first);
        }
      }
    }

    @Override
    public int read(byte[] bytes, int from, int most) throws IOException {
      if (most == 0) {
        return 0;
      }
      skipMarks();
      int count = in.read(bytes, from, Math.min(most, MOST_OF_A_READ));
      int kept = untilAMarkedLine(bytes, from, count);
      if (kept < count) {
        in.unread(bytes, from + kept, count - kept);
      }
      isAtALine = kept > 0 && endsALine(bytes[from + kept - 1]);
      return kept;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }
}
