package obligo.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Lies under every program's standard output and error, so that no client's text can command a
 * terminal, whichever message quotes it. It escapes as JSON does, so JSON keeps its meaning.
 */
public final class InertOutput extends FilterOutputStream {
  private static final int DELETE = 0x7f;

  /**
   * In the bytes of UTF-8: the control characters but tab and line feed, and those that end a line
   * or change its direction. A {@link PrintStream} never divides a character between two writes.
   */
  private static final Pattern COMMAND =
      Pattern.compile(
          "[\\x00-\\x08\\x0b-\\x1f\\x7f]|\\xc2[\\x80-\\x9f]|\\xe2\\x80[\\xa8-\\xae]|\\xe2\\x81[\\xa6-\\xa9]");

  /** No character may be divided between two writes. */
  public InertOutput(OutputStream out) {
    super(out);
  }

  /** Prints in UTF-8, whatever the locale. */
  public static PrintStream over(OutputStream out) {
    return new PrintStream(new InertOutput(out), true, UTF_8);
  }

  @Override
  public void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (isPlainAscii(bytes, offset, length)) {
      out.write(bytes, offset, length);
    } else {
      String text = new String(bytes, offset, length, ISO_8859_1);
      out.write(COMMAND.matcher(text).replaceAll(InertOutput::escape).getBytes(ISO_8859_1));
    }
  }

  private static boolean isPlainAscii(byte[] bytes, int offset, int length) {
    for (int at = offset; at < offset + length; at++) {
      if ((bytes[at] < ' ' && bytes[at] != '\n') || bytes[at] == DELETE) {
        return false;
      }
    }
    return true;
  }

  private static String escape(MatchResult command) {
    int character = new String(command.group().getBytes(ISO_8859_1), UTF_8).charAt(0);
    return "\\\\u%04X".formatted(character);
  }
}
