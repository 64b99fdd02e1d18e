package obligo.monitor.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SortedKeyCoderTest {
  @Test
  void theReaderGetsTheLeadingBitsOfEachDigestWhateverTheirLengths() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      // Few bits are set, so that many digests are equal or begin alike.
      long[] digests =
          random
              .longs(1 + random.nextInt(40))
              .map(bits -> bits & 0xC100_0100_0000_0001L)
              .boxed()
              .sorted(Long::compareUnsigned)
              .mapToLong(Long::longValue)
              .toArray();
      var trip = new RoundTrip();
      var out = new SortedKeyCoder(trip.writer, 0, digests.length);
      var in = new SortedKeyCoder(trip.reader, 0, digests.length);
      int[] lengths =
          random
              .ints(digests.length, out.leastBits(), 80)
              .map(bits -> Math.min(bits, 64))
              .toArray();
      String name = "seed " + seed;

      trip.carry(
          () -> {
            for (int i = 0; i < digests.length; i++) {
              out.code(digests[i], lengths[i]);
            }
          },
          () -> {
            for (int i = 0; i < digests.length; i++) {
              assertThat(in.code(0, lengths[i]))
                  .as(name)
                  .isEqualTo(digests[i] & -1L << (64 - lengths[i]));
            }
          });
    }
  }
}
