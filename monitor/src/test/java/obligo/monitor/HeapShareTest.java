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
    assertThat(Budget.DEFAULT.ingestLimitBytes()).isLessThan(HeapShare.INSTANCES.of(HEAP));
  }
}
