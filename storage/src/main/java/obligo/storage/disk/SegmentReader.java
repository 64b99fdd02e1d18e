package obligo.storage.disk;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.formats.UnreadableData;
import obligo.model.BadInput;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** Finds how much of a file of the log is intact. Starts, reads and backups all go by this. */
final class SegmentReader {
  private static final int CHECKSUM_BYTES = 4;

  private final ObjIntConsumer<LogEntryProto> onEntry;
  private long next = -1;
  private int intactBytes;

  /** It tells of each intact entry, and of the place where its length is written. */
  SegmentReader(ObjIntConsumer<LogEntryProto> onEntry) {
    this.onEntry = onEntry;
  }

  /** The index after the last intact entry of the last read. */
  long next() {
    return next;
  }

  int intactBytes() {
    return intactBytes;
  }

  /**
   * Returns false if it comes to damage. Ratis's own reader does not tell that from a file that
   * cannot be read.
   *
   * <pre>
   * file = header (length entry checksum)* zeros       the checksum covers the length too
   * </pre>
   */
  boolean read(Path segment, byte[] file) {
    next = Salvage.firstIn(segment);
    intactBytes = Math.min(SegmentedRaftLogFormat.getHeaderLength(), file.length);
    int differs =
        ByteBuffer.wrap(file, 0, intactBytes)
            .mismatch(SegmentedRaftLogFormat.getHeaderBytebuffer());
    if (differs >= 0) {
      return isPaddingFrom(file, differs);
    }
    return readEntries(segment, file, next, intactBytes);
  }

  boolean readEntries(Path segment, byte[] file, long first, int at) {
    next = first;
    intactBytes = at;
    while (next <= Salvage.lastIn(segment) && !isPaddingFrom(file, intactBytes)) {
      var in = new ByteReader(file, intactBytes, file.length - intactBytes);
      int length;
      try {
        length = in.readBelow(Pieces.ENTRY_BYTES);
      } catch (BadInput _) {
        // No entry has such a length, so this is damage, which the caller reports.
        return false;
      }
      if (length + CHECKSUM_BYTES > in.remaining()) {
        return true; // The process stopped in the middle of this write.
      }
      int end = in.position() + length;
      CRC32C checksum = new CRC32C();
      checksum.update(file, intactBytes, end - intactBytes);
      if ((int) checksum.getValue() != ByteBuffer.wrap(file).getInt(end)) {
        return false;
      }
      LogEntryProto entry = parse(segment, ByteBuffer.wrap(file, in.position(), length));
      if (entry.getIndex() != next) {
        return false;
      }
      onEntry.accept(entry, intactBytes);
      intactBytes = end + CHECKSUM_BYTES;
      next++;
    }
    return true;
  }

  static boolean isPaddingFrom(byte[] file, int from) {
    return IntStream.range(from, file.length).allMatch(at -> file[at] == 0);
  }

  private LogEntryProto parse(Path segment, ByteBuffer intact) {
    try {
      return LogEntryProto.parseFrom(intact);
    } catch (InvalidProtocolBufferException e) {
      throw new UnreadableData(
          "entry "
              + next
              + " of "
              + segment.getFileName()
              + " is intact, but cannot be read: "
              + e.getMessage());
    }
  }
}
