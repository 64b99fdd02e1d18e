package obligo.storage.disk;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import obligo.formats.VerdictBlock;
import obligo.model.BadInput;
import obligo.storage.StoredBlock;

/**
 * A partition's verdicts: sealed chunks, and one that grows. That one is never synced, since the
 * log can rebuild it, and readers who follow the stream find it in the page cache.
 *
 * <pre>
 * chunk = (length count checksum block)*     4 bytes each; the checksum covers the first number too
 * </pre>
 */
public final class Archive implements AutoCloseable {
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int CACHED_INDEXES = 4;

  /** Who mends what cannot be read. */
  public interface Repairs {
    /** Checks a sealed chunk, and if need be gets another replica's copy. */
    void refetch(Chunk chunk);

    /** Starts again from the snapshot, which writes the growing chunk anew. */
    void rebuild(IOException cause);
  }

  /** Each block's first number and offset, and then those of the block that would follow. */
  private record Index(LongArrayList numbers, LongArrayList offsets) {
    Index(long first) {
      this(LongArrayList.of(first), LongArrayList.of(0L));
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

  private final Disk disk;
  private final Repairs repairs;
  private final TreeMap<Long, Chunk> sealed = new TreeMap<>();
  private final SequencedMap<Chunk, Index> indexes = new LinkedHashMap<>();
  private final CRC32C checksum = new CRC32C();
  private Index growing;
  private OutputStream out;

  public Archive(Disk disk, List<Chunk> chunks, Repairs repairs) throws IOException {
    this.disk = disk;
    this.repairs = repairs;
    chunks.forEach(chunk -> sealed.put(chunk.first(), chunk));
    this.growing = new Index(chunks.isEmpty() ? 0 : chunks.getLast().end());
    this.out = new FileOutputStream(disk.chunkFile(growing.first()).toFile());
  }

  public synchronized long first() {
    return sealed.isEmpty() ? growing.first() : sealed.firstKey();
  }

  public synchronized long end() {
    return growing.end();
  }

  public synchronized long unsealedBytes() {
    return growing.bytes();
  }

  /** Only the thread that applies commands may call this, and {@link #seal}. */
  public void append(VerdictBlock block) throws IOException {
    byte[] bytes = block.bytes();
    byte[] frame =
        ByteBuffer.allocate(HEADER_BYTES + bytes.length)
            .putInt(bytes.length)
            .putInt(block.count())
            .putInt(checksumOf(new StoredBlock(end(), block.count(), bytes)))
            .put(bytes)
            .array();
    out.write(frame);
    checksum.update(frame);
    synchronized (this) {
      growing.add(block.count(), bytes.length);
    }
  }

  /** Seals the growing chunk, forgets those that are not needed to keep so much, gives the rest. */
  public synchronized List<Chunk> seal(long keepBytes) throws IOException {
    if (growing.bytes() > 0) {
      out.close();
      Chunk chunk = new Chunk(growing.first(), growing.end(), growing.bytes(), checksum.getValue());
      sealed.put(chunk.first(), chunk);
      remember(chunk, growing);
      checksum.reset();
      growing = new Index(chunk.end());
      out = new FileOutputStream(disk.chunkFile(chunk.end()).toFile());
    }
    long bytes = sealed.values().stream().mapToLong(Chunk::bytes).sum();
    while (sealed.size() > 1 && bytes - sealed.firstEntry().getValue().bytes() >= keepBytes) {
      bytes -= sealed.pollFirstEntry().getValue().bytes();
    }
    return List.copyOf(sealed.values());
  }

  /** As {@link LogPartition#read}. */
  public List<StoredBlock> read(long from, int maxBytes) throws IOException {
    if (from >= end()) {
      return List.of();
    }
    Optional<Chunk> chunk = sealedChunkWith(from);
    try {
      return read(runFrom(from, maxBytes));
    } catch (IOException e) {
      chunk.ifPresentOrElse(repairs::refetch, () -> repairs.rebuild(e));
      throw e;
    }
  }

  private synchronized Optional<Chunk> sealedChunkWith(long number) {
    if (number < first()) {
      throw new BadInput("verdict " + number + " is no longer kept; the oldest is " + first());
    }
    return number < growing.first()
        ? Optional.of(sealed.floorEntry(number).getValue())
        : Optional.empty();
  }

  private Run runFrom(long number, int maxBytes) throws IOException {
    Optional<Chunk> chunk;
    synchronized (this) {
      chunk = sealedChunkWith(number);
      if (chunk.isEmpty()) {
        return growing.runFrom(number, maxBytes);
      }
    }
    return indexOf(chunk.get()).runFrom(number, maxBytes);
  }

  private List<StoredBlock> read(Run run) throws IOException {
    ByteBuffer frames = ByteBuffer.allocate(run.bytes());
    try (RandomAccessFile file = new RandomAccessFile(disk.chunkFile(run.chunk()).toFile(), "r")) {
      file.seek(run.offset());
      file.readFully(frames.array());
    }
    List<StoredBlock> blocks = new ArrayList<>();
    for (long number = run.first(); frames.hasRemaining(); number = blocks.getLast().end()) {
      int length = frames.remaining() < HEADER_BYTES ? -1 : frames.getInt();
      check(length >= 0 && length <= frames.remaining() - 2 * Integer.BYTES, run.chunk());
      StoredBlock block = new StoredBlock(number, frames.getInt(), new byte[length]);
      int expected = frames.getInt();
      frames.get(block.bytes());
      check(checksumOf(block) == expected, run.chunk());
      blocks.add(block);
    }
    return blocks;
  }

  private Index indexOf(Chunk chunk) throws IOException {
    synchronized (this) {
      Index known = indexes.get(chunk);
      if (known != null) {
        return known;
      }
    }
    Index index = new Index(chunk.first());
    try (DataInputStream in =
        new DataInputStream(
            new BufferedInputStream(Files.newInputStream(disk.chunkFile(chunk.first()))))) {
      while (index.bytes() < chunk.bytes()) {
        int length = in.readInt();
        check(length >= 0, chunk.first());
        index.add(in.readInt(), length);
        in.skipNBytes(Integer.BYTES + (long) length);
      }
    }
    check(index.end() == chunk.end() && index.bytes() == chunk.bytes(), chunk.first());
    remember(chunk, index);
    return index;
  }

  private synchronized void remember(Chunk chunk, Index index) {
    indexes.putLast(chunk, index);
    if (indexes.size() > CACHED_INDEXES) {
      indexes.pollFirstEntry();
    }
  }

  private void check(boolean intact, long chunk) throws IOException {
    if (!intact) {
      throw new IOException(disk.chunkFile(chunk) + " is damaged");
    }
  }

  private static int checksumOf(StoredBlock block) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(12).putLong(block.first()).putInt(block.count()).flip());
    crc.update(block.bytes());
    return (int) crc.getValue();
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
