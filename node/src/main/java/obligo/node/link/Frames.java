package obligo.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import obligo.model.BadInput;

/**
 * Cuts a connection's bytes into frames.
 *
 * <pre>
 * | tag: varint | length: varint | body: length bytes |
 * </pre>
 */
final class Frames extends ByteToMessageDecoder {
  private static final long INCOMPLETE = -1;
  private static final int MOST_HEADER_BYTES = 16;

  /** One message. What its tag means is up to the protocol; it is never negative. */
  record Frame(long tag, byte[] body) {}

  private final int maxBodyBytes;

  Frames(int maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
  }

  static ByteBuf encode(Frame frame) {
    // To copy the body costs less than all that TLS does to a buffer of two parts.
    ByteBuf whole = Unpooled.buffer(MOST_HEADER_BYTES + frame.body().length);
    writeVarint(whole, frame.tag());
    writeVarint(whole, frame.body().length);
    return whole.writeBytes(frame.body());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    int start = in.readerIndex();
    long tag = readVarint(in);
    long length = readVarint(in);
    if (length > maxBodyBytes) {
      throw refuse(in, "a frame of " + length + " bytes is too long");
    }
    if (length == INCOMPLETE || in.readableBytes() < length) {
      in.readerIndex(start);
    } else {
      out.add(new Frame(tag, ByteBufUtil.getBytes(in.readSlice((int) length))));
    }
  }

  static void writeVarint(ByteBuf out, long value) {
    for (; value >= 0x80; value >>>= 7) {
      out.writeByte((int) value | 0x80);
    }
    out.writeByte((int) value);
  }

  /** Negative if the bytes end first. */
  static long readVarint(ByteBuf in) {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      if (!in.isReadable()) {
        return INCOMPLETE;
      }
      byte next = in.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw refuse(in, "a number in a frame's header is too long");
  }

  private static BadInput refuse(ByteBuf in, String problem) {
    in.skipBytes(in.readableBytes());
    return new BadInput(problem);
  }
}
