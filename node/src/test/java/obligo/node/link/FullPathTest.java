package obligo.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FullPathTest {
  @Test
  void aPathWithRoomExcusesNoSilenceHoweverLongItIs() {
    assertThat(stall(20, 20, 0)).isZero();
    assertThat(stall(320, 20, 300)).isZero();
  }

  @Test
  void oneWithAQueueOfHalfASecondExcusesTwoLosses() {
    assertThat(stall(500, 50, 0)).isBetween(Duration.ofMillis(1_400), Duration.ofSeconds(3));
  }

  /** The offsets are those of Linux's {@code struct tcp_info}. */
  private static Duration stall(int roundTripMs, int deviationMs, int leastMs) {
    return new TcpInfo(
            ByteBuffer.allocate(208)
                .putInt(68, roundTripMs * 1000)
                .putInt(72, deviationMs * 1000)
                .putInt(148, leastMs * 1000))
        .stallOfAFullPath();
  }
}
