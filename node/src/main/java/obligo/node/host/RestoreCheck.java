package obligo.node.host;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import obligo.storage.ReplicaStatus.Phase;

/** Whether this process knows that some hub has checked a partition for a restore. */
final class RestoreCheck {
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  private final AtomicLong endWhenCaughtUp = new AtomicLong(-1);

  void finish() {
    done.complete(true);
  }

  boolean isDone() {
    return done.isDone();
  }

  boolean isDoneWithin(Duration patience) {
    return done.copy().completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  /**
   * Only a hub that has checked logs verdicts. So a follower that sees new ones can take over
   * without hearing from the control log. Those that it applies while catching up may be the
   * copy's.
   */
  void watch(Phase phase, long end) {
    if (phase == Phase.FOLLOWING
        && !endWhenCaughtUp.compareAndSet(-1, end)
        && end > endWhenCaughtUp.get()) {
      finish();
    }
  }
}
