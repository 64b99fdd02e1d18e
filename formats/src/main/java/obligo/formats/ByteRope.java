package obligo.formats;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.Checksum;

/**
 * A long run of bytes that refers to the arrays it is made of, so that putting a header in front of
 * it copies nothing. Nobody may change an array after adding it.
 */
public final class ByteRope {
  /** A shorter array costs less to copy than to refer to. */
  private static final int LEAST_SHARED_BYTES = 128;

  private static final int MOST_TAIL_BYTES = 1 << 16;

  @SuppressWarnings("ArrayRecordComponent") // They are never compared, and must not be copied.
  private record Piece(byte[] bytes, int from, int length) {}

  private final List<Piece> pieces = new ArrayList<>();
  private ByteWriter tail = new ByteWriter();
  private long bytesInPieces;

  public static ByteRope of(byte[] bytes) {
    return of(bytes, 0, bytes.length);
  }

  static ByteRope of(byte[] bytes, int from, int length) {
    var rope = new ByteRope();
    rope.append(new Piece(bytes, from, length));
    return rope;
  }

  /** Adds a few fields. */
  public ByteRope write(Consumer<ByteWriter> fields) {
    fields.accept(tail);
    if (tail.size() > MOST_TAIL_BYTES) {
      endTail();
    }
    return this;
  }

  public ByteRope add(byte[] bytes) {
    if (bytes.length < LEAST_SHARED_BYTES) {
      return write(out -> out.writeRaw(bytes, 0, bytes.length));
    }
    endTail();
    append(new Piece(bytes, 0, bytes.length));
    return this;
  }

  public ByteRope add(ByteRope other) {
    endTail();
    other.pieces().forEach(this::append);
    return this;
  }

  /** As {@link ByteWriter#writeBytes} writes them. */
  public ByteRope addWithLength(byte[] bytes) {
    return write(out -> out.writeVarint(bytes.length)).add(bytes);
  }

  public ByteRope addWithLength(ByteRope other) {
    return write(out -> out.writeVarint(other.size())).add(other);
  }

  public int size() {
    return Math.toIntExact(bytesInPieces + tail.size());
  }

  public byte[] toByteArray() {
    byte[] all = new byte[size()];
    int at = 0;
    for (Piece piece : pieces()) {
      System.arraycopy(piece.bytes, piece.from, all, at, piece.length);
      at += piece.length;
    }
    return all;
  }

  /** It copies nothing if the rope was read from one array. */
  public ByteReader reader() {
    Piece all = joined();
    return new ByteReader(all.bytes, all.from, all.length);
  }

  /** The same as a stream. */
  public InputStream stream() {
    Piece all = joined();
    return new ByteArrayInputStream(all.bytes, all.from, all.length);
  }

  public void writeTo(OutputStream out) throws IOException {
    for (Piece piece : pieces()) {
      // A file's channel would copy a large piece whole to a buffer outside the heap, and keep
      // that.
      for (int at = 0; at < piece.length; at += MOST_TAIL_BYTES) {
        out.write(piece.bytes, piece.from + at, Math.min(MOST_TAIL_BYTES, piece.length - at));
      }
    }
  }

  public void update(Checksum checksum) {
    pieces().forEach(piece -> checksum.update(piece.bytes, piece.from, piece.length));
  }

  private Piece joined() {
    return pieces().size() == 1 ? pieces.get(0) : new Piece(toByteArray(), 0, size());
  }

  private List<Piece> pieces() {
    endTail();
    return pieces;
  }

  private void endTail() {
    if (tail.size() > 2 * MOST_TAIL_BYTES) {
      append(new Piece(tail.array(), 0, tail.size()));
      tail = new ByteWriter();
    } else if (tail.size() > 0) {
      append(new Piece(tail.toByteArray(), 0, tail.size()));
      tail.clear();
    }
  }

  private void append(Piece piece) {
    pieces.add(piece);
    bytesInPieces += piece.length;
  }
}
