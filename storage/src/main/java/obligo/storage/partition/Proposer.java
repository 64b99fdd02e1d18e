package obligo.storage.partition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import obligo.formats.ByteWriter;
import obligo.storage.raft.Tenure;
import obligo.verdicts.Partition;

/**
 * Gathers one tenure's proposals into few entries, since each entry costs four packets and three
 * syncs. A proposal that finds the log quiet goes at once.
 */
final class Proposer implements Partition {
  private static final Duration BETWEEN_ENTRIES = Duration.ofMillis(20);
  private static final long MAX_PENDING_BYTES = 64 << 20;
  private static final int PROPOSAL_OVERHEAD_BYTES = 64;

  private final Tenure tenure;
  private final ScheduledExecutorService writer;
  private ByteWriter gathered = new ByteWriter();
  private List<Consumer<byte[]>> callbacks = new ArrayList<>();
  private long submittedNanos = System.nanoTime() - BETWEEN_ENTRIES.toNanos();
  private long pendingBytes;

  Proposer(Tenure tenure, ScheduledExecutorService writer) {
    this.tenure = tenure;
    this.writer = writer;
  }

  long term() {
    return tenure.term();
  }

  @Override
  public void propose(byte[] command, Consumer<byte[]> onReply) {
    if (!tenure.isOver() && !gather(command, onReply)) {
      tenure.end("too many proposals are waiting");
    }
  }

  private synchronized boolean gather(byte[] command, Consumer<byte[]> onReply) {
    if (pendingBytes > MAX_PENDING_BYTES || writer.isShutdown()) {
      // No later proposal may pass this one, even before the tenure has ended.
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
    synchronized (this) {
      command = gathered.toByteArray();
      waiting = callbacks;
      gathered = new ByteWriter();
      callbacks = new ArrayList<>();
      submittedNanos = System.nanoTime();
    }
    var _ = tenure.submit(command).thenAccept(replies -> reply(waiting, replies, command.length));
  }

  private void reply(List<Consumer<byte[]>> waiting, List<byte[]> replies, int commandBytes) {
    synchronized (this) {
      pendingBytes -= commandBytes + (long) waiting.size() * PROPOSAL_OVERHEAD_BYTES;
    }
    for (int i = 0; i < waiting.size(); i++) {
      waiting.get(i).accept(replies.get(i));
    }
  }
}
