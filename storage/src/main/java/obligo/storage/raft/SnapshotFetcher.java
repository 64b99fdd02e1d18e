package obligo.storage.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import obligo.storage.Settings;
import obligo.storage.disk.ArchiveFile;
import obligo.storage.disk.Catalog;
import obligo.storage.disk.IncomingFolder;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.ShelfFolder;
import obligo.storage.disk.Snapshot;
import obligo.verdicts.shelf.ShelfFile;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a seat's snapshot, and those of its files that are not here yet. It first deletes the
 * verdicts that a retention has dropped meanwhile, so the two archives never need more room than
 * one. Until the snapshot is installed the replica keeps its own, and its log. An attempt that
 * fails leaves all that it has gained to the next. See journal/catching-up-in-place.md.
 */
final class SnapshotFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetcher.class);

  private final Settings settings;
  private final Peers peers;
  private final ReplicaFolder disk;
  private final Fetcher fetcher;

  SnapshotFetcher(Settings settings, Peers peers, ReplicaFolder disk, Fetcher fetcher) {
    this.settings = settings;
    this.peers = peers;
    this.disk = disk;
    this.fetcher = fetcher;
  }

  /** Empty if the seat's snapshot does not end with an entry that is lacking. */
  Optional<Snapshot> fetch(int seat, Predicate<TermIndex> isLacking) throws IOException {
    Offer offer = Offer.ask(peers, seat);
    if (!isLacking.test(offer.last())) {
      return Optional.empty();
    }
    fetcher.prefer(seat);
    dropOwnBefore(offer.firstOffset());
    Snapshot wanted = retained(download(seat, offer), offer);
    dropOwnBefore(wanted.catalog().first().offset());
    disk.incoming().keepOnlyFor(wanted);
    List<ShelfFile> shelved = wanted.shelf().filesNotIn(disk.snapshot().shelf());
    long lackingBytes = lackingBytesOf(shelved) + lackingBytesOf(wanted.catalog());
    disk.deleteFilesSetAside();
    requireRoomFor(lackingBytes);
    fetchShelves(shelved, seat);
    // The seat's retention may drop the oldest meanwhile, and then they are not needed.
    wanted.catalog().walkBackward(file -> fetchIfLacking(file, wanted.catalog()));
    Files.delete(disk.incoming().snapshotOf(seat));
    Offer.giveBack(peers, seat);
    return Optional.of(wanted);
  }

  /** In memory it would take three times its size while it grew, beside the state it replaces. */
  private Snapshot download(int seat, Offer offer) throws IOException {
    Path draft = disk.incoming().snapshotOf(seat);
    Files.deleteIfExists(disk.incoming().snapshotOf(peers.thirdSeat(seat)));
    if (!offer.isStillLent()) {
      Files.deleteIfExists(draft);
    }
    fetcher.resume(seat, Peers.Call.SNAPSHOT, _ -> {}, draft);
    Optional<Snapshot> snapshot = Snapshot.decode(Files.readAllBytes(draft));
    if (snapshot.isEmpty()) {
      Files.delete(draft);
    }
    return snapshot.orElseThrow(() -> new IOException("the snapshot that came is damaged"));
  }

  /** Without what the seat has dropped since, or this replica's own retention would. */
  private Snapshot retained(Snapshot lent, Offer offer) throws IOException {
    Catalog all = lent.catalog();
    long offset = Math.max(offer.firstOffset(), all.offsetKeeping(settings.verdictBytes()));
    return lent.notBefore(
        all.boundaryAt(offset, file -> file.isChunk() ? List.of() : listedIn(file, all)));
  }

  private void dropOwnBefore(long offset) throws IOException {
    disk.dropBefore(disk.snapshot().catalog().boundaryAt(offset, this::listedIfReadable));
  }

  private List<ArchiveFile> listedIfReadable(ArchiveFile own) {
    try {
      return disk.filesListedIn(own);
    } catch (IOException e) {
      LOG.debug("{} keeps all that is in {} for now", peers, disk.pathOf(own), e);
      return List.of();
    }
  }

  private long lackingBytesOf(List<ShelfFile> files) throws IOException {
    long bytes = 0;
    for (ShelfFile file : files) {
      Path copy = disk.shelf().incomingPathOf(file);
      IncomingFolder.reuse(
          disk.setAsideFrom(disk.shelf().pathOf(file)),
          copy,
          it -> ShelfFolder.isIntactIn(file, it));
      bytes += lackingBytesOf(copy, file.bytes());
    }
    return bytes;
  }

  /** It fetches the lists, which are small, and takes back the sound files that were set aside. */
  private long lackingBytesOf(Catalog wanted) throws IOException {
    long[] bytes = {0};
    wanted.walk(
        file -> {
          if (isOwn(file, wanted)) {
            return List.of();
          }
          Path copy = disk.incomingPathOf(file);
          IncomingFolder.reuse(disk.setAsideFrom(disk.pathOf(file)), copy, file::isIntactIn);
          if (!file.isChunk()) {
            return fetched(file);
          }
          bytes[0] += file.seemsWholeIn(copy) ? 0 : lackingBytesOf(copy, file.bytes());
          return List.of();
        });
    return bytes[0];
  }

  private static long lackingBytesOf(Path copy, long whole) {
    long here = copy.toFile().length() + IncomingFolder.draftOf(copy).toFile().length();
    return Math.max(0, whole - here);
  }

  /** A fetch that cannot end would only take the last room from the disk's other replicas. */
  private void requireRoomFor(long bytes) throws IOException {
    if (bytes > 0 && Room.of(disk.freeBytes() - bytes, settings.reserveBytes()) == Room.NONE) {
      throw new IOException(
          "the disk under %s has no room for the verdicts that it lacks. Free some, or lower verdict_retention_mib"
              .formatted(disk.root()));
    }
  }

  private void fetchShelves(List<ShelfFile> files, int seat) throws IOException {
    try {
      for (ShelfFile file : files) {
        if (!ShelfFolder.isIntactIn(file, disk.shelf().incomingPathOf(file))) {
          fetcher.fetchFile(file);
        }
      }
    } catch (IOException e) {
      // A later snapshot may do without that file.
      Files.delete(disk.incoming().snapshotOf(seat));
      throw e;
    }
  }

  private List<ArchiveFile> fetchIfLacking(ArchiveFile file, Catalog wanted) throws IOException {
    return isOwn(file, wanted) ? List.of() : fetched(file);
  }

  private List<ArchiveFile> listedIn(ArchiveFile list, Catalog wanted) throws IOException {
    return isOwn(list, wanted) && list.seemsWholeIn(disk.pathOf(list))
        ? disk.filesListedIn(list)
        : fetched(list);
  }

  /** A chunk beneath a damaged list has to be read, since nothing else says what it is. */
  private boolean isOwn(ArchiveFile file, Catalog wanted) {
    Catalog own = disk.snapshot().catalog();
    return own.includes(file, wanted, disk)
        || (file.isChunk() && own.keeps(file.first()) && file.isIntactIn(disk.pathOf(file)));
  }

  /** Has the file among the incoming ones, and gives those that it lists. */
  private List<ArchiveFile> fetched(ArchiveFile file) throws IOException {
    Path copy = disk.incomingPathOf(file);
    if (!file.seemsWholeIn(copy)) {
      fetcher.fetchFile(file);
    }
    return file.filesListedIn(copy);
  }
}
