package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import obligo.formats.DurableFiles;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's directory. Only its keeper changes the snapshot.
 *
 * <pre>
 * snapshot               where the log begins
 * archive/FIRST.chunk    a partition's verdicts
 * raft/ID/current/       Ratis's log and its term
 * sealed/                the older files of a long log, which Ratis no longer has
 * incoming/              a fetched snapshot that is not yet installed, and its chunks
 * damaged/               what was last found damaged, for an operator to look at
 * </pre>
 */
public final class Disk {
  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
  private static final Pattern CHUNK = Pattern.compile("(\\d+)\\.chunk");
  private static final long ROOM_TO_START_BYTES = 4 << 20;

  private final Path root;
  private final Path archive;
  private final Path incoming;
  private final Path sealedLog;
  private final Path log;
  private volatile Snapshot snapshot = Snapshot.NONE;
  private volatile FileTime logNamesSynced = FileTime.fromMillis(0);

  public Disk(Path root, RaftGroupId group) {
    this.root = root;
    this.archive = root.resolve("archive");
    this.incoming = root.resolve("incoming");
    this.sealedLog = root.resolve("sealed");
    this.log = ratisRoot().resolve(group.getUuid().toString()).resolve("current");
  }

  public Path root() {
    return root;
  }

  public Path ratisRoot() {
    return root.resolve("raft");
  }

  public Path snapshotFile() {
    return root.resolve("snapshot");
  }

  public Path chunkFile(long first) {
    return archive.resolve(first + ".chunk");
  }

  public Path incomingFile(long first) {
    return incoming.resolve(first + ".chunk");
  }

  public Path incomingSnapshot() {
    return incoming.resolve("snapshot");
  }

  /** The last snapshot that was saved, without its state. */
  public Snapshot snapshot() {
    return snapshot;
  }

  public long freeBytes() {
    return root.toFile().getUsableSpace();
  }

  /** The size of those files of the log that end between these entries. */
  public long logBytes(long from, long through) throws IOException {
    long bytes = 0;
    for (Path directory : List.of(sealedLog, log)) {
      for (Path segment : Salvage.segments(directory)) {
        long last = Salvage.lastIn(segment);
        // Unlike Files.size, this gives 0 for a file that Ratis has just purged.
        bytes += last >= from && last <= through ? segment.toFile().length() : 0;
      }
    }
    return bytes;
  }

  /** Leaves only what is intact, and gives the snapshot. To the gate this is just an old disk. */
  public Snapshot recover() throws IOException {
    for (Path directory : List.of(archive, incoming, sealedLog, log)) {
      Files.createDirectories(directory);
    }
    if (freeBytes() < ROOM_TO_START_BYTES) {
      throw new IOException("the disk under " + root + " is full");
    }
    Damaged damaged = new Damaged();
    Snapshot loaded = load(damaged);
    snapshot = loaded.withoutState();
    new Salvage(log, sealedLog, snapshot.last(), damaged).run();
    Set<Path> sealed = new HashSet<>();
    snapshot.chunks().forEach(chunk -> sealed.add(chunkFile(chunk.first())));
    for (Path file : list(archive)) {
      if (!sealed.contains(file)) {
        Files.delete(file);
      }
    }
    for (Path directory :
        List.of(log, sealedLog, log.resolve(".."), ratisRoot(), root, root.resolve(".."))) {
      DurableFiles.sync(directory);
    }
    return loaded;
  }

  /** For one life of the replica, after {@link #recover}. */
  public SealedLog openSealedLog() throws IOException {
    return new SealedLog(sealedLog, log);
  }

  private Snapshot load(Damaged damaged) throws IOException {
    if (!Files.exists(snapshotFile())) {
      return Snapshot.NONE;
    }
    Optional<Snapshot> intact = Snapshot.decode(Files.readAllBytes(snapshotFile()));
    if (intact.isEmpty()) {
      damaged.setAside(snapshotFile());
      damaged.setAside(archive);
      Files.createDirectories(archive);
    }
    return intact.orElse(Snapshot.NONE);
  }

  /** Makes a snapshot durable with its chunks, and deletes the chunks that it has dropped. */
  public void save(Snapshot next) throws IOException {
    Set<Chunk> durable = new HashSet<>(snapshot.chunks());
    for (Chunk chunk : next.chunks()) {
      if (!durable.contains(chunk)) {
        DurableFiles.sync(chunkFile(chunk.first()));
      }
    }
    DurableFiles.sync(archive);
    DurableFiles.replace(snapshotFile(), next.encode());
    snapshot = next.withoutState();
    if (!next.chunks().isEmpty() && next.chunks().getFirst().first() > 0) {
      deleteChunksBefore(next.chunks().getFirst().first());
    }
  }

  /** Goes by the directory: a chunk may have come and gone between two saved snapshots. */
  private void deleteChunksBefore(long first) throws IOException {
    for (Path file : list(archive)) {
      Matcher name = CHUNK.matcher(file.getFileName().toString());
      if (name.matches() && Long.parseLong(name.group(1)) < first) {
        Files.delete(file);
      }
    }
  }

  /** Replaces the log with a fetched snapshot. A crash on the way leaves an old disk. */
  public void install(Snapshot fetched) throws IOException {
    for (Path directory : List.of(log, sealedLog)) {
      for (Path segment : Salvage.segments(directory).reversed()) {
        Files.delete(segment);
      }
      DurableFiles.sync(directory);
    }
    for (Chunk chunk : fetched.chunks()) {
      if (Files.exists(incomingFile(chunk.first()))) {
        adopt(chunk);
      }
    }
    save(fetched);
    for (Path leftOver : list(incoming)) {
      Files.delete(leftOver);
    }
  }

  /** Moves a fetched chunk into the archive. */
  public void adopt(Chunk chunk) throws IOException {
    DurableFiles.sync(incomingFile(chunk.first()));
    Files.move(
        incomingFile(chunk.first()), chunkFile(chunk.first()), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Syncs the log's directory, if a file has come or gone since the last time. */
  public void syncNamesInLog() throws IOException {
    FileTime changed = Files.getLastModifiedTime(log);
    if (!changed.equals(logNamesSynced)) {
      DurableFiles.sync(log);
      logNamesSynced = changed;
    }
  }

  static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  /** Where one recovery puts what it cannot use, in place of what an earlier one put there. */
  final class Damaged {
    private final Path directory = root.resolve("damaged");
    private boolean begun;

    void setAside(Path file) throws IOException {
      Files.move(file, placeFor(file));
    }

    void keepCopyOf(Path file) throws IOException {
      Files.copy(file, placeFor(file));
    }

    private Path placeFor(Path file) throws IOException {
      if (!begun) {
        begun = true;
        LOG.warn("{} is damaged. What cannot be used is set aside in {}", file, directory);
        FileUtils.deleteFully(directory);
        Files.createDirectories(directory);
      }
      return directory.resolve(file.getFileName());
    }
  }
}
