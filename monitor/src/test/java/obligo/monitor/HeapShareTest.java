package obligo.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapShareTest {
  private static final long HEAP = Budget.DEFAULT.heapBytes();

  @Test
  void allSharesTogetherLeaveATenthOfTheHeapFree() {
    assertThat(Stream.of(HeapShare.values()).mapToLong(share -> share.of(HEAP)).sum())
        .isLessThan(HEAP / 10 * 9);
  }

  @Test
  void ingestStopsWhileSavedBatchesStillFindRoom() {
    assertThat(Budget.DEFAULT.ingestLimitBytes(0)).isLessThan(HeapShare.INSTANCES.of(HEAP));
  }

  @Test
  void whatStatesBorrowIsTakenFromInstances() {
    long states = Budget.DEFAULT.stateBytes(0);
    assertThat(states).isGreaterThan(HeapShare.STATES.of(HEAP));
    assertThat(states + Budget.DEFAULT.instanceBytes(states))
        .isEqualTo(HeapShare.STATES.of(HEAP) + HeapShare.INSTANCES.of(HEAP));
  }
}
