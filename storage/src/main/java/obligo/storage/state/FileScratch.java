package obligo.storage.state;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A scratch of mapped files, which are never synced. Each loses its name as it is made, so no later
 * monitor can find a stale one, and a crash frees them all.
 *
 * <p>The system may read a page from the disk again at any time, so each read checks its own line
 * of the processor's cache:
 *
 * <pre>
 * line = word word word word word word word check      the check covers the file and the place too
 * </pre>
 */
public final class FileScratch implements Scratch, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileScratch.class);

  private static final int WORDS_A_LINE = 7;
  private static final int LINE_BYTES = 64;
  private static final int BUFFER_BYTES = 1 << 16;
  private static final long ODD = 0x9E3779B97F4A7C15L;

  /** Linux allows a process 65,530 mappings by default, and the JVM needs some. */
  private static final int MOST_FILES = 30_000;

  // Of all the monitors in this process.
  private static final AtomicInteger ALL_FILES = new AtomicInteger();
  private static final AtomicLong ALL_BYTES = new AtomicLong();

  private final Path path;
  private final long reserveBytes;
  private final Set<Mapped> files = new HashSet<>();
  private final Map<Lines, CompletableFuture<Void>> unfinished = new HashMap<>();
  private boolean hasWarned;

  /**
   * @param path the name that each file has for a moment
   * @param reserveBytes what journals need free. It takes at most half of the room beyond twice
   *     that
   */
  public FileScratch(Path path, long reserveBytes) {
    this.path = path;
    this.reserveBytes = reserveBytes;
  }

  @Override
  public @Nullable Words save(Consumer<LongConsumer> content) {
    return begin(content, Runnable::run).finish();
  }

  @Override
  public Saving beginSaving(Consumer<LongConsumer> content) {
    return begin(content, Thread.ofPlatform().name("scratch writer").daemon()::start);
  }

  private Saving begin(Consumer<LongConsumer> content, Executor writer) {
    try {
      long free = path.toAbsolutePath().resolveSibling(".").toFile().getUsableSpace();
      if (free / 2 - reserveBytes <= ALL_BYTES.get() / 2 || ALL_FILES.get() >= MOST_FILES) {
        throw new IOException("it has too little room");
      }
      Files.deleteIfExists(path);
      var lines =
          new Lines(
              FileChannel.open(
                  path,
                  Set.of(CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE),
                  PosixFilePermissions.asFileAttribute(
                      PosixFilePermissions.fromString("rw-------"))));
      unfinished.put(lines, CompletableFuture.runAsync(() -> lines.write(content), writer));
      return () -> finish(lines);
    } catch (IOException e) {
      warn(e);
      return () -> null;
    }
  }

  private @Nullable Words finish(Lines lines) {
    try (FileChannel file = lines.file) {
      Objects.requireNonNull(unfinished.remove(lines)).join();
      return new Mapped(file, lines.salt);
    } catch (IOException e) {
      warn(e);
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof UncheckedIOException failed)) {
        throw e.getCause() instanceof RuntimeException ofTheContent ? ofTheContent : e;
      }
      warn(failed);
    }
    return null;
  }

  private void warn(Exception cause) {
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn(
          "The disk of {} cannot take the index of the past, so verdicts may be late: {}",
          path,
          cause.getMessage());
    }
  }

  @Override
  public void close() {
    List.copyOf(unfinished.keySet()).forEach(this::finish);
    List.copyOf(files).forEach(Mapped::release);
  }

  /** A check is the sum of these. Each is one to one, so a change of any one word changes it. */
  private static long mix(long word, int place) {
    return Long.rotateLeft(word * ODD, Byte.SIZE * place + place);
  }

  /** Writes words to a file as lines. */
  private static final class Lines implements LongConsumer {
    final long salt = ThreadLocalRandom.current().nextLong();
    private final FileChannel file;
    private final ByteBuffer buffer =
        ByteBuffer.allocate(BUFFER_BYTES).order(ByteOrder.nativeOrder());
    private long line;
    private long check = salt;
    private int words;

    Lines(FileChannel file) {
      this.file = file;
    }

    @Override
    public void accept(long word) {
      buffer.putLong(word);
      check += mix(word, words);
      if (++words == WORDS_A_LINE) {
        buffer.putLong(check);
        check = salt + ++line;
        words = 0;
        if (!buffer.hasRemaining()) {
          flush();
        }
      }
    }

    void write(Consumer<LongConsumer> content) {
      content.accept(this);
      while (words > 0) {
        accept(0);
      }
      flush();
    }

    private void flush() {
      try {
        for (buffer.flip(); buffer.hasRemaining(); ) {
          file.write(buffer);
        }
        buffer.clear();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final class Mapped implements Words {
    private final Arena arena = Arena.ofConfined();
    private final MemorySegment lines;
    private final long salt;

    /** The words of the line that was checked last. */
    private final long[] words = new long[WORDS_A_LINE];

    private long line = -1;

    Mapped(FileChannel file, long salt) throws IOException {
      this.salt = salt;
      lines = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size(), arena);
      files.add(this);
      ALL_FILES.incrementAndGet();
      ALL_BYTES.addAndGet(lines.byteSize());
    }

    @Override
    public long get(long index) {
      return words[load(index)];
    }

    @Override
    public long prefetch(long index) {
      return lines.get(JAVA_LONG, index / WORDS_A_LINE * LINE_BYTES);
    }

    @Override
    public void set(long index, long word) {
      int place = load(index);
      words[place] = word;
      lines.set(JAVA_LONG, line * LINE_BYTES + (long) place * Long.BYTES, word);
      lines.set(JAVA_LONG, (line + 1) * LINE_BYTES - Long.BYTES, checkOf(line));
    }

    /** Returns the word's place in {@link #words}. */
    private int load(long index) {
      long wanted = index / WORDS_A_LINE;
      if (wanted != line) {
        line = -1;
        for (int place = 0; place < WORDS_A_LINE; place++) {
          words[place] = lines.get(JAVA_LONG, wanted * LINE_BYTES + (long) place * Long.BYTES);
        }
        if (checkOf(wanted) != lines.get(JAVA_LONG, (wanted + 1) * LINE_BYTES - Long.BYTES)) {
          throw new IllegalStateException("The disk of " + path + " has damaged an index");
        }
        line = wanted;
      }
      return (int) (index - wanted * WORDS_A_LINE);
    }

    private long checkOf(long number) {
      long check = salt + number;
      for (int place = 0; place < WORDS_A_LINE; place++) {
        check += mix(words[place], place);
      }
      return check;
    }

    @Override
    public void release() {
      if (files.remove(this)) {
        line = -1;
        ALL_FILES.decrementAndGet();
        ALL_BYTES.addAndGet(-lines.byteSize());
        arena.close();
      }
    }
  }
}
