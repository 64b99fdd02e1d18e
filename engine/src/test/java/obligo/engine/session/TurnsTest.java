package obligo.engine.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnsTest {
  /** Node 0 has its turns with this one on reaching an even epoch. */
  private static final int PEER = 1;

  private final Turns turns = new Turns(0);

  @Test
  void aPacketWaitsForItsTurnUntilItIsFull() {
    assertThat(leavingAt(2)).isEmpty();
    turns.sendInTurn(PEER, Turns.FULL_ROWS - 1);
    assertThat(leavingAt(3)).isEmpty();

    turns.sendInTurn(PEER, 1);

    assertThat(leavingAt(3)).containsExactly(PEER);
  }

  @Test
  void whatHasLeftNeitherFillsTheNextPacketNorTakesATurn() {
    turns.sendInTurn(PEER, Turns.FULL_ROWS);
    turns.noteSent(PEER);
    assertThat(leavingAt(2)).isEmpty();

    turns.sendInTurn(PEER, 1);

    assertThat(leavingAt(3)).isEmpty();
    assertThat(leavingAt(4)).containsExactly(PEER);
  }

  private List<Integer> leavingAt(long epoch) {
    List<Integer> nodes = new ArrayList<>();
    turns.reach(epoch, epoch * 100, nodes::add);
    return nodes;
  }
}
