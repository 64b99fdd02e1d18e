package obligo.model;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class LowestBitTest {
  @Test
  void findsEveryPlaceWhateverLiesAboveIt() {
    for (int place = 0; place < Long.SIZE; place++) {
      assertEquals(place, LowestBit.of(1L << place));
      assertEquals(place, LowestBit.of(-1L << place));
    }
  }
}
