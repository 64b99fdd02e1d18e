package obligo.engine.session;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import obligo.protocol.Channel;

/** All that two monitors forget when either restarts. */
final class Session {
  /** A peer's credit. The stream beneath has its own bound on what is not acknowledged. */
  private static final int CREDIT_BYTES = 1 << 20;

  final Channel channel;
  final Witnesses witnesses = new Witnesses();

  /** What the peer has asked, by its numbers. */
  final Long2ObjectMap<IncomingBatch> incoming = new Long2ObjectLinkedOpenHashMap<>();

  Session(Channel channel) {
    this.channel = channel;
  }

  boolean hasCredit() {
    return channel.unsentBytes() < CREDIT_BYTES;
  }
}
