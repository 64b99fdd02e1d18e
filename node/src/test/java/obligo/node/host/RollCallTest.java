package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.control.ControlPosition;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Seats;
import obligo.node.deployment.Settings;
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
  void aProcessThatMovesBesideTheControlLogIsNoLongerAWitness() {
    Deployment placed = Placement.onThisMachine("rules", WITNESSES, Set.of(), Settings.DEFAULT);
    var seats = new Seats(apartFromTheLog(placed, "a", "b"));
    var roll = RollCall.following(seats, (_, _, _) -> new CompletableFuture<>());
    assertThat(roll.get().witnesses()).containsExactly("a", "b");

    seats.follow(apartFromTheLog(placed, "b", "c"));

    assertThat(roll.get().witnesses()).containsExactly("b", "c");
  }

  private static Deployment apartFromTheLog(Deployment placed, String... processes) {
    return placed.withProcesses(
        it -> List.of(processes).contains(it.name()) ? it.on(it.name(), it.host()) : it);
  }

  @Test
  void itEndsThoughNobodyAnswers() {
    var roll = new RollCall(WITNESSES, (_, _, _) -> new CompletableFuture<>());

    assertThat(roll.show(ControlPosition.NONE, 200)).succeedsWithin(PATIENCE);
  }
}
