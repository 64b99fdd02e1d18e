package obligo.sources;

import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.sources.batches.EpochLimits;
import obligo.sources.batches.NoRoomForRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal never holds back what would make room. */
class RoomTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'lateness': '2s', 'writers': 'any'",
        "'lateness': '2s', 'writers': ['a']",
        "'lateness': '30s', 'writers': ['a']"
      })
  void aBacklogOfMoreEpochsThanFitIsTakenAndNoneOfItIsLate(String members) {
    var node = new TestNode(members, 128_000, EpochLimits.NONE);
    node.post("a", "");
    node.failOverFor(200_000);
    int sent = 0;
    while (sent < 1_000 && node.nowMs < 400_000) {
      try {
        assertThat(node.post("a", sale(sent, 100L * sent)).late()).isZero();
        sent++;
      } catch (NoRoomForRecords _) {
        node.runUntil(node.nowMs + 1_000);
      }
    }
    assertThat(sent).isEqualTo(1_000);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void aTopicWithMoreIdsThanFitIsReadOnAndKnowsEveryRepeat() {
    var node =
        new TestNode(
            "'topic': 't', 'time': '/ts', 'unit': 'ms', 'id': '/n', 'lateness': '2s'",
            10_000,
            EpochLimits.NONE);
    node.runUntil(20_000);
    node.feed(1, List.of());
    List<String> lines = IntStream.range(0, 1_000).mapToObj(n -> sale(n, n)).toList();
    lines.forEach(line -> assertThat(node.post("0", line).saved()).isOne());
    node.failOverFor(0);
    lines.forEach(line -> assertThat(node.post("0", line).repeated()).isOne());
  }
}
