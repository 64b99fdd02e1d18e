package obligo.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import obligo.model.BadInput;

/**
 * What one datagram says, before it is sealed.
 *
 * <pre>
 * | newly read * 4 + kind: varint | the frame's tag: varint, in a LAST | body: the rest |
 * </pre>
 *
 * @param newlyRead how many more of the other end's datagrams have been read than the one before
 *     this said
 */
record Datagram(Kind kind, long newlyRead, long tag, byte[] body) {
  static final int MAX_HEADER_BYTES = 18;

  private static final Kind[] KINDS = Kind.values();

  enum Kind {
    /** Only says what has been read, and needs no receipt itself. */
    RECEIPT,

    /** Tries the path. Its body is padding. */
    PROBE,

    /** Part of a frame, which goes on in the next. */
    PART,

    /** A frame, or the end of one. */
    LAST
  }

  @SuppressWarnings("EnumOrdinal") // The greeting's version covers their order.
  ByteBuffer encode() {
    ByteBuf out = Unpooled.wrappedBuffer(new byte[MAX_HEADER_BYTES + body.length]).clear();
    Frames.writeVarint(out, newlyRead * KINDS.length + kind.ordinal());
    if (kind == Kind.LAST) {
      Frames.writeVarint(out, tag);
    }
    return out.writeBytes(body).nioBuffer();
  }

  static Datagram decode(byte[] plain) {
    ByteBuf in = Unpooled.wrappedBuffer(plain);
    long first = number(in);
    Kind kind = KINDS[(int) (first % KINDS.length)];
    long tag = kind == Kind.LAST ? number(in) : 0;
    return new Datagram(kind, first / KINDS.length, tag, ByteBufUtil.getBytes(in));
  }

  private static long number(ByteBuf in) {
    long value = Frames.readVarint(in);
    if (value < 0) {
      throw new BadInput("a datagram ends within its header");
    }
    return value;
  }
}
