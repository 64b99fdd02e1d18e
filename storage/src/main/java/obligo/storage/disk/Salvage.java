package obligo.storage.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.formats.DurableFiles;
import obligo.formats.UnreadableData;
import obligo.model.BadInput;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * Before Ratis starts, cuts its log back to the entries that follow on from the snapshot and match
 * their checksums. Dropping the whole log would not do: one power cut can tear all three at once.
 */
final class Salvage {
  private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final int CHECKSUM_BYTES = 4;

  private final Path directory;
  private final TermIndex snapshot;
  private final Disk.Damaged damaged;
  private long next;
  private long term;
  private int intactBytes;

  Salvage(Path directory, TermIndex snapshot, Disk.Damaged damaged) {
    this.directory = directory;
    this.snapshot = snapshot;
    this.damaged = damaged;
    this.term = snapshot.getTerm();
  }

  /** The log's files, oldest first. */
  static List<Path> segments(Path directory) throws IOException {
    return Disk.list(directory).stream()
        .filter(file -> SEGMENT.matcher(file.getFileName().toString()).matches())
        .sorted(Comparator.comparingLong(Salvage::firstIn))
        .toList();
  }

  void run() throws IOException {
    boolean intact = true;
    next = -1;
    for (Path segment : segments(directory)) {
      if (lastIn(segment) <= snapshot.getIndex() || Files.size(segment) == 0) {
        Files.delete(segment);
      } else if (intact && followsOn(firstIn(segment))) {
        intact = keepIntactPart(segment);
      } else {
        intact = false;
        damaged.setAside(segment);
      }
    }
    // The members never change, and this file has no checksum.
    Files.deleteIfExists(directory.resolve("raft-meta.conf"));
    mendTerm(directory.resolve("raft-meta"));
  }

  private boolean followsOn(long first) {
    return next < 0 ? first <= snapshot.getIndex() + 1 : first == next;
  }

  /** Returns whether another segment may follow this one. */
  private boolean keepIntactPart(Path segment) throws IOException {
    long first = firstIn(segment);
    boolean readable = read(segment);
    boolean whole = readable && next - 1 == lastIn(segment);
    if (!readable || (!whole && lastIn(segment) != Long.MAX_VALUE)) {
      damaged.keepCopyOf(segment);
    }
    if (next == first || next <= snapshot.getIndex()) {
      Files.delete(segment);
      return false;
    }
    if (!whole) {
      try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        file.truncate(intactBytes);
      }
    }
    // A process that was killed may have written entries that it never synced.
    DurableFiles.sync(segment);
    if (!whole) {
      Files.move(segment, segment.resolveSibling("log_inprogress_" + first));
    }
    return whole;
  }

  /**
   * Returns false if it comes to damage. A file that cannot be read is not known to be damaged, so
   * that throws. Ratis's own reader throws the same exceptions for both.
   *
   * <pre>
   * file = header (length entry checksum)* zeros       the checksum covers the length too
   * </pre>
   */
  private boolean read(Path segment) throws IOException {
    byte[] file = Files.readAllBytes(segment);
    next = firstIn(segment);
    intactBytes = Math.min(SegmentedRaftLogFormat.getHeaderLength(), file.length);
    int differs =
        ByteBuffer.wrap(file, 0, intactBytes)
            .mismatch(SegmentedRaftLogFormat.getHeaderBytebuffer());
    if (differs >= 0) {
      return isPaddingFrom(file, differs);
    }
    while (next <= lastIn(segment) && !isPaddingFrom(file, intactBytes)) {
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
      term = Math.max(term, entry.getTerm());
      intactBytes = end + CHECKSUM_BYTES;
      next++;
    }
    return true;
  }

  private static boolean isPaddingFrom(byte[] file, int from) {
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

  /** A lost vote does no harm, since the gate allows none in a term that has seen one. */
  private void mendTerm(Path file) throws IOException {
    Properties saved = new Properties();
    try (InputStream in = Files.newInputStream(file)) {
      saved.load(in);
      if (saved.containsKey("votedFor") && Long.parseLong(saved.getProperty("term")) >= term) {
        return;
      }
    } catch (NoSuchFileException | IllegalArgumentException e) {
      // It is missing or garbled, and is written anew below.
    }
    DurableFiles.replace(file, "term=" + term + "\nvotedFor=\n");
  }

  private static long firstIn(Path segment) {
    return Long.parseLong(name(segment).group(1));
  }

  /** The largest long, for the segment that is still being written. */
  private static long lastIn(Path segment) {
    String last = name(segment).group(2);
    return last == null ? Long.MAX_VALUE : Long.parseLong(last);
  }

  private static Matcher name(Path segment) {
    Matcher name = SEGMENT.matcher(segment.getFileName().toString());
    if (!name.matches()) {
      throw new IllegalArgumentException(segment + " is no segment");
    }
    return name;
  }
}
