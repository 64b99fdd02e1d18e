package obligo.storage.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DurableFiles;
import obligo.storage.disk.IncomingFolder;
import obligo.storage.raft.Fetcher;
import obligo.storage.raft.Peers;
import obligo.storage.state.StoreCopies.Step;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches what another seat's {@link StoreCopies} sends. What has come is kept in {@code
 * state-incoming/SEAT} when a call fails or the process ends, and is used if that seat's file of
 * that name still has the same checksum.
 */
final class StoreFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFetcher.class);

  /** Each pin makes the other seat write out its tables. */
  private static final Duration PAUSE_WITHOUT_ROOM = Duration.ofSeconds(10);

  /** A seat has a store to send, but it is not here yet. */
  static final class Unfinished extends IOException {
    Unfinished(String message) {
      super(message);
    }
  }

  /** Is told how many bytes are still to come, once a seat has pinned a sound store. */
  @FunctionalInterface
  interface RoomMaker {
    void makeRoomFor(long bytes) throws IOException;
  }

  private record Pin(int seat, long leastCommit, long name) {}

  private final Peers peers;
  private final Path incoming;
  private final BooleanSupplier isClosing;
  private @Nullable Pin lastPin;
  private @Nullable Unfinished noRoom;
  private long noRoomNanos;
  private int fetches;
  private boolean mayHaveFiles = true;

  StoreFetcher(Peers peers, Path store, BooleanSupplier isClosing) {
    this.peers = peers;
    this.incoming = store.resolveSibling("state-incoming");
    this.isClosing = isClosing;
  }

  /** The folder of an intact copy that has at least that commit, unless no seat sends one. */
  Optional<Path> fetch(long leastCommit, RoomMaker room) throws IOException {
    if (noRoom != null && System.nanoTime() - noRoomNanos < PAUSE_WITHOUT_ROOM.toNanos()) {
      throw noRoom;
    }
    mayHaveFiles = true;
    for (int seat : seatsInTurn()) {
      try {
        return Optional.of(fetch(pinAt(seat, leastCommit), room));
      } catch (Unfinished e) {
        throw e;
      } catch (IOException e) {
        LOG.debug("{} got no state store from seat {}", peers, seat, e);
      }
    }
    return Optional.empty();
  }

  /** At a start: a draft's sync may have failed, and then it reads as whole though it is not. */
  void deleteDrafts() throws IOException {
    for (int seat : peers.others()) {
      for (Path file : filesIn(folderOf(seat))) {
        if (IncomingFolder.isDraft(file)) {
          Files.delete(file);
        }
      }
    }
  }

  /** The store needs no copy after all. */
  void giveUp() throws IOException {
    if (mayHaveFiles) {
      FileUtils.deleteFully(incoming);
      mayHaveFiles = false;
    }
  }

  /** Each seat's files are its own, so one that has begun to send comes first. */
  private List<Integer> seatsInTurn() {
    List<Integer> seats =
        new ArrayList<>(fetches++ % 2 == 0 ? peers.others().reversed() : peers.others());
    seats.sort(Comparator.comparing(seat -> Files.notExists(folderOf(seat))));
    return seats;
  }

  /** The same pin again gives the same files, however they have been compacted since. */
  private Pin pinAt(int seat, long leastCommit) {
    return lastPin != null && lastPin.seat == seat && lastPin.leastCommit == leastCommit
        ? lastPin
        : new Pin(seat, leastCommit, ThreadLocalRandom.current().nextLong());
  }

  private Path fetch(Pin pin, RoomMaker room) throws IOException {
    Consumer<ByteWriter> request =
        Step.PIN.request(pin.name).andThen(out -> out.writeVarint(pin.leastCommit));
    Map<String, Long> sizes = peers.ask(pin.seat, Peers.Call.STORE, request, StoreFetcher::sizes);
    lastPin = pin;
    Path copy = Files.createDirectories(folderOf(pin.seat));
    keepWhatMatches(pin, sizes, copy);
    long before = bytesIn(copy);
    try {
      room.makeRoomFor(sizes.values().stream().mapToLong(size -> size).sum() - before);
    } catch (Unfinished e) {
      noRoom = e;
      noRoomNanos = System.nanoTime();
      unpin(pin);
      throw e;
    }
    try {
      for (String name : sizes.keySet()) {
        download(pin, copy.resolve(name));
      }
    } catch (IOException e) {
      throw bytesIn(copy) > before
          ? new Unfinished("that of seat " + pin.seat + " has come only in part")
          : e;
    }
    unpin(pin);
    return verified(copy, pin);
  }

  private void keepWhatMatches(Pin pin, Map<String, Long> sizes, Path copy) throws IOException {
    for (Path other : filesIn(incoming)) {
      if (!other.equals(copy)) {
        FileUtils.deleteFully(other);
      }
    }
    for (Path file : filesIn(copy)) {
      String name = IncomingFolder.finishedNameOf(file);
      long length = Files.size(file);
      long size = sizes.getOrDefault(name, -1L);
      boolean mayMatch = IncomingFolder.isDraft(file) ? length <= size : length == size;
      if (!mayMatch || checksumAt(pin, name, length) != StoreCopies.checksumOf(file, length)) {
        Files.delete(file);
      }
    }
  }

  private long checksumAt(Pin pin, String name, long length) throws IOException {
    Consumer<ByteWriter> request =
        Step.CHECK.request(pin.name, name).andThen(out -> out.writeVarint(length));
    return peers.ask(pin.seat, Peers.Call.STORE, request, ByteReader::readVarint);
  }

  private void download(Pin pin, Path file) throws IOException {
    if (!DurableFiles.exists(file)) {
      Consumer<ByteWriter> read = Step.READ.request(pin.name, file.getFileName().toString());
      Fetcher.resume(
          peers, pin.seat, Peers.Call.STORE, read, IncomingFolder.draftOf(file), isClosing);
      IncomingFolder.finish(file);
    }
  }

  private static Path verified(Path copy, Pin pin) throws IOException {
    try {
      if (StoreFolder.verify(copy).number() < pin.leastCommit) {
        throw new IOException("the state store that seat " + pin.seat + " sent is too old");
      }
      DurableFiles.sync(copy);
      return copy;
    } catch (IOException e) {
      FileUtils.deleteFully(copy);
      throw e;
    }
  }

  /** If this is lost, the pin expires. */
  private void unpin(Pin pin) {
    lastPin = null;
    var _ = peers.send(pin.seat, Peers.Call.STORE, Step.UNPIN.request(pin.name));
  }

  private Path folderOf(int seat) {
    return incoming.resolve(Integer.toString(seat));
  }

  /** None if there is no such folder. */
  static long bytesIn(Path folder) throws IOException {
    return filesIn(folder).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    if (!DurableFiles.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }

  private static Map<String, Long> sizes(ByteReader in) {
    Map<String, Long> sizes = new LinkedHashMap<>();
    while (in.hasMore()) {
      sizes.put(StoreCopies.fileName(in), in.readAtMost(Long.MAX_VALUE));
    }
    return sizes;
  }
}
