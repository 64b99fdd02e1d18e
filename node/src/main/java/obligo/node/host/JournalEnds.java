package obligo.node.host;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import obligo.control.JournalEnd;
import obligo.control.LostProcess;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.node.deployment.Seats;
import obligo.storage.ControlLog;
import obligo.storage.Transport;

/**
 * One node's {@link JournalEnd}s, as the control log has them. No method waits: one that lacks its
 * answer asks for it, and must be called again. Any thread may call it.
 *
 * <p>A process acts on an operator's word that a site is lost before the control log has that. But
 * a successor learns only from that log that a stand-in has run. So each end comes with the lost
 * processes, which are recorded first.
 *
 * <pre>
 * request = TAG node (end lost-process*)?
 * reply   = end*
 * </pre>
 */
final class JournalEnds {
  private static final int TAG = CallKind.JOURNAL_ENDS.tag();

  private static final int PATIENCE_MS = 10_000;
  private static final long BETWEEN_CALLS_NANOS = 500_000_000;

  private static final CompletableFuture<Optional<String>> NO_REFUSAL =
      CompletableFuture.completedFuture(Optional.empty());

  private final int node;
  private final Seats seats;
  private final LostProcesses lost;
  private final Transport transport;
  private final Set<JournalEnd> known = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> firstAnswer = new CompletableFuture<>();
  private volatile int readAtLoss = -1;
  private long calledNanos = System.nanoTime() - BETWEEN_CALLS_NANOS;

  JournalEnds(int node, Seats seats, LostProcesses lost, Transport transport) {
    this.node = node;
    this.seats = seats;
    this.lost = lost;
    this.transport = lost.sparing(transport);
  }

  /** Returns whether it is recorded. */
  boolean recordClose(long epoch) {
    return record(new JournalEnd(node, JournalEnd.CLOSE, epoch));
  }

  /** Completes once the close is recorded, which may be never. */
  CompletableFuture<?> awaitClose(long epoch) {
    var close = new JournalEnd(node, JournalEnd.CLOSE, epoch);
    var recorded = new CompletableFuture<JournalEnd>();
    Runnable review =
        () -> {
          if (known.contains(close)) {
            recorded.complete(close);
          }
        };
    review.run();
    if (!recorded.isDone()) {
      callNow(Optional.of(close), review);
    }
    return recorded;
  }

  /** Returns whether the end of the present loss is recorded, at that epoch or another. */
  boolean recordResumption(long epoch) {
    return resumedAt().isPresent()
        || (read() && record(new JournalEnd(node, JournalEnd.RESUMED + loss(), epoch)));
  }

  /** The first epoch after the stand-ins' gap, once a successor has chosen it. */
  OptionalLong resumedAt() {
    return epochsOf(JournalEnd.RESUMED + loss()).min();
  }

  /** Returns whether the start of the present loss is recorded, at that epoch or an earlier one. */
  boolean recordLoss(long epoch) {
    return lostFrom().isPresent() || record(new JournalEnd(node, loss(), epoch));
  }

  /** Returns whether the control log has answered since the journal was last lost. */
  boolean read() {
    if (readAtLoss != loss()) {
      call(Optional.empty());
    }
    return readAtLoss == loss();
  }

  /** Completes once the control log has answered, or so long after the first call. */
  synchronized CompletableFuture<?> awaitFirstAnswer(int seconds) {
    if (!firstAnswer.isDone()) {
      callNow(Optional.empty(), () -> {});
    }
    return firstAnswer.completeOnTimeout(false, seconds, TimeUnit.SECONDS);
  }

  /** The first epoch of the stand-ins' gap. */
  OptionalLong lostFrom() {
    return loss() == 0 ? OptionalLong.empty() : epochsOf(loss()).min();
  }

  /** Where it closed, unless it went on afterwards, as it may after a restore. */
  OptionalLong closedAt() {
    return closedAt(OptionalLong.empty());
  }

  /** The same, given a close that others know of. */
  OptionalLong closedAt(OptionalLong witnessed) {
    return LongStream.concat(epochsOf(JournalEnd.CLOSE), witnessed.stream())
        .filter(epoch -> epoch + 1 >= lostFrom().orElse(0))
        .max();
  }

  private LongStream epochsOf(int loss) {
    return known.stream().filter(end -> end.loss() == loss).mapToLong(JournalEnd::epoch);
  }

  private int loss() {
    return lost.lossesAmong(seats.of(node));
  }

  private boolean record(JournalEnd end) {
    if (!known.contains(end)) {
      call(Optional.of(end));
    }
    return known.contains(end);
  }

  private synchronized void call(Optional<JournalEnd> news) {
    if (System.nanoTime() - calledNanos < BETWEEN_CALLS_NANOS) {
      return;
    }
    calledNanos = System.nanoTime();
    callNow(news, () -> {});
  }

  private void callNow(Optional<JournalEnd> news, Runnable afterReply) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeVarint(node);
    if (news.isPresent()) {
      news.get().write(out);
      lost.unreplaced().forEach(process -> process.write(out));
    }
    int loss = loss();
    for (String seat : seats.roster().controlSeats()) {
      var _ =
          transport
              .call(seat, ControlLog.GROUP, out.toByteArray())
              .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
              .thenAccept(reply -> take(new ByteReader(reply), loss))
              .thenRun(afterReply);
    }
  }

  private void take(ByteReader reply, int loss) {
    while (reply.hasMore()) {
      known.add(JournalEnd.read(reply));
    }
    readAtLoss = loss;
    firstAnswer.complete(true);
  }

  static CompletableFuture<byte[]> serve(
      String caller, byte[] request, Seats seats, Optional<ControlReplica> replica) {
    try {
      var in = new ByteReader(request);
      var _ = in.readInt();
      int node = in.readInt();
      ControlReplica own = replica.orElseThrow(() -> new IOException("no control log is here"));
      Optional<JournalEnd> news =
          in.hasMore() ? Optional.of(JournalEnd.read(in)) : Optional.empty();
      if (news.isPresent() && !speaksFor(news.get().node(), caller, seats)) {
        throw new IOException(caller + " may not speak for node " + news.get().node());
      }
      return recordLosses(in, seats, own)
          .thenCompose(_ -> news.map(own::endJournal).orElse(NO_REFUSAL))
          .thenCompose(_ -> own.committedState())
          .thenApply(state -> encode(state.endsOf(node)))
          .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS);
    } catch (IOException | BadInput e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static CompletableFuture<?> recordLosses(ByteReader in, Seats seats, ControlReplica own) {
    Map<String, List<LostProcess>> bySite = new TreeMap<>();
    while (in.hasMore()) {
      LostProcess process = LostProcess.read(in);
      String site = seats.deployment().process(process.name()).site();
      bySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(process);
    }
    return CompletableFuture.allOf(
        bySite.entrySet().stream()
            .map(it -> own.recordLoss(it.getKey(), it.getValue()))
            .toArray(CompletableFuture[]::new));
  }

  static boolean speaksFor(int node, String caller, Seats seats) {
    return seats.names().numbers().anyMatch(number -> number == node)
        && (seats.of(node).contains(caller) || seats.ofStandIn(node).contains(caller));
  }

  private static byte[] encode(List<JournalEnd> ends) {
    var out = new ByteWriter();
    ends.forEach(end -> end.write(out));
    return out.toByteArray();
  }
}
