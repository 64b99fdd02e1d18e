package obligo.engine.session;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import obligo.model.Layout;
import obligo.protocol.Frame;
import obligo.protocol.FrameCodec;

/** All that two monitors forget when either restarts. */
final class Session {
  /** A peer's credit. The stream beneath has its own bound on what is not acknowledged. */
  private static final int CREDIT_BYTES = 1 << 20;

  final FrameCodec reader;

  /** What the peer has asked, by its numbers. */
  final Long2ObjectMap<IncomingBatch> incoming = new Long2ObjectLinkedOpenHashMap<>();

  private final FrameCodec writer;

  Session(Layout layout) {
    reader = new FrameCodec(layout);
    writer = new FrameCodec(layout);
  }

  void write(Frame frame) {
    writer.write(frame);
  }

  boolean hasCredit() {
    return writer.unsentBytes() < CREDIT_BYTES;
  }

  boolean hasMessage() {
    return writer.unsentBytes() > 0;
  }

  byte[] takeMessage() {
    return writer.takeMessage();
  }
}
