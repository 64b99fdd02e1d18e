package obligo.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.model.BadInput;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;

/** A closed file of the log, read whole, whose every entry has matched its checksum. */
final class SealedFile {
  private final byte[] bytes;
  private final long first;

  /** Where each entry's length is written. */
  private final int[] offsets;

  /** Throws if the file does not hold the entries that its name says. */
  SealedFile(Path file) throws IOException {
    bytes = Files.readAllBytes(file);
    first = Salvage.firstIn(file);
    offsets = new int[Math.toIntExact(Salvage.lastIn(file) - first + 1)];
    int at = SegmentedRaftLogFormat.getHeaderLength();
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = at;
      at = endOfEntry(file, at);
    }
  }

  private int endOfEntry(Path file, int start) throws IOException {
    try {
      ByteBuffer entry = entryAt(start);
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, start, entry.limit() - start);
      if ((int) checksum.getValue() == ByteBuffer.wrap(bytes).getInt(entry.limit())) {
        return entry.limit() + Integer.BYTES;
      }
    } catch (BadInput | IndexOutOfBoundsException e) {
      throw new IOException(file + " is damaged or torn", e);
    }
    throw new IOException(file + " is damaged");
  }

  private ByteBuffer entryAt(int offset) {
    var in = new ByteReader(bytes, offset, bytes.length - offset);
    int length = in.readBelow(Pieces.ENTRY_BYTES);
    return ByteBuffer.wrap(bytes, in.position(), length);
  }

  LogEntryProto get(long index) throws IOException {
    LogEntryProto entry = LogEntryProto.parseFrom(entryAt(offsets[(int) (index - first)]));
    if (entry.getIndex() != index) {
      throw new IOException("entry " + entry.getIndex() + " lies in the place of entry " + index);
    }
    return entry;
  }

  /** Its bytes up to the end of the last entry that its name says. */
  byte[] withoutWhatFollows() {
    return Arrays.copyOf(bytes, entryAt(offsets[offsets.length - 1]).limit() + Integer.BYTES);
  }

  LogEntryProto last() throws IOException {
    return get(first + offsets.length - 1);
  }
}
