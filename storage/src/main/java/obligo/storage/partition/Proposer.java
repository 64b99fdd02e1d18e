package obligo.storage.partition;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import obligo.formats.ByteWriter;
import obligo.storage.raft.LeaderTerm;
import obligo.verdicts.Partition;

/**
 * Gathers one term's proposals into few entries, since each entry costs four packets and three
 * syncs. A proposal that finds the log quiet goes at once.
 */
final class Proposer implements Partition {
  private static final Duration BETWEEN_ENTRIES = Duration.ofMillis(20);

  private static final long MAX_PENDING_BYTES = 64 << 20;
  private static final int PROPOSAL_OVERHEAD_BYTES = 64;

  /** An event with ten broken rules is sent once, and archived ten times. */
  private static final int FREE_BYTES_FOR_EACH_PROPOSED = 128;

  private final LeaderTerm leaderTerm;
  private final LongSupplier freeBytes;
  private final ScheduledExecutorService writer;
  private final PartitionMachine machine;

  /** Not the Raft term, which comes again once the replicas are restored from a copy. */
  private final int leader = new SecureRandom().nextInt(Integer.MAX_VALUE);

  /** The last checksum that is in the log, or on its way there. Only the writer uses it. */
  private OutputChecksum.Mark logged;

  private ByteWriter gathered = new ByteWriter();
  private List<Consumer<byte[]>> callbacks = new ArrayList<>();
  private long submittedNanos = System.nanoTime() - BETWEEN_ENTRIES.toNanos();
  private long pendingBytes;

  Proposer(
      LeaderTerm leaderTerm,
      ScheduledExecutorService writer,
      PartitionMachine machine,
      LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    this.machine = machine;
    this.logged = machine.confirmedChecksum();
    this.leaderTerm = leaderTerm;
    this.writer = writer;
    machine.leadAs(leader);
  }

  long term() {
    return leaderTerm.term();
  }

  @Override
  public void propose(byte[] command, Consumer<byte[]> onReply) {
    if (!leaderTerm.isOver() && !gather(command, onReply)) {
      leaderTerm.end("too many proposals are waiting");
    }
  }

  @Override
  public long bytesASecond() {
    return Math.min(machine.bytesASecond(), freeBytes.getAsLong() / FREE_BYTES_FOR_EACH_PROPOSED);
  }

  @Override
  public long archivedBytes() {
    return machine.archivedBytes();
  }

  private synchronized boolean gather(byte[] command, Consumer<byte[]> onReply) {
    if (pendingBytes > MAX_PENDING_BYTES || writer.isShutdown()) {
      // No later proposal may pass this one, even before the term has ended.
      pendingBytes = Long.MAX_VALUE / 2;
      return false;
    }
    if (callbacks.isEmpty()) {
      long waitNanos = submittedNanos + BETWEEN_ENTRIES.toNanos() - System.nanoTime();
      var _ = writer.schedule(this::submit, waitNanos, TimeUnit.NANOSECONDS);
    }
    int before = gathered.size();
    gathered.writeBytes(command);
    callbacks.add(onReply);
    pendingBytes += gathered.size() - before + PROPOSAL_OVERHEAD_BYTES;
    return true;
  }

  private void submit() {
    byte[] command;
    List<Consumer<byte[]>> waiting;
    int proposalBytes;
    OutputChecksum.Mark latest = machine.checksum();
    synchronized (this) {
      command = PartitionMachine.command(leader, latest, gathered);
      proposalBytes = gathered.size();
      waiting = callbacks;
      gathered = new ByteWriter();
      callbacks = new ArrayList<>();
      submittedNanos = System.nanoTime();
    }
    var _ =
        leaderTerm.submit(command).thenAccept(replies -> reply(waiting, replies, proposalBytes));
    logged = latest;
  }

  /** Verdicts are not served until a command carries their checksum, so that one goes at once. */
  void confirmSoon() {
    try {
      writer.execute(this::confirm);
    } catch (RejectedExecutionException closing) {
      // The next leader confirms them.
    }
  }

  private void confirm() {
    OutputChecksum.Mark latest = machine.checksum();
    if (!latest.equals(logged)) {
      var _ = leaderTerm.submit(PartitionMachine.command(leader, latest, new ByteWriter()));
      logged = latest;
    }
  }

  private void reply(List<Consumer<byte[]>> waiting, List<byte[]> replies, int proposalBytes) {
    confirmSoon();
    synchronized (this) {
      pendingBytes -= proposalBytes + (long) waiting.size() * PROPOSAL_OVERHEAD_BYTES;
    }
    for (int i = 0; i < waiting.size(); i++) {
      waiting.get(i).accept(replies.get(i));
    }
  }
}
