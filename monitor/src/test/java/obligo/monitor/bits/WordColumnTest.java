package obligo.monitor.bits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import obligo.model.BadInput;
import org.junit.jupiter.api.Test;

class WordColumnTest {
  private final long seed = ThreadLocalRandom.current().nextLong();
  private final SplittableRandom random = new SplittableRandom(seed);

  @Test
  void anyValuesComeBackAsTheyWere() {
    for (int round = 0; round < 20_000; round++) {
      long common = random.nextBoolean() ? 0 : random.nextLong();
      long varying = (random.nextBoolean() ? -1 : random.nextLong()) >>> mostlyZero();
      int skew = random.nextBoolean() ? 1 : Long.SIZE;
      long[] values =
          LongStream.generate(() -> common ^ (random.nextLong() >>> random.nextInt(skew) & varying))
              .limit(1 + random.nextInt(100))
              .toArray();
      if (random.nextBoolean()) {
        sortUnsigned(values);
      }
      assertThat(WordColumn.read(values.length, new BitReader(packed(values))))
          .as("seed %d", seed)
          .isEqualTo(values);
    }
  }

  @Test
  void serialNumbersTakeAFewBitsEach() {
    long[] values = LongStream.range(0, 800).map(i -> 7_000_000_000L + 3 * i).toArray();
    assertThat(packed(values).length).isLessThan(values.length);
  }

  @Test
  void anyBytesAreReadOrRefused() {
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = new byte[random.nextInt(64)];
      random.nextBytes(bytes);
      try {
        assertThat(WordColumn.read(3, new BitReader(bytes))).as("seed %d", seed).hasSize(3);
      } catch (BadInput _) {
        // The one way in which they may be refused.
      }
    }
  }

  private int mostlyZero() {
    return random.nextBoolean() ? 0 : random.nextInt(Long.SIZE);
  }

  private static void sortUnsigned(long[] values) {
    Arrays.setAll(values, i -> values[i] ^ Long.MIN_VALUE);
    Arrays.sort(values);
    Arrays.setAll(values, i -> values[i] ^ Long.MIN_VALUE);
  }

  private static byte[] packed(long[] values) {
    BitWriter out = new BitWriter();
    WordColumn.write(values.clone(), out);
    return out.finish();
  }
}
