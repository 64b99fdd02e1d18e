package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoomTest {
  @ParameterizedTest
  @CsvSource({
    "256, 256, AMPLE",
    "256, 24, SHORT",
    "256, 23, SCARCE",
    "256, 15, NONE",
    "32, 24, SHORT",
    "32, 16, SCARCE",
    "0, 0, AMPLE"
  })
  void verdictsWaitOnlyJustBeforeAFollowerIsSentNoEntries(
      long reserveMib, long freeMib, Room room) {
    assertThat(Room.of(freeMib << 20, reserveMib << 20)).isEqualTo(room);
  }
}
