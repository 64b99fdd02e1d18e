package obligo.sources;

import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a source of {@code "any"} begins to wait for a writer. */
class NewWritersTest {
  private final TestNode node = new TestNode("'lateness': '2s', 'writers': 'any'");

  @Test
  void sixPostsMakeItKnownHoweverCloseTheyCome() {
    for (int post = 0; post < 6; post++) {
      int timeMs = 20_000 + post / 3 * 6_000;
      node.runUntil(timeMs);
      node.post("w", sale(post, timeMs));
    }
    node.runUntil(45_000);

    assertThat(node.post("w", sale(9, 27_000)).late()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatHadToSendItsFirstPostAgainIsWaitedFor(boolean onlyOnce) {
    sendsItsFirstPostAgain(onlyOnce);
    node.runUntil(45_000);

    assertThat(node.post("w", sale(2, 24_000)).late()).isZero();
  }

  @Test
  void ifThatWasItsOnlyPostItLeavesNoGap() {
    sendsItsFirstPostAgain(/* onlyOnce= */ true);
    node.runUntil(100_000);

    assertThat(node.sealedUntilMs()).isEqualTo(98_000);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void oneThatSendsItThreeTimesLeavesAGap() {
    sendsItsFirstPostAgain(/* onlyOnce= */ false);
    node.runUntil(100_000);

    assertThat(node.gaps()).contains(26_000L);
  }

  @Test
  void oneThatKeepsSendingItAgainLeavesAGap() {
    for (int timeMs = 20_000; timeMs < 28_000; timeMs += 1000) {
      node.runUntil(timeMs);
      node.post("w", sale(1, 20_000));
    }
    node.runUntil(100_000);

    assertThat(node.gaps()).contains(29_000L);
  }

  private void sendsItsFirstPostAgain(boolean onlyOnce) {
    for (int timeMs : onlyOnce ? new int[] {20_000, 20_500} : new int[] {20_000, 23_000, 25_000}) {
      node.runUntil(timeMs);
      node.post("w", sale(1, onlyOnce ? 20_300 : 20_000));
    }
  }
}
