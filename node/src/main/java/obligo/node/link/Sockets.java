package obligo.node.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;

/** The settings of sockets, and all that differs between Linux and other systems. */
final class Sockets {
  static final boolean LINUX = Epoll.isAvailable();

  private static final int CONNECT_TIMEOUT_MS = 2500;

  /**
   * A connection is given up when data has gone unacknowledged for this long. That needs no
   * keep-alives, and after a partition a new connection is quicker than TCP's backed-off retries.
   */
  static final Duration UNACKNOWLEDGED = Duration.ofSeconds(4);

  private Sockets() {}

  static EventLoopGroup oneThread(String name) {
    return new MultiThreadIoEventLoopGroup(
        1,
        new DefaultThreadFactory(name, true),
        LINUX ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  static ServerBootstrap listener(EventLoopGroup thread) {
    return new ServerBootstrap()
        .group(thread)
        .channel(LINUX ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true);
  }

  static Bootstrap dialler(EventLoopGroup thread) {
    return new Bootstrap()
        .group(thread)
        .channel(LINUX ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
  }

  /** Only on Linux, where sockets that are connected to different peers can share a port. */
  static Bootstrap datagrams(EventLoopGroup thread) {
    return new Bootstrap()
        .group(thread)
        .channel(EpollDatagramChannel.class)
        .disableResolver()
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new FixedRecvByteBufAllocator(Dtls.MAX_PLAIN_BYTES + Dtls.OVERHEAD_BYTES));
  }

  static void configure(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    // The meter must see a socket once more before it closes, so we close it and Netty does not.
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    if (LINUX) {
      channel
          .config()
          .setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) UNACKNOWLEDGED.toMillis());
    }
  }
}
