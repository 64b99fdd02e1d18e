package obligo.node.host;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.control.ControlPosition;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.node.deployment.Seats;
import obligo.node.link.RpcProtocol;
import obligo.storage.ControlLog;
import obligo.storage.Transport;
import org.jspecify.annotations.Nullable;

/**
 * In a large cluster, carries the calls of a node's process to the control log through a process of
 * its partition, the <b>relay</b>. So a seat of the control log has links only to the log's
 * processes, and its loss does not make thousands shake hands with the next. A relay answers a
 * routine look from what its own {@link ControlWitness} has seen.
 *
 * <pre>
 * request = TAG origin seat is-routine position? call
 * reply   = (1 reply-of-the-seat | 0 why-it-failed)
 * </pre>
 */
final class ControlRelays {
  /** Up to so many nodes, every process calls the control log itself. */
  static final int MOST_NODES_WITHOUT = 200;

  /** A relay is left once it has passed on so many failures in a row: ten looks at all seats. */
  static final int MOST_IN_VAIN = 30;

  private static final int TAG = CallKind.CONTROL_RELAY.tag();
  private static final int PATIENCE_MS = 2_000;
  private static final int FORGET_MS = 30_000;

  private final String self;
  private final Layout layout;
  private final Seats seats;
  private final List<String> controlSeats;
  private final Transport transport;
  private final List<String> relays;

  /** By seat of the control log: how many relays have failed to reach it. */
  private final AtomicIntegerArray failures;

  private final AtomicInteger inVain = new AtomicInteger();

  ControlRelays(String self, Layout layout, Seats seats, Transport transport) {
    this.self = self;
    this.layout = layout;
    this.seats = seats;
    this.transport = transport;
    controlSeats = seats.roster().controlSeats();
    relays = relaysOf(self);
    failures = new AtomicIntegerArray(controlSeats.size());
  }

  /** Whether this process calls through relays. */
  boolean areUsed() {
    return !relays.isEmpty();
  }

  /** Those that this process calls for the control log: its relays, or else the seats. */
  List<String> called() {
    return areUsed() ? relays : controlSeats;
  }

  /**
   * The processes of its partition and of the next, which serve if its own are all away. The seat
   * that usually leads comes last, since it has the most to do.
   */
  private List<String> relaysOf(String process) {
    if (layout.nodes() <= MOST_NODES_WITHOUT
        || controlSeats.contains(process)
        || seats.heldBy(process).stream().anyMatch(it -> layout.isHub(it.participant()))) {
      return List.of();
    }
    return seats.names().number(process).stream()
        .map(layout::partitionOf)
        .boxed()
        .flatMap(own -> Stream.of(own, (own + 1) % layout.partitions()))
        .flatMap(partition -> seats.of(layout.hub(partition)).reversed().stream())
        .distinct()
        .toList();
  }

  /** A transport whose calls for the control log go through a relay. The rest go by {@code own}. */
  Transport around(Transport own) {
    return (process, group, request) ->
        areUsed() && isForTheControlLog(request)
            ? call(process, request, Optional.empty())
            : own.call(process, group, request);
  }

  /** The same for a routine look, which shows that position. */
  Transport showing(ControlPosition position) {
    return areUsed() ? (seat, _, request) -> call(seat, request, Optional.of(position)) : transport;
  }

  private static boolean isForTheControlLog(byte[] request) {
    CallKind kind = CallKind.of(request);
    return kind == CallKind.CONTROL || kind == CallKind.JOURNAL_ENDS || kind == CallKind.OUTCOME;
  }

  private CompletableFuture<byte[]> call(
      String seat, byte[] request, Optional<ControlPosition> routine) {
    int place = controlSeats.indexOf(seat);
    int failed = failures.get(place);
    String relay = relays.get(failed % relays.size());
    CompletableFuture<byte[]> reply =
        transport
            .call(relay, TAG, new Call(self, seat, routine, request).toBytes())
            .orTimeout(FORGET_MS, TimeUnit.MILLISECONDS);
    var _ =
        reply
            .copy()
            .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
            .whenComplete(
                (_, failure) ->
                    failures.compareAndSet(place, failed, failure == null ? failed : failed + 1));
    return reply.thenCompose(this::unwrap);
  }

  private record Call(
      String origin, String seat, Optional<ControlPosition> routine, byte[] request) {
    static Call parse(byte[] bytes) {
      var in = new ByteReader(bytes);
      var _ = in.readInt();
      return new Call(
          in.readText(),
          in.readText(),
          in.readBool() ? Optional.of(ControlPosition.read(in)) : Optional.empty(),
          in.readRaw(in.remaining()));
    }

    byte[] toBytes() {
      var out = new ByteWriter();
      out.writeVarint(TAG);
      out.writeText(origin);
      out.writeText(seat);
      out.writeBool(routine.isPresent());
      routine.ifPresent(position -> position.write(out));
      out.writeRaw(request, 0, request.length);
      return out.toByteArray();
    }
  }

  /**
   * Serves as a relay, or as the seat that a relay calls. It never blocks.
   *
   * @param own serves a call at this process
   */
  CompletableFuture<byte[]> serve(
      String caller, byte[] request, RecentSightings recent, RpcProtocol.Service own) {
    try {
      Call call = Call.parse(request);
      boolean isRelay = caller.equals(call.origin);
      if (!isForTheControlLog(call.request)
          || !(isRelay ? controlSeats : List.of(self)).contains(call.seat)
          || !relaysOf(call.origin).contains(isRelay ? self : caller)) {
        throw new IOException(caller + " may not have that call of " + call.origin + " relayed");
      }
      return isRelay
          ? relay(call, recent, own).handle(ControlRelays::wrap)
          : own.serve(call.origin, call.request);
    } catch (IOException | BadInput e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * A position that this process has not seen is shown to the control log. The caller is then given
   * this process's own, so that its next look can be answered here.
   */
  private CompletableFuture<byte[]> relay(
      Call call, RecentSightings recent, RpcProtocol.Service own) {
    Optional<ControlCalls.Sighting> known =
        call.routine.filter(recent::has).flatMap(_ -> recent.fresh());
    if (known.isPresent()) {
      return CompletableFuture.completedFuture(known.get().toBytes());
    }
    CompletableFuture<byte[]> reply =
        (call.seat.equals(self)
                ? own.serve(call.origin, call.request)
                : transport.call(call.seat, ControlLog.GROUP, call.toBytes()))
            .orTimeout(FORGET_MS, TimeUnit.MILLISECONDS);
    return call.routine.isEmpty()
        ? reply
        : reply.thenApply(
            bytes ->
                recent
                    .fresh()
                    .filter(_ -> ControlCalls.Sighting.parse(bytes).haltReason().isEmpty())
                    .map(ControlCalls.Sighting::toBytes)
                    .orElse(bytes));
  }

  /** The seat's failure is a reply of the relay, which the caller therefore keeps. */
  private static byte[] wrap(byte @Nullable [] reply, Throwable failure) {
    byte[] body =
        reply == null
            ? String.valueOf(failure.getMessage()).getBytes(StandardCharsets.UTF_8)
            : reply;
    var out = new ByteWriter();
    out.writeBool(reply != null);
    out.writeRaw(body, 0, body.length);
    return out.toByteArray();
  }

  private CompletableFuture<byte[]> unwrap(byte[] reply) {
    byte[] body = Arrays.copyOfRange(reply, 1, reply.length);
    if (new ByteReader(reply).readBool()) {
      inVain.set(0);
      return CompletableFuture.completedFuture(body);
    }
    if (inVain.incrementAndGet() % MOST_IN_VAIN == 0) {
      // It may be the relay alone that is cut off from the control log.
      IntStream.range(0, failures.length()).forEach(failures::incrementAndGet);
    }
    return CompletableFuture.failedFuture(
        new IOException(new String(body, StandardCharsets.UTF_8)));
  }
}
