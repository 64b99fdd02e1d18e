package obligo.storage.state;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DurableFiles;
import obligo.storage.raft.Fetcher;
import obligo.storage.raft.Peers;
import org.apache.ratis.util.FileUtils;

/**
 * Copies a whole store from one replica to another. The sender pins its files, which never change,
 * so both go on with the journal meanwhile.
 *
 * <pre>
 * request = PIN pin leastCommit   ->   name*
 *         | READ pin name offset  ->   length bytes
 *         | UNPIN pin
 * </pre>
 */
final class StoreCopies {
  private static final Pattern FILE_NAME = Pattern.compile("[A-Z0-9][\\w.-]*");
  private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private enum Step {
    PIN,
    READ,
    UNPIN
  }

  private record Pin(long name, long usedNanos) {}

  private final Peers peers;
  private final StoreFolder store;
  private final BooleanSupplier isClosing;
  private final Path pinned;
  private final Path incoming;
  private final Map<Integer, Pin> pins = new HashMap<>();

  StoreCopies(Peers peers, StoreFolder store, BooleanSupplier isClosing) {
    this.isClosing = isClosing;
    this.peers = peers;
    this.store = store;
    pinned = store.path().resolveSibling("state-pinned");
    incoming = store.path().resolveSibling("state-incoming");
  }

  /** What a crash may have left. */
  List<Path> scratchFolders() {
    return List.of(pinned, incoming, store.aside());
  }

  /** Returns the folder of an intact copy of a seat's store, which has at least that commit. */
  Path fetch(int seat, long leastCommit, Runnable whenBegun) throws IOException {
    long pin = ThreadLocalRandom.current().nextLong();
    FileUtils.deleteFully(incoming);
    Files.createDirectories(incoming);
    try {
      Consumer<ByteWriter> least = out -> out.writeVarint(leastCommit);
      for (String name :
          peers.ask(seat, Peers.Call.STORE, request(Step.PIN, pin).andThen(least), this::names)) {
        whenBegun.run();
        Path file = incoming.resolve(name);
        try (OutputStream out = Files.newOutputStream(file)) {
          Consumer<ByteWriter> read = request(Step.READ, pin).andThen(in -> in.writeText(name));
          Fetcher.download(peers, seat, Peers.Call.STORE, read, out, isClosing);
        }
        DurableFiles.sync(file);
      }
      if (StoreFolder.verify(incoming).number() < leastCommit) {
        throw new IOException("the state store that seat " + seat + " sent is too old");
      }
      DurableFiles.sync(incoming);
      return incoming;
    } catch (IOException e) {
      FileUtils.deleteFully(incoming);
      throw e;
    } finally {
      // If this is lost, the pin expires.
      var _ = peers.send(seat, Peers.Call.STORE, request(Step.UNPIN, pin));
    }
  }

  /** Answers another seat. A store that is in doubt is not pinned. */
  synchronized byte[] serve(int seat, ByteReader in, boolean isSound) throws IOException {
    Step step = Step.values()[in.readBelow(Step.values().length)];
    long name = in.readLong();
    Path folder = pinned.resolve(Integer.toString(seat));
    if (step != Step.PIN && pins.getOrDefault(seat, new Pin(~name, 0)).name() != name) {
      throw new IOException("the state store's files are no longer pinned");
    }
    pins.put(seat, new Pin(name, System.nanoTime()));
    var out = new ByteWriter();
    switch (step) {
      case PIN -> {
        FileUtils.deleteFully(folder);
        Files.createDirectories(pinned);
        if (!isSound || store.last().number() < in.readVarint() || !store.pin(folder)) {
          throw new IOException(peers + " has no state store that is sound and new enough");
        }
        try (Stream<Path> files = Files.list(folder)) {
          files.forEach(file -> out.writeText(file.getFileName().toString()));
        }
      }
      case READ -> Fetcher.serve(folder.resolve(fileName(in)), in, out);
      case UNPIN -> unpin(seat);
    }
    return out.toByteArray();
  }

  /** Lets go of the files of askers that have died, and says whether any pin is left. */
  synchronized boolean expire() throws IOException {
    for (var pin : Map.copyOf(pins).entrySet()) {
      if (System.nanoTime() - pin.getValue().usedNanos() > IDLE_NANOS) {
        unpin(pin.getKey());
      }
    }
    return !pins.isEmpty();
  }

  private void unpin(int seat) throws IOException {
    FileUtils.deleteFully(pinned.resolve(Integer.toString(seat)));
    pins.remove(seat);
  }

  private static Consumer<ByteWriter> request(Step step, long pin) {
    return out -> {
      out.writeVarint(step.ordinal());
      out.writeLong(pin);
    };
  }

  private List<String> names(ByteReader in) {
    List<String> names = new ArrayList<>();
    while (in.hasMore()) {
      names.add(fileName(in));
    }
    return names;
  }

  private static String fileName(ByteReader in) {
    String name = in.readText();
    if (!FILE_NAME.matcher(name).matches()) {
      throw in.bad("that is not the name of a state store's file");
    }
    return name;
  }
}
