package obligo.engine.session;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.protocol.Answers;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.junit.jupiter.api.Test;

class HandedBackTest {
  private static final class Deaf implements Peers.Listener {
    @Override
    public void answered(Answers answers) {}

    @Override
    public void voided() {}
  }

  @Test
  void aRouterThatStaysFullIsAskedEveryFewSeconds() {
    assertThat(askingsInAMinute(/* isOfARouter= */ true)).isBetween(25, 50);
  }

  @Test
  void aSettlerIsAskedForTheRestAtAnEvenPace() {
    assertThat(askingsInAMinute(/* isOfARouter= */ false)).isEqualTo(200);
  }

  private static int askingsInAMinute(boolean isOfARouter) {
    var batch = new OutgoingBatch(0, 1, isOfARouter, new Obligations(new int[] {1}), new Deaf(), 0);
    var handedBack = new HandedBack();
    int askings = 0;
    for (long nowMs = 0; nowMs < 60_000; askings++) {
      handedBack.add(batch, nowMs);
      nowMs = handedBack.dueMs();
      handedBack.release(nowMs, asked -> assertThat(asked).isSameAs(batch));
    }
    return askings;
  }
}
