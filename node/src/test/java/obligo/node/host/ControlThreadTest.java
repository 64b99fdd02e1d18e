package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ControlThreadTest {
  private final AtomicLong clockMs = new AtomicLong();
  @AutoClose private final ControlThread thread = new ControlThread(clockMs::get);

  @Test
  void aThreadThatIsStuckFillsUpAndIsNamedUntilItHasCaughtUp() {
    var release = new CompletableFuture<Boolean>();
    thread.execute(release::join);
    for (int queued = 1; queued < ControlThread.MOST_QUEUED; queued++) {
      assertThat(thread.isFull()).isFalse();
      thread.execute(() -> {});
    }
    assertThat(thread.isFull()).isTrue();
    assertThat(thread.whyOverdue()).isEmpty();
    clockMs.addAndGet(ControlThread.OVERDUE_MS + 1);
    assertThat(thread.whyOverdue().orElseThrow()).contains("processor time");

    var caughtUp = new CompletableFuture<Boolean>();
    thread.execute(() -> caughtUp.complete(true));
    release.complete(true);
    caughtUp.join();

    assertThat(thread.isFull()).isFalse();
    assertThat(thread.whyOverdue()).isEmpty();
  }

  @Test
  void aCommitThatOutlastsTheGrantsIsNamedUntilItEnds() {
    thread.beginCommit();
    clockMs.addAndGet(ControlThread.OVERDUE_MS);
    assertThat(thread.whyOverdue()).isEmpty();
    clockMs.incrementAndGet();
    assertThat(thread.whyOverdue().orElseThrow()).contains("waits for a commit");

    thread.endCommit();

    assertThat(thread.whyOverdue()).isEmpty();
  }
}
