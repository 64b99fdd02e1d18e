package obligo.node.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import obligo.model.BadInput;
import obligo.node.deployment.Port;
import obligo.node.deployment.Settings;
import obligo.node.net.ConnectionLimit;
import obligo.node.security.Identity;
import obligo.node.security.Keyring;
import obligo.node.security.Tokens;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening socket of the HTTP API, with the threads and limits that its connections share. */
public final class HttpPort implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpPort.class);
  private static final int IDLE_THREAD_SECONDS = 10;
  private static final int TLS_SESSIONS = 1024;

  /** Answers one request, and may block. If it throws, the connection is closed. */
  @FunctionalInterface
  interface Handler {
    void handle(Request request) throws IOException, InterruptedException;

    /** Hears, on the event loop, of a request that was refused before it could be handled. */
    default void refusedUnread(
        String target, Request.Sender sender, RequestBody body, Problem problem) {}
  }

  private final HttpLimits limits;
  private final Tokens tokens;
  private final Handler handler;
  private final TokenQuota memory;
  private final ConnectionLimit anonymousConnections;
  private final ConnectionLimit authenticatedConnections;

  /**
   * Not epoll, which the links use. In Netty 4.2.21 it cannot finish a long answer to a client that
   * has ended its own side of the connection.
   */
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http-io", true), NioIoHandler.newFactory());

  /**
   * Not virtual threads: nothing preempts those, so a long answer would hold up the ledgers'. Each
   * request holds some of the memory, which bounds their number.
   */
  private final ExecutorService authenticatedRequests =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          IDLE_THREAD_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("http-", 0).daemon().factory());

  /** Nothing that needs no token waits for anything, so those requests share one thread. */
  private final ExecutorService anonymousRequests;

  private volatile @Nullable SslContext tls;

  HttpPort(HttpLimits limits, Tokens tokens, Handler handler) {
    this.limits = limits;
    this.tokens = tokens;
    this.handler = handler;
    memory = new TokenQuota(limits.memoryBytes());
    anonymousConnections = new ConnectionLimit(limits.anonymousConnections());
    authenticatedConnections = new ConnectionLimit(limits.authenticatedConnections());
    anonymousRequests =
        new ThreadPoolExecutor(
            0,
            1,
            IDLE_THREAD_SECONDS,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(limits.anonymousConnections()),
            Thread.ofPlatform().name("http-anonymous").daemon().factory());
  }

  /** Starts serving the API. */
  public static HttpPort open(
      Port port, Settings settings, Keyring keyring, Tokens tokens, Api api) {
    InetSocketAddress address = safeAddress(port, settings);
    SslContext tls = settings.clientTls() ? tls(keyring.identity()) : null;
    HttpPort http = new HttpPort(HttpLimits.DEFAULT, tokens, api.handler());
    ChannelFuture bound = http.listen(address, tls);
    if (!bound.isSuccess()) {
      http.close();
      throw port.cannotListen(bound.cause());
    }
    if (tls != null) {
      keyring.onChange(identity -> http.tls = tls(identity));
    }
    return http;
  }

  private static InetSocketAddress safeAddress(Port port, Settings settings) {
    InetSocketAddress address = port.listenAddress();
    if (!address.getAddress().isLoopbackAddress()
        && !settings.clientTls()
        && !settings.insecure()) {
      throw port.refusal(
          "tokens would cross the network in the clear. In the deployment's settings, set"
              + " \"client_tls\": true, or \"insecure\": true if you mean it");
    }
    return address;
  }

  static SslContext tls(Identity identity) {
    try {
      return SslContextBuilder.forServer(identity.key(), identity.certificate())
          .keyStoreType(Identity.KEY_STORE_TYPE)
          .protocols("TLSv1.3", "TLSv1.2")
          .sessionCacheSize(TLS_SESSIONS)
          .build();
    } catch (SSLException e) {
      throw new BadInput(identity + " cannot be used for TLS: " + e.getMessage(), e);
    }
  }

  /** Returns once the socket is bound, or has failed to be. */
  ChannelFuture listen(InetSocketAddress address, @Nullable SslContext atFirst) {
    tls = atFirst;
    return new ServerBootstrap()
        .group(eventLoop)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                SslContext now = tls;
                if (now != null) {
                  channel.pipeline().addLast(now.newHandler(channel.alloc()));
                }
                channel
                    .pipeline()
                    .addLast(HttpCodec.create(), new HttpConnection(HttpPort.this, channel));
              }
            })
        .bind(address)
        .awaitUninterruptibly();
  }

  HttpLimits limits() {
    return limits;
  }

  /** Checks a request's token and takes memory for it, or throws a {@link Problem}. */
  Request admit(HttpRequest head, RequestBody body, Response response) {
    try {
      return new Request(head, body, response, tokens, memory);
    } catch (Problem refusal) {
      Request.senderOf(head, tokens)
          .ifPresent(sender -> handler.refusedUnread(head.uri(), sender, body, refusal));
      throw refusal;
    }
  }

  /** Counts the request's connection for its token, and has a thread answer it. */
  void serve(Request request, Response response, Channel channel) {
    if (request.authenticated()) {
      anonymousConnections.remove(channel);
      authenticatedConnections.add(channel, request.token());
    } else {
      countAnonymous(channel);
    }
    try {
      (request.authenticated() ? authenticatedRequests : anonymousRequests)
          .execute(() -> answer(request, response, channel));
    } catch (RejectedExecutionException _) {
      request.close();
      throw Problem.busy("too many requests without a token are waiting");
    }
  }

  private void answer(Request request, Response response, Channel channel) {
    boolean complete = false;
    try (request) {
      handler.handle(request);
      response.finish();
      complete = true;
    } catch (IOException | InterruptedException e) {
      LOG.debug("The answer to {} {} was cut short", request.method(), request.path(), e);
    } finally {
      if (!complete) {
        // Without its last chunk, or with a reset, a stream that has failed cannot be taken for a
        // whole one.
        var _ = channel.close();
      }
    }
  }

  void countAnonymous(Channel channel) {
    authenticatedConnections.remove(channel);
    anonymousConnections.addByAddress(channel);
  }

  void forget(Channel channel) {
    authenticatedConnections.remove(channel);
    anonymousConnections.remove(channel);
  }

  /** Runs a task about a connection, unless the port has closed, and all connections with it. */
  void onEventLoop(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException closed) {
      LOG.debug("The HTTP port has closed", closed);
    }
  }

  /** Handlers are not interrupted, since that would close the files that they are reading. */
  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    authenticatedRequests.shutdown();
    anonymousRequests.shutdown();
  }
}
