package obligo.node.host;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices when any process falls silent, since a post for any source may hang there. For each
 * source to call each process would cost their product. So the processes form a ring, in which each
 * calls those after it up to the first that answers, and announces a silence once.
 */
final class ProcessWatch {
  /** After a longer pause of its own, it knows nothing of the others. */
  private static final long LONGEST_PAUSE_MS = 500;

  /** After a longer one, writers have given up on the posts at hand, and it refuses those. */
  private static final long LONG_PAUSE_MS = 2000;

  private static final long WAKING_MS = 3000;

  private record Silence(String process, long noticedMs) {}

  private final String self;
  private final Supplier<List<String>> ring;
  private final Function<String, CompletableFuture<?>> call;
  private final Consumer<String> announce;
  private final LongSupplier monotonicMs;
  private Map<String, Heartbeat> watched = new HashMap<>();

  /** A slow start is no pause. */
  private volatile long tickedMs = Long.MAX_VALUE;

  private volatile long awakeMs = Long.MIN_VALUE;
  private volatile @Nullable Silence newest;

  /** {@code announce} must bring a name to {@link #hear} at every process that has a source. */
  ProcessWatch(
      String self,
      Supplier<List<String>> ring,
      Function<String, CompletableFuture<?>> call,
      Consumer<String> announce,
      LongSupplier monotonicMs) {
    this.self = self;
    this.ring = ring;
    this.call = call;
    this.announce = announce;
    this.monotonicMs = monotonicMs;
  }

  /** One thread must call it several times a second. */
  void tick() {
    long nowMs = monotonicMs.getAsLong();
    boolean hasPaused = tickedMs < nowMs - LONGEST_PAUSE_MS;
    if (tickedMs < nowMs - LONG_PAUSE_MS) {
      awakeMs = nowMs + WAKING_MS;
    }
    tickedMs = nowMs;
    List<String> all = ring.get();
    int own = all.indexOf(self);
    Map<String, Heartbeat> before = watched;
    watched = new HashMap<>();
    for (int step = 1; step < all.size(); step++) {
      String name = all.get((own + step) % all.size());
      Heartbeat next = before.computeIfAbsent(name, it -> new Heartbeat(it, call, monotonicMs));
      watched.put(name, next);
      if (hasPaused) {
        next.excuse();
      }
      next.callIfDue();
      if (!next.isSilent()) {
        return;
      }
      // One that has never answered was gone before, or is not there yet.
      if (next.takeNews()) {
        announce.accept(name);
      }
    }
  }

  /** Whether the requests at hand may have waited through a long pause. Any thread may ask. */
  boolean hasJustStoodStill() {
    long nowMs = monotonicMs.getAsLong();
    return tickedMs < nowMs - LONG_PAUSE_MS || nowMs < awakeMs;
  }

  /** Any thread may tell it. */
  void hear(String silentProcess) {
    newest = new Silence(silentProcess, monotonicMs.getAsLong());
  }

  /** A process whose silence began within the last so many milliseconds. Any thread may ask. */
  Optional<String> newlySilent(long withinMs) {
    return Optional.ofNullable(newest)
        .filter(
            it ->
                monotonicMs.getAsLong() - it.noticedMs + Heartbeat.SILENT_AFTER_MS
                    <= Math.max(withinMs, 2 * Heartbeat.SILENT_AFTER_MS))
        .map(Silence::process);
  }
}
