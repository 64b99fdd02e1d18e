package obligo.verdicts.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CoderTest {
  @Test
  void aReaderGetsBackWhateverMixOfBitsAndSymbolsWasWritten() {
    for (int seed = 0; seed < 20_000; seed++) {
      Coder writer = Coder.writer();
      long[] written = play(writer, seed);
      Coder reader = Coder.reader(writer.finish());

      assertThat(play(reader, seed)).as("seed %d", seed).isEqualTo(written);
      reader.expectEnd();
    }
  }

  @Test
  void aSymbolModelForgetsWhatNoLongerComes() {
    var symbols = new SymbolModel(100);
    Coder coder = Coder.writer();
    for (int i = 0; i < 100_000; i++) {
      coder.symbol(symbols, i < 50_000 ? 3 : 7);
    }

    assertThat(symbols.start(8) - symbols.start(7)).isGreaterThan(SymbolModel.WHOLE / 100 * 99);
  }

  /** A reader is given zeros. Runs of the highest values make the carries long. */
  private static long[] play(Coder coder, int seed) {
    var random = new SplittableRandom(seed);
    var odds = new BitModel(1);
    var symbols = new SymbolModel(1 + random.nextInt(300));
    long[] coded = new long[random.nextInt(60)];
    for (int i = 0; i < coded.length; i++) {
      long drawn = random.nextInt(3) == 0 ? random.nextLong() : -1;
      long value = coder.reading() ? 0 : drawn;
      coded[i] =
          switch (random.nextInt(3)) {
            case 0 -> coder.bit(odds, 0, (int) value & 1);
            case 1 -> coder.raw(1 + random.nextInt(Long.SIZE), value);
            default -> coder.symbol(symbols, Math.floorMod(value, symbols.symbols()));
          };
    }
    return coded;
  }
}
