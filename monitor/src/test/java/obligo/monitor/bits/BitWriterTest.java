package obligo.monitor.bits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class BitWriterTest {
  private static final int BITS = 600;
  private final boolean[] bits = new boolean[BITS];

  BitWriterTest() {
    Random random = new Random(1);
    for (int i = 0; i < BITS; i++) {
      bits[i] = random.nextBoolean();
    }
  }

  @Test
  void copiesAnyStretchOfWhatItHasWritten() {
    for (int to = 0; to <= BITS; to++) {
      for (int from = Math.max(0, to - 70); from <= to; from++) {
        BitWriter copy = new BitWriter();
        written(0, to).copy(from, to, copy);
        assertThat(copy.finish()).as("%d to %d", from, to).isEqualTo(written(from, to).finish());
      }
    }
  }

  @Test
  void leavesNoTraceOfWhatItTakesBack() {
    for (int kept = 0; kept <= BITS; kept++) {
      BitWriter out = written(0, BITS);
      out.rewind(kept);
      assertThat(out.finish()).as("%d", kept).isEqualTo(written(0, kept).finish());
    }
  }

  @Test
  void findsADifferenceInAnyOneBit() {
    int length = 131;
    for (int flipped = 0; flipped <= length; flipped++) {
      BitWriter out = written(0, length);
      for (int i = 0; i <= length; i++) {
        out.write(bits[i] ^ (i == flipped));
      }
      assertThat(out.repeats(0, length, length)).as("%d", flipped).isEqualTo(flipped == length);
    }
  }

  private BitWriter written(int from, int to) {
    BitWriter out = new BitWriter();
    for (int i = from; i < to; i++) {
      out.write(bits[i]);
    }
    return out;
  }
}
