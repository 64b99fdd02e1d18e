package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import obligo.model.Position;
import obligo.node.Await;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RequestOrderTest {
  private final RequestOrder order = new RequestOrder();

  @Test
  void aRequestThatOvertookAnotherWaitsForIt() throws InterruptedException {
    order.pass(new Position(4, 0));
    Thread early =
        Thread.ofPlatform().start(() -> order.awaitTurnOf(new Position(9, 0), Duration.ofHours(1)));
    Await.until("it waits", () -> early.getState() == Thread.State.TIMED_WAITING);

    order.pass(new Position(9, 0));

    assertThat(early.join(Duration.ofSeconds(50))).isTrue();
  }

  @Test
  void butNotForEver() throws InterruptedException {
    Thread orphan =
        Thread.ofPlatform()
            .start(() -> order.awaitTurnOf(new Position(9, 0), Duration.ofMillis(1)));

    assertThat(orphan.join(Duration.ofSeconds(50))).isTrue();
  }
}
