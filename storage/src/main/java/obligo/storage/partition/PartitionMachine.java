package obligo.storage.partition;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import obligo.formats.ByteReader;
import obligo.formats.ByteRope;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.formats.VerdictBlock;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.storage.LogPartition;
import obligo.storage.OpenRules;
import obligo.storage.Settings;
import obligo.storage.StoredBlock;
import obligo.storage.disk.Archive;
import obligo.storage.disk.OpenShelfFiles;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.Snapshot;
import obligo.storage.raft.Machine;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.ShelfKey;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the state machine, and archives the verdicts that it lets through. Blocks end, and snapshots
 * are taken, at places that depend on the log alone, so all replicas write the same chunks.
 *
 * <pre>
 * command  = header leader's-id leader's-checksum (length proposal)*
 * snapshot = header checksums length state
 * </pre>
 */
final class PartitionMachine implements Machine {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionMachine.class);
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int SEGMENTS_IN_A_CHUNK = 16;
  private static final int SEGMENTS_TO_REPLAY = 2;
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private final Settings settings;
  private final Clerk clerk;
  private final OutputChecksum output;
  private final Archive archive;
  private final OpenShelfFiles shelfFiles;
  private final Runnable onVerdicts;
  private final VerdictBlock.Builder block = new VerdictBlock.Builder();
  private final AtomicReference<@Nullable Cut> due = new AtomicReference<>();
  private final Map<Integer, Long> nextEpochs = new ConcurrentHashMap<>();
  private final DeclaredEpochs declared = new DeclaredEpochs();
  private final Pace pace = new Pace();
  private volatile long lossCut;
  private final AtomicLong archivedBytes = new AtomicLong();
  private long snapshotIndex;
  private long commandBytes;
  private long shelfBytesAtTheCut;

  /** The random id of the leader that wrote the command that is being applied. */
  private int leader;

  /** The ids under which this replica has led. */
  private final Set<Integer> ownIds = ConcurrentHashMap.newKeySet();

  /** From each of these verdicts on, whether this replica proposed them. */
  private final NavigableMap<Long, Boolean> isOwnFrom =
      new ConcurrentSkipListMap<>(Map.of(0L, false));

  PartitionMachine(
      Settings settings,
      Snapshot snapshot,
      Clerk clerk,
      ReplicaFolder disk,
      Archive.Repairs repairs,
      Runnable onVerdicts)
      throws IOException {
    this.settings = settings;
    this.clerk = clerk;
    shelfFiles = new OpenShelfFiles(disk.shelf());
    clerk.keepShelvesIn(shelfFiles);
    if (snapshot.isNone()) {
      output = new OutputChecksum();
    } else {
      ByteReader in = snapshot.state().reader();
      Format.VERDICT_LOG.readHeader(in);
      output = new OutputChecksum(in);
      clerk.load(in.readRope());
      declared.load(in);
      publishProgress();
    }
    this.archive = new Archive(disk, snapshot.catalog(), settings.filesInList(), repairs);
    this.onVerdicts = onVerdicts;
    this.snapshotIndex = snapshot.last().getIndex();
  }

  /** A command for these proposals, each of which follows its length. */
  static byte[] command(int leader, OutputChecksum.Mark checksum, ByteWriter proposals) {
    ByteWriter out = new ByteWriter(proposals.size() + 32);
    Format.VERDICT_LOG.writeHeader(out);
    out.writeVarint(leader);
    checksum.write(out);
    out.writeRaw(proposals);
    return out.toByteArray();
  }

  void leadAs(int id) {
    ownIds.add(id);
  }

  boolean wasProposedHere(long verdict) {
    return Objects.requireNonNull(isOwnFrom.floorEntry(verdict)).getValue();
  }

  private void publishProgress() {
    lossCut = clerk.cut();
    clerk.forEachNextEpoch(nextEpochs::put);
  }

  long nextEpochOf(int owner) {
    return nextEpochs.getOrDefault(owner, 0L);
  }

  /** As {@link LogPartition#openRules}. An instance goes only from the pending set to the shelf. */
  OpenRules openRules(int node, long epoch, int index) {
    Set<Integer> rules = new HashSet<>();
    OpenRules.Declared part = openInThePendingSet(node, epoch, index, rules);
    for (ShelfKey from = ShelfKey.firstOf(epoch); from.epoch() == epoch; ) {
      InstanceList page = shelvedFrom(node, from);
      for (int at = 0; at < page.size(); at++) {
        if (page.epoch(at) == epoch && page.index(at) == index) {
          rules.add(page.rule(at));
        }
      }
      from = page.size() == 0 ? ShelfKey.firstOf(epoch + 1) : page.key(page.size() - 1).next();
    }
    return new OpenRules(part, rules);
  }

  private synchronized OpenRules.Declared openInThePendingSet(
      int node, long epoch, int index, Set<Integer> rules) {
    PendingInstances pending = clerk.pendingOf(node).orElse(null);
    if (pending == null || epoch >= pending.next()) {
      return OpenRules.Declared.NONE;
    }
    pending.forEachOpenRule(epoch, index, rules::add);
    return pending.hasDeclaredAll(epoch) ? OpenRules.Declared.ALL : OpenRules.Declared.SOME;
  }

  private synchronized InstanceList shelvedFrom(int node, ShelfKey from) {
    return clerk.shelvedFrom(node, from);
  }

  /** As {@link LogPartition#keepsAllOf}, but for accepted losses. */
  synchronized boolean keepsAllOf(int owner, long epoch) {
    return declared.areAllFrom(archive.first(), owner, epoch);
  }

  long lossCut() {
    return lossCut;
  }

  long bytesASecond() {
    return pace.bytesASecond();
  }

  long archivedBytes() {
    return archivedBytes.get();
  }

  Archive archive() {
    return archive;
  }

  OutputChecksum.Mark checksum() {
    return output.latest();
  }

  OutputChecksum.Mark confirmedChecksum() {
    return output.confirmed();
  }

  /** The number after the last verdict that may be served. */
  long confirmedEnd() {
    return output.confirmedEnd();
  }

  /** As {@link LogPartition#read}. */
  List<StoredBlock> read(long from, int maxBytes) throws IOException {
    long end = confirmedEnd();
    return archive.read(from, maxBytes).stream().takeWhile(held -> held.end() <= end).toList();
  }

  @Override
  public synchronized List<byte[]> apply(Pieces.Command command) throws IOException {
    long beganNanos = System.nanoTime();
    ByteReader in = new ByteReader(command.bytes());
    Format.VERDICT_LOG.readHeader(in);
    leader = in.readInt();
    if (ownIds.contains(leader) != wasProposedHere(archive.end())) {
      isOwnFrom.put(archive.end(), ownIds.contains(leader));
    }
    long before = confirmedEnd();
    output.verify(OutputChecksum.Mark.read(in));
    if (confirmedEnd() > before) {
      onVerdicts.run();
    }
    List<byte[]> replies = new ArrayList<>();
    List<String> rejected = new ArrayList<>();
    try {
      while (in.hasMore()) {
        replies.add(clerk.apply(in.readBytes(), this::collect, rejected::add));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    for (String what : rejected) {
      LOG.error(
          "Entry {} of the verdict log is not applied in full. It cannot take {}",
          command.span().last(),
          what);
    }
    if (block.count() > 0) {
      archiveBlock();
    }
    publishProgress();
    output.endEntry(command.span().last(), archive.end(), rejected.size());
    commandBytes += command.bytes().length;
    pace.note(command.bytes().length, System.nanoTime() - beganNanos);
    cutIfDue(command.span());
    return replies;
  }

  /** A full block goes to the disk at once: a small command can yield gigabytes of verdicts. */
  private void collect(
      int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {
    block.accept(rule, node, epoch, index, verdict, evidence);
    if (block.sizeBytes() >= BLOCK_BYTES) {
      try {
        archiveBlock();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void archiveBlock() throws IOException {
    VerdictBlock full = block.build();
    output.add(full);
    archive.append(full, leader);
    archivedBytes.addAndGet(full.bytes().length);
  }

  /** After a restart nobody leads until all the log since the snapshot has been applied again. */
  private void cutIfDue(Pieces.Span span) throws IOException {
    long logBytes = commandBytes + (span.last() - snapshotIndex) * ENTRY_OVERHEAD_BYTES;
    long segment = settings.segmentBytes();
    if (logBytes >= SEGMENTS_TO_REPLAY * segment
        || archive.unsealedBytes() >= SEGMENTS_IN_A_CHUNK * segment
        // A few bytes of the log can shelve millions, and only a snapshot frees outlived files.
        || shelfFiles.writtenBytes() - shelfBytesAtTheCut >= SEGMENTS_IN_A_CHUNK * segment) {
      TermIndex last = TermIndex.valueOf(span.term(), span.last());
      declared.mark(archive.first(), archive.end(), nextEpochs);
      Snapshot snapshot =
          new Snapshot(
              last,
              archive.seal(settings.verdictBytes(), settings.verdictExpiry().instant()),
              state(),
              clerk.shelfManifest());
      // The entries since the snapshot before stay, for a follower that is only a little behind.
      due.set(new Cut(snapshot, snapshotIndex));
      snapshotIndex = span.last();
      commandBytes = 0;
      shelfBytesAtTheCut = shelfFiles.writtenBytes();
    }
  }

  private ByteRope state() {
    ByteWriter out = new ByteWriter();
    Format.VERDICT_LOG.writeHeader(out);
    output.write(out);
    return ByteRope.of(out.toByteArray()).addWithLength(clerk.save()).add(declared.toBytes());
  }

  @Override
  public Optional<Cut> dueCut() {
    return Optional.ofNullable(due.getAndSet(null));
  }

  @Override
  public long unsealedBytes() {
    return archive.unsealedBytes();
  }

  @Override
  public void close() throws IOException {
    try (shelfFiles) {
      archive.close();
    }
  }
}
