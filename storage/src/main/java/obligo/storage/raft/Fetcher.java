package obligo.storage.raft;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.disk.ArchiveFile;
import obligo.storage.disk.IncomingFolder;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.ShelfFolder;
import obligo.verdicts.shelf.ShelfFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets from the other seats a file that a replica lacks, in parts that it keeps. */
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
    serve(file, request.readAtMost(Long.MAX_VALUE), reply);
  }

  static void serve(Path file, long offset, ByteWriter reply) throws IOException {
    reply.writeBytes(partOf(file, offset));
  }

  /** As they are, verdicts can be ten times the bytes of the packed entries that they came from. */
  static void serveDeflated(Path file, ByteReader request, ByteWriter reply) throws IOException {
    var part = new ByteArrayInputStream(partOf(file, request.readAtMost(Long.MAX_VALUE)));
    try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
      reply.writeBytes(new DeflaterInputStream(part, deflater, PART_BYTES).readAllBytes());
    }
  }

  private static byte[] inflate(byte[] part) throws IOException {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(part))) {
      return in.readNBytes(PART_BYTES);
    }
  }

  private static byte[] partOf(Path file, long offset) throws IOException {
    try (FileChannel in = FileChannel.open(file)) {
      return Channels.newInputStream(in.position(offset)).readNBytes(PART_BYTES);
    } catch (NoSuchFileException _) {
      // The asker must be able to tell this from a call that has failed.
      return new byte[0];
    }
  }

  /** That seat is asked first from now on. */
  void prefer(int seat) {
    preferredSeat = seat;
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
    Path draft = IncomingFolder.draftOf(copy);
    List<Integer> seats = peers.others();
    boolean haveAllAnswered = true;
    for (int seat : seats.indexOf(preferredSeat) > 0 ? seats.reversed() : seats) {
      try {
        // A beginning that another seat sent may be what is wrong, so it gets a second chance.
        for (int left = draft.toFile().length() > 0 ? 2 : 1; left > 0; left--) {
          resume(seat, call, name, draft);
          if (isIntact.test(draft)) {
            IncomingFolder.finish(copy);
            if (!haveAllAnswered) {
              // The other may be frozen, and would cost a whole timeout for every file.
              prefer(seat);
            }
            return;
          }
          Files.delete(draft);
        }
      } catch (IOException e) {
        haveAllAnswered = false;
        LOG.debug("seat {} did not send {}", seat, copy.getFileName(), e);
      }
    }
    String complaint = "no other replica sent an intact copy of " + copy.getFileName();
    throw haveAllAnswered ? new NobodyHasIt(complaint) : new IOException(complaint);
  }

  void resume(int seat, Peers.Call call, Consumer<ByteWriter> name, Path draft) throws IOException {
    resume(peers, seat, call, name, draft, closing);
  }

  /** Adds to a draft, which need not exist, the rest of a file that a seat {@link #serve}s. */
  public static void resume(
      Peers peers,
      int seat,
      Peers.Call call,
      Consumer<ByteWriter> name,
      Path draft,
      BooleanSupplier closing)
      throws IOException {
    try (OutputStream out =
        Files.newOutputStream(draft, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (long at = Files.size(draft); !closing.getAsBoolean(); at += PART_BYTES) {
        long offset = at;
        byte[] sent =
            peers.ask(
                seat,
                call,
                name.andThen(request -> request.writeVarint(offset)),
                ByteReader::readBytes);
        byte[] part = call == Peers.Call.CHUNK ? inflate(sent) : sent;
        out.write(part);
        if (part.length < PART_BYTES) {
          return;
        }
      }
    }
    throw new IOException("the store is closing");
  }
}
