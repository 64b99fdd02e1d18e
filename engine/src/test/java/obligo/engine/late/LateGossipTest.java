package obligo.engine.late;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import obligo.model.DelayedEvent;
import org.junit.jupiter.api.Test;

class LateGossipTest {
  private static final int HUB = 3;

  /** Node 0 has saved events of epoch 30 in epoch 74. Level 9 stored that in the same bytes. */
  private static final byte[] NEWS = {0, 1, 60, 44, 0};

  private static final DelayedEvent UNMARKED = new DelayedEvent(30, 74, null);

  @Test
  void whatAnEarlierReleaseStoredMayBeARepeatForEverySuccessor() {
    var gossip = new LateGossip(HUB, null);
    gossip.inherit(NEWS);
    assertThat(inheritedFrom(gossip)).containsExactly(UNMARKED.asAPossibleRepeat());
  }

  @Test
  void whatThisOneStoresWithNoMarkIsNoRepeat() {
    var gossip = new LateGossip(HUB, null);
    gossip.hear(NEWS);
    assertThat(gossip.takeNewsForASuccessor(new HashMap<>()))
        .containsExactly(0, 0, 0, 1, 60, 44, 0);
    assertThat(inheritedFrom(gossip)).containsExactly(UNMARKED);
  }

  @Test
  void noNewsTakesNoBytes() {
    var gossip = new LateGossip(HUB, null);
    gossip.inherit(new byte[0]);
    assertThat(gossip.known()).isEmpty();
    assertThat(gossip.takeNewsForASuccessor(new HashMap<>())).isEmpty();
  }

  private static List<DelayedEvent> inheritedFrom(LateGossip predecessor) {
    var successor = new LateGossip(HUB, null);
    successor.inherit(predecessor.takeNewsForASuccessor(new HashMap<>()));
    return successor.known().values().stream().flatMap(it -> it.savedAfter(-1).stream()).toList();
  }
}
