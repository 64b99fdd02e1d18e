package obligo.storage;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times a sync of its own about once a second, of the size of a usual entry, and reads the free
 * space. The log's syncs would not do: a backlog makes them larger, and an idle replica has none.
 * Whoever asks for the result never waits for the disk.
 */
final class DiskProbe implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

  /** A sync that has taken so long counts before it ends, since it may never end. */
  private static final Duration HUNG = Duration.ofSeconds(10);

  /** A sync waits several times for a core, while each thread that is ahead has its turn. */
  private static final Duration TURNS_OF_A_SYNC = Duration.ofMillis(15);

  /** Writes a little, and waits until it is on the disk. */
  @FunctionalInterface
  interface Sync {
    void run() throws IOException;
  }

  private final Settings settings;
  private final ProcessHealth process;
  private final Sync sync;
  private final SyncTimes times = new SyncTimes();
  private final ScheduledExecutorService thread =
      new SerialThread(Thread.ofPlatform().daemon().name("disk-probe"));
  private volatile @Nullable Long syncingSinceNanos;
  private volatile long freeBytes;

  DiskProbe(Settings settings, ProcessHealth process, Sync sync) {
    this.process = process;
    this.settings = settings;
    this.sync = sync;
    measureSpace();
    long pauseMs = 2 * settings.electionTimeout().toMillis();
    var _ = thread.scheduleWithFixedDelay(this::probe, pauseMs, pauseMs, TimeUnit.MILLISECONDS);
  }

  DiskHealth health() {
    Long since = syncingSinceNanos;
    Duration waited = Duration.ofNanos(since == null ? 0 : System.nanoTime() - since);
    boolean hangs = waited.compareTo(HUNG) > 0;
    long free = freeBytes;
    return new DiskHealth(
        hangs ? waited : times.median(),
        hangs || times.isSlow(),
        free,
        free < settings.reserveBytes());
  }

  private void probe() {
    long beganNanos = System.nanoTime();
    syncingSinceNanos = beganNanos;
    try {
      sync.run();
    } catch (IOException e) {
      LOG.debug("The probe's sync failed. A replica finds that out by its own writes", e);
    }
    long forCoresNanos = (process.slowdown() - 1) * TURNS_OF_A_SYNC.toNanos();
    times.add(Duration.ofNanos(Math.max(0, System.nanoTime() - beganNanos - forCoresNanos)));
    syncingSinceNanos = null;
    measureSpace();
  }

  private void measureSpace() {
    freeBytes = settings.directory().toFile().getUsableSpace();
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
