package obligo.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.Set;

/**
 * Counts what one port's connections send, as IP packets. On Linux the counts are the kernel's own.
 * Elsewhere each write is taken as one segment and one acknowledgement.
 */
final class Meter {
  // Linux's struct tcp_info. Netty's own view of it ends before the counters.
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("obligo.TCP_INFO", 6, 11, 208);
  private static final int OPTIONS_AT = 5;
  private static final int SEGMENTS_OUT_AT = 136;
  private static final int BYTES_SENT_AT = 200;
  private static final int TIMESTAMPS_OPTION = 1;

  private final Set<Tap> taps = new HashSet<>();
  private long messages;
  private long segments;
  private long bytes;
  private long dropped;

  void sent() {
    messages++;
  }

  void dropped(int count) {
    dropped += count;
  }

  int connections() {
    return taps.size();
  }

  Traffic read() {
    taps.forEach(Tap::sample);
    return new Traffic(messages, segments, bytes, dropped, taps.size());
  }

  /** Sits next to the socket, under TLS. */
  final class Tap extends ChannelDuplexHandler {
    private final Channel channel;
    private int segmentsCounted;
    private long payloadCounted;

    Tap(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      taps.add(this);
      context.fireChannelActive();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      taps.remove(this);
      context.fireChannelInactive();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (!Sockets.LINUX && message instanceof ByteBuf data && data.isReadable()) {
        count(2, data.readableBytes(), true);
      }
      var _ = context.write(message, promise);
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      sample();
      var _ = context.close(promise);
    }

    private void sample() {
      if (!Sockets.LINUX || !channel.isActive()) {
        return;
      }
      try {
        ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
        int segmentsOut = info.getInt(SEGMENTS_OUT_AT);
        long payload = info.getLong(BYTES_SENT_AT);
        count(
            segmentsOut - segmentsCounted,
            payload - payloadCounted,
            (info.get(OPTIONS_AT) & TIMESTAMPS_OPTION) != 0);
        segmentsCounted = segmentsOut;
        payloadCounted = payload;
      } catch (ChannelException closedMeanwhile) {
        // What it sent since the last sample goes uncounted.
      }
    }

    private void count(long newSegments, long newPayload, boolean timestamps) {
      boolean ipv6 =
          channel.remoteAddress() instanceof InetSocketAddress address
              && address.getAddress() instanceof Inet6Address;
      int headers = (ipv6 ? 40 : 20) + 20 + (timestamps ? 12 : 0);
      segments += newSegments;
      bytes += newPayload + newSegments * headers;
    }
  }
}
