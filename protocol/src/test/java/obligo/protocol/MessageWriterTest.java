package obligo.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MessageWriterTest {
  @Test
  void messagesOfEveryLengthAreReadAsTheyWereWritten() {
    Odds[] writers = {new Odds(), new Odds(3)};
    Odds[] readers = {new Odds(), new Odds(3)};
    for (int seed = 0; seed < 3_000; seed++) {
      var out = new MessageWriter();
      long[] values = new SplittableRandom(seed).longs(seed % 200).toArray();
      for (long value : values) {
        out.signed(writers[0], value >> (value & 63));
        out.symbol(writers[1], Long.numberOfTrailingZeros(value));
        // Runs of ones make carries travel far.
        out.bits(value < 0 ? -1 : value, Long.SIZE);
        out.choice((int) value & 3, 5);
      }
      var in = new MessageReader(out.finish());
      for (long value : values) {
        assertThat(in.signed(readers[0])).as("seed %d", seed).isEqualTo(value >> (value & 63));
        assertThat(in.symbol(readers[1])).isEqualTo(Long.numberOfTrailingZeros(value));
        assertThat(in.bits(Long.SIZE)).isEqualTo(value < 0 ? -1 : value);
        assertThat(in.choice(5)).isEqualTo((int) value & 3);
      }
    }
  }

  @Test
  void symbolsTakeLittleMoreThanTheirEntropy() {
    var odds = new Odds();
    var out = new MessageWriter();
    new SplittableRandom(1).ints(80_000, 0, 20).forEach(draw -> out.flag(odds, draw == 0));

    // One in 20 has an entropy of 0.286 bits.
    assertThat(out.finish().length).isBetween(2_750, 2_950);
  }
}
