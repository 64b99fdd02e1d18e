package obligo.storage.disk;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import obligo.formats.ByteWriter;
import obligo.formats.CursorRefused;
import obligo.formats.Format;
import obligo.formats.LogPosition;
import obligo.formats.VerdictBlock;
import obligo.storage.LogRange;
import obligo.storage.StoredBlock;
import obligo.storage.VerdictProbe;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition's verdicts: sealed chunks, and one that grows. That one is never synced, since the
 * log can rebuild it, and readers who follow the stream find it in the page cache.
 *
 * <pre>
 * chunk = header (length count history checksum block)*     4 bytes each; the checksum covers the first number too
 * </pre>
 */
public final class Archive implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Archive.class);
  private static final int HEADER_BYTES = 4 * Integer.BYTES;
  private static final int LONGEST_HOLE = 1 << 29;
  private static final int SCAN_BYTES = 256 << 10;
  private static final int CACHED_INDEXES = 4;
  private static final byte[] FILE_HEADER = fileHeader();

  /** Who mends what cannot be read. */
  public interface Repairs {
    /** Checks the sealed files that lead to a verdict, and if need be gets another replica's. */
    void refetch(long verdict);

    /** Starts again from the snapshot, which writes the growing chunk anew. */
    void rebuild(IOException cause);
  }

  /** Each block's first number and offset, and then those of the block that would follow. */
  private record Index(LongArrayList numbers, LongArrayList offsets) {
    Index(long first) {
      this(LongArrayList.of(first), LongArrayList.of((long) FILE_HEADER.length));
    }

    long first() {
      return numbers.getLong(0);
    }

    long end() {
      return numbers.getLong(numbers.size() - 1);
    }

    long bytes() {
      return offsets.getLong(offsets.size() - 1);
    }

    boolean isEmpty() {
      return numbers.size() == 1;
    }

    void add(int count, int length) {
      numbers.add(end() + count);
      offsets.add(bytes() + HEADER_BYTES + length);
    }

    Run runFrom(long number, int maxBytes) {
      int found = Arrays.binarySearch(numbers.elements(), 0, numbers.size(), number);
      int from = found >= 0 ? found : -found - 2;
      int to = from + 1;
      while (to + 1 < offsets.size() && offsets.getLong(to) - offsets.getLong(from) < maxBytes) {
        to++;
      }
      long offset = offsets.getLong(from);
      return new Run(first(), numbers.getLong(from), offset, (int) (offsets.getLong(to) - offset));
    }
  }

  /** Whole blocks that lie together in one chunk. */
  private record Run(long chunk, long first, long offset, int bytes) {}

  /** The blocks of this replica's damaged copy of a chunk that was given up, if they are known. */
  private record Remains(ArchiveFile chunk, Optional<Index> index) {}

  private final ReplicaFolder disk;
  private final Repairs repairs;
  private final int filesInList;
  private final SequencedMap<ArchiveFile, Index> indexes = new LinkedHashMap<>();
  private final CRC32C checksum = new CRC32C();
  private final ArchiveIndex summaries;
  private volatile Optional<Remains> lastRemains = Optional.empty();
  private Catalog sealed;
  private Index growing;
  private LogPosition last;
  private OutputStream out;

  /** All replicas must put as many files in each of the catalog's lists. */
  public Archive(ReplicaFolder disk, Catalog sealed, int filesInList, Repairs repairs)
      throws IOException {
    this.disk = disk;
    this.repairs = repairs;
    this.filesInList = filesInList;
    this.sealed = sealed;
    this.growing = new Index(sealed.end().count());
    this.last = sealed.end().position();
    this.out = new FileOutputStream(disk.chunkFile(growing.first()).toFile());
    summaries = new ArchiveIndex(disk, from -> blocksFrom(from, SCAN_BYTES));
    summaries.follow(sealed);
  }

  private static byte[] fileHeader() {
    ByteWriter header = new ByteWriter();
    Format.VERDICT_LOG.writeHeader(header);
    return header.toByteArray();
  }

  public synchronized long first() {
    return catalog().first().count();
  }

  public synchronized long end() {
    return growing.end();
  }

  /** Whether the verdicts that this replica has archived so far pass through that position. */
  public boolean contains(LogPosition position) throws IOException {
    long count = position.count();
    return count == 0
        || (count >= first()
            && count <= end()
            && (positionAt(count).equals(position)
                || (count < end() && positionAt(count + 1).history() == position.history())));
  }

  /** As {@link LogPartition#beforeEnd}. */
  public LogPosition beforeEnd(long verdicts) {
    long count = Math.max(first(), end() - verdicts);
    try {
      return positionAt(count);
    } catch (IOException | CursorRefused _) {
      // The chunk is being mended, or has just been dropped. A little earlier or later will do.
      return catalog().boundaryBefore(count, disk);
    }
  }

  private LogPosition positionAt(long count) throws IOException {
    synchronized (this) {
      if (count == last.count()) {
        return last;
      }
    }
    LogPosition start = catalog().boundaryBefore(count, disk);
    return start.count() == count
        ? start
        : new LogPosition(count, read(count - 1, 0).getFirst().history());
  }

  /** The supervisor drops verdicts too, when it needs their room. */
  private synchronized Catalog catalog() {
    sealed = sealed.notBefore(disk.snapshot().catalog().first());
    return sealed;
  }

  public synchronized long unsealedBytes() {
    return growing.bytes();
  }

  /**
   * Only the thread that applies commands may call this, and {@link #seal}.
   *
   * @param leader the random id of the leader that logged it
   */
  public void append(VerdictBlock block, int leader) throws IOException {
    byte[] bytes = block.bytes();
    int history = historyAfter(last, leader, bytes);
    byte[] frame =
        ByteBuffer.allocate(HEADER_BYTES + bytes.length)
            .putInt(bytes.length)
            .putInt(block.count())
            .putInt(history)
            .putInt(checksumOf(new StoredBlock(end(), block.count(), history, bytes)))
            .put(bytes)
            .array();
    if (growing.isEmpty()) {
      out.write(FILE_HEADER);
      checksum.update(FILE_HEADER);
    }
    out.write(frame);
    checksum.update(frame);
    synchronized (this) {
      growing.add(block.count(), bytes.length);
      last = new LogPosition(end(), history);
    }
  }

  /** Seals the growing chunk, forgets those that are not needed to keep so much, gives the rest. */
  public Catalog seal(long keepBytes) throws IOException {
    return seal(keepBytes, Instant.MIN);
  }

  /** The same, and it forgets those too that have had no verdict after a time. */
  public synchronized Catalog seal(long keepBytes, Instant keepAfter) throws IOException {
    if (!growing.isEmpty()) {
      out.close();
      var chunk =
          new ArchiveFile(0, sealed.end(), growing.end(), growing.bytes(), checksum.getValue());
      sealed = sealed.with(chunk, last, filesInList, disk);
      remember(chunk, growing);
      checksum.reset();
      growing = new Index(chunk.end());
      out = new FileOutputStream(disk.chunkFile(chunk.end()).toFile());
    }
    sealed = catalog().retaining(keepBytes, keepAfter, disk, repairs);
    summaries.follow(sealed);
    return sealed;
  }

  /** As {@link LogPartition#nextRange}. */
  public LogRange nextRange(VerdictProbe probe, long from, long limit) throws IOException {
    Catalog catalog = catalog();
    if (from < catalog.first().count()) {
      throw CursorRefused.olderThan(catalog.first().count());
    }
    return search(catalog, probe)
        .next(from, limit)
        .map(Archive::rangeOf)
        .orElseGet(() -> new LogRange(catalog.end().position(), end()));
  }

  /** As {@link LogPartition#previousRange}. */
  public Optional<LogRange> previousRange(VerdictProbe probe, long before) throws IOException {
    Catalog catalog = catalog();
    return before > catalog.end().count()
        ? Optional.of(new LogRange(catalog.end().position(), before))
        : search(catalog, probe).previous(before).map(Archive::rangeOf);
  }

  private ArchiveSearch search(Catalog catalog, VerdictProbe probe) {
    return new ArchiveSearch(catalog, disk, repairs, summaries, probe);
  }

  private static LogRange rangeOf(ArchiveFile chunk) {
    return new LogRange(chunk.start().position(), chunk.end());
  }

  /** As {@link LogPartition#read}. */
  public List<StoredBlock> read(long from, int maxBytes) throws IOException {
    if (from >= end()) {
      return List.of();
    }
    boolean isSealed = catalog().keeps(from);
    try {
      return blocksFrom(from, maxBytes);
    } catch (IOException e) {
      if (isSealed) {
        repairs.refetch(from);
      } else {
        repairs.rebuild(e);
      }
      throw e;
    }
  }

  private List<StoredBlock> blocksFrom(long number, int maxBytes) throws IOException {
    Catalog catalog;
    Run unsealed;
    synchronized (this) {
      if (number < first()) {
        throw CursorRefused.olderThan(first());
      }
      unsealed = number >= growing.first() ? growing.runFrom(number, maxBytes) : null;
      catalog = catalog();
    }
    if (unsealed != null) {
      return read(unsealed);
    }
    ArchiveFile chunk = catalog.chunkWith(number, disk);
    return disk.isLost(chunk)
        ? remainsFrom(number, maxBytes, chunk, catalog.positionAfter(chunk, disk))
        : read(indexOf(chunk).runFrom(number, maxBytes));
  }

  /** The sound blocks of a file that was given up, with a hole for each of the others. */
  private List<StoredBlock> remainsFrom(
      long number, int maxBytes, ArchiveFile file, LogPosition end) {
    Path copy = disk.remainsOf(disk.pathOf(file));
    try {
      Optional<Index> index = indexOfRemains(file, copy, end);
      if (index.isPresent()) {
        return read(index.get().runFrom(number, maxBytes), copy, /* leavesOutDamage= */ true);
      }
    } catch (IOException e) {
      LOG.debug("Nothing more can be read of {}", copy, e);
    }
    return List.of(hole(number, end));
  }

  /**
   * A block's own checksum fits just as well in a history that a restore has undone. But a chunk is
   * written from start to end in one history, so a copy that ends where this one's does is its own.
   */
  private Optional<Index> indexOfRemains(ArchiveFile file, Path copy, LogPosition end)
      throws IOException {
    Optional<Remains> known = lastRemains.filter(it -> it.chunk().equals(file));
    if (known.isPresent()) {
      return known.get().index();
    }
    Index index = new Index(file.first());
    boolean isOurs =
        file.isChunk()
            && scan(copy, file.start(), index::add).position().equals(end)
            && index.bytes() == file.bytes();
    var found = new Remains(file, Optional.of(index).filter(_ -> isOurs));
    lastRemains = Optional.of(found);
    return found.index();
  }

  /** A block that leaves out all its verdicts, so that those after it keep their numbers. */
  private static StoredBlock hole(long first, LogPosition end) {
    int span = (int) Math.min(end.count() - first, LONGEST_HOLE);
    return new StoredBlock(first, span, end.history(), VerdictBlock.leavingOut(span).bytes());
  }

  private List<StoredBlock> read(Run run) throws IOException {
    return read(run, disk.chunkFile(run.chunk()), /* leavesOutDamage= */ false);
  }

  private static List<StoredBlock> read(Run run, Path chunk, boolean leavesOutDamage)
      throws IOException {
    ByteBuffer frames = ByteBuffer.allocate(run.bytes());
    try (RandomAccessFile file = new RandomAccessFile(chunk.toFile(), "r")) {
      file.seek(run.offset());
      file.readFully(frames.array());
    }
    List<StoredBlock> blocks = new ArrayList<>();
    for (long number = run.first(); frames.hasRemaining(); number = blocks.getLast().end()) {
      int length = frames.remaining() < HEADER_BYTES ? -1 : frames.getInt();
      check(length >= 0 && length <= frames.remaining() - 3 * Integer.BYTES, chunk);
      StoredBlock block =
          new StoredBlock(number, frames.getInt(), frames.getInt(), new byte[length]);
      int expected = frames.getInt();
      frames.get(block.bytes());
      if (checksumOf(block) == expected) {
        blocks.add(block);
      } else {
        check(leavesOutDamage && block.count() > 0 && block.history() >= 0, chunk);
        blocks.add(hole(number, new LogPosition(block.end(), block.history())));
      }
    }
    return blocks;
  }

  private Index indexOf(ArchiveFile chunk) throws IOException {
    synchronized (this) {
      Index known = indexes.get(chunk);
      if (known != null) {
        return known;
      }
    }
    Index index = new Index(chunk.first());
    Path file = disk.chunkFile(chunk.first());
    var _ = scan(file, chunk.start(), index::add);
    check(index.end() == chunk.end() && index.bytes() == chunk.bytes(), file);
    remember(chunk, index);
    return index;
  }

  /** Tells of the count and length of each block in a sealed chunk, and gives its end. */
  static Boundary scan(Path file, Boundary start, BiConsumer<Integer, Integer> onBlock)
      throws IOException {
    long bytes = Files.size(file);
    long end = start.count();
    int history = 0;
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      // The snapshot that names the chunk is of this version, so any other header is damage.
      check(Arrays.equals(in.readNBytes(FILE_HEADER.length), FILE_HEADER), file);
      for (long left = bytes - FILE_HEADER.length; left > 0; ) {
        int length = in.readInt();
        int count = in.readInt();
        check(length >= 0, file);
        history = in.readInt();
        in.skipNBytes(Integer.BYTES + (long) length);
        onBlock.accept(count, length);
        end += count;
        left -= HEADER_BYTES + (long) length;
      }
    }
    check(end > start.count() && history >= 0, file);
    return new Boundary(new LogPosition(end, history), start.offset() + bytes);
  }

  private synchronized void remember(ArchiveFile chunk, Index index) {
    indexes.putLast(chunk, index);
    if (indexes.size() > CACHED_INDEXES) {
      indexes.pollFirstEntry();
    }
  }

  private static void check(boolean intact, Path chunk) throws IOException {
    if (!intact) {
      throw new IOException(chunk + " is damaged");
    }
  }

  private static int historyAfter(LogPosition before, int leader, byte[] block) {
    CRC32C crc = new CRC32C();
    crc.update(block);
    long origin = HashCommon.murmurHash3((long) before.history() << Integer.SIZE | leader);
    return (int) HashCommon.murmurHash3(origin + crc.getValue()) >>> 1;
  }

  private static int checksumOf(StoredBlock block) {
    CRC32C crc = new CRC32C();
    crc.update(
        ByteBuffer.allocate(16)
            .putLong(block.first())
            .putInt(block.count())
            .putInt(block.history())
            .flip());
    crc.update(block.bytes());
    return (int) crc.getValue();
  }

  @Override
  public void close() throws IOException {
    summaries.close();
    out.close();
  }
}
