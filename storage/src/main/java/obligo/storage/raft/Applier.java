package obligo.storage.raft;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import obligo.formats.UnreadableData;
import obligo.model.BadInput;
import obligo.storage.disk.LeaderChain;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.ReplicaFolder;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Takes Ratis's calls, and passes them on to the machine and the member. */
final class Applier extends BaseStateMachine {
  private static final CompletableFuture<Message> APPLIED =
      CompletableFuture.completedFuture(Message.EMPTY);

  private final Member member;
  private final Machine machine;
  private final ReplicaFolder disk;
  private final WholeLog log;
  private final Pieces pieces = new Pieces();
  private final LeaderChain leaders;
  private final ConcurrentNavigableMap<Long, CompletableFuture<Void>> awaited =
      new ConcurrentSkipListMap<>();
  private volatile @Nullable Thread applying;

  /** Brings the machine from the snapshot to where Ratis's entries begin. */
  Applier(Member member, Machine machine, ReplicaFolder disk, WholeLog log) throws IOException {
    this.member = member;
    this.machine = machine;
    this.disk = disk;
    this.log = log;
    leaders = new LeaderChain(disk.snapshot());
    TermIndex last = log.beforeRatis();
    for (long index = log.snapshotEntry().getIndex() + 1; index <= last.getIndex(); index++) {
      try {
        var _ = repliesTo(take(Objects.requireNonNull(log.getSealed(index))));
      } catch (BadInput e) {
        throw new UnreadableData("entry " + index + " of the log", e);
      }
    }
    setLastAppliedTermIndex(last);
  }

  LeaderChain leaders() {
    return leaders;
  }

  CompletableFuture<Void> whenApplied(long index) {
    CompletableFuture<Void> applied =
        awaited.computeIfAbsent(index, _ -> new CompletableFuture<>());
    wakeThoseWaiting();
    return applied;
  }

  /** The processor time that its thread has used, if that is in the midst of an entry. */
  OptionalLong cpuNanosIfApplying() {
    Thread thread = applying;
    return thread == null
        ? OptionalLong.empty()
        : OptionalLong.of(ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()));
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    applying = Thread.currentThread();
    // Nothing may be thrown from here: if Ratis is closing at the time, it never finishes.
    try {
      if (member.isHealthy()) {
        apply(entry);
      }
    } catch (BadInput e) {
      // The entry has passed its checksum, so starting again would only find the same.
      member.fail(new UnreadableData("entry " + entry.getIndex() + " of the log", e));
    } catch (IOException | RuntimeException e) {
      member.fail(e);
    } finally {
      applying = null;
    }
    return APPLIED;
  }

  private void apply(LogEntryProto entry) throws IOException {
    disk.entrySizes().add(entry.getSerializedSize());
    Pieces.Command command = take(entry);
    List<byte[]> replies = repliesTo(command);
    notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
    if (command != null) {
      member.leaderTerm(entry.getTerm()).ifPresent(leaderTerm -> leaderTerm.applied(replies));
    }
  }

  private Pieces.@Nullable Command take(LogEntryProto entry) {
    leaders.addApplied(entry);
    return pieces.join(entry);
  }

  private List<byte[]> repliesTo(Pieces.@Nullable Command command) throws IOException {
    return command == null || command.bytes().length == 0 ? List.of() : machine.apply(command);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    if (member.isHealthy()) {
      updateLastAppliedTermIndex(term, index);
      wakeThoseWaiting();
    }
  }

  private void wakeThoseWaiting() {
    if (!awaited.isEmpty()) {
      long applied = getLastAppliedTermIndex().getIndex();
      for (Long index : awaited.headMap(applied, true).keySet()) {
        CompletableFuture<Void> waiting = awaited.remove(index);
        if (waiting != null) {
          waiting.complete(null);
        }
      }
    }
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    TermIndex last = log.beforeRatis();
    return last.getIndex() < 0 ? null : new FileListSnapshotInfo(List.of(), last);
  }

  /** Ratis calls this before each sync of its log. It syncs the files, but not their names. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      disk.syncNamesInLog();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void notifyLeaderReady() {
    member.reviewLeadership();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    member.reviewLeadership();
  }

  /** Ratis may close by itself when a write fails. It calls this before it locks its log. */
  @Override
  public void close() {
    RatisCache.stopEviction(member.log());
  }

  /** A leader goes on to close its log, without a call of {@link #close}. */
  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    member.fail(cause);
    RatisCache.stopEviction(member.log());
  }
}
