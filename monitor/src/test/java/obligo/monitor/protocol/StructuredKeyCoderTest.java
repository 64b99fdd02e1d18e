package obligo.monitor.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.monitor.plan.StructuredKey;
import org.junit.jupiter.api.Test;

class StructuredKeyCoderTest {
  /** In a shape, this stands for a whole number. */
  private static final String NUMBER = Character.toString(30);

  private static final long[] EDGES = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE};

  @Test
  void keysOfMoreShapesThanAreRememberedComeBackUnchanged() {
    for (int seed = 0; seed < 5; seed++) {
      var random = new SplittableRandom(seed);
      assertRoundTrip(
          Stream.generate(() -> key(random, random.nextInt(600))).limit(3_000).toList(), seed);
    }
  }

  @Test
  void keysOfMoreSeriesThanAreRememberedComeBackUnchanged() {
    for (int seed = 0; seed < 5; seed++) {
      var random = new SplittableRandom(seed);
      int shape = seed;
      assertRoundTrip(Stream.generate(() -> key(random, shape)).limit(3_000).toList(), seed);
    }
  }

  @Test
  void interleavedSerialNumbersCostUnderTwoBytesEach() {
    List<StructuredKey> keys =
        IntStream.range(0, 2_000)
            .mapToObj(i -> new StructuredKey(NUMBER, new long[] {i % 5 * 1_000_000_000L + i}))
            .toList();

    assertThat(assertRoundTrip(keys, 0)).isLessThan(2L * keys.size());
  }

  /** Returns the bytes that it took. */
  private static long assertRoundTrip(List<StructuredKey> keys, int seed) {
    var trip = new RoundTrip();
    var out = new StructuredKeyCoder(trip.writer);
    var in = new StructuredKeyCoder(trip.reader);
    List<String> sent = describe(keys);

    List<StructuredKey> received =
        trip.carry(keys, key -> out.code(0, key), () -> in.code(0, null));

    assertThat(describe(received)).as("seed %d", seed).isEqualTo(sent);
    return trip.bytes;
  }

  private static List<String> describe(List<StructuredKey> keys) {
    return keys.stream().map(key -> key.shape() + Arrays.toString(key.numbers())).toList();
  }

  private static StructuredKey key(SplittableRandom random, int shape) {
    long[] numbers = new long[shape % 4];
    Arrays.setAll(
        numbers,
        _ ->
            switch (random.nextInt(4)) {
              case 0 -> EDGES[random.nextInt(EDGES.length)];
              case 1 -> random.nextInt(100);
              default -> random.nextLong();
            });
    return new StructuredKey("~" + shape + NUMBER.repeat(numbers.length), numbers);
  }
}
