package obligo.monitor.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every set of five nodes, against its bits. */
class NodeSetTest {
  private static final int[] NODES = {0, 1, 63, 64, 999};
  private static final int SETS = 1 << NODES.length;

  @Test
  void itContainsItsMembersAndNoOthers() {
    for (int bits = 1; bits < SETS; bits++) {
      assertThat(
              IntStream.rangeClosed(0, 1_100).filter(NodeSet.of(members(bits))::contains).toArray())
          .isEqualTo(members(bits));
    }
  }

  @Test
  void filteringGivesTheIntersectionOrNullIfThatIsEmpty() {
    for (int left = 1; left < SETS; left++) {
      for (int right = 1; right < SETS; right++) {
        assertThat(NodeSet.of(members(left)).filter(NodeSet.of(members(right))::contains))
            .isEqualTo((left & right) == 0 ? null : NodeSet.of(members(left & right)));
      }
    }
  }

  @Test
  void setsWithTheSameHashAreStillToldApart() {
    assertThat(NodeSet.of(0, 33))
        .hasSameHashCodeAs(NodeSet.of(1, 2))
        .isNotEqualTo(NodeSet.of(1, 2));
  }

  @Test
  void itCannotBeChangedOrEmpty() {
    int[] nodes = {1, 2};
    NodeSet set = NodeSet.of(nodes);
    nodes[0] = 0;

    assertThat(set.stream()).containsExactly(1, 2);
    assertThatIllegalArgumentException().isThrownBy(NodeSet::of);
  }

  private static int[] members(int bits) {
    return IntStream.range(0, NODES.length)
        .filter(i -> (bits >> i & 1) == 1)
        .map(i -> NODES[i])
        .toArray();
  }
}
