package obligo.verdicts;

import static obligo.model.Epochs.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import obligo.verdicts.Message.ChangeStatus;
import org.junit.jupiter.api.Test;

/** Two partitions, of which the second lets the first attempt run out of time. */
class RuleChangeCoordinatorTest {
  private final List<Message.ChangeRequest> changeRequests = new ArrayList<>();
  private final RuleChangeCoordinator coordinator =
      new RuleChangeCoordinator(2, 100, List.of(), (_, change) -> changeRequests.add(change));

  @Test
  void aSlowPartitionGetsLongerNextTimeAndMarginsGrowToMatch() {
    failFirstAttempt();
    coordinator.receive(1, new ChangeStatus(1, 1, 50), 4_000);

    open(2, 10_000);
    assertThat(changeRequests.getLast()).isEqualTo(new Message.Prepare(2, 1, 80, false));
    coordinator.step(14_000);
    coordinator.receive(1, new ChangeStatus(2, 1, 80), 14_000);
    coordinator.step(14_000);

    assertThat(changeRequests).anyMatch(Message.Commit.class::isInstance);
  }

  @Test
  void aDeadPartitionDoesNot() {
    failFirstAttempt();

    open(2, 10_000);
    coordinator.step(13_000);

    assertThat(changeRequests)
        .contains(new Message.Prepare(2, 1, 50, false), new Message.Finish(2, 1));
  }

  /** Partition 0 ignores a prepare for the version before, so that attempt is never open. */
  @Test
  void aProposalEndsIfALostVersionIsAdoptedBeforeItIsPrepared() {
    List<Proposal.Outcome> outcomes = new ArrayList<>();
    coordinator.receive(0, new ChangeStatus(0, 1, FOREVER), 0);
    coordinator.propose(new Proposal(1, new byte[0], 0, 0, false), 0, outcomes::add);

    coordinator.receive(0, new ChangeStatus(0, 2, FOREVER), 10);
    coordinator.propose(new Proposal(2, new byte[0], 0, 0, false), 20, outcomes::add);

    assertThat(outcomes).containsExactly(new Proposal.Stale(2));
    assertThat(changeRequests.getLast()).isEqualTo(new Message.Prepare(1, 2, 50, false));
  }

  private void failFirstAttempt() {
    coordinator.receive(0, new ChangeStatus(0, 1, FOREVER), 0);
    open(1, 0);
    coordinator.step(3_000);
    assertThat(changeRequests).contains(new Message.Finish(1, 1));
    coordinator.receive(0, new ChangeStatus(1, 1, FOREVER), 3_000);
  }

  private void open(int attempt, long nowMs) {
    coordinator.propose(new Proposal(1, new byte[0], 0, 0, false), nowMs, _ -> {});
    coordinator.receive(0, new ChangeStatus(attempt, 1, 50), nowMs);
    coordinator.step(nowMs);
  }
}
