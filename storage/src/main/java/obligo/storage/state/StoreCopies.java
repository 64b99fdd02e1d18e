package obligo.storage.state;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.disk.LentFiles;
import obligo.storage.raft.Fetcher;
import obligo.storage.raft.Peers;
import org.apache.ratis.util.FileUtils;

/**
 * Sends a whole store to another replica's {@link StoreFetcher}. It pins its files, which never
 * change, so both go on with the journal meanwhile.
 *
 * <pre>
 * request = PIN pin leastCommit   ->   (name size)*       the same pin again gives the same files
 *         | READ pin name offset  ->   length bytes
 *         | UNPIN pin
 *         | CHECK pin name length ->   checksum           of so many of its first bytes
 * </pre>
 */
final class StoreCopies {
  private static final Pattern FILE_NAME = Pattern.compile("[A-Z0-9][\\w.-]*");
  private static final int BUFFER_BYTES = 64 << 10;

  enum Step {
    PIN,
    READ,
    UNPIN,
    CHECK;

    Consumer<ByteWriter> request(long pin) {
      return out -> {
        out.writeVarint(ordinal());
        out.writeLong(pin);
      };
    }

    Consumer<ByteWriter> request(long pin, String file) {
      return request(pin).andThen(out -> out.writeText(file));
    }
  }

  private record Pin(long name, long usedNanos) {}

  private final Peers peers;
  private final StoreFolder store;
  private final Path pinned;
  private final Map<Integer, Pin> pins = new HashMap<>();

  StoreCopies(Peers peers, StoreFolder store) {
    this.peers = peers;
    this.store = store;
    pinned = store.path().resolveSibling("state-pinned");
  }

  /** What a crash may have left. */
  List<Path> scratchFolders() {
    return List.of(pinned, store.aside());
  }

  /** Answers another seat. A store that is in doubt is not pinned. */
  synchronized byte[] serve(int seat, ByteReader in, boolean isSound) throws IOException {
    Step step = Step.values()[in.readBelow(Step.values().length)];
    long name = in.readLong();
    Path folder = pinned.resolve(Integer.toString(seat));
    boolean isKnown = pins.getOrDefault(seat, new Pin(~name, 0)).name() == name;
    if (step != Step.PIN && !isKnown) {
      throw new IOException("the state store's files are no longer pinned");
    } else if (!isKnown) {
      pin(seat, in.readVarint(), isSound);
    }
    pins.put(seat, new Pin(name, System.nanoTime()));
    var out = new ByteWriter();
    switch (step) {
      case PIN -> {
        try (Stream<Path> files = Files.list(folder)) {
          for (Path file : files.toList()) {
            out.writeText(file.getFileName().toString());
            out.writeVarint(Files.size(file));
          }
        }
      }
      case CHECK -> out.writeVarint(checksumOf(folder.resolve(fileName(in)), in.readVarint()));
      case READ -> Fetcher.serve(folder.resolve(fileName(in)), in, out);
      case UNPIN -> unpin(seat);
    }
    return out.toByteArray();
  }

  /** Lets go of the files of askers that have died, and says whether any pin is left. */
  synchronized boolean expire() throws IOException {
    for (var pin : Map.copyOf(pins).entrySet()) {
      if (System.nanoTime() - pin.getValue().usedNanos() > LentFiles.MOST_IDLE.toNanos()) {
        unpin(pin.getKey());
      }
    }
    return !pins.isEmpty();
  }

  private void pin(int seat, long leastCommit, boolean isSound) throws IOException {
    unpin(seat);
    Path folder = Files.createDirectories(pinned).resolve(Integer.toString(seat));
    if (!isSound || store.last().number() < leastCommit || !store.pin(folder)) {
      throw new IOException(peers + " has no state store that is sound and new enough");
    }
  }

  private void unpin(int seat) throws IOException {
    FileUtils.deleteFully(pinned.resolve(Integer.toString(seat)));
    pins.remove(seat);
  }

  /** Of a file's first bytes, or of all if it has fewer. */
  static long checksumOf(Path file, long length) throws IOException {
    CRC32C crc = new CRC32C();
    try (InputStream in = Files.newInputStream(file)) {
      for (long left = Math.min(length, Files.size(file)); left > 0; left -= BUFFER_BYTES) {
        crc.update(in.readNBytes((int) Math.min(left, BUFFER_BYTES)));
      }
    }
    return crc.getValue();
  }

  static String fileName(ByteReader in) {
    String name = in.readText();
    if (!FILE_NAME.matcher(name).matches()) {
      throw in.bad("that is not the name of a state store's file");
    }
    return name;
  }
}
