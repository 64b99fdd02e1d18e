package obligo.node.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import obligo.node.deployment.Port;
import obligo.node.net.ConnectionLimit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One port, and its links to the same port of other processes. One thread owns all of it. */
public final class Links implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Links.class);

  /** How many accepted connections may be waiting to prove that they come from a peer. */
  private static final int MAX_UNAUTHENTICATED = 1024;

  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Port own;
  private final Credentials credentials;
  private final Function<String, Port> ports;
  private final Generations generations;
  private final boolean datagrams;
  private final EventLoopGroup thread;

  /** One thread, so that however many links want keys at once, they take at most one core. */
  private final ExecutorService aside =
      new ThreadPoolExecutor(
          0,
          1,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("handshakes").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /**
   * Checking a certificate takes milliseconds, and a node dials dozens of peers when its load
   * begins. Their packets must not wait for that, nor a new connection for the keys of datagrams.
   */
  private final ExecutorService certificates =
      new ThreadPoolExecutor(
          0,
          1,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_UNAUTHENTICATED),
          Thread.ofPlatform().name("handshakes").daemon().factory(),
          new ThreadPoolExecutor.CallerRunsPolicy());

  private final HandshakeQueue handshakes = new HandshakeQueue(this::after);
  private final Map<String, Link> links = new ConcurrentHashMap<>();

  // Other threads read these two, to know whether a link is up without waiting for ours.
  private final Set<String> connected = ConcurrentHashMap.newKeySet();
  private final Set<String> wanted = ConcurrentHashMap.newKeySet();

  private final ConnectionLimit unauthenticated = new ConnectionLimit(MAX_UNAUTHENTICATED);
  private final TrafficMeter meter = new TrafficMeter();
  private @Nullable Protocol protocol;
  private @Nullable InetSocketAddress listenAddress;
  private volatile Predicate<String> expected = _ -> false;
  private volatile Predicate<String> inAnotherSite = _ -> false;
  private volatile Optional<Consumer<String>> callBack = Optional.empty();
  private long complainedNanos = System.nanoTime() - QUIET_NANOS;

  /**
   * Makes the thread, but does not yet listen.
   *
   * @param ports where a process has this port now; throws {@link obligo.model.BadInput} for a
   *     process that does not belong
   * @param datagrams whether busy links may use UDP, on the same port number
   */
  public Links(
      Credentials credentials,
      Function<String, Port> ports,
      Generations generations,
      boolean datagrams) {
    this.own = ports.apply(credentials.process());
    this.credentials = credentials;
    this.ports = ports;
    this.generations = generations;
    this.datagrams = datagrams && Sockets.LINUX;
    this.thread = Sockets.oneThread(own.kind());
    // A connection that fails while writing is gone before the meter can see it again.
    var _ = thread.scheduleWithFixedDelay(meter::read, 5, 5, TimeUnit.SECONDS);
  }

  void listen(Protocol spoken) {
    protocol = spoken;
    listenAddress = own.listenAddress();
    ChannelFuture bound =
        Sockets.listener(thread)
            .childHandler(pipeline(null))
            .bind(listenAddress)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw own.cannotListen(bound.cause());
    }
  }

  /** Says whose traffic counts as crossing between sites. Comes before the first connection. */
  public void tellSitesBy(Predicate<String> isInAnotherSite) {
    inAnotherSite = isInAnotherSite;
  }

  boolean isInAnotherSite(String peer) {
    return inAnotherSite.test(peer);
  }

  public Traffic traffic() {
    return CompletableFuture.supplyAsync(meter::read, thread).join();
  }

  /** See {@link obligo.storage.ProcessHealth#isAcknowledgedBy}. */
  public CompletableFuture<Boolean> isAcknowledgedBy(String peer, Duration within) {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    // The time begins on this port's thread, which has by then sent what came before.
    Runnable look = () -> answer.complete(to(peer).isAcknowledged(within));
    if (!run(() -> after(within.toMillis(), look))) {
      answer.complete(false);
    }
    return answer;
  }

  /** See {@link obligo.storage.ProcessHealth#nanosSinceBytesFrom}. Any thread may ask. */
  public long nanosSinceBytesFrom(String peer) {
    Link link = links.get(peer);
    return link == null ? Long.MAX_VALUE : link.nanosSinceRead();
  }

  /** Drops the connection to a process that has moved. */
  public void hangUp(String peer) {
    run(() -> to(peer).hangUp());
  }

  /** Sets how a peer that cannot be reached is asked to {@link #dialAnew}. That must not block. */
  public void askForCallsBy(Consumer<String> request) {
    callBack = Optional.of(request);
  }

  public void dialAnew(String peer) {
    run(() -> to(peer).dialAnew());
  }

  boolean canBeCalledBack() {
    return callBack.isPresent();
  }

  void askForACall(String peer) {
    callBack.ifPresent(request -> request.accept(peer));
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    aside.shutdownNow();
    certificates.shutdownNow();
  }

  /** Runs a step of a handshake off this port's thread. Each connection has only a few. */
  void aside(Runnable step) {
    aside.execute(step);
  }

  HandshakeQueue handshakes() {
    return handshakes;
  }

  /** Runs a task on this port's thread, unless the port has closed. */
  boolean run(Runnable task) {
    try {
      thread.execute(task);
      return true;
    } catch (RejectedExecutionException closed) {
      // The process is stopping, and its peers treat that as a lost connection.
      return false;
    }
  }

  /** Connections with these peers agree on keys for datagrams as soon as they are made. */
  public void expectTrafficWith(Predicate<String> peers) {
    expected = peers;
  }

  boolean expectsTraffic(String peer) {
    return expected.test(peer);
  }

  /** Whether there is a connection to the peer. If not, one is begun. Any thread may ask. */
  public boolean prepare(String peer) {
    if (connected.contains(peer)) {
      return true;
    }
    if (wanted.add(peer)) {
      run(() -> to(peer).connect());
    }
    return false;
  }

  /** A link has come up, gone down, or failed to come up. */
  void changed(String peer, boolean up) {
    if (up) {
      connected.add(peer);
    } else {
      connected.remove(peer);
    }
    wanted.remove(peer);
  }

  void after(long delayMs, Runnable task) {
    var _ = thread.schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  Link to(String peer) {
    Link link = links.get(peer);
    if (link == null) {
      var _ = ports.apply(peer);
      link = new Link(this, peer);
      links.put(peer, link);
    }
    return link;
  }

  void dial(Link link) {
    Port port = ports.apply(link.peer());
    // Looking up a name can take seconds, which the other links must not wait for.
    Thread.startVirtualThread(
        () -> {
          InetSocketAddress resolved = port.resolve();
          run(resolved.isUnresolved() ? link::dialFailed : () -> connect(link, resolved));
        });
  }

  private void connect(Link link, InetSocketAddress address) {
    var _ =
        Sockets.dialler(thread)
            .handler(pipeline(link))
            .connect(address)
            .addListener(
                connected -> {
                  if (!connected.isSuccess()) {
                    run(link::dialFailed);
                  }
                });
  }

  private ChannelHandler pipeline(@Nullable Link dialledFor) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        int maxBodyBytes = protocol().maxBodyBytes();
        int maxWaitingBytes = protocol().maxWaitingBytes();
        Sockets.configure(channel);
        channel
            .config()
            .setWriteBufferWaterMark(new WriteBufferWaterMark(maxWaitingBytes, maxWaitingBytes));
        // It notes the trust first, so that it never takes an older handshake for that trust's.
        var connection = new Connection(Links.this, channel, dialledFor);
        String dialled = dialledFor == null ? null : dialledFor.peer();
        channel
            .pipeline()
            .addLast(
                meter.new Tap(channel),
                credentials.handler(dialled, channel.alloc(), certificates),
                new Frames(maxBodyBytes),
                connection);
      }
    };
  }

  /** Whether our connection is the one to keep, when both ends have dialled. */
  boolean outranks(String peer) {
    return credentials.process().compareTo(peer) < 0;
  }

  /** Peers come and go, which is no news; anything else is, but must not fill the log. */
  void complain(String peer, Throwable problem) {
    if (!(problem instanceof IOException)) {
      Throwable cause =
          problem instanceof DecoderException && problem.getCause() != null
              ? problem.getCause()
              : problem;
      warn("Closed the " + own.kind() + " connection with " + peer, cause);
    }
  }

  void warn(String what, Throwable cause) {
    if (System.nanoTime() - complainedNanos >= QUIET_NANOS) {
      complainedNanos = System.nanoTime();
      LOG.warn("{}: {}", what, cause.toString());
    }
  }

  boolean hasDatagrams() {
    return datagrams;
  }

  Port port(String peer) {
    return ports.apply(peer);
  }

  InetSocketAddress listenAddress() {
    return Objects.requireNonNull(listenAddress, "not listening yet");
  }

  Protocol protocol() {
    return Objects.requireNonNull(protocol, "not listening yet");
  }

  Generations generations() {
    return generations;
  }

  Credentials credentials() {
    return credentials;
  }

  ConnectionLimit unauthenticated() {
    return unauthenticated;
  }

  TrafficMeter meter() {
    return meter;
  }
}
