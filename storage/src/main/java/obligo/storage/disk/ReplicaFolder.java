package obligo.storage.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import obligo.formats.ByteRope;
import obligo.formats.DurableFiles;
import obligo.storage.Expiry;
import obligo.verdicts.shelf.ShelfManifest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's directory. Only its supervisor changes the snapshot.
 *
 * <pre>
 * snapshot               where the log begins
 * archive/FIRST.chunk    a partition's verdicts
 * archive/LAST.listN     the catalog's lists of level N
 * index/                 a summary of each file of the archive
 * shelf/N-CRC.shelf      a partition's old open instances
 * raft/ID/current/       Ratis's log and its term
 * sealed/                the older files of a long log, which Ratis no longer has
 * held/                  second links to Ratis's files, while it starts
 * incoming/              a fetched snapshot that is not yet installed, and its files
 * lent/SEAT/             second links to a snapshot and its shelves, while that seat fetches them
 * dropped-*              where the archive begins, until the snapshot says so too
 * damaged/               what was last found damaged, for an operator to look at
 * lost/                  files that cannot be read, and those of the archive whose loss was accepted
 * </pre>
 */
public final class ReplicaFolder {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFolder.class);
  private static final Pattern ARCHIVED =
      Pattern.compile("(\\d{1,18})\\.(chunk|list\\d+|summary\\d+)");
  private static final long ROOM_TO_START_BYTES = 4 << 20;

  private final Path root;
  private final Path archive;
  private final Expiry expiry;
  private final IncomingFolder incoming;
  private final LentFiles lent;
  private final DropMark dropMark;
  private final Path damagedFolder;
  private final Path sealedLog;
  private final Path log;
  private final Path held;
  private final ShelfFolder shelf;
  private final FileSyncs syncs = new FileSyncs(DurableFiles::sync);
  private final FolderSyncs logNames;
  private final EntrySizes entrySizes = new EntrySizes();

  /** That of the snapshot's file, if there is one. */
  private Optional<Parity> parity = Optional.empty();

  private long recoveredTerm;
  private volatile Snapshot snapshot = Snapshot.NONE;

  public ReplicaFolder(Path root, RaftGroupId group) {
    this(root, group, Expiry.NEVER);
  }

  public ReplicaFolder(Path root, RaftGroupId group, Expiry expiry) {
    this.expiry = expiry;
    this.root = root;
    this.archive = root.resolve("archive");
    Path fetched = root.resolve("incoming");
    this.incoming = new IncomingFolder(fetched);
    this.lent = new LentFiles(this, root.resolve("lent"));
    this.dropMark = new DropMark(root);
    this.damagedFolder = root.resolve("damaged");
    this.sealedLog = root.resolve("sealed");
    this.log = ratisRoot().resolve(group.getUuid().toString()).resolve("current");
    this.logNames = new FolderSyncs(log, DurableFiles::sync);
    this.held = root.resolve("held");
    this.shelf = new ShelfFolder(root, fetched);
  }

  public Path root() {
    return root;
  }

  Path indexFolder() {
    return root.resolve("index");
  }

  Path summaryOf(ArchiveFile file) {
    return indexFolder().resolve(file.namedAfter() + ".summary" + file.level());
  }

  public Path ratisRoot() {
    return root.resolve("raft");
  }

  /** In the order in which a file of the log passes through them. */
  List<Path> logDirectories() {
    return List.of(log, sealedLog);
  }

  public Path snapshotFile() {
    return root.resolve("snapshot");
  }

  public Path chunkFile(long first) {
    return archiveFile(0, first);
  }

  /** The file of that level that is {@linkplain ArchiveFile#namedAfter named after} a verdict. */
  public Path archiveFile(int level, long verdict) {
    return archive.resolve(verdict + (level == 0 ? ".chunk" : ".list" + level));
  }

  public Path pathOf(ArchiveFile file) {
    return archiveFile(file.level(), file.namedAfter());
  }

  public Path incomingPathOf(ArchiveFile file) {
    return incoming.pathOf(pathOf(file), file.checksum());
  }

  public List<ArchiveFile> filesListedIn(ArchiveFile file) throws IOException {
    return file.filesListedIn(pathOf(file));
  }

  boolean isLost(ArchiveFile file) {
    return file.isLostIn(pathOf(file));
  }

  /**
   * Whether a chunk has had no verdict after that time. One with no date gets it now, if it can.
   */
  boolean isOldBy(Instant time, ArchiveFile chunk) throws IOException {
    FileTime date = Files.getLastModifiedTime(pathOf(chunk));
    if (date.equals(Expiry.UNDATED)) {
      expiry.date(pathOf(chunk));
      return false;
    }
    // One that no saved snapshot names still has the machine's date.
    return chunk.end() <= snapshot.catalog().end().count() && !date.toInstant().isAfter(time);
  }

  /** Puts a {@link LossNote} in the file's place, and keeps what is left of it. */
  public void giveUp(ArchiveFile file, long beforeEpoch) throws IOException {
    Path path = pathOf(file);
    if (DurableFiles.exists(path)) {
      moveToLost(path);
    }
    Files.writeString(incomingPathOf(file), LossNote.text(file, beforeEpoch));
    adopt(file);
    DurableFiles.sync(archive);
  }

  public void moveToLost(Path file) throws IOException {
    Path remains = remainsOf(file);
    Files.createDirectories(remains.resolveSibling(""));
    Files.move(file, remains, StandardCopyOption.REPLACE_EXISTING);
  }

  /** Where what is left of a file lies once it has been given up, if anything does. */
  Path remainsOf(Path file) {
    return root.resolve("lost").resolve(file.getFileName());
  }

  public EntrySizes entrySizes() {
    return entrySizes;
  }

  public ShelfFolder shelf() {
    return shelf;
  }

  public IncomingFolder incoming() {
    return incoming;
  }

  public LentFiles lent() {
    return lent;
  }

  /** Where a file of the archive or shelves lies if it was set aside with a damaged snapshot. */
  public Path setAsideFrom(Path file) {
    return damagedFolder.resolve(root.relativize(file));
  }

  /** Comes once those that another replica's snapshot names have been taken back. */
  public void deleteFilesSetAside() throws IOException {
    FileUtils.deleteFully(setAsideFrom(archive));
    FileUtils.deleteFully(setAsideFrom(shelf.folder()));
  }

  /** The last snapshot that was saved, without its state. */
  public Snapshot snapshot() {
    return snapshot;
  }

  /** Reads the whole file. One that cannot be read is as good as damaged. */
  public boolean isSnapshotIntact() {
    try (InputStream in = Files.newInputStream(snapshotFile())) {
      return snapshot.isIntactIn(in);
    } catch (IOException e) {
      LOG.debug("{} cannot be read", snapshotFile(), e);
      return snapshot.isNone();
    }
  }

  /** Writes the snapshot again, if it is small or damaged in one place. Returns whether it has. */
  public boolean mendSnapshot() throws IOException {
    Optional<ByteRope> whole = parity.flatMap(it -> it.mend(snapshotFile()));
    if (whole.isPresent()) {
      DurableFiles.replace(snapshotFile(), whole.get());
    }
    return whole.isPresent();
  }

  private void remember(Snapshot saved) throws IOException {
    snapshot = saved.withoutState();
    parity = saved.isNone() ? Optional.empty() : Optional.of(new Parity(saved.encode()));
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

  /** Comes before {@link #recover}. On a full disk it applies a retention, or gives up a fetch. */
  public void makeRoomToStart(UnaryOperator<Catalog> retention) throws IOException {
    if (DurableFiles.exists(snapshotFile()) && isFull()) {
      Optional<Snapshot> saved = Snapshot.decode(Files.readAllBytes(snapshotFile()));
      if (saved.isPresent()) {
        remember(saved.get());
        dropBefore(retention.apply(snapshot.catalog().notBefore(dropMark.read())).first());
      }
    }
    if (DurableFiles.exists(root) && isFull()) {
      incoming.clear();
    }
  }

  private boolean isFull() {
    return freeBytes() < ROOM_TO_START_BYTES;
  }

  /**
   * Leaves only what is intact, and gives the snapshot. To the barrier this is just an old disk.
   */
  public Snapshot recover() throws IOException {
    return recover(/* trustsTheSnapshot= */ true);
  }

  /** The same for a snapshot that lacks a file for good. It is set aside as a damaged one is. */
  public Snapshot recoverWithoutSnapshot() throws IOException {
    return recover(/* trustsTheSnapshot= */ false);
  }

  private Snapshot recover(boolean trustsTheSnapshot) throws IOException {
    for (Path directory : List.of(archive, sealedLog, log, held)) {
      Files.createDirectories(directory);
    }
    deleteDrafts();
    lent.endAll();
    if (isFull()) {
      throw new IOException("the disk under " + root + " is full");
    }
    new HeldLog(held, log).putBack();
    Damaged damaged = new Damaged();
    Snapshot loaded = load(damaged, trustsTheSnapshot);
    remember(loaded);
    // The snapshot's name may not be durable yet, and the log that it replaces is about to go.
    DurableFiles.sync(root);
    recoveredTerm = new Salvage(log, sealedLog, snapshot, damaged, syncs).run();
    dropBefore(dropMark.read());
    keepInArchive(snapshot.catalog()::keeps);
    shelf.keepOnly(snapshot.shelf());
    for (Path directory :
        List.of(log, sealedLog, log.resolve(".."), ratisRoot(), root, root.resolve(".."))) {
      DurableFiles.sync(directory);
    }
    return loaded.notBefore(snapshot.catalog().first());
  }

  /** A sync of these may have failed, and then they read as whole though the disk lacks them. */
  private void deleteDrafts() throws IOException {
    incoming.keepFinished();
    for (Path directory : List.of(log, sealedLog, held)) {
      deleteFrom(directory, file -> file.toString().endsWith(".next"));
    }
  }

  /** Comes between {@link #recover} and the start of Ratis, which must not lose the log. */
  public void holdLog() throws IOException {
    new HeldLog(held, log).hold();
  }

  /**
   * Throws unless Ratis has started with all that was recovered. It takes a look-up that fails for
   * a file that is not there. The next {@link #recover} then undoes what it did.
   */
  public void confirmStart(long ratisTerm) throws IOException {
    if (ratisTerm < recoveredTerm) {
      throw new IOException("Ratis did not find the term that is saved in " + log);
    }
    new HeldLog(held, log).release();
  }

  /** For one life of the replica, after {@link #recover}. */
  public SealedLog openSealedLog() throws IOException {
    return new SealedLog(sealedLog, log);
  }

  private Snapshot load(Damaged damaged, boolean isTrusted) throws IOException {
    if (!DurableFiles.exists(snapshotFile())) {
      return Snapshot.NONE;
    }
    Optional<Snapshot> intact =
        Snapshot.decode(FailedRead.orBytesOf(snapshotFile())).filter(_ -> isTrusted);
    if (intact.isEmpty()) {
      damaged.setAside(snapshotFile());
      damaged.setAside(archive);
      Files.createDirectories(archive);
      if (DurableFiles.exists(shelf.folder())) {
        damaged.setAside(shelf.folder());
      }
    }
    return intact.orElse(Snapshot.NONE);
  }

  /** Makes a snapshot durable with its archive, and deletes the files that it has dropped. */
  public void save(Snapshot due) throws IOException {
    Snapshot next = due.notBefore(snapshot.catalog().first());
    next.catalog().walk(this::syncIfNew);
    shelf.syncAll(next.shelf(), snapshot.shelf());
    replaceSnapshot(next);
    incoming.dropOutlived(next);
  }

  /** Deletes the verdicts before a boundary between the saved chunks. It needs no room to begin. */
  public void dropBefore(Boundary first) throws IOException {
    Snapshot rest = snapshot.notBefore(first);
    if (rest.catalog().equals(snapshot.catalog())) {
      return;
    }
    dropMark.set(first);
    snapshot = rest;
    keepInArchive(verdict -> verdict >= first.count());
    // If it is damaged, the mark stays until another is saved.
    Optional<Snapshot> saved = Snapshot.decode(Files.readAllBytes(snapshotFile()));
    if (saved.isPresent()) {
      writeSnapshot(saved.get().notBefore(first));
    }
  }

  private void writeSnapshot(Snapshot next) throws IOException {
    DurableFiles.replace(snapshotFile(), next.encode());
    remember(next);
    dropMark.clear();
  }

  /** The content of its archive's files must be durable already. */
  private void replaceSnapshot(Snapshot next) throws IOException {
    Catalog catalog = next.catalog();
    ShelfManifest before = snapshot.shelf();
    DurableFiles.sync(archive);
    shelf.syncNames();
    writeSnapshot(next);
    shelf.deleteOutlived(next.shelf(), before);
    if (catalog.first().count() > 0) {
      keepInArchive(verdict -> verdict >= catalog.first().count());
    }
  }

  private List<ArchiveFile> syncIfNew(ArchiveFile file) throws IOException {
    if (file.end() <= snapshot.catalog().end().count()) {
      return List.of();
    }
    expiry.date(pathOf(file));
    DurableFiles.sync(pathOf(file));
    return filesListedIn(file);
  }

  /**
   * Deletes the archive's files but those named after these verdicts. It goes by the directory,
   * since a chunk may have come and gone between two saved snapshots, and a list may be damaged.
   */
  private void keepInArchive(LongPredicate verdicts) throws IOException {
    DirectoryStream.Filter<Path> unwanted =
        file -> {
          Matcher name = ARCHIVED.matcher(file.getFileName().toString());
          return name.matches() && !verdicts.test(Long.parseLong(name.group(1)));
        };
    deleteFrom(archive, unwanted);
    if (DurableFiles.exists(indexFolder())) {
      deleteFrom(indexFolder(), unwanted);
    }
  }

  /** One at a time, since the names of a whole archive need not fit in the heap. */
  static void deleteFrom(Path directory, DirectoryStream.Filter<Path> unwanted) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, unwanted)) {
      for (Path file : files) {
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
    fetched.catalog().walk(this::adoptIfFetched);
    shelf.adoptAll(fetched.shelf(), snapshot.shelf());
    replaceSnapshot(fetched);
    incoming.clear();
  }

  /** One that was not fetched is in the archive already, with all that it lists. */
  private List<ArchiveFile> adoptIfFetched(ArchiveFile file) throws IOException {
    Path copy = incomingPathOf(file);
    if (!file.seemsWholeIn(copy)) {
      return List.of();
    }
    adopt(file);
    return filesListedIn(file);
  }

  /** Moves a fetched file into the archive, or deletes it: a second sync would prove nothing. */
  public void adopt(ArchiveFile file) throws IOException {
    expiry.date(incomingPathOf(file));
    adopt(incomingPathOf(file), pathOf(file));
  }

  static void adopt(Path copy, Path place) throws IOException {
    try {
      DurableFiles.sync(copy);
      Files.move(copy, place, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(copy);
    }
  }

  /** Syncs the log's directory, if a file has come or gone since the last time. */
  public void syncNamesInLog() throws IOException {
    logNames.syncIfChanged();
  }

  static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  /** Where one recovery puts what it cannot use, in place of what an earlier one put there. */
  final class Damaged {
    private final Path directory = damagedFolder;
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
