package obligo.verdicts.shelf;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import org.jspecify.annotations.Nullable;

/**
 * One file of a shelf, with a <b>mark</b> for each of its instances that has been decided since.
 *
 * <pre>
 * file      = header (block checksum)... directory checksum
 * block     = {@link InstanceList list}
 * directory = list            the first instance of each block, with the block's offset for its index
 * </pre>
 */
final class Volume {
  private static final int BYTES_OF_THE_OBJECTS = 400;

  /** In the heap, with the spare room of its list, and in two copies of a snapshot. */
  private static final int BYTES_A_MARK = 10;

  private final Cabinet cabinet;
  private final ShelfFile file;
  private final ShelfKey first;
  private final int size;
  private final int blockSize;
  private final int directoryAt;

  /** The places of the decided instances, ascending. */
  private final IntArrayList marks = new IntArrayList();

  /** Read when it is first needed. */
  private @Nullable InstanceList directory;

  /** Where the last verdict was looked up, since deadlines come in order. */
  static final class Bookmark {
    private @Nullable ShelfFile file;
    private int block;
    private InstanceList.@Nullable Reader reader;
  }

  /** Writes the instances between two places of a list. */
  Volume(Cabinet cabinet, InstanceList instances, int from, int to) {
    this.cabinet = cabinet;
    first = instances.key(from);
    size = to - from;
    blockSize = cabinet.sizes().block();
    var out = new ByteWriter(3 * size);
    Format.SHELF.writeHeader(out);
    var firsts = new InstanceList();
    for (int at = from; at < to; at += blockSize) {
      firsts.add(instances.epoch(at), instances.entry(at), instances.rule(at), out.size());
      writeChecked(instances, at, Math.min(to, at + blockSize), out);
    }
    directoryAt = out.size();
    writeChecked(firsts, 0, firsts.size(), out);
    file = cabinet.write(out.toByteArray());
  }

  /** Reads what {@link #save} wrote. */
  Volume(Cabinet cabinet, ByteReader in) {
    this.cabinet = cabinet;
    file = ShelfFile.read(in);
    first = ShelfKey.read(in);
    size = in.readInt();
    blockSize = 1 + in.readBelow(Integer.MAX_VALUE);
    directoryAt = in.readBelow(file.bytes());
    for (int left = in.readCount(), from = 0; left > 0; left--) {
      marks.add(from + in.readBelow(size - from));
      from = marks.topInt() + 1;
    }
  }

  void save(ByteWriter out) {
    file.write(out);
    first.write(out);
    out.writeVarint(size);
    out.writeVarint(blockSize - 1);
    out.writeVarint(directoryAt);
    out.writeVarint(marks.size());
    for (int i = 0; i < marks.size(); i++) {
      out.writeVarint(marks.getInt(i) - (i == 0 ? 0 : marks.getInt(i - 1) + 1));
    }
  }

  ShelfFile file() {
    return file;
  }

  /** Its first instance, open or not. */
  ShelfKey first() {
    return first;
  }

  int open() {
    return size - marks.size();
  }

  boolean isWorthRewriting() {
    return (long) marks.size() * cabinet.sizes().openPerMark() > size;
  }

  long heapBytes() {
    return BYTES_OF_THE_OBJECTS
        + (long) BYTES_A_MARK * marks.size()
        + (long) InstanceList.BYTES_AN_INSTANCE * Math.ceilDiv(size, blockSize);
  }

  /** Marks an instance, and gives the index of its event. Gives -1 if it is not open here. */
  int close(ShelfKey key, Bookmark last) {
    int block = blockWith(key);
    InstanceList.Reader reader = last.reader;
    if (reader == null
        || block != last.block
        || !file.equals(last.file)
        || reader.compareKey(key) < 0) {
      reader = readerOf(block);
      last.file = file;
      last.block = block;
      last.reader = reader;
    }
    if (!reader.skipTo(key) || reader.compareKey(key) != 0) {
      return -1;
    }
    int place = block * blockSize + reader.place();
    int mark = searchMarks(place);
    if (mark >= 0) {
      return -1;
    }
    marks.add(-mark - 1, place);
    return reader.index();
  }

  /** Adds its open instances from a key on, until the list has so many. */
  void addOpen(ShelfKey from, int most, InstanceList to) {
    for (int block = blockWith(from); block < directory().size() && to.size() < most; block++) {
      InstanceList.Reader reader = readerOf(block);
      boolean isThere = reader.skipTo(from);
      int found = searchMarks(block * blockSize + reader.place());
      int mark = found < 0 ? -found - 1 : found;
      for (; isThere && to.size() < most; isThere = reader.next()) {
        if (mark < marks.size() && marks.getInt(mark) == block * blockSize + reader.place()) {
          mark++;
        } else {
          reader.addTo(to);
        }
      }
    }
  }

  private int searchMarks(int place) {
    return IntArrays.binarySearch(marks.elements(), 0, marks.size(), place);
  }

  private int blockWith(ShelfKey key) {
    int after = directory().ceiling(key);
    boolean begins = after < directory().size() && key.equals(directory().key(after));
    return begins ? after : Math.max(0, after - 1);
  }

  private InstanceList directory() {
    if (directory == null) {
      directory = new InstanceList().read(readChecked(directoryAt, file.bytes())).trimmed();
    }
    return directory;
  }

  private InstanceList.Reader readerOf(int block) {
    int end = block + 1 < directory().size() ? directory().index(block + 1) : directoryAt;
    return new InstanceList.Reader(readChecked(directory().index(block), end));
  }

  private static void writeChecked(InstanceList instances, int from, int to, ByteWriter out) {
    var part = new ByteWriter(4 * (to - from));
    instances.write(from, to, part);
    byte[] bytes = part.toByteArray();
    byte[] checksum =
        ByteBuffer.allocate(Integer.BYTES).putInt(checksum(bytes, bytes.length)).array();
    out.writeRaw(part);
    out.writeRaw(checksum, 0, checksum.length);
  }

  private ByteReader readChecked(int from, int to) {
    byte[] bytes = cabinet.read(file, from, to - from);
    int length = bytes.length - Integer.BYTES;
    if (ByteBuffer.wrap(bytes).getInt(length) != checksum(bytes, length)) {
      throw new UncheckedIOException(
          new IOException("file " + file.number() + " of the shelf is damaged"));
    }
    return new ByteReader(bytes, 0, length);
  }

  private static int checksum(byte[] bytes, int length) {
    var crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
