package obligo.storage.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.disk.ArchiveFile;
import obligo.storage.disk.Catalog;
import obligo.storage.disk.Disk;
import obligo.storage.disk.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets from the other seats what a replica lacks: a snapshot, or a file that has gone bad. */
final class Fetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);
  private static final int PART_BYTES = 1 << 20;
  private static final long NO_VERDICT = -1;
  private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(10);

  private final Peers peers;
  private final Disk disk;
  private final BooleanSupplier closing;
  private final AtomicLong suspect = new AtomicLong(NO_VERDICT);
  private long scrubbedNanos = System.nanoTime();
  private long nextToScrub;
  private int preferredSeat;

  Fetcher(Peers peers, Disk disk, BooleanSupplier closing) {
    this.peers = peers;
    this.disk = disk;
    this.closing = closing;
  }

  /** Answers a request for the part of a file at an offset. */
  static void serve(Path file, ByteReader request, ByteWriter reply) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(request.readAtMost(Long.MAX_VALUE));
      reply.writeBytes(in.readNBytes(PART_BYTES));
    }
  }

  /** Gets a seat's snapshot, and those files of its archive that are not here yet. */
  Snapshot fetch(int seat) throws IOException {
    preferredSeat = seat;
    // In memory it would take three times its size while it grew, beside the state it replaces.
    try (OutputStream out = Files.newOutputStream(disk.incomingSnapshot())) {
      download(seat, Peers.Call.SNAPSHOT, _ -> {}, out);
    }
    Snapshot snapshot =
        Snapshot.decode(Files.readAllBytes(disk.incomingSnapshot()))
            .orElseThrow(
                () -> new IOException("the snapshot was replaced on the way, or is damaged"));
    snapshot.catalog().walk(file -> fetchIfLacking(file, snapshot.catalog()));
    return snapshot;
  }

  private List<ArchiveFile> fetchIfLacking(ArchiveFile file, Catalog wanted) throws IOException {
    if (disk.snapshot().catalog().includes(file, wanted, disk)) {
      return List.of();
    }
    Path copy = disk.incomingPathOf(file);
    if (!file.isIntactIn(copy)) {
      fetchFile(file);
    }
    return file.filesListedIn(copy);
  }

  void suspect(long verdict) {
    suspect.set(verdict);
  }

  /** Checks the chunk that a reader stumbled on, or else now and then the next in turn. */
  void scrub() throws IOException {
    Catalog catalog = disk.snapshot().catalog();
    long suspected = suspect.getAndSet(NO_VERDICT);
    long now = System.nanoTime();
    if (catalog.keeps(suspected)) {
      repairPathTo(suspected, catalog);
    } else if (now - scrubbedNanos > SCRUB_INTERVAL.toNanos()) {
      scrubbedNanos = now;
      long verdict = catalog.keeps(nextToScrub) ? nextToScrub : catalog.first().count();
      nextToScrub = repairPathTo(verdict, catalog);
    }
  }

  /**
   * Repairs the lists above a verdict, and its chunk. Gives the end of the last that it reached.
   */
  private long repairPathTo(long verdict, Catalog catalog) throws IOException {
    long[] end = {verdict};
    catalog.walk(
        file -> {
          if (verdict < file.first() || verdict >= file.end()) {
            return List.of();
          }
          end[0] = file.end();
          return repair(file);
        });
    return end[0];
  }

  /** Gives the files that it lists, if it is intact now. */
  private List<ArchiveFile> repair(ArchiveFile file) {
    Path path = disk.pathOf(file);
    try {
      if (!file.isIntactIn(path)) {
        fetchFile(file);
        disk.adopt(file);
        LOG.warn("{} was damaged, and is replaced with another replica's copy", path);
      }
      return disk.filesListedIn(file);
    } catch (IOException e) {
      LOG.warn("{} could not be checked or repaired: {}", path, e.getMessage());
      return List.of();
    }
  }

  private void fetchFile(ArchiveFile file) throws IOException {
    Path copy = disk.incomingPathOf(file);
    Consumer<ByteWriter> name =
        request -> {
          request.writeVarint(file.level());
          request.writeVarint(file.namedAfter());
        };
    List<Integer> seats = peers.others();
    for (int seat : seats.indexOf(preferredSeat) > 0 ? seats.reversed() : seats) {
      try (OutputStream out = Files.newOutputStream(copy)) {
        download(seat, Peers.Call.CHUNK, name, out);
      } catch (IOException e) {
        LOG.debug("seat {} did not send {}", seat, file, e);
      }
      if (file.isIntactIn(copy)) {
        return;
      }
    }
    Files.deleteIfExists(copy);
    throw new IOException("no other replica sent an intact copy of " + copy.getFileName());
  }

  private void download(int seat, Peers.Call call, Consumer<ByteWriter> name, OutputStream out)
      throws IOException {
    for (long at = 0; !closing.getAsBoolean(); at += PART_BYTES) {
      long offset = at;
      byte[] part =
          peers.ask(
              seat,
              call,
              name.andThen(request -> request.writeVarint(offset)),
              ByteReader::readBytes);
      out.write(part);
      if (part.length < PART_BYTES) {
        return;
      }
    }
    throw new IOException("the store is closing");
  }
}
