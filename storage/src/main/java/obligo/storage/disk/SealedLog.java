package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import obligo.formats.DurableFiles;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The older files of a long log. Ratis keeps some 200 bytes of heap for each entry that it has, so
 * these are taken from it. They hold only committed entries, leave no hole after the snapshot, and
 * end where Ratis's files begin. Any thread may read them, and only the supervisor changes them.
 */
public final class SealedLog {
  private static final int CACHED_FILES = 2;

  private final Path directory;
  private final Path ratisDirectory;

  /** Each file's last index, by its first. */
  private final TreeMap<Long, Long> files = new TreeMap<>();

  private final SequencedMap<Long, SealedFile> cached = new LinkedHashMap<>();
  private volatile TermIndex last = TermIndex.INITIAL_VALUE;

  /** Takes the files as {@link Salvage} has left them. */
  SealedLog(Path directory, Path ratisDirectory) throws IOException {
    this.directory = directory;
    this.ratisDirectory = ratisDirectory;
    List<Path> found = Salvage.segments(directory);
    if (!found.isEmpty()) {
      add(found, TermIndex.valueOf(new SealedFile(found.getLast()).last()));
    }
  }

  /** The last entry that was sealed. Its index is -1 if there is none. */
  public TermIndex last() {
    return last;
  }

  /** Null if that entry has not been sealed, or has been dropped. */
  public synchronized @Nullable LogEntryProto get(long index) throws IOException {
    Map.Entry<Long, Long> range = files.floorEntry(index);
    if (range == null || range.getValue() < index) {
      return null;
    }
    SealedFile file = cached.get(range.getKey());
    if (file == null) {
      file = new SealedFile(pathOf(range));
    }
    cached.putLast(range.getKey(), file);
    if (cached.size() > CACHED_FILES) {
      cached.pollFirstEntry();
    }
    return file.get(index);
  }

  /**
   * Durably seals those of Ratis's files that end after one index and no later than another, which
   * must be applied. Ratis may then purge them. Damage in them is found when they are read.
   */
  public void seal(long after, long through, LongFunction<TermIndex> terms) throws IOException {
    List<Path> due =
        Salvage.segments(ratisDirectory).stream()
            .filter(file -> Salvage.lastIn(file) > after && Salvage.lastIn(file) <= through)
            .toList();
    if (due.isEmpty()) {
      return;
    }
    long reached = after;
    for (Path file : due) {
      if (Salvage.firstIn(file) > reached + 1) {
        throw new IOException("the file of the log before " + file + " is missing");
      }
      link(file, directory);
      reached = Salvage.lastIn(file);
    }
    for (Path file : due) {
      DurableFiles.sync(directory.resolve(file.getFileName()));
    }
    DurableFiles.sync(directory);
    add(due, terms.apply(reached));
  }

  /** Gives a file of the log a second name, in another directory. */
  static void link(Path file, Path directory) throws IOException {
    Path second = directory.resolve(file.getFileName());
    try {
      Files.createLink(second, file);
    } catch (UnsupportedOperationException | FileSystemException e) {
      // Not every file system has hard links. On any other failure, the copy fails too.
      DurableFiles.replace(second, Files.readAllBytes(file));
    }
  }

  private synchronized void add(List<Path> sealed, TermIndex end) {
    sealed.forEach(file -> files.put(Salvage.firstIn(file), Salvage.lastIn(file)));
    last = end;
  }

  /** Deletes the files that hold nothing after that entry, which a saved snapshot has replaced. */
  public void dropThrough(long index) throws IOException {
    for (Path file = takeOldest(index); file != null; file = takeOldest(index)) {
      Files.deleteIfExists(file);
    }
  }

  private synchronized @Nullable Path takeOldest(long through) {
    if (files.isEmpty() || files.firstEntry().getValue() > through) {
      return null;
    }
    cached.remove(files.firstKey());
    return pathOf(files.pollFirstEntry());
  }

  private Path pathOf(Map.Entry<Long, Long> range) {
    return directory.resolve("log_" + range.getKey() + "-" + range.getValue());
  }
}
