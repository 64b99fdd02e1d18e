package obligo.monitor.obligation;

import static obligo.monitor.obligation.Watermarks.UNCOVERED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import obligo.monitor.plan.NodeSet;
import org.junit.jupiter.api.Test;

class WatermarksTest {
  private static final int NODES = 5;

  @Test
  void aNodeHasItsOwnPairIfItIsListedAndOtherwiseTheCommonOne() {
    var watermarks = new Watermarks(10, 3, new int[] {2}, new long[] {7}, new long[] {5});

    assertThat(watermarks.at(0, 3)).isEqualTo(10);
    assertThat(watermarks.at(0, 4)).isEqualTo(UNCOVERED);
    assertThat(watermarks.at(2, 5)).isEqualTo(7);
    assertThat(watermarks.at(2, 6)).isEqualTo(UNCOVERED);
  }

  @Test
  void aGroupIsExactlyAsFarAsItsSlowestMember() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      int[] listed = members(random.nextInt(1 << NODES));
      var watermarks =
          new Watermarks(
              random.nextLong(-1, 6),
              random.nextLong(4),
              listed,
              random.longs(listed.length, -1, 6).toArray(),
              random.longs(listed.length, 0, 4).toArray());
      for (int bits = 1; bits < 1 << NODES; bits++) {
        NodeSet group = NodeSet.of(members(bits));
        for (int message : new int[] {1, 2, 3, 4}) {
          assertThat(watermarks.lowest(group, message))
              .as("seed %d, nodes %s, message %d", seed, group, message)
              .isEqualTo(
                  group.stream()
                      .mapToLong(node -> watermarks.at(node, message))
                      .min()
                      .orElseThrow());
        }
        assertThat(watermarks.highest(group))
            .as("seed %d, nodes %s", seed, group)
            .isEqualTo(group.stream().mapToLong(watermarks::epochOf).max().orElseThrow());
      }
    }
  }

  @Test
  void eachOfManyNodesHasItsOwnPairAndAGroupsSpreadHasThemAll() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      int[] listed =
          IntStream.range(0, random.nextInt(200)).filter(_ -> random.nextInt(3) == 0).toArray();
      long[] epochs = random.longs(listed.length, -1, 6).toArray();
      long[] counts = random.longs(listed.length, 1, 4).toArray();
      var watermarks = new Watermarks(4, 2, listed, epochs, counts);
      NodeSet group =
          NodeSet.of(IntStream.range(0, 220).filter(_ -> random.nextBoolean()).toArray());

      for (int node = 0; node < 220; node++) {
        int at = Arrays.binarySearch(listed, node);
        assertThat(watermarks.epochOf(node)).as("seed %d", seed).isEqualTo(at < 0 ? 4 : epochs[at]);
      }
      Watermarks.Spread spread = watermarks.spreadOf(group);
      assertThat(
              IntStream.range(0, spread.size())
                  .mapToObj(pair -> Collections.nCopies(spread.nodes(pair), spread.at(pair, 2)))
                  .flatMap(List::stream))
          .as("seed %d", seed)
          .containsExactlyInAnyOrderElementsOf(
              group.stream().mapToObj(node -> watermarks.at(node, 2)).toList());
    }
  }

  private static int[] members(int bits) {
    return IntStream.range(0, NODES).filter(node -> (bits >> node & 1) == 1).toArray();
  }
}
