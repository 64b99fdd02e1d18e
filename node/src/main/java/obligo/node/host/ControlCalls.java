package obligo.node.host;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import obligo.control.ControlAnswer;
import obligo.control.ControlLink;
import obligo.control.ControlPosition;
import obligo.control.ControlState;
import obligo.control.LostProcess;
import obligo.control.PartitionReport;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Deployment;
import obligo.storage.ControlLog;
import obligo.storage.ProcessHealth;
import obligo.storage.Store;
import obligo.storage.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Carries hubs' reports and processes' positions to the control log, as calls on the copy port. A
 * process calls one seat for as long as that answers. A seat that follows passes the call on, so a
 * hub that cannot reach the leader itself is still heard.
 *
 * <pre>
 * request = TAG is-passed-on (0 report | 1 process position has-seen-a-halt)
 * reply   = lanes answer | position halt-reason count lost-process* cut*
 * </pre>
 */
final class ControlCalls {
  private static final int TAG = CallKind.CONTROL.tag();

  /** The leader may keep an answer back for as long as lies between two reports. */
  private static final int PATIENCE_MS = 2 * PartitionReport.EVERY_MS;

  private static final Duration TIME_TO_ACKNOWLEDGE = Duration.ofMillis(250);

  /** An answer that comes after all is still taken, since a large version may be slow to travel. */
  private static final int FORGET_MS = 30_000;

  /**
   * What a replica says to a process whose position it has, or to any once the log has halted.
   *
   * @param haltReason empty unless it has halted
   * @param cuts see {@link ControlState#cuts}
   */
  record Sighting(
      ControlPosition position, String haltReason, List<LostProcess> lost, List<Long> cuts) {
    static Sighting parse(byte[] reply) {
      var in = new ByteReader(reply);
      ControlPosition reached = ControlPosition.read(in);
      String haltReason = in.readText();
      List<LostProcess> lost = new ArrayList<>();
      for (int left = in.readCount(); left > 0; left--) {
        lost.add(LostProcess.read(in));
      }
      List<Long> cuts = new ArrayList<>();
      while (in.hasMore()) {
        cuts.add(in.readVarint());
      }
      return new Sighting(reached, haltReason, lost, cuts);
    }

    byte[] toBytes() {
      var out = new ByteWriter();
      position.write(out);
      out.writeText(haltReason);
      out.writeVarint(lost.size());
      lost.forEach(each -> each.write(out));
      cuts.forEach(out::writeVarint);
      return out.toByteArray();
    }
  }

  /** Who may answer a look at the control log, in a cluster that has {@link ControlRelays}. */
  enum Look {
    /** A relay, from what it has seen in the last seconds. */
    ROUTINE,
    /** A seat, through a relay. */
    FRESH,
    /** A seat that has just called this process, and so has a link to it. */
    DIRECT
  }

  private final String self;
  private final Cluster cluster;
  private final List<String> seats;
  private final Transport transport;
  private final ControlRelays relays;
  private final ProcessHealth health;
  private final AtomicInteger seatToCall;
  private volatile @Nullable ControlReplica replica;
  private volatile int lanesSet = ControlState.LANES_AS_NEEDED;

  ControlCalls(String self, Cluster cluster, Transport transport, ProcessHealth health) {
    this.health = health;
    this.self = self;
    this.cluster = cluster;
    this.transport = transport;
    relays = new ControlRelays(self, cluster.layout(), cluster.seats(), transport);
    seats = cluster.seats().roster().controlSeats();
    seatToCall = new AtomicInteger(Math.max(0, seats.indexOf(self)));
  }

  /** Starts this process's replica, if it has a seat. */
  void open(Store store, Deployment deployment) {
    if (seats.contains(self)) {
      boolean isRestored = !deployment.settings().incarnation().isEmpty();
      var rollCall = RollCall.following(cluster.seats(), transport);
      replica =
          new ControlReplica(
              cluster.seats().roster(), cluster.rulebook(), store, rollCall, isRestored);
    }
  }

  ControlRelays relays() {
    return relays;
  }

  Optional<ControlReplica> replica() {
    return Optional.ofNullable(replica);
  }

  /** {@link ControlState#lanes}, as a hub of this process last heard. */
  int lanesSet() {
    return lanesSet;
  }

  /** The link of a hub that runs on that thread. */
  ControlLink linkFor(Executor hubThread) {
    return (report, onAnswer) -> {
      var question = new ByteWriter();
      question.writeBool(false);
      question.writeBytes(report.toBytes());
      call(
          transport,
          request(false, question.toByteArray()),
          /* isUrgent= */ true,
          seats.size(),
          reply -> {
            var in = new ByteReader(reply);
            int lanes = (int) in.readZigzag();
            ControlAnswer answer = ControlAnswer.parse(in.readRaw(in.remaining()));
            lanesSet = ControlState.isLaneSetting(lanes) ? lanes : ControlState.LANES_AS_NEEDED;
            hubThread.execute(() -> onAnswer.accept(answer));
          });
    };
  }

  /**
   * Shows the control log a position. {@code onSighting} may never be called, and must not block.
   *
   * @param hasSeenHalt whether only a replica that is known to be level with its leader may answer.
   *     That is so anyway if the replica has halted
   */
  void show(
      ControlPosition position, boolean hasSeenHalt, Look look, Consumer<Sighting> onSighting) {
    var question = new ByteWriter();
    question.writeBool(true);
    question.writeText(self);
    position.write(question);
    question.writeBool(hasSeenHalt);
    call(
        switch (look) {
          case ROUTINE -> relays.showing(position);
          case FRESH -> relays.around(transport);
          case DIRECT -> transport;
        },
        request(false, question.toByteArray()),
        /* isUrgent= */ false,
        seats.size(),
        reply -> onSighting.accept(Sighting.parse(reply)));
  }

  /** Has the next call go to that process first, if it has a seat. */
  void prefer(String process) {
    if (seats.contains(process)) {
      seatToCall.set(seats.indexOf(process));
    }
  }

  /** Never blocks. */
  CompletableFuture<byte[]> serve(String caller, byte[] request) {
    try {
      var in = new ByteReader(request);
      var _ = in.readInt();
      boolean isPassedOn = in.readBool();
      byte[] question = in.readRaw(in.remaining());
      ControlReplica own =
          replica()
              .orElseThrow(() -> new IOException("no replica of the control log is open here"));
      return new Serving(own, caller, isPassedOn, question)
          .reply()
          .orTimeout(FORGET_MS, TimeUnit.MILLISECONDS);
    } catch (IOException | BadInput e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void call(
      Transport way, byte[] request, boolean isUrgent, int seatsLeft, Consumer<byte[]> onReply) {
    int seat = seatToCall.get();
    String process = seats.get(seat);
    CompletableFuture<Void> answered =
        (process.equals(self) ? serve(self, request) : way.call(process, ControlLog.GROUP, request))
            .orTimeout(FORGET_MS, TimeUnit.MILLISECONDS)
            .thenAccept(onReply)
            .copy();
    if (isUrgent && !process.equals(self)) {
      giveUpIfCutOff(process, answered);
    }
    var _ =
        answered
            .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
            .whenComplete(
                (_, failure) -> {
                  // If all seats fail, the caller tries again, and in the end tells the
                  // operator.
                  if (failure != null
                      && seatToCall.compareAndSet(seat, (seat + 1) % seats.size())
                      && seatsLeft > 1) {
                    call(way, request, isUrgent, seatsLeft - 1, onReply);
                  }
                });
  }

  /** New monitors wait for the control log, and a machine that is lost may have led both. */
  private void giveUpIfCutOff(String process, CompletableFuture<Void> answered) {
    var _ =
        health
            .isAcknowledgedBy(process, TIME_TO_ACKNOWLEDGE)
            .thenAccept(
                isThere -> {
                  if (!isThere) {
                    answered.completeExceptionally(new IOException(process + " is cut off"));
                  }
                });
  }

  private static byte[] request(boolean isPassedOn, byte[] question) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeBool(isPassedOn);
    out.writeRaw(question, 0, question.length);
    return out.toByteArray();
  }

  /** One request at a process that has a seat. */
  private final class Serving {
    private final ControlReplica own;
    private final String caller;
    private final boolean isPassedOn;
    private final byte[] question;

    Serving(ControlReplica own, String caller, boolean isPassedOn, byte[] question) {
      this.own = own;
      this.caller = caller;
      this.isPassedOn = isPassedOn;
      this.question = question;
    }

    CompletableFuture<byte[]> reply() throws IOException {
      var in = new ByteReader(question);
      return in.readBool()
          ? replyTo(in.readText(), ControlPosition.read(in), in.readBool())
          : replyTo(PartitionReport.parse(in.readBytes()));
    }

    private CompletableFuture<byte[]> replyTo(PartitionReport report) throws IOException {
      if (report.partition() >= cluster.layout().partitions()) {
        throw new IOException("there is no partition " + report.partition());
      }
      requireCallerAmong(cluster.seats().of(cluster.layout().hub(report.partition())));
      return passOn().orElseGet(() -> own.answer(report).thenApply(this::withLanes));
    }

    private byte[] withLanes(ControlAnswer answer) {
      byte[] bytes = answer.toBytes();
      var out = new ByteWriter();
      out.writeZigzag(own.state().lanes());
      out.writeRaw(bytes, 0, bytes.length);
      return out.toByteArray();
    }

    /** Only the leader can tell that the log lacks a position, and not just this replica. */
    private CompletableFuture<byte[]> replyTo(
        String process, ControlPosition position, boolean hasSeenHalt) throws IOException {
      requireCallerAmong(List.of(process));
      return hasSeenHalt || own.state().haltReason().isPresent()
          ? own.committedState().thenCompose(state -> replyFrom(state, process, position))
          : replyFrom(own.state(), process, position);
    }

    private CompletableFuture<byte[]> replyFrom(
        ControlState state, String process, ControlPosition position) {
      if (state.contains(position) || state.haltReason().isPresent()) {
        String haltReason = state.haltReason().orElse("");
        return CompletableFuture.completedFuture(
            new Sighting(state.position(), haltReason, state.lostProcesses(), state.cuts())
                .toBytes());
      }
      own.witnessed(process, position);
      return passOn()
          .orElseGet(
              () ->
                  CompletableFuture.failedFuture(
                      new IOException("the control log is not there yet")));
    }

    private Optional<CompletableFuture<byte[]>> passOn() {
      String leader = seats.get(own.leaderSeat().orElse(seats.indexOf(self)));
      return isPassedOn || leader.equals(self)
          ? Optional.empty()
          : Optional.of(transport.call(leader, ControlLog.GROUP, request(true, question)));
    }

    private void requireCallerAmong(List<String> entitled) throws IOException {
      if (!(isPassedOn ? seats : entitled).contains(caller)) {
        throw new IOException(caller + " may not speak for " + entitled);
      }
    }
  }
}
