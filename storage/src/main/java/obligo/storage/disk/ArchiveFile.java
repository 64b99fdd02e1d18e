package obligo.storage.disk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;

/**
 * A sealed file of a partition's archive: a chunk of verdicts, or a list of other such files. It
 * never changes, and is the same on every replica.
 *
 * <pre>
 * list = header count (level start end bytes checksum)*
 * </pre>
 *
 * @param level 0 for a chunk, and for a list one more than that of the files in it
 * @param end the number after its last verdict
 */
public record ArchiveFile(int level, Boundary start, long end, long bytes, long checksum) {
  /** Writes a list of files that follow on from each other. It is not synced. */
  static ArchiveFile list(List<ArchiveFile> files, ReplicaFolder disk) throws IOException {
    ByteWriter out = new ByteWriter();
    Format.SNAPSHOT.writeHeader(out);
    writeAll(files, out);
    byte[] content = out.toByteArray();
    ArchiveFile oldest = files.getFirst();
    var list =
        new ArchiveFile(
            oldest.level + 1,
            oldest.start,
            files.getLast().end,
            content.length,
            checksumOf(content));
    Files.write(disk.pathOf(list), content);
    return list;
  }

  static void writeAll(List<ArchiveFile> files, ByteWriter out) {
    out.writeVarint(files.size());
    for (ArchiveFile file : files) {
      out.writeVarint(file.level);
      file.start.write(out);
      out.writeVarint(file.end);
      out.writeVarint(file.bytes);
      out.writeVarint(file.checksum);
    }
  }

  static List<ArchiveFile> readAll(ByteReader in) {
    List<ArchiveFile> files = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      files.add(
          new ArchiveFile(
              in.readInt(), Boundary.read(in), in.readVarint(), in.readVarint(), in.readVarint()));
    }
    return files;
  }

  public boolean isChunk() {
    return level == 0;
  }

  /** The number of its first verdict. */
  public long first() {
    return start.count();
  }

  /**
   * The verdict that names the file: a chunk's first, and a list's last. So a file is needed just
   * as long as that verdict is kept.
   */
  public long namedAfter() {
    return isChunk() ? first() : end - 1;
  }

  /**
   * The files that it lists, as read from a copy of it. A chunk lists none, nor does one that is
   * lost.
   */
  public List<ArchiveFile> filesListedIn(Path copy) throws IOException {
    if (isChunk() || isLostIn(copy)) {
      return List.of();
    }
    byte[] content;
    try (InputStream in = Files.newInputStream(copy)) {
      content = in.readNBytes(Math.toIntExact(bytes + 1));
    }
    if (content.length != bytes || checksumOf(content) != checksum) {
      throw new IOException(copy + " is damaged");
    }
    ByteReader in = new ByteReader(content);
    Format.SNAPSHOT.readHeader(in);
    return readAll(in);
  }

  /** A quick test, which goes by a chunk's length alone. */
  public boolean seemsWholeIn(Path copy) {
    return isChunk() ? copy.toFile().length() == bytes || isLostIn(copy) : isIntactIn(copy);
  }

  /** Whether the copy is its {@link LossNote}, which counts as intact. */
  boolean isLostIn(Path copy) {
    return LossNote.epochIn(copy, this).isPresent();
  }

  public boolean isIntactIn(Path copy) {
    if (isLostIn(copy)) {
      return true;
    }
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(copy), crc)) {
      return in.transferTo(OutputStream.nullOutputStream()) == bytes && crc.getValue() == checksum;
    } catch (IOException e) {
      // A file that is missing, or lies on a bad sector, is fetched like a damaged one.
      return false;
    }
  }

  static long checksumOf(byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update(content);
    return crc.getValue();
  }
}
