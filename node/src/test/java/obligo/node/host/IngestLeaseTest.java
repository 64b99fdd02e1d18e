package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IngestLeaseTest {
  private final Map<String, CompletableFuture<Void>> lastPings = new HashMap<>();
  private long nowMs;
  private long suspendedMs;
  private boolean hasPredecessor;
  private List<String> replaced = List.of();
  private IngestLease lease = start();

  @Test
  void itIsHeldWithAMajorityAndAsksAgainWhoeverCouldNotBeReached() {
    assertThat(isHeld()).isFalse();
    lastPing("x").complete(null);
    lastPing("y").completeExceptionally(new IOException());
    assertThat(isHeld()).isFalse();

    lastPing("y").complete(null);

    assertThat(isHeld()).isTrue();
  }

  @Test
  void itIsRenewedWithoutALapseWhileAMajorityAnswers() {
    acquire();

    for (int second = 0; second < 100; second++) {
      run(Duration.ofSeconds(1));
      assertThat(isHeld()).isTrue();
      answer("x", "y");
    }
  }

  @Test
  void aProcessThatIsCutOffLosesItATermAfterItAskedHoweverLateTheAnswersCame() {
    assertThat(isHeld()).isFalse();
    run(Duration.ofSeconds(2));
    answer("x", "y");

    run(IngestLease.TERM.minusSeconds(3));
    answer("x");
    assertThat(isHeld()).isTrue();
    run(Duration.ofSeconds(1));
    assertThat(isHeld()).isFalse();
  }

  @Test
  void aSuccessorDoesNotWaitForADeadWitness() {
    hasPredecessor = true;
    lease = start();
    assertThat(isHeld()).isFalse();

    answerFor(IngestLease.TERM.plusSeconds(1), "x", "y");
    assertThat(lease.refusal().orElseThrow()).contains("first heard this one");
    answerFor(Duration.ofSeconds(2), "x", "y");
    assertThat(isHeld()).isTrue();
  }

  @Test
  void aSuccessorThatRestartsWhileItWaitsBeginsAgain() {
    hasPredecessor = true;
    for (int life = 0; life < 2; life++) {
      lease = start();
      assertThat(isHeld()).isFalse();
      answerFor(IngestLease.TERM, "x", "y", "z");
      assertThat(isHeld()).isFalse();
    }
  }

  @Test
  void ifOneWasReplacedTooItWaitsForAllAndThenLongerThanATermButOnlyOnce() {
    hasPredecessor = true;
    replaced = List.of("x");
    lease = start();
    assertThat(isHeld()).isFalse();
    answerFor(IngestLease.TERM.multipliedBy(2), "x", "y");
    assertThat(lease.refusal().orElseThrow()).contains("has reached z");

    answerFor(IngestLease.TERM.plusSeconds(1), "x", "y", "z");
    assertThat(isHeld()).isFalse();
    answerFor(Duration.ofSeconds(2), "x", "y");
    assertThat(isHeld()).isTrue();

    lease = start();
    acquire();
  }

  @Test
  void afterAPauseOnlyAnswersToNewQuestionsCount() {
    acquire();
    CompletableFuture<Void> beforeThePause = lastPing("z");

    suspendedMs += IngestLease.LONGEST_UNNOTICED_PAUSE.toMillis() + 1;

    assertThat(isHeld()).isFalse();
    beforeThePause.complete(null);
    lastPing("x").complete(null);
    assertThat(isHeld()).isFalse();
    lastPing("z").complete(null);
    assertThat(isHeld()).isTrue();
  }

  private void acquire() {
    assertThat(isHeld()).isFalse();
    answer("x", "y");
    assertThat(isHeld()).isTrue();
  }

  private IngestLease start() {
    return new IngestLease(
        List.of("x", "y", "z"),
        witness -> lastPings.compute(witness, (_, _) -> new CompletableFuture<>()),
        new IngestLease.Predecessors() {
          @Override
          public boolean mayStillAnswer() {
            return hasPredecessor;
          }

          @Override
          public void noteOutlasted() {
            hasPredecessor = false;
          }

          @Override
          public boolean hasBeenReplaced(String witness) {
            return replaced.contains(witness);
          }
        },
        new IngestLease.Clocks(() -> nowMs, () -> nowMs + suspendedMs));
  }

  private boolean isHeld() {
    return lease.refusal().isEmpty();
  }

  private void run(Duration span) {
    answerFor(span);
  }

  /** Lets time pass, with the chore of each second. */
  private void answerFor(Duration span, String... witnesses) {
    for (int second = 0; second < span.toSeconds(); second++) {
      answer(witnesses);
      nowMs += 1000;
      var _ = isHeld();
    }
  }

  private void answer(String... witnesses) {
    List.of(witnesses).forEach(witness -> lastPing(witness).complete(null));
  }

  private CompletableFuture<Void> lastPing(String witness) {
    return Objects.requireNonNull(lastPings.get(witness));
  }
}
