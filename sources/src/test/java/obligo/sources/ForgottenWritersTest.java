package obligo.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import obligo.sources.settings.Assumption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ForgottenWritersTest {
  private static final String ANY = "'lateness': '1s', 'retry': '2s', 'writers': 'any'";

  private static void postUntil(long timeMs, TestNode node, String... writers) {
    while (node.nowMs < timeMs) {
      node.runUntil(node.nowMs + 500);
      List.of(writers).forEach(writer -> node.post(writer, ""));
    }
  }

  /** The second is longer than the source waits before its time ends as gaps. */
  @ParameterizedTest
  @ValueSource(longs = {20, 90})
  void aSilentWriterIsGivenUpAndOnlyItsSilenceIsAGap(long seconds) {
    var node = new TestNode(ANY + ", 'forget_after': '" + seconds + "s'");
    postUntil(10_000, node, "a", "b");
    postUntil(15_000, node, "a");
    assertThat(node.status().waiting()).contains("cut off: b", "given up after");
    node.failOverFor(500);
    long forgottenMs = 10_000 + 1000 * seconds;
    postUntil(forgottenMs + 500, node, "a");
    node.failOverFor(500);
    postUntil(forgottenMs + 10_000, node, "a");

    assertThat(node.gaps())
        .isEqualTo(LongStream.rangeClosed(90, forgottenMs / 100).mapToObj(it -> it * 100).toList());
    assertThat(node.sealedUntilMs()).isGreaterThan(forgottenMs + 8000);
    assertThat(node.status().silentWriters()).isZero();
    assertThat(node.status().assumes()).contains(Assumption.FORGETTING);
  }

  @Test
  void anOutageOfTheSourceItselfGivesNobodyUp() {
    var node = new TestNode(ANY + ", 'forget_after': '20s'");
    postUntil(10_000, node, "a", "b");
    node.failOverFor(60_000);
    node.runUntil(71_500);
    postUntil(140_000, node, "a", "b");
    postUntil(145_000, node, "a");
    assertThat(node.gaps()).isEmpty();
    assertThat(node.sealedUntilMs()).isEqualTo(139_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'time': '/t', 'lateness': '1s', 'writers': ['a'], 'forget_after': '1h' | is only for "writers": "any"
          'time': 'arrival', 'forget_after': '1h'                                | is only for "writers": "any"
          'time': '/t', 'lateness': '1s', 'writers': 'any', 'forget_after': '5s' | must be over 10s
          """)
  void itIsRefusedWhereItWouldMeanNothingOrCutARetryShort(String members, String complaint) {
    assertThatThrownBy(() -> Shop.source(members)).hasMessageContaining(complaint);
  }
}
