package obligo.sources;

import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.model.Batch.Delay;
import obligo.sources.records.UntoldRefusals;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A source with times and no id gets the same post twice. */
class LostAnswersTest {
  private static final String POST = sale(1, 19_010) + sale(2, 19_030);

  private final TestNode node =
      new TestNode("'time': '/ts', 'unit': 'ms', 'lateness': '2s', 'writers': ['a']");

  enum Fault {
    A_FAILOVER,
    A_SLOW_ANSWER,
    STATUS_503_AT_ANOTHER_PROCESS,
    STATUS_503_AT_THE_LEADER
  }

  @BeforeEach
  void serve() {
    node.runUntil(20_000);
  }

  @ParameterizedTest
  @EnumSource
  void afterAFaultItsEventsMayBeRepeats(Fault fault) {
    node.post("a", POST);
    node.post("a", sale(3, 19_020) + sale(4, 19_040));
    switch (fault) {
      case A_FAILOVER -> node.failOverFor(500);
      case A_SLOW_ANSWER -> node.answerAfter(1500);
      case STATUS_503_AT_THE_LEADER -> node.refuse(LiveSource.NO_WRITER, POST);
      case STATUS_503_AT_ANOTHER_PROCESS -> {
        var untold = new UntoldRefusals(9);
        untold.add("no answer", node.salvage(POST));
        node.hear(untold);
      }
    }
    assertThat(node.post("a", POST).saved()).isEqualTo(2);

    assertThat(delays())
        .containsExactly(Delay.NONE, Delay.OF_A_TWIN, Delay.NONE, Delay.NONE, Delay.OF_A_TWIN);
    assertThat(node.sealedEvents()).hasSize(6);
    assertThat(node.gaps()).noneMatch(startMs -> startMs >= 19_000);
  }

  @Test
  void soMayThoseOfAPostThatHadWaitedUnreadThroughAStall() {
    node.nowMs += 1500;
    node.runUntil(21_550);
    node.post("a", sale(1, 20_100));
    node.post("a", sale(1, 20_100));
    node.runUntil(30_000);
    node.post("a", sale(2, 30_000));
    node.post("a", sale(2, 30_000));

    assertThat(delays()).containsExactly(Delay.NONE, Delay.OF_A_TWIN);
  }

  @Test
  void soMayALateOne() {
    node.post("a", POST);
    node.runUntil(30_000);
    node.post("a", sale(3, 30_000));
    node.runUntil(31_000);
    node.post("a", sale(4, 19_500));
    node.failOverFor(500);
    node.post("a", sale(4, 19_500));

    assertThat(delays()).map(Delay::mayRepeat).containsExactly(true, true);
  }

  @Test
  void withNoFaultTheyAreTwins() {
    node.post("a", POST);
    node.post("a", POST);
    assertThat(delays()).isEmpty();
  }

  @Test
  void soAreThoseOfLaterEpochsAndThoseOfOnePost() {
    node.post("a", POST + POST);
    node.failOverFor(500);
    node.post("a", sale(1, 20_400));
    node.post("a", sale(1, 20_400));
    assertThat(delays()).isEmpty();
  }

  @Test
  void andThoseWithKeysOfTheirOwn() {
    node.postWithKey("a", "one", POST);
    node.failOverFor(500);
    node.postWithKey("a", "other", POST);
    assertThat(delays()).isEmpty();
  }

  private List<Delay> delays() {
    node.runUntil(100_000);
    node.post("a", sale(9, 100_000));
    node.runUntil(200_000);
    assertThat(node.sealedUntilMs()).isGreaterThan(40_000);
    return node.batches.stream().flatMap(it -> it.marks().delays().stream()).toList();
  }
}
