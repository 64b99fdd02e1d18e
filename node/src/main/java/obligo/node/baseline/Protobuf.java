package obligo.node.baseline;

import com.google.protobuf.CodedOutputStream;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** A protobuf message whose fields are known only as it is written. It can be used again. */
public final class Protobuf {
  private final FastByteArrayOutputStream bytes = new FastByteArrayOutputStream();
  private final CodedOutputStream out = CodedOutputStream.newInstance(bytes, 256);
  private final ByteBuffer wide = ByteBuffer.allocate(16);

  Protobuf() {}

  /** Zero takes no room, as in proto3. */
  public void integer(int field, long value) {
    if (value > 0) {
      write(() -> out.writeInt64(field, value));
    } else if (value < 0) {
      write(() -> out.writeSInt64(field, value));
    }
  }

  public void text(int field, String value) {
    write(() -> out.writeString(field, value));
  }

  /** A UUID or a trace id. */
  public void sixteenBytes(int field, long high, long low) {
    write(() -> out.writeByteArray(field, wide.putLong(0, high).putLong(8, low).array()));
  }

  void fraction(int field, double value) {
    write(() -> out.writeDouble(field, value));
  }

  void message(int field, Protobuf inner) {
    write(() -> out.writeByteArray(field, inner.array(), 0, inner.length()));
  }

  byte[] array() {
    write(out::flush);
    return bytes.array;
  }

  int length() {
    write(out::flush);
    return bytes.length;
  }

  void clear() {
    write(out::flush);
    bytes.reset();
  }

  private interface Step {
    void run() throws IOException;
  }

  private static void write(Step step) {
    try {
      step.run();
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    }
  }
}
