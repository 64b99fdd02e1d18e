package obligo.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;

/** The three bytes with which Windows and spreadsheets begin a file of UTF-8. */
public final class ByteOrderMark {
  private static final byte[] BYTES = "\ufeff".getBytes(UTF_8);

  private ByteOrderMark() {}

  /** How many bytes of it a text begins with: all or none. */
  public static int lengthIn(byte[] text) {
    return Arrays.equals(Arrays.copyOf(text, BYTES.length), BYTES) ? BYTES.length : 0;
  }

  public static InputStream skip(InputStream text) throws IOException {
    var rest = new PushbackInputStream(text, BYTES.length);
    byte[] first = rest.readNBytes(BYTES.length);
    rest.unread(first, lengthIn(first), first.length - lengthIn(first));
    return rest;
  }
}
