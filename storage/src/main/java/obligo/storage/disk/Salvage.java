package obligo.storage.disk;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.ByteReader;
import obligo.formats.DurableFiles;
import obligo.formats.UnreadableData;
import obligo.model.BadInput;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;

/**
 * Before Ratis starts, cuts its log back to the entries that follow on from the snapshot and match
 * their checksums. Dropping the whole log would not do: one power cut can tear all three at once.
 * The {@linkplain SealedLog sealed files} count as the start of the log.
 */
final class Salvage {
  private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;
  private static final int INDEX_TAG = LogEntryProto.INDEX_FIELD_NUMBER << 3;

  private final Path directory;
  private final Path sealed;
  private final TermIndex snapshot;
  private final ReplicaFolder.Damaged damaged;
  private final FileSyncs syncs;
  private long next;
  private long term;
  private final LeaderChain leaders;
  private final SegmentReader reader = new SegmentReader((entry, _) -> note(entry));

  Salvage(
      Path directory,
      Path sealed,
      Snapshot snapshot,
      ReplicaFolder.Damaged damaged,
      FileSyncs syncs) {
    this.directory = directory;
    this.sealed = sealed;
    this.snapshot = snapshot.last();
    this.leaders = new LeaderChain(snapshot);
    this.damaged = damaged;
    this.syncs = syncs;
    this.term = snapshot.last().getTerm();
  }

  /** The log's files, oldest first. */
  static List<Path> segments(Path directory) throws IOException {
    return segmentsAmong(ReplicaFolder.list(directory));
  }

  static List<Path> segmentsAmong(List<Path> files) {
    return files.stream()
        .filter(file -> SEGMENT.matcher(file.getFileName().toString()).matches())
        .sorted(Comparator.comparingLong(Salvage::firstIn))
        .toList();
  }

  /** Returns the term that is saved. */
  long run() throws IOException {
    boolean intact = true;
    next = -1;
    List<Path> replaced = new ArrayList<>();
    for (Path segment : wholeLog()) {
      if (lastIn(segment) <= snapshot.getIndex()) {
        replaced.add(segment);
      } else if (Files.size(segment) == 0) {
        Files.delete(segment);
      } else if (intact && followsOn(firstIn(segment))) {
        intact = keepIntactPart(segment);
      } else {
        intact = false;
        damaged.setAside(segment);
      }
    }
    // Only now is it known that the snapshot is of this history.
    for (Path segment : replaced) {
      Files.delete(segment);
    }
    unsealWhatFollowsRatis();
    // The members never change, and this file has no checksum.
    Files.deleteIfExists(directory.resolve("raft-meta.conf"));
    return mendTerm(directory.resolve("raft-meta"));
  }

  /** A file is in both places if the process stopped after sealing it, before Ratis's purge. */
  private List<Path> wholeLog() throws IOException {
    List<Path> files = new ArrayList<>(segments(sealed));
    for (Path segment : segments(directory)) {
      if (DurableFiles.exists(sealed.resolve(segment.getFileName())) || isOpenAndEmpty(segment)) {
        Files.delete(segment);
        DurableFiles.sync(directory);
      } else {
        files.add(segment);
      }
    }
    files.sort(Comparator.comparingLong(Salvage::firstIn));
    refuseIfMixed(files);
    return files;
  }

  /** Ratis begins such a file even after it has failed to cut the one before. */
  private static boolean isOpenAndEmpty(Path segment) throws IOException {
    return lastIn(segment) == Long.MAX_VALUE
        && SegmentReader.isPaddingFrom(
            FailedRead.orBytesOf(segment), SegmentedRaftLogFormat.getHeaderLength());
  }

  /**
   * A file is renamed when it is closed, and the next begins only then. So no crash leaves two that
   * begin alike, or an open one before another.
   */
  private static void refuseIfMixed(List<Path> files) {
    for (int i = 1; i < files.size(); i++) {
      Path before = files.get(i - 1);
      if (firstIn(before) == firstIn(files.get(i)) || lastIn(before) == Long.MAX_VALUE) {
        throw mixed(before.getFileName() + " and " + files.get(i).getFileName());
      }
    }
  }

  private void note(LogEntryProto entry) {
    term = Math.max(term, entry.getTerm());
    leaders.add(entry);
  }

  static UnreadableData mixed(String parts) {
    return new UnreadableData(
        parts
            + " are of different times, so one copy of this folder was laid over another."
            + " Empty the process's data folder, and put back one whole copy");
  }

  /** A power cut while several files are being sealed may leave any of them unsealed. */
  private void unsealWhatFollowsRatis() throws IOException {
    List<Path> unsealed = segments(directory);
    for (Path segment : segments(sealed)) {
      if (!unsealed.isEmpty() && firstIn(segment) > firstIn(unsealed.getFirst())) {
        Files.move(segment, directory.resolve(segment.getFileName()));
      }
    }
  }

  private boolean followsOn(long first) {
    return next < 0 ? first <= snapshot.getIndex() + 1 : first == next;
  }

  /** Returns whether another segment may follow this one. */
  private boolean keepIntactPart(Path segment) throws IOException {
    long first = firstIn(segment);
    byte[] file = FailedRead.orBytesOf(segment);
    boolean readable = reader.read(segment, file);
    next = reader.next();
    if (next <= snapshot.getIndex()) {
      Optional<Path> rest = keepWhatFollowsSnapshot(segment, file);
      if (rest.isPresent()) {
        return keepIntactPart(rest.get());
      }
    }
    boolean whole = readable && next - 1 == lastIn(segment);
    if (!readable || (!whole && lastIn(segment) != Long.MAX_VALUE)) {
      damaged.keepCopyOf(segment);
    }
    if (next == first || next <= snapshot.getIndex()) {
      Files.delete(segment);
      return false;
    }
    if (whole) {
      syncs.makeDurable(segment, file);
    } else {
      // Its last sync may have failed, even in another process. Its last entries are then only in
      // the page cache, and marked clean, so nothing but a new write gets them to the disk.
      DurableFiles.replace(segment, Arrays.copyOf(file, reader.intactBytes()));
      // Ratis would delete or overwrite an open file whose length it fails to learn.
      Files.move(segment, directory.resolve("log_" + first + "-" + (next - 1)));
    }
    return whole;
  }

  /**
   * Damage to entries that the snapshot has replaced need cost nothing. It may hide where they end,
   * so this looks for a place from which all the later ones are intact, and drops what is before
   * it.
   */
  private Optional<Path> keepWhatFollowsSnapshot(Path segment, byte[] file) throws IOException {
    long wanted = snapshot.getIndex() + 1;
    for (int at = 0; at < file.length; at++) {
      if (mayBegin(wanted, file, at)
          && reader.readEntries(segment, file, wanted, at)
          && reader.next() > wanted) {
        damaged.keepCopyOf(segment);
        int header = SegmentedRaftLogFormat.getHeaderLength();
        var rest = ByteBuffer.allocate(header + file.length - at);
        rest.put(SegmentedRaftLogFormat.getHeaderBytebuffer()).put(file, at, file.length - at);
        // After a crash between these two steps, the same search finds the same entries.
        DurableFiles.replace(segment, rest.array());
        String name = segment.getFileName().toString().replaceFirst("\\d+", Long.toString(wanted));
        return Optional.of(Files.move(segment, segment.resolveSibling(name)));
      }
    }
    return Optional.empty();
  }

  /** A cheap test, to spare a checksum at every byte. An entry begins with its term and index. */
  private static boolean mayBegin(long index, byte[] file, int at) {
    var in = new ByteReader(file, at, file.length - at);
    try {
      return in.readVarint() > 0
          && in.readByte() == TERM_TAG
          && in.readVarint() > 0
          && in.readByte() == INDEX_TAG
          && in.readVarint() == index;
    } catch (BadInput _) {
      // The file ends first, or these are no numbers.
      return false;
    }
  }

  /** A lost vote does no harm, since the barrier allows none in a term that has seen one. */
  private long mendTerm(Path file) throws IOException {
    Properties saved = new Properties();
    try {
      saved.load(new ByteArrayInputStream(FailedRead.orBytesOf(file)));
      if (saved.containsKey("votedFor") && Long.parseLong(saved.getProperty("term")) >= term) {
        return Long.parseLong(saved.getProperty("term"));
      }
    } catch (NoSuchFileException | IllegalArgumentException e) {
      // It is missing or garbled, and is written anew below.
    }
    DurableFiles.replace(file, "term=" + term + "\nvotedFor=\n");
    return term;
  }

  static long firstIn(Path segment) {
    return Long.parseLong(name(segment).group(1));
  }

  /** The largest long, for the segment that is still being written. */
  static long lastIn(Path segment) {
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
