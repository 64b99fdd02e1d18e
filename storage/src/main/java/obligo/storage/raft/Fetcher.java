package obligo.storage.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.disk.ArchiveFile;
import obligo.storage.disk.Catalog;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.ShelfFolder;
import obligo.storage.disk.Snapshot;
import obligo.verdicts.shelf.ShelfFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets from the other seats what a replica lacks: a snapshot, or a file that has gone bad. */
public final class Fetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);
  private static final int PART_BYTES = 1 << 20;

  /** Every other seat has sent what it has of a file, and none has it whole. */
  static final class NobodyHasIt extends IOException {
    NobodyHasIt(String message) {
      super(message);
    }
  }

  private final Peers peers;
  private final ReplicaFolder disk;
  private final BooleanSupplier closing;
  private int preferredSeat;

  Fetcher(Peers peers, ReplicaFolder disk, BooleanSupplier closing) {
    this.peers = peers;
    this.disk = disk;
    this.closing = closing;
  }

  /** Answers a request for the part of a file at an offset. */
  public static void serve(Path file, ByteReader request, ByteWriter reply) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(request.readAtMost(Long.MAX_VALUE));
      reply.writeBytes(in.readNBytes(PART_BYTES));
    }
  }

  /** Gets a seat's snapshot, and those files of its archive and shelves that are not here yet. */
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
    // These go first, since the seat deletes them as it moves on.
    for (ShelfFile file : snapshot.shelf().filesNotIn(disk.snapshot().shelf())) {
      if (!ShelfFolder.isIntactIn(file, disk.shelf().incomingPathOf(file))) {
        fetchFile(file);
      }
    }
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

  /** Leaves an intact copy among the incoming files, or throws. */
  void fetchFile(ArchiveFile file) throws IOException {
    Consumer<ByteWriter> name =
        request -> {
          request.writeVarint(file.level());
          request.writeVarint(file.namedAfter());
        };
    fetchFile(Peers.Call.CHUNK, name, disk.incomingPathOf(file), file::isIntactIn);
  }

  void fetchFile(ShelfFile file) throws IOException {
    fetchFile(
        Peers.Call.SHELF,
        file::write,
        disk.shelf().incomingPathOf(file),
        copy -> ShelfFolder.isIntactIn(file, copy));
  }

  private void fetchFile(
      Peers.Call call, Consumer<ByteWriter> name, Path copy, Predicate<Path> isIntact)
      throws IOException {
    List<Integer> seats = peers.others();
    boolean haveAllAnswered = true;
    for (int seat : seats.indexOf(preferredSeat) > 0 ? seats.reversed() : seats) {
      try (OutputStream out = Files.newOutputStream(copy)) {
        download(seat, call, name, out);
      } catch (IOException e) {
        haveAllAnswered = false;
        LOG.debug("seat {} did not send {}", seat, copy.getFileName(), e);
      }
      if (isIntact.test(copy)) {
        return;
      }
    }
    Files.deleteIfExists(copy);
    String complaint = "no other replica sent an intact copy of " + copy.getFileName();
    throw haveAllAnswered ? new NobodyHasIt(complaint) : new IOException(complaint);
  }

  private void download(int seat, Peers.Call call, Consumer<ByteWriter> name, OutputStream out)
      throws IOException {
    download(peers, seat, call, name, out, closing);
  }

  /** Gets a file that a seat {@linkplain #serve serves}. */
  public static void download(
      Peers peers,
      int seat,
      Peers.Call call,
      Consumer<ByteWriter> name,
      OutputStream out,
      BooleanSupplier closing)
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
