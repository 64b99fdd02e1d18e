package obligo.node.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import obligo.control.ControlPosition;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DurableFiles;
import obligo.formats.Sha256;
import obligo.node.host.ControlCalls.Look;
import obligo.storage.SerialThread;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last position of the control log that this process has seen, and shows it to that log.
 * The log vouches for the partitions, and so every process vouches for all verdicts: if the log's
 * own processes are emptied or put back together, any other one makes it halt.
 *
 * <p>Until the log has shown that it has the position from before this process started, the
 * process's monitors hear nothing. So they log no verdict again that subscribers have had.
 *
 * <pre>
 * file = hex(position) " " hex(digest of that text)
 * </pre>
 */
public final class ControlWitness implements AutoCloseable {
  static final String FILE = "control-position";

  private static final Logger LOG = LoggerFactory.getLogger(ControlWitness.class);
  private static final int LOOK_EVERY_MS = 1_000;
  private static final int AT_FIRST_EVERY_MS = 100;
  private static final int REFRESH_WAIT_MS = 250;
  private static final Duration USUAL_WAIT = Duration.ofSeconds(10);

  private final ScheduledThreadPoolExecutor thread =
      new SerialThread(Thread.ofVirtual().name("control witness"));
  private final long startedNanos = System.nanoTime();
  private final RecentSightings recent = new RecentSightings(() -> System.nanoTime() / 1_000_000);
  private final Path file;
  private final ControlCalls calls;
  private final LostProcesses lost;
  private volatile ControlPosition seen;
  private boolean lastWriteFailed;
  private volatile boolean isAnswered;
  private volatile boolean isSilent;
  private volatile String haltReason = "";
  private volatile List<Long> cuts = List.of();

  ControlWitness(Path folder, ControlCalls calls, LostProcesses lost) {
    this.lost = lost;
    this.calls = calls;
    file = folder.resolve(FILE);
    seen = positionIn(folder);
    isAnswered = seen.equals(ControlPosition.NONE);
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  void start() {
    thread.execute(this::look);
  }

  /** Whether the control log has all that this process has seen of it, as far as is known. */
  boolean isSatisfied() {
    return isAnswered
        && haltReason.isEmpty()
        && calls
            .replica()
            .filter(own -> own.leaderSeat().isPresent())
            .flatMap(own -> own.state().haltReason())
            .isEmpty();
  }

  RecentSightings recent() {
    return recent;
  }

  /** See {@link ControlState#cuts}. */
  long cutOf(int partition) {
    List<Long> known = cuts;
    return known.isEmpty() ? 0 : known.get(partition);
  }

  /**
   * Asks the control log at once, and waits a little for its answer. Gives the reason if that says
   * that it has halted. An older word may be out of date, so it is left to the partitions' leaders.
   */
  Optional<String> refresh() throws InterruptedException {
    if (isSilent) {
      return Optional.empty();
    }
    var noted = new CountDownLatch(1);
    show(Look.FRESH, noted::countDown);
    if (noted.await(REFRESH_WAIT_MS, TimeUnit.MILLISECONDS)) {
      return haltReason();
    }
    // On the thread, so that an answer which comes just now is not overwritten.
    thread.execute(() -> isSilent = noted.getCount() > 0);
    return Optional.empty();
  }

  /**
   * Looks at once, at that replica. Completes once it has saved that position or a later one, or
   * has heard of a halt, which may be never.
   */
  CompletableFuture<?> lookAt(String replica, ControlPosition position) {
    var done = new CompletableFuture<Boolean>();
    calls.prefer(replica);
    show(
        Look.DIRECT,
        () -> {
          if (seen.mark().index() >= position.mark().index() || !haltReason.isEmpty()) {
            done.complete(true);
          }
        });
    return done;
  }

  /** Present if the control log had halted when this process last heard from it. */
  Optional<String> haltReason() {
    return Optional.of(haltReason).filter(reason -> !reason.isEmpty());
  }

  /** If not, as with an empty disk, its {@link #incarnation} says nothing. */
  boolean hasSeenTheLog() {
    return !seen.equals(ControlPosition.NONE);
  }

  long incarnation() {
    return seen.incarnation();
  }

  /** Why it is not, for an operator, unless the process has only just started. */
  Optional<String> complaint() {
    if (!haltReason.isEmpty()) {
      return Optional.of(haltReason);
    }
    return isAnswered || System.nanoTime() - startedNanos < USUAL_WAIT.toNanos()
        ? Optional.empty()
        : Optional.of(
            "its process has not reached the control log since it started, and gives no verdicts until it has");
  }

  @Override
  public void close() {
    thread.close();
  }

  private void look() {
    show(recent.fresh().isPresent() ? Look.ROUTINE : Look.FRESH, () -> {});
    // After a power cut, all of a large cluster would be in a hurry together.
    int waitMs = isAnswered || calls.relays().areUsed() ? LOOK_EVERY_MS : AT_FIRST_EVERY_MS;
    var _ = thread.schedule(this::look, waitMs, TimeUnit.MILLISECONDS);
  }

  private void show(Look look, Runnable whenNoted) {
    boolean hasSeenHalt = !haltReason.isEmpty();
    calls.show(
        seen,
        hasSeenHalt,
        look,
        sighting ->
            thread.execute(
                () -> {
                  // A replica that is behind must not take back a halt that was heard meanwhile.
                  if (hasSeenHalt || haltReason.isEmpty()) {
                    note(sighting);
                  }
                  whenNoted.run();
                }));
  }

  private void note(ControlCalls.Sighting sighting) {
    if (sighting.position().mark().index() >= seen.mark().index()) {
      cuts = sighting.cuts();
    }
    // A replica that has just started, with an empty disk, has nothing to say yet.
    if (!sighting.position().equals(ControlPosition.NONE)) {
      lost.heard(sighting.lost());
    }
    haltReason = sighting.haltReason();
    if (haltReason.isEmpty() && sighting.position().mark().index() > seen.mark().index()) {
      seen = sighting.position();
      save();
    }
    recent.note(sighting, seen);
    isAnswered = true;
    isSilent = false;
  }

  /** Every other process is a witness too, so this one works on if its disk will not. */
  private void save() {
    var out = new ByteWriter();
    seen.write(out);
    try {
      DurableFiles.replaceSecret(file, withDigest(HexFormat.of().formatHex(out.toByteArray())));
      lastWriteFailed = false;
    } catch (IOException e) {
      if (!lastWriteFailed) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
      lastWriteFailed = true;
    }
  }

  /** The last that the process of this data folder has seen, or NONE if that is not known. */
  public static ControlPosition positionIn(Path folder) {
    Path file = folder.resolve(FILE);
    try {
      if (DurableFiles.exists(file)) {
        String text = Files.readString(file, ISO_8859_1);
        String hex = text.split(" ", 2)[0];
        if (text.equals(withDigest(hex))) {
          return ControlPosition.read(new ByteReader(HexFormat.of().parseHex(hex)));
        }
        LOG.warn("{} is damaged, and will be written anew", file);
      }
    } catch (IOException e) {
      LOG.warn("Cannot read {}, which will be written anew: {}", file, e.toString());
    }
    return ControlPosition.NONE;
  }

  private static String withDigest(String hex) {
    return hex + " " + HexFormat.of().formatHex(Sha256.of(hex), 0, 8);
  }
}
