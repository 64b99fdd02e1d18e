package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import obligo.engine.heap.HeapShare;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
  private static final long MIB = 1 << 20;

  private final TokenQuota quota = new TokenQuota(HeapShare.REQUESTS.of(768 * MIB));

  /** A ledger cannot send less than one event, which may have several texts of the longest kind. */
  @Test
  void aSmallHeapHasRoomToDecodeOneVeryLargeEvent() {
    try (RequestMemory memory = open()) {
      assertThatCode(() -> memory.reserve(31 * MIB)).doesNotThrowAnyException();
    }
  }

  @Test
  void aRequestThatWouldNeedAllThatATokenMayHoldIsTooLarge() {
    try (RequestMemory memory = open()) {
      assertThatThrownBy(() -> memory.reserve(quota.capacity() / 2 - MIB))
          .hasMessageContaining("send less at a time");
    }
  }

  private RequestMemory open() {
    return new RequestMemory(quota.capacity(), quota.open("ledger", () -> {}));
  }
}
