package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static obligo.sources.TopicSourceTest.TOPIC;
import static obligo.sources.TopicSourceTest.begun;
import static obligo.sources.TopicSourceTest.part;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.model.Batch.Delay;
import obligo.sources.topics.TopicPost.Description;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A topic with another id is read from its start, and may be a copy of the last, as a mirror is.
 */
class CopiedTopicTest {
  private static final List<String> MESSAGES = List.of(sale(1, 50_000), sale(2, 59_500));

  @ParameterizedTest(name = "with a failover: {0}")
  @ValueSource(booleans = {false, true})
  void whatWasSavedFromTheLastOneMayComeAgain(boolean failsOver) {
    TestNode node = begun(TOPIC + ", 'time': '/ts', 'unit': 'ms'", 1);
    node.feed(1, List.of(part(0, 0, MESSAGES)));
    node.runUntil(61_000);
    assertThat(node.sealedEvents()).containsExactly("1@50000");

    var copy = new Description("t", "copy", 1, false);
    node.feed(copy, 0, List.of());
    if (failsOver) {
      node.failOverFor(500);
    }
    node.feed(copy, 0, List.of(part(0, 0, MESSAGES)));
    node.runUntil(70_000);
    node.feed(copy, 0, List.of(part(0, 2, List.of(record("tick", 0, 69_000)))));
    node.runUntil(71_000);

    assertThat(node.sealedEvents()).hasSize(4);
    assertThat(node.batches.stream().flatMap(it -> it.marks().delays().stream()))
        .map(Delay::mayRepeat)
        .containsExactly(true, false, true);
  }
}
