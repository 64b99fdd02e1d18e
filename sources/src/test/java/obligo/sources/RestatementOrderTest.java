package obligo.sources;

import static obligo.sources.TestNode.record;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestatementOrderTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestatementUndoesNoOtherWritersEventOfTheSameTime(boolean bothRestate) {
    var node = new TestNode("'lateness': '2s', 'writers': ['a', 'b'], 'states': 'reset'");
    node.post("b", record("opened", 2, 150) + record("reset", 9, 150) + record("opened", 4, 150));
    String itsOwn = bothRestate ? record("reset", 8, 150) : "";
    node.post("a", record("opened", 1, 110) + itsOwn + record("opened", 3, 150));
    node.runUntil(20_000);
    node.post("a", "");
    node.post("b", "");
    node.runUntil(21_000);
    assertThat(node.sealedEvents()).containsExactly("1@100", "2@100", "3@100", "4@100");
    assertThat(node.startsOf(it -> it.restate() && it.marks().firstTurn() == 2))
        .containsExactly(100L);
  }
}
