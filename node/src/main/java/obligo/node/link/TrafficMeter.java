package obligo.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.AttributeKey;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;

/**
 * Counts what one port sends, as IP packets. On Linux the counts of connections are the kernel's
 * own. Elsewhere each write is taken as one segment and one acknowledgement.
 */
final class TrafficMeter {
  private static final int UDP_HEADER_BYTES = 8;
  private static final AttributeKey<Boolean> CROSSES_SITES = AttributeKey.valueOf("crosses sites");

  private final Set<Tap> taps = new HashSet<>();
  private long messages;
  private long segments;
  private long datagrams;
  private long fallbacks;
  private long bytes;
  private long crossSiteBytes;
  private long dropped;

  void sent() {
    messages++;
  }

  void dropped(int count) {
    dropped += count;
  }

  /** Marks a connection, and so its datagrams, as leading to another site. */
  static void noteCrossesSites(Channel connection) {
    connection.attr(CROSSES_SITES).set(true);
  }

  void sentDatagram(Channel connection, int payloadBytes) {
    datagrams++;
    add(connection, ipHeaderBytes(connection) + UDP_HEADER_BYTES + payloadBytes);
  }

  private void add(Channel connection, long more) {
    bytes += more;
    crossSiteBytes += connection.hasAttr(CROSSES_SITES) ? more : 0;
  }

  void fellBack() {
    fallbacks++;
  }

  private static int ipHeaderBytes(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
            && address.getAddress() instanceof Inet6Address
        ? 40
        : 20;
  }

  Traffic read() {
    taps.forEach(Tap::sample);
    return new Traffic(
        messages, segments, datagrams, bytes, crossSiteBytes, dropped, fallbacks, taps.size());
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
      TcpInfo.of(channel).ifPresent(this::count);
    }

    private void count(TcpInfo info) {
      count(
          info.segmentsOut() - segmentsCounted,
          info.bytesSent() - payloadCounted,
          info.hasTimestamps());
      segmentsCounted = info.segmentsOut();
      payloadCounted = info.bytesSent();
    }

    private void count(long newSegments, long newPayload, boolean timestamps) {
      int headers = ipHeaderBytes(channel) + 20 + (timestamps ? 12 : 0);
      segments += newSegments;
      add(channel, newPayload + newSegments * headers);
    }
  }
}
