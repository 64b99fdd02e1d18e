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
import obligo.model.BadInput;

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
    byte[] content = encodeList(files);
    ArchiveFile list = ofList(content);
    Files.write(disk.pathOf(list), content);
    return list;
  }

  static byte[] encodeList(List<ArchiveFile> files) {
    ByteWriter out = new ByteWriter();
    Format.SNAPSHOT.writeHeader(out);
    writeAll(files, out);
    return out.toByteArray();
  }

  private static List<ArchiveFile> decodeList(byte[] content) {
    ByteReader in = new ByteReader(content);
    Format.SNAPSHOT.readHeader(in);
    return readAll(in);
  }

  /** Describes the list that has this content. */
  static ArchiveFile ofList(byte[] content) {
    List<ArchiveFile> files = decodeList(content);
    ArchiveFile oldest =
        files.stream().findFirst().orElseThrow(() -> new BadInput("an empty list"));
    return new ArchiveFile(
        oldest.level + 1, oldest.start, files.getLast().end, content.length, checksumOf(content));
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
    if (!isContent(content)) {
      throw new IOException(copy + " is damaged");
    }
    return decodeList(content);
  }

  boolean isContent(byte[] content) {
    return content.length == bytes && checksumOf(content) == checksum;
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
    try {
      return Files.size(copy) == bytes && checksumOf(copy) == checksum;
    } catch (IOException e) {
      // A file that is missing, or lies on a bad sector, is fetched like a damaged one.
      return false;
    }
  }

  static long checksumOf(Path file) throws IOException {
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(file), crc)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return crc.getValue();
  }

  static long checksumOf(byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update(content);
    return crc.getValue();
  }
}
