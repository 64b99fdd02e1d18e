package obligo.verdicts;

import static obligo.model.Epochs.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import obligo.verdicts.Message.Stance;
import org.junit.jupiter.api.Test;

/** Two partitions, of which the second lets the first attempt run out of time. */
class CoordinatorTest {
  private final List<Message.Motion> motions = new ArrayList<>();
  private final Coordinator coordinator =
      new Coordinator(2, 100, List.of(), (_, motion) -> motions.add(motion));

  @Test
  void aSlowPartitionGetsLongerNextTimeAndMarginsGrowToMatch() {
    failFirstAttempt();
    coordinator.hear(1, new Stance(1, 1, 50), 4_000);

    open(2, 10_000);
    assertThat(motions.getLast()).isEqualTo(new Message.Prepare(2, 1, 80));
    coordinator.step(14_000);
    coordinator.hear(1, new Stance(2, 1, 80), 14_000);
    coordinator.step(14_000);

    assertThat(motions).anyMatch(Message.Enact.class::isInstance);
  }

  @Test
  void aDeadPartitionDoesNot() {
    failFirstAttempt();

    open(2, 10_000);
    coordinator.step(13_000);

    assertThat(motions).contains(new Message.Prepare(2, 1, 50), new Message.Conclude(2, 1));
  }

  private void failFirstAttempt() {
    coordinator.hear(0, new Stance(0, 1, FOREVER), 0);
    open(1, 0);
    coordinator.step(3_000);
    assertThat(motions).contains(new Message.Conclude(1, 1));
    coordinator.hear(0, new Stance(1, 1, FOREVER), 3_000);
  }

  private void open(int attempt, long nowMs) {
    coordinator.propose(new Proposal(1, new byte[0], 0, 0), nowMs, _ -> {});
    coordinator.hear(0, new Stance(attempt, 1, 50), nowMs);
    coordinator.step(nowMs);
  }
}
