package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.storage.ReplicaStatus.Phase;
import org.junit.jupiter.api.Test;

class RestoreCheckTest {
  private final RestoreCheck check = new RestoreCheck();

  @Test
  void theVerdictsThatAReplicaReplaysProveNothing() {
    check.watch(Phase.CATCHING_UP, 10);
    check.watch(Phase.CATCHING_UP, 20);
    check.watch(Phase.FOLLOWING, 30);
    check.watch(Phase.FOLLOWING, 30);

    assertThat(check.isDone()).isFalse();
  }

  @Test
  void aFollowerThatSeesANewVerdictNeedsNoCheckOfItsOwn() {
    check.watch(Phase.FOLLOWING, 30);
    check.watch(Phase.FOLLOWING, 31);

    assertThat(check.isDone()).isTrue();
  }
}
