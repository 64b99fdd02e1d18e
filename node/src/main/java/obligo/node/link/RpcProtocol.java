package obligo.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import obligo.model.BadInput;
import obligo.node.link.Frames.Frame;
import obligo.storage.Transport;

/**
 * Carries calls between replicas. A frame's tag is the call's number and, in its lowest two bits,
 * whether it is the request, the reply or a failure. A reply takes the connection that its request
 * came on, so a process that has restarted never gets the replies of its former self.
 */
public final class RpcProtocol implements Transport {
  private static final int REQUEST = 0;
  private static final int REPLY = 1;
  private static final int FAILURE = 2;
  private static final int MAX_OPEN_CALLS = 4096;
  private static final byte[] EMPTY = {};

  /** Each group that two processes share may have a full window of appends waiting. */
  private static final int MAX_WAITING_BYTES = 8 * MAX_MESSAGE_BYTES;

  private static final Duration BETWEEN_SIGNS_OF_LIFE = Duration.ofMillis(200);
  private static final Duration PING_AWAITED = Duration.ofSeconds(3);

  /** Answers the calls of other processes. It must not block. */
  @FunctionalInterface
  public interface Service {
    CompletableFuture<byte[]> serve(String caller, byte[] request);
  }

  /** Our calls to one process that await their replies. */
  private static final class Open {
    final Map<Long, CompletableFuture<byte[]>> replies = new HashMap<>();
    long nextNumber;
  }

  private final Links links;
  private final Map<String, Open> open = new HashMap<>();

  public RpcProtocol(Links links) {
    this.links = links;
  }

  /** Starts listening. Comes before the first call. */
  public void listen(Service service) {
    links.listen(new Inbound(service));
  }

  @Override
  public CompletableFuture<byte[]> call(String process, int participant, byte[] request) {
    return call(process, request);
  }

  /** An empty call, which every process answers that hears this one. */
  public CompletableFuture<byte[]> ping(String process) {
    return call(process, EMPTY);
  }

  private CompletableFuture<byte[]> call(String process, byte[] request) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    if (!links.run(() -> send(process, request, reply))) {
      reply.completeExceptionally(new IOException("this process is stopping"));
    }
    return reply;
  }

  private void send(String process, byte[] request, CompletableFuture<byte[]> reply) {
    Open calls = openTo(process);
    // The caller completes the calls that it has given up on.
    if (calls.replies.size() % 16 == 0) {
      calls.replies.values().removeIf(CompletableFuture::isDone);
    }
    long number = calls.nextNumber++;
    if (calls.replies.size() < MAX_OPEN_CALLS
        && links.to(process).send(new Frame(number << 2 | REQUEST, request))) {
      calls.replies.put(number, reply);
    } else {
      reply.completeExceptionally(new IOException("too much is waiting for " + process));
    }
  }

  private Open openTo(String process) {
    return open.computeIfAbsent(process, _ -> new Open());
  }

  private final class Inbound implements Protocol {
    private final Service service;

    /** For each peer, since when bytes have come that complete no frame and have had no answer. */
    private final Map<String, Long> partlySinceNanos = new HashMap<>();

    private boolean hasDelivered;

    Inbound(Service service) {
      this.service = service;
    }

    @Override
    public int maxBodyBytes() {
      return MAX_MESSAGE_BYTES;
    }

    @Override
    public int maxWaitingBytes() {
      return MAX_WAITING_BYTES;
    }

    /** Lets the sender of a frame that is long on its way hear that this process is reading it. */
    @Override
    public void afterRead(String peer) {
      long now = System.nanoTime();
      if (hasDelivered) {
        hasDelivered = false;
        partlySinceNanos.remove(peer);
      } else if (now - partlySinceNanos.computeIfAbsent(peer, _ -> now)
          > BETWEEN_SIGNS_OF_LIFE.toNanos()) {
        partlySinceNanos.put(peer, now);
        var _ = ping(peer).orTimeout(PING_AWAITED.toMillis(), TimeUnit.MILLISECONDS);
      }
    }

    @Override
    public void receive(String peer, Connection via, Frame frame) {
      hasDelivered = true;
      long number = frame.tag() >>> 2;
      switch ((int) (frame.tag() & 3)) {
        case REQUEST -> serve(peer, via, number, frame.body());
        case REPLY -> take(peer, number).complete(frame.body());
        case FAILURE ->
            take(peer, number)
                .completeExceptionally(
                    new IOException(peer + ": " + new String(frame.body(), UTF_8)));
        default -> throw new BadInput("a frame is neither a call nor a reply");
      }
    }

    private void serve(String peer, Connection via, long number, byte[] request) {
      var _ =
          (request.length == 0
                  ? CompletableFuture.completedFuture(EMPTY)
                  : service.serve(peer, request))
              .handle(
                  (reply, failure) ->
                      failure == null
                          ? new Frame(number << 2 | REPLY, reply)
                          : new Frame(
                              number << 2 | FAILURE,
                              String.valueOf(failure.getMessage()).getBytes(UTF_8)))
              .thenAccept(frame -> links.run(() -> via.send(frame)));
    }

    private CompletableFuture<byte[]> take(String peer, long number) {
      CompletableFuture<byte[]> reply = openTo(peer).replies.remove(number);
      return reply == null ? new CompletableFuture<>() : reply;
    }

    @Override
    public void lost(String peer) {
      Open calls = openTo(peer);
      List<CompletableFuture<byte[]>> replies = List.copyOf(calls.replies.values());
      calls.replies.clear();
      IOException failure = new IOException(peer + " cannot be reached");
      replies.forEach(reply -> reply.completeExceptionally(failure));
    }
  }
}
