package obligo.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WideningsTest {
  private static final long FIRST = TestNode.FIRST_EPOCH;

  private final SourceContext context =
      new TestNode("'lateness': '1s', 'writers': ['a']").context();

  @Test
  void aSuccessorKnowsWhenEachVersionWasGoneOverTo() {
    var first = new LiveSource(context, FIRST + 5);
    first.begin(Optional.empty(), 0, Shop.NOON_MS);
    first.noteWidenings(List.of(7L, -8L), List.of());
    byte[] entry = first.notePosition(Shop.NOON_MS).entry();

    var next = new LiveSource(context, FIRST + 50);
    next.restore(entry);
    next.begin(Optional.empty(), 0, Shop.NOON_MS);
    next.noteWidenings(List.of(-8L, 9L), List.of());

    assertThat(next.status(Optional.empty(), Shop.NOON_MS).widenedFrom())
        .isEqualTo(Map.of(-8L, FIRST + 5, 9L, FIRST + 50));
  }
}
