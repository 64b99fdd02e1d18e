package obligo.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import obligo.formats.ByteReader;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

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
    var reader = new SegmentReader(this::note);
    if (!reader.read(file, bytes) || reader.next() != first + offsets.length) {
      throw new IOException(file + " is damaged or torn");
    }
  }

  private void note(LogEntryProto entry, int offset) {
    offsets[(int) (entry.getIndex() - first)] = offset;
  }

  private ByteBuffer entryAt(int offset) {
    var in = new ByteReader(bytes, offset, bytes.length - offset);
    int length = in.readBelow(Pieces.ENTRY_BYTES);
    return ByteBuffer.wrap(bytes, in.position(), length);
  }

  LogEntryProto get(long index) throws IOException {
    return LogEntryProto.parseFrom(entryAt(offsets[(int) (index - first)]));
  }

  /** Its bytes up to the end of the last entry that its name says. */
  byte[] withoutWhatFollows() {
    return Arrays.copyOf(bytes, entryAt(offsets[offsets.length - 1]).limit() + Integer.BYTES);
  }

  LogEntryProto last() throws IOException {
    return get(first + offsets.length - 1);
  }
}
