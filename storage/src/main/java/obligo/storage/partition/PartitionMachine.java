package obligo.storage.partition;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import obligo.formats.ByteReader;
import obligo.formats.VerdictBlock;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.storage.Settings;
import obligo.storage.disk.Archive;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.Snapshot;
import obligo.storage.raft.Machine;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Runs the register, and archives the verdicts that it lets through. Blocks end, and snapshots are
 * taken, at places that depend on the log alone, so all replicas write the same chunks.
 *
 * <pre>
 * command = (length proposal)*
 * </pre>
 */
final class PartitionMachine implements Machine {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int SEGMENTS_IN_A_CHUNK = 16;
  private static final int SEGMENTS_TO_REPLAY = 2;
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private final Settings settings;
  private final Clerk clerk;
  private final Archive archive;
  private final Runnable onVerdicts;
  private final VerdictBlock.Builder block = new VerdictBlock.Builder();
  private final AtomicReference<@Nullable Cut> due = new AtomicReference<>();
  private long snapshotIndex;
  private long commandBytes;

  PartitionMachine(
      Settings settings, Snapshot snapshot, Clerk clerk, Archive archive, Runnable onVerdicts) {
    this.settings = settings;
    this.clerk = clerk;
    this.archive = archive;
    this.onVerdicts = onVerdicts;
    this.snapshotIndex = snapshot.last().getIndex();
  }

  @Override
  public List<byte[]> apply(Pieces.Command command) throws IOException {
    List<byte[]> replies = new ArrayList<>();
    long before = archive.end();
    try {
      for (ByteReader in = new ByteReader(command.bytes()); in.hasMore(); ) {
        replies.add(clerk.apply(in.readBytes(), this::collect));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (block.count() > 0) {
      archive.append(block.build());
    }
    if (archive.end() > before) {
      onVerdicts.run();
    }
    commandBytes += command.bytes().length;
    cutIfDue(command.span());
    return replies;
  }

  /** A full block goes to the disk at once: a small command can yield gigabytes of verdicts. */
  private void collect(
      int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {
    block.accept(rule, node, epoch, index, verdict, evidence);
    if (block.sizeBytes() >= BLOCK_BYTES) {
      try {
        archive.append(block.build());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** After a restart nobody leads until all the log since the snapshot has been applied again. */
  private void cutIfDue(Pieces.Span span) throws IOException {
    long logBytes = commandBytes + (span.last() - snapshotIndex) * ENTRY_OVERHEAD_BYTES;
    long segment = settings.segmentBytes();
    if (logBytes >= SEGMENTS_TO_REPLAY * segment
        || archive.unsealedBytes() >= SEGMENTS_IN_A_CHUNK * segment) {
      TermIndex last = TermIndex.valueOf(span.term(), span.last());
      Snapshot snapshot = new Snapshot(last, archive.seal(settings.verdictBytes()), clerk.save());
      // The entries since the snapshot before stay, for a follower that is only a little behind.
      due.set(new Cut(snapshot, snapshotIndex));
      snapshotIndex = span.last();
      commandBytes = 0;
    }
  }

  @Override
  public Optional<Cut> dueCut() {
    return Optional.ofNullable(due.getAndSet(null));
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
