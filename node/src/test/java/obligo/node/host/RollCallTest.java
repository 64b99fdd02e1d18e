package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.control.ControlPosition;
import org.junit.jupiter.api.Test;

class RollCallTest {
  private static final List<String> WITNESSES = List.of("a", "b", "c", "d");
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Test
  void itGoesPastSilentWitnessesAndAsksAgainOneWhoseLinkHadBroken() {
    var callsToTheLast = new AtomicInteger();
    var roll =
        new RollCall(
            WITNESSES,
            (process, _, _) -> {
              if (!process.equals("d")) {
                return new CompletableFuture<>();
              }
              return callsToTheLast.incrementAndGet() == 1
                  ? CompletableFuture.failedFuture(new IOException("reset"))
                  : CompletableFuture.completedFuture(new byte[0]);
            });

    assertThat(roll.show(ControlPosition.NONE, 600_000)).succeedsWithin(PATIENCE);
    assertThat(callsToTheLast).hasValue(2);
  }

  @Test
  void itEndsThoughNobodyAnswers() {
    var roll = new RollCall(WITNESSES, (_, _, _) -> new CompletableFuture<>());

    assertThat(roll.show(ControlPosition.NONE, 200)).succeedsWithin(PATIENCE);
  }
}
