package obligo.flink;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Picks the rule's steps out of one node's messages. It skips what the rule does not need without
 * building it, and uses its buffers again.
 *
 * <pre>
 * message Epoch { repeated Event events = 3; ... }
 * message Event { int32 type = 1; bytes id = 2; int32 settle = 9, for a hold; ... }
 * </pre>
 */
final class Decoder implements AutoCloseable {
  private static final int EVENTS = 3 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int TYPE = 1 << 3 | WireFormat.WIRETYPE_VARINT;
  private static final int ID = 2 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int SETTLE = 9 << 3 | WireFormat.WIRETYPE_VARINT;

  private static final int HOLD = 1;
  private static final int CAPTURE = 2;
  private static final int RELEASE = 3;

  private final ZstdDecompressCtx zstd = new ZstdDecompressCtx();
  private final int node;
  private byte[] packed = new byte[0];
  private byte[] plain = new byte[0];
  private int holds;

  Decoder(int node) {
    this.node = node;
  }

  /** An epoch with no events has a message of no length. */
  List<Step> read(DataInputStream socket, int epoch) throws IOException {
    int length = socket.readInt();
    if (length == 0) {
      return List.of();
    }
    packed = atLeast(length, packed);
    socket.readFully(packed, 0, length);
    plain = atLeast(Math.toIntExact(Zstd.getFrameContentSize(packed, 0, length)), plain);
    int size = zstd.decompressByteArray(plain, 0, plain.length, packed, 0, length);
    return steps(CodedInputStream.newInstance(plain, 0, size), epoch);
  }

  private List<Step> steps(CodedInputStream in, int epoch) throws IOException {
    List<Step> steps = new ArrayList<>();
    holds = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (tag == EVENTS) {
        int outer = in.pushLimit(in.readRawVarint32());
        // Fields come in order, and a type of 0 is left out.
        int type = in.readTag() == TYPE ? in.readInt32() : 0;
        if (type == HOLD || type == CAPTURE || type == RELEASE) {
          steps.add(step(in, type == HOLD, epoch));
        }
        in.skipRawBytes(in.getBytesUntilLimit());
        in.popLimit(outer);
      } else {
        in.skipField(tag);
      }
    }
    return steps;
  }

  private Step step(CodedInputStream in, boolean isHold, int epoch) throws IOException {
    if (in.readTag() != ID || in.readRawVarint32() != 16) {
      throw new IOException("an event of node " + node + " in epoch " + epoch + " has no id");
    }
    PaymentId id = new PaymentId(in.readRawLittleEndian64(), in.readRawLittleEndian64());
    if (!isHold) {
      return new Step(id, node, epoch, node, Step.SETTLEMENT);
    }
    int tag = in.readTag();
    for (; tag != SETTLE && tag != 0; tag = in.readTag()) {
      in.skipField(tag);
    }
    return new Step(id, node, epoch, tag == SETTLE ? in.readInt32() : 0, holds++);
  }

  private static byte[] atLeast(int size, byte[] buffer) {
    return buffer.length >= size ? buffer : new byte[2 * size];
  }

  @Override
  public void close() {
    zstd.close();
  }
}
