package obligo.storage.raft;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Makes some work of a replica wait for a backup. No holder can keep it beyond its own limit. */
public final class Hold {
  /** One holder's part. */
  public static final class Grip {
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** Returns whether it had held without a break until now. */
    public boolean release() {
      return ended.complete(null);
    }
  }

  private final Set<Grip> grips = ConcurrentHashMap.newKeySet();

  public Grip take(Duration limit) {
    var grip = new Grip();
    grips.add(grip);
    var _ =
        grip.ended
            .completeOnTimeout(null, limit.toMillis(), TimeUnit.MILLISECONDS)
            .thenRun(() -> grips.remove(grip));
    return grip;
  }

  public boolean isOn() {
    return grips.stream().anyMatch(grip -> !grip.ended.isDone());
  }

  /** Completes once nobody holds. Those who wait are woken in any order, and must not block. */
  public CompletableFuture<?> passage() {
    for (Grip grip : grips) {
      if (!grip.ended.isDone()) {
        return grip.ended.thenCompose(_ -> passage());
      }
    }
    return CompletableFuture.completedFuture(null);
  }
}
