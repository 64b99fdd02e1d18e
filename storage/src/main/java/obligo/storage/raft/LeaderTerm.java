package obligo.storage.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import obligo.storage.disk.Pieces;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leadership. Its commands enter the log in that term only, in order and with none left
 * out: the first that cannot ends the term.
 */
public final class LeaderTerm {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);

  /**
   * The empty command. Once it is applied, this replica is known to have led when it was submitted.
   * Ratis's own reads do not prove that: they skip the check if nothing was committed since the
   * last.
   */
  private static final byte[] BARRIER = {};

  private record Pending(CompletableFuture<List<byte[]>> replies, long sinceNanos) {}

  private final Peers peers;
  private final Division division;
  private final long term;
  private final ClientId client;
  private final Queue<Pending> pending = new ArrayDeque<>();
  private final Confirmations confirmations = new Confirmations();
  private final Runnable wakeSenders;
  private final long beganNanos = System.nanoTime();
  private long calls;
  private boolean over;
  private OptionalInt heir = OptionalInt.empty();
  private long handingSinceNanos;
  private CompletableFuture<?> lastBarrier = CompletableFuture.completedFuture(null);
  private boolean barrierWaits;

  LeaderTerm(Peers peers, Division division, long term, ClientId client, Runnable wakeSenders) {
    this.client = client;
    this.wakeSenders = wakeSenders;
    this.peers = peers;
    this.division = division;
    this.term = term;
    RatisRequests.keepPermitsAtAStepDown(division);
  }

  public long term() {
    return term;
  }

  long ageNanos() {
    return System.nanoTime() - beganNanos;
  }

  public synchronized boolean isOver() {
    return over;
  }

  synchronized boolean isWaiting() {
    return !pending.isEmpty();
  }

  /** For how long its oldest pending command has waited. */
  synchronized Duration longestWait() {
    return Duration.ofNanos(
        pending.isEmpty() ? 0 : System.nanoTime() - pending.element().sinceNanos());
  }

  /** Gives the machine's replies once the command is applied, or fails if the term ends first. */
  public CompletableFuture<List<byte[]>> submit(byte[] command) {
    CompletableFuture<List<byte[]>> replies = new CompletableFuture<>();
    List<ByteString> pieces = Pieces.cut(command);
    // Ratis changes term under this lock.
    synchronized (division) {
      if (!enqueue(replies)) {
        return CompletableFuture.failedFuture(ended());
      }
      if (division.getInfo().getCurrentTerm() != term || !pieces.stream().allMatch(this::append)) {
        end("Ratis took no more entries in this term");
      }
    }
    return replies;
  }

  /**
   * Completes once this replica is known to have led after the call. Unlike a barrier it writes no
   * entry, and says nothing of the commands that are pending.
   */
  public CompletableFuture<?> confirm() {
    CompletableFuture<?> confirmed;
    synchronized (this) {
      if (over) {
        return CompletableFuture.failedFuture(ended());
      }
      confirmed = confirmations.add();
    }
    if (peers.alone()) {
      confirmFirst(confirmationsAsked());
    }
    wakeSenders.run();
    return confirmed;
  }

  long confirmationsAsked() {
    return confirmations.asked();
  }

  /** A follower has accepted this term. With this replica, if it still does, that is a majority. */
  void confirmFirst(long count) {
    if (division.getInfo().getCurrentTerm() == term) {
      confirmations.confirmFirst(count);
    }
  }

  public CompletableFuture<?> barrier() {
    return submit(BARRIER);
  }

  /** A barrier for any number of callers: those who come while one is under way share the next. */
  synchronized CompletableFuture<?> sharedBarrier(Executor writer) {
    if (!barrierWaits) {
      barrierWaits = true;
      lastBarrier = lastBarrier.thenComposeAsync(_ -> nextSharedBarrier(), writer);
    }
    return lastBarrier;
  }

  private CompletableFuture<?> nextSharedBarrier() {
    synchronized (this) {
      barrierWaits = false;
    }
    return barrier();
  }

  /** The oldest pending command has been applied. */
  void applied(List<byte[]> replies) {
    Pending oldest = dequeue();
    if (oldest != null) {
      oldest.replies().complete(replies);
    }
  }

  /** Ratis refuses entries, and then steps down, in a handover. Neither is then the reason. */
  synchronized void noteHandingTo(int seat) {
    heir = OptionalInt.of(seat);
    handingSinceNanos = System.nanoTime();
  }

  public void end(String reason) {
    List<Pending> orphans;
    synchronized (this) {
      if (!over) {
        boolean isHandover =
            heir.isPresent()
                && Duration.ofNanos(System.nanoTime() - handingSinceNanos).toMillis()
                    < peers.patienceMs();
        String why = isHandover ? "it hands the lead to seat " + heir.getAsInt() : reason;
        LOG.info("{} stops leading in term {}: {}", peers, term, why);
      }
      over = true;
      orphans = List.copyOf(pending);
      pending.clear();
    }
    orphans.forEach(orphan -> orphan.replies().completeExceptionally(ended()));
    confirmations.failAll(ended());
  }

  private synchronized boolean enqueue(CompletableFuture<List<byte[]>> replies) {
    return !over && pending.add(new Pending(replies, System.nanoTime()));
  }

  private synchronized @Nullable Pending dequeue() {
    return pending.poll();
  }

  private boolean append(ByteString piece) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(division.getId())
            .setGroupId(division.getMemberId().getGroupId())
            .setCallId(++calls)
            .setMessage(Message.valueOf(piece))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      // The entry is in the log when this returns, unless the reply already says otherwise.
      CompletableFuture<RaftClientReply> reply =
          ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
      return !reply.isDone() || reply.join().isSuccess();
    } catch (IOException | RuntimeException e) {
      end("Ratis refused an entry: " + e);
      return false;
    }
  }

  private IOException ended() {
    return new IOException("the leadership of term " + term + " is over");
  }
}
