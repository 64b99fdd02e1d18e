package obligo.storage.journal;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DelayedEvents;
import obligo.formats.Format;
import obligo.formats.UnsealedEvents;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import obligo.storage.ChangePromise;
import obligo.storage.KnownFields;
import obligo.storage.Recovery;
import obligo.storage.Settings;
import obligo.storage.SourceJournal;
import obligo.storage.disk.Catalog;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.Snapshot;
import obligo.storage.journal.EpochIndex.Entry;
import obligo.storage.raft.Machine;
import obligo.storage.state.CommitId;
import obligo.storage.state.CommitLog;
import obligo.storage.state.CommitPart;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Knows where in the log each epoch lies. The log is the journal: a snapshot is taken at an old
 * entry and says only what went before, so whoever has it and the log after it has everything. It
 * also holds the newest checkpoint, since damage may take away all those in the log, and no monitor
 * can start from a trimmed journal without one.
 *
 * <pre>
 * snapshot = header first frontier hasCheckpoint [length checkpoint] recovery commit late promise fields*
 * </pre>
 *
 * The state store must have that commit, which snapshots before version 4 do not name. Those before
 * version 7 lack the {@linkplain DelayedEvents late events}, and those before version 14 the
 * promise.
 */
final class JournalMachine implements Machine {
  private static final int CUTS_IN_RETENTION = 4;
  private static final int MOST_RECENT_COMMANDS = 256;
  private static final int FEW_EPOCHS = 4;

  /** What a batch, an event or a text takes in the heap beside its content, roughly. */
  private static final int OBJECT_BYTES = 56;

  /** The state store that takes the journal's commits. */
  record Rows(Runnable wake, BooleanSupplier isWhole) {
    static final Rows NONE = new Rows(() -> {}, () -> true);
  }

  /** Batches that this replica has submitted as the leader of a term. */
  private record Expected(long term, Recent recent) {}

  /** The batches of a command that the monitor has yet to be done with, and the heap they take. */
  private record Recent(List<Batch> batches, long bytes) {
    static Recent of(List<Batch> batches) {
      long bytes = 0;
      for (Batch batch : batches) {
        bytes += OBJECT_BYTES;
        for (Event event : batch.events()) {
          bytes += OBJECT_BYTES + (long) Long.BYTES * event.words().length;
          for (String text : event.texts()) {
            bytes += OBJECT_BYTES + (long) Character.BYTES * text.length();
          }
        }
      }
      return new Recent(batches, bytes);
    }
  }

  /** Holds on to the command that it decoded last, whatever other threads read meanwhile. */
  final class Reader {
    private Map<Entry, LongFunction<List<Batch>>> last = Map.of();

    List<Batch> batchesOf(long epoch) throws IOException {
      List<Batch> batches = new ArrayList<>();
      for (Entry entry : entriesOf(epoch)) {
        if (!last.containsKey(entry)) {
          last = Map.of(entry, decode(entry));
        }
        batches.addAll(Objects.requireNonNull(last.get(entry)).apply(epoch));
      }
      return batches;
    }
  }

  private final long retention;
  private final int segmentBytes;
  private final long mostRecentBytes;
  private final BatchBytes codec;
  private final Commands log;
  private final Runnable onEpochs;
  private final Rows rows;
  private volatile Consumer<List<Batch>> onOwnBatches = _ -> {};
  private final CommitLog commits;
  private final EpochIndex index;
  private final PostIndex posts = new PostIndex();
  private final SequencedMap<Entry, Recent> recent = new LinkedHashMap<>();
  private final Queue<Expected> expected = new ArrayDeque<>();
  private final ReadCommands lastRead;
  private final DelayedEvents delayed = new DelayedEvents();
  private final UnsealedEvents unsealed = new UnsealedEvents();
  private Frontier frontier;
  private volatile KnownFields knownFields = KnownFields.NONE;
  private volatile ChangePromise promise = ChangePromise.NONE;
  private Recovery recovery = Recovery.NONE;
  private long first;
  private long released;
  private long term;
  private long recentBytes;
  private long bytesSinceBatches;
  private byte @Nullable [] checkpoint;
  private boolean isCheckpointFromSnapshot;
  private byte @Nullable [] arriving;
  private int arrivedBytes;

  private Pieces.@Nullable Span lastCommand;

  /** Where a closed journal will be cut, once the store has flushed that far. */
  private Pieces.@Nullable Span closedCut;

  private long releasedAtClosedCut;

  /** A snapshot need not hold this, since an open journal's last batches are never trimmed. */
  private byte @Nullable [] sourcePosition;

  private long sealedBefore;
  private boolean marksRepeats = true;

  JournalMachine(
      long firstEpoch,
      Settings settings,
      BatchBytes codec,
      Snapshot snapshot,
      Commands log,
      Runnable onEpochs,
      Rows rows) {
    this.rows = rows;
    this.retention = settings.journalEpochs();
    this.segmentBytes = settings.segmentBytes();
    this.mostRecentBytes = settings.decodedEventBytes();
    this.lastRead = new ReadCommands(2 * mostRecentBytes);
    this.index = new EpochIndex(settings, log);
    this.codec = codec;
    this.log = log;
    this.onEpochs = onEpochs;
    first = firstEpoch;
    frontier = Frontier.before(firstEpoch);
    CommitId base = CommitId.NONE;
    if (!snapshot.isNone()) {
      ByteReader in = snapshot.state().reader();
      int version = Format.JOURNAL.readHeader(in);
      first = in.readVarint();
      frontier = Frontier.read(in);
      checkpoint = in.readBool() ? in.readBytes() : null;
      isCheckpointFromSnapshot = checkpoint != null;
      if (version >= 4) {
        recovery = Recovery.read(in);
        base = CommitId.read(in);
        delayed.addAll(
            version >= 7
                ? DelayedEvents.readStored(DelayedEvents.marksRepeats(version), in)
                : List.of());
        promise = version >= 14 ? ChangePromise.read(in) : ChangePromise.NONE;
        while (in.hasMore()) {
          knownFields = knownFields.then(KnownFields.Step.read(in));
        }
      }
    }
    commits =
        new CommitLog(base, span -> JournalCommand.changesOf(log.read(span).getFirst().bytes()));
  }

  BatchBytes codec() {
    return codec;
  }

  CommitLog commits() {
    return commits;
  }

  @Override
  public boolean isWhole() {
    return rows.isWhole().getAsBoolean();
  }

  synchronized Frontier frontier() {
    return frontier;
  }

  DelayedEvents delayed() {
    return delayed;
  }

  UnsealedEvents unsealed() {
    return unsealed;
  }

  KnownFields knownFields() {
    return knownFields;
  }

  ChangePromise promise() {
    return promise;
  }

  synchronized Recovery recovery() {
    return recovery;
  }

  /** How many entries its index keeps in the heap. */
  int indexSize() {
    return index.size();
  }

  synchronized long first() {
    return first;
  }

  synchronized long released() {
    return Math.max(first, released);
  }

  synchronized Optional<byte[]> checkpoint() {
    return Optional.ofNullable(checkpoint);
  }

  /**
   * Whether the log has not borne the checkpoint out, so that it may speak of entries since lost.
   */
  synchronized boolean isCheckpointFromSnapshot() {
    return isCheckpointFromSnapshot;
  }

  /** The saved batches that speak of an epoch, in order. */
  List<Batch> batchesOf(long epoch) throws IOException {
    return reader().batchesOf(epoch);
  }

  synchronized Optional<byte[]> sourcePosition() {
    return Optional.ofNullable(sourcePosition);
  }

  synchronized long sealedBefore() {
    return sealedBefore;
  }

  synchronized boolean marksRepeats() {
    return marksRepeats;
  }

  Optional<byte[]> sourcePositionAt(long epoch) throws IOException {
    List<Entry> entries = entriesOf(epoch);
    return entries.isEmpty()
        ? Optional.empty()
        : JournalCommand.sourcePositionOf(bytesOf(entries.getLast()));
  }

  void readPosts(Predicate<SourceJournal.Extent> wanted, Consumer<byte[]> reader)
      throws IOException {
    for (Pieces.Span span : posts.spans(wanted)) {
      for (Pieces.Command command : log.read(span)) {
        JournalCommand.postOf(command.bytes()).ifPresent(reader);
      }
    }
  }

  /** An entry that begins a command, and before which no command speaks of that epoch. */
  long entryBefore(long epoch) throws IOException {
    synchronized (this) {
      if (epoch > frontier.next().epoch() || frontier.next().equals(new Position(epoch, 0))) {
        return lastCommand == null ? 0 : lastCommand.last() + 1;
      }
    }
    List<Entry> entries = entriesOf(Math.max(epoch, first()));
    return entries.isEmpty() ? 0 : entries.getFirst().span().first();
  }

  Reader reader() {
    return new Reader();
  }

  /** Whether a command that speaks of an epoch passes a test. It decodes nothing. */
  boolean anyCommandOf(long epoch, Predicate<byte[]> test) throws IOException {
    for (Entry entry : entriesOf(epoch)) {
      // One of many epochs is decoded once, but would be read for each.
      if (entry.through() - entry.from() > FEW_EPOCHS || test.test(bytesOf(entry))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public List<byte[]> apply(Pieces.Command command) {
    Frontier before = frontier();
    Frontier after = take(command.span(), new ByteReader(command.bytes()));
    if (after.wholeEpochs() != before.wholeEpochs() || after.closed() != before.closed()) {
      onEpochs.run();
    }
    return List.of();
  }

  /** The listener is given the {@linkplain #expect expected} batches as they are committed. */
  void whenOwnBatches(Consumer<List<Batch>> listener) {
    onOwnBatches = listener;
  }

  /** Says what the leader is about to submit, so that its monitor need not decode it. */
  void expect(long leaderTerm, List<Batch> batches) {
    var own = new Expected(leaderTerm, Recent.of(batches));
    synchronized (this) {
      expected.add(own);
    }
  }

  private synchronized Frontier take(Pieces.Span span, ByteReader in) {
    if (span.term() != term) {
      term = span.term();
      arriving = null;
      commits.beginTerm();
      expected.removeIf(own -> own.term() < term);
      recent.clear();
      recentBytes = 0;
      lastRead.clear();
    }
    lastCommand = span;
    bytesSinceBatches += in.remaining();
    int version = Format.JOURNAL.readHeader(in);
    released = Math.max(released, in.readVarint());
    var kind = JournalCommand.Kind.read(in);
    if (kind == JournalCommand.Kind.POST || kind.isSeal()) {
      marksRepeats = DelayedEvents.marksRepeats(version);
    }
    switch (kind) {
      case BATCHES -> takeBatches(span, JournalCommand.Reach.read(in));
      case CHECKPOINT -> takeCheckpointPart(in.readInt(), in.readInt(), in.readBytes());
      case RELEASE -> {}
      case POST -> {
        posts.add(span, JournalCommand.readExtent(in), in.remaining(), frontier.next().epoch());
        in.skip(in.readCount());
        unsealed.addAll(in.hasMore() ? DelayedEvents.readStored(marksRepeats, in) : List.of());
      }
      case SEAL -> takeSeal(span, in);
      case LATE_SEAL -> {
        takeSeal(span, in);
        // Nobody sees the new frontier before this is done.
        while (in.hasMore()) {
          delayed.addAll(codec.readFromJournal(version, in).delayed());
        }
        var _ = unsealed.dropThrough(delayed.lastSaved());
      }
      case FIELDS -> knownFields = knownFields.then(KnownFields.Step.read(in));
      case PROMISE -> promise = promise.then(ChangePromise.read(in));
      case RECOVERY -> recovery = recovery.with(Recovery.read(in));
      case CHANGES -> {
        if (commits.add(CommitPart.read(in), span, frontier.next().epoch())) {
          rows.wake().run();
        }
      }
    }
    return frontier;
  }

  private void takeSeal(Pieces.Span span, ByteReader in) {
    long keepFromStamp = in.readVarint();
    sourcePosition = in.readBytes();
    takeBatches(span, JournalCommand.Reach.read(in));
    sealedBefore = frontier.next().epoch();
    posts.dropBefore(sealedBefore, keepFromStamp);
  }

  private void takeBatches(Pieces.Span span, JournalCommand.Reach reach) {
    var entry =
        new Entry(
            span, frontier.next().epoch(), reach.through(), reach.after(), bytesSinceBatches, 1);
    bytesSinceBatches = 0;
    index.add(entry);
    frontier = entry.after();
    if (!expected.isEmpty() && expected.element().term() == term) {
      while (recentBytes > mostRecentBytes || recent.size() >= MOST_RECENT_COMMANDS) {
        dropOldestRecent();
      }
      Recent own = expected.remove().recent();
      onOwnBatches.accept(own.batches());
      recent.put(entry, own);
      recentBytes += own.bytes();
    }
  }

  /** Events that stay for longer than they are wanted are only copied by the collector. */
  synchronized void dropRecentBefore(long epoch) {
    while (!recent.isEmpty() && recent.firstEntry().getKey().through() < epoch) {
      dropOldestRecent();
    }
  }

  private void dropOldestRecent() {
    recentBytes -= recent.pollFirstEntry().getValue().bytes();
  }

  private void takeCheckpointPart(int total, int offset, byte[] part) {
    if (offset == 0) {
      arriving = new byte[total];
      arrivedBytes = 0;
    }
    // Otherwise its start was purged, and the snapshot or a later entry has one as new.
    if (arriving != null && offset == arrivedBytes) {
      System.arraycopy(part, 0, arriving, offset, part.length);
      arrivedBytes += part.length;
      if (arrivedBytes == total) {
        takeCheckpoint(arriving);
        arriving = null;
      }
    }
  }

  /** One from before the snapshot's own may need epochs that were released only later. */
  private void takeCheckpoint(byte[] whole) {
    if (!isCheckpointFromSnapshot || released >= first || Arrays.equals(whole, checkpoint)) {
      checkpoint = whole;
      isCheckpointFromSnapshot = false;
    }
  }

  @Override
  public synchronized Optional<Cut> dueCut() {
    if (closedCut == null && hasOutgrownItsClose()) {
      closedCut = lastCommand;
    }
    return closedCut == null ? cutOfEpochs() : cutAfterTheClose(closedCut);
  }

  /**
   * A closed node's store goes on making commits, which lie after all its epochs. They can go only
   * with those, whose retention is then counted in the epochs that the cluster has released.
   */
  private boolean hasOutgrownItsClose() {
    return frontier.closed()
        && released - frontier.wholeEpochs() > retention
        && released - releasedAtClosedCut > retention / CUTS_IN_RETENTION
        && bytesSinceBatches > segmentBytes;
  }

  private Optional<Cut> cutAfterTheClose(Pieces.Span last) {
    if (!commits.allowsTrimmingThrough(last) || arriving != null) {
      rows.wake().run();
      return Optional.empty();
    }
    closedCut = null;
    releasedAtClosedCut = released;
    bytesSinceBatches = 0;
    first = frontier.wholeEpochs();
    var _ = index.dropBefore(Long.MAX_VALUE);
    return Optional.of(cutAfter(last, frontier));
  }

  private Optional<Cut> cutOfEpochs() {
    long horizon =
        Math.min(Math.min(released, posts.trimLimit()), frontier.next().epoch() - retention);
    if (horizon - first <= retention / CUTS_IN_RETENTION || arriving != null) {
      return Optional.empty();
    } else if (!commits.allowsTrimmingTo(horizon)) {
      rows.wake().run();
      return Optional.empty();
    }
    Optional<Entry> dropped = index.dropBefore(horizon);
    if (dropped.isEmpty()) {
      return Optional.empty();
    }
    first = horizon;
    return Optional.of(cutAfter(dropped.get().span(), dropped.get().after()));
  }

  private Cut cutAfter(Pieces.Span last, Frontier reached) {
    ByteWriter state = new ByteWriter();
    Format.JOURNAL.writeHeader(state);
    state.writeVarint(first);
    reached.write(state);
    state.writeBool(checkpoint != null);
    checkpoint().ifPresent(state::writeBytes);
    recovery.write(state);
    commits.base().write(state);
    DelayedEvents.write(delayed.savedAfter(-1), state);
    promise.write(state);
    knownFields.steps().forEach(step -> step.write(state));
    TermIndex at = TermIndex.valueOf(last.term(), last.last());
    return new Cut(new Snapshot(at, Catalog.EMPTY, state.toByteArray()), at.getIndex());
  }

  private List<Entry> entriesOf(long epoch) throws IOException {
    return index.commandsOf(epoch, runsOf(epoch));
  }

  private synchronized List<Entry> runsOf(long epoch) throws IOException {
    if (epoch < first) {
      throw new IOException("epoch " + epoch + " is purged; the oldest is " + first);
    }
    return index.runsOf(epoch);
  }

  private byte[] bytesOf(Entry entry) throws IOException {
    return log.read(entry.span()).getFirst().bytes();
  }

  /** Gives a command's batches by epoch. */
  private LongFunction<List<Batch>> decode(Entry entry) throws IOException {
    synchronized (this) {
      Recent own = recent.get(entry);
      StoredBatches known = lastRead.get(entry);
      if (own != null) {
        return epoch -> Batches.of(epoch, own.batches());
      } else if (known != null) {
        return known::of;
      }
    }
    var batches = new StoredBatches(bytesOf(entry), codec);
    synchronized (this) {
      lastRead.add(entry, batches);
    }
    return batches::of;
  }
}
