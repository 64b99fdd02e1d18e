package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class InboxTest {
  private static final int FLOOD = 50_000;

  private final Inbox inbox = new Inbox(Long.MAX_VALUE);
  private final AtomicInteger delivered = new AtomicInteger();

  InboxTest() {
    for (int packet = 0; packet < FLOOD; packet++) {
      boolean _ = inbox.offerPacket(100, delivered::incrementAndGet);
    }
  }

  @Test
  void aFloodDoesNotKeepAQuickMonitorFromItsNextStep() throws InterruptedException {
    inbox.runBurst(0, 0);

    assertThat(delivered.get()).isBetween(1, FLOOD / 10);
  }

  @Test
  void whatCameDuringASlowStepIsTakenBeforeTheNext() throws InterruptedException {
    inbox.runBurst(0, 60_000);

    assertThat(delivered).hasValue(FLOOD);
  }
}
