package obligo.storage.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.disk.Chunk;
import obligo.storage.disk.Disk;
import obligo.storage.disk.Snapshot;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets from the other seats what a replica lacks: a snapshot, or a chunk that has gone bad. */
final class Fetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);
  private static final int PART_BYTES = 1 << 20;
  private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(10);

  private final Peers peers;
  private final Disk disk;
  private final BooleanSupplier closing;
  private final AtomicReference<@Nullable Chunk> suspect = new AtomicReference<>();
  private long scrubbedNanos = System.nanoTime();
  private int scrubbed;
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

  /** Gets a seat's snapshot, and those of its chunks that are not here yet. */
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
    Set<Chunk> here = new HashSet<>(disk.snapshot().chunks());
    for (Chunk chunk : snapshot.chunks()) {
      if (!here.contains(chunk) && !chunk.isIntactIn(disk.incomingFile(chunk.first()))) {
        fetchChunk(chunk);
      }
    }
    return snapshot;
  }

  void suspect(Chunk chunk) {
    suspect.set(chunk);
  }

  /** Checks the chunk that a reader stumbled on, or else now and then the next in turn. */
  void scrub() {
    List<Chunk> chunks = disk.snapshot().chunks();
    Chunk chunk = suspect.getAndSet(null);
    long now = System.nanoTime();
    if (chunk == null && !chunks.isEmpty() && now - scrubbedNanos > SCRUB_INTERVAL.toNanos()) {
      scrubbedNanos = now;
      scrubbed = (scrubbed + 1) % chunks.size();
      chunk = chunks.get(scrubbed);
    }
    if (chunk != null && chunks.contains(chunk)) {
      repair(chunk);
    }
  }

  private void repair(Chunk chunk) {
    Path file = disk.chunkFile(chunk.first());
    try {
      if (!chunk.isIntactIn(file)) {
        fetchChunk(chunk);
        disk.adopt(chunk);
        LOG.warn("{} was damaged, and is replaced with another replica's copy", file);
      }
    } catch (IOException e) {
      LOG.warn("{} could not be checked or repaired: {}", file, e.getMessage());
    }
  }

  private void fetchChunk(Chunk chunk) throws IOException {
    Path file = disk.incomingFile(chunk.first());
    List<Integer> seats = peers.others();
    for (int seat : seats.indexOf(preferredSeat) > 0 ? seats.reversed() : seats) {
      try (OutputStream out = Files.newOutputStream(file)) {
        download(seat, Peers.Call.CHUNK, request -> request.writeVarint(chunk.first()), out);
      } catch (IOException e) {
        LOG.debug("seat {} did not send {}", seat, chunk, e);
      }
      if (chunk.isIntactIn(file)) {
        return;
      }
    }
    Files.deleteIfExists(file);
    throw new IOException("no other replica sent an intact copy of " + chunk);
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
