package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamDigestTest {
  @Test
  void twoThousandStreamsAllHaveDigestsOfTheirOwn() {
    var random = new SplittableRandom(1);
    byte[] stream = new byte[20];

    IntStream digests =
        IntStream.range(0, 2_000)
            .map(
                _ -> {
                  random.nextBytes(stream);
                  return StreamDigest.extend(0, stream, 0, stream.length);
                });

    assertThat(digests).doesNotHaveDuplicates();
  }
}
