package obligo.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private final List<Runnable> timers = new ArrayList<>();
  private final List<Integer> begun = new ArrayList<>();
  private final HandshakeQueue queue = new HandshakeQueue((_, task) -> timers.add(task));

  @Test
  void aWholeGroupIsServedAFewAtATimeAndInOrder() {
    IntStream.range(0, 348).forEach(member -> queue.add(() -> true, () -> begun.add(member)));
    assertThat(begun).hasSize(16);

    while (!timers.isEmpty()) {
      assertThat(timers).hasSizeLessThanOrEqualTo(16);
      timers.removeFirst().run();
    }
    assertThat(begun).isEqualTo(IntStream.range(0, 348).boxed().toList());
  }

  @Test
  void connectionsThatHaveClosedTakeNoPlace() {
    IntStream.range(0, 100)
        .forEach(member -> queue.add(() -> member >= 99, () -> begun.add(member)));

    assertThat(begun).containsExactly(99);
  }
}
