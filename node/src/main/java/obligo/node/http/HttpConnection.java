package obligo.node.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import obligo.node.net.ConnectionLimit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection, on the event loop. It starts the requests one at a time, reads only as
 * fast as they take their bodies, and closes the connection when the client misses a deadline.
 *
 * <p>A client that is still sending sees an answer only if we read on. So the rest of a refused
 * body is read and dropped, and after a last answer it is the client that closes.
 */
final class HttpConnection extends ChannelDuplexHandler {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int CHECKS_PER_TIMEOUT = 3;

  /** A request, from when its headers are read until its body and its answer have both ended. */
  private static final class Exchange {
    final HttpRequest head;
    final RequestBody body;
    boolean awaitsContinue;
    boolean keepAlive;
    boolean started;
    boolean received;
    boolean answered;

    Exchange(HttpRequest head, RequestBody body) {
      this.head = head;
      this.body = body;
      this.awaitsContinue = HttpUtil.is100ContinueExpected(head);
      this.keepAlive = HttpUtil.isKeepAlive(head) && isHttp11();
    }

    boolean isHttp11() {
      return head.protocolVersion().equals(HttpVersion.HTTP_1_1);
    }
  }

  private final HttpPort port;
  private final Channel channel;

  /** The first is being answered. Any others were pipelined behind it. */
  private final Deque<Exchange> exchanges = new ArrayDeque<>();

  private boolean authenticated;
  private boolean inputEnded;
  private boolean outputEnded;
  private int pendingWrites;
  private boolean closesByReset;

  /** When the wait for the present request's headers, or else for its body, began. */
  private long readingSinceNanos = System.nanoTime();

  private long writingSinceNanos;

  HttpConnection(HttpPort port, Channel channel) {
    this.port = port;
    this.channel = channel;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    port.countAnonymous(channel);
    long period = port.limits().anonymousTimeout().toNanos() / CHECKS_PER_TIMEOUT;
    var checks =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::checkDeadlines, period, period, TimeUnit.NANOSECONDS);
    var _ = channel.closeFuture().addListener(_ -> checks.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (!outputEnded && message instanceof HttpRequest head) {
        readHead(head);
      }
      if (!outputEnded && message instanceof HttpContent content) {
        readContent(content, exchanges.getLast());
      }
      updateReading();
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void readHead(HttpRequest head) {
    boolean sound = head.decoderResult().isSuccess();
    long length =
        !sound || HttpUtil.isTransferEncodingChunked(head)
            ? RequestBody.UNKNOWN_LENGTH
            : HttpUtil.getContentLength(head, 0L);
    var exchange =
        new Exchange(head, new RequestBody(length, () -> port.onEventLoop(this::demand)));
    exchanges.add(exchange);
    if (!sound) {
      abandonBody(exchange, HttpCodec.problemOf(head.decoderResult().cause()));
    }
  }

  private void readContent(HttpContent content, Exchange exchange) {
    if (exchange.received) {
      return;
    }
    if (content.decoderResult().isFailure()) {
      abandonBody(exchange, HttpCodec.problemOf(content.decoderResult().cause()));
      return;
    }
    exchange.body.append(content.content());
    if (content instanceof LastHttpContent) {
      exchange.body.end();
      exchange.received = true;
    }
  }

  /** A request starts only now, so that its thread finds a small body waiting. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    advance();
  }

  /** Retires the first exchange if it is over, and starts whichever is first then. */
  private void advance() {
    Exchange first = exchanges.peek();
    if (first != null && first.answered && (first.received || !first.keepAlive)) {
      exchanges.remove();
      readingSinceNanos = System.nanoTime();
      if (!first.keepAlive) {
        endOutput();
      }
      first = exchanges.peek();
    }
    if (first == null && inputEnded) {
      close();
    } else if (first != null && !first.started && channel.isActive()) {
      start(first);
    }
    updateReading();
  }

  private void start(Exchange exchange) {
    exchange.started = true;
    readingSinceNanos = System.nanoTime();
    Response response = new Response(channel);
    try {
      if (exchange.head.decoderResult().isFailure()) {
        throw HttpCodec.problemOf(exchange.head.decoderResult().cause());
      }
      Request request = port.admit(exchange.head, exchange.body, response);
      authenticated = request.authenticated();
      if (!authenticated) {
        exchange.body.discard();
      }
      port.serve(request, response, channel);
    } catch (Problem refusal) {
      response.send(refusal);
    }
  }

  /** The request's thread is waiting for more of the body. */
  private void demand() {
    Exchange first = exchanges.peek();
    if (first != null && first.awaitsContinue && !first.received) {
      first.awaitsContinue = false;
      var _ =
          channel
              .pipeline()
              .context(this)
              .writeAndFlush(
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    updateReading();
  }

  private void updateReading() {
    boolean pause =
        exchanges.size() > 1 || (exchanges.size() == 1 && exchanges.getFirst().body.isFull());
    channel.config().setAutoRead(!pause);
  }

  @Override
  public void write(ChannelHandlerContext context, Object part, ChannelPromise promise) {
    Exchange exchange = exchanges.peek();
    if (exchange == null) {
      ReferenceCountUtil.release(part);
      promise.setFailure(new ClosedChannelException());
      return;
    }
    if (part instanceof HttpResponse head) {
      beginAnswer(exchange, head);
    }
    if (pendingWrites++ == 0) {
      writingSinceNanos = System.nanoTime();
    }
    boolean last = part instanceof LastHttpContent;
    var _ =
        context
            .write(part, promise)
            .addListener(write -> written(exchange, last, write.isSuccess()));
  }

  private void beginAnswer(Exchange exchange, HttpResponse head) {
    exchange.body.discard();
    // A client that was never told to continue may or may not send its body after all.
    exchange.keepAlive &= exchange.received || !exchange.awaitsContinue;
    if (!exchange.keepAlive) {
      head.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    if (!HttpUtil.isContentLengthSet(head)) {
      HttpUtil.setTransferEncodingChunked(head, exchange.isHttp11());
      closeByReset(!exchange.isHttp11());
    }
    updateReading();
  }

  /**
   * A stream without chunks ends with its connection, so only a reset can show that it is not
   * whole. With this option the kernel sends one even if the process is killed.
   */
  private void closeByReset(boolean reset) {
    if (reset != closesByReset && channel.isOpen()) {
      closesByReset = reset;
      channel.config().setOption(ChannelOption.SO_LINGER, reset ? 0 : -1);
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    if (closesByReset) {
      // The farewell of TLS would say that all has been sent.
      ConnectionLimit.closeAtOnce(channel);
    }
    var _ = context.close(promise);
  }

  private void written(Exchange exchange, boolean last, boolean success) {
    pendingWrites--;
    writingSinceNanos = System.nanoTime();
    if (!success) {
      close();
    } else if (last) {
      exchange.answered = true;
      closeByReset(false);
      advance();
    }
  }

  /** Gives up on the rest of a body, after which no other request can be found. */
  private static void abandonBody(Exchange exchange, Exception cause) {
    exchange.body.fail(cause);
    exchange.received = true;
    exchange.keepAlive = false;
  }

  /** Lets the client see the end, and drops whatever it sends until it closes. */
  private void endOutput() {
    outputEnded = true;
    exchanges.clear();
    authenticated = false;
    port.countAnonymous(channel);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    ChannelFutureListener shutDown =
        _ -> {
          var _ = ((DuplexChannel) channel).shutdownOutput();
        };
    var _ =
        (tls == null ? channel.newSucceededFuture() : tls.closeOutbound()).addListener(shutDown);
  }

  private void checkDeadlines() {
    HttpLimits limits = port.limits();
    Duration idle = authenticated ? limits.idleTimeout() : limits.anonymousTimeout();
    Duration body = authenticated ? limits.bodyTimeout() : limits.anonymousTimeout();
    Exchange first = exchanges.peek();
    if ((pendingWrites > 0 && hasPassed(idle, writingSinceNanos))
        || (first == null && hasPassed(idle, readingSinceNanos))) {
      close();
    } else if (first != null && !first.received && hasPassed(body, readingSinceNanos)) {
      abandonBody(first, Problem.timeout("a body must arrive within " + body.toSeconds() + " s"));
      advance();
    }
  }

  private static boolean hasPassed(Duration timeout, long sinceNanos) {
    return System.nanoTime() - sinceNanos > timeout.toNanos();
  }

  /** A client may end its side as soon as it has sent a request, and still read the answer. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      Exchange last = exchanges.peekLast();
      if (last != null && !last.received) {
        abandonBody(last, Problem.badRequest("the body ends before its announced length"));
      }
      advance();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    port.forget(channel);
    outputEnded = true;
    exchanges.forEach(exchange -> exchange.body.fail(new ClosedChannelException()));
    exchanges.clear();
  }

  /** Anybody can cause a reset or break the protocol, so those must not fill the log. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOG.debug("Closed the connection with {}", channel.remoteAddress(), cause);
    } else {
      LOG.error("The connection with {} failed", channel.remoteAddress(), cause);
    }
    close();
  }

  private void close() {
    var _ = channel.close();
  }
}
