package obligo.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DisksTest {
  @Test
  void unevenSavesHaveThePercentilesOfARunOnManyMachines() {
    var random = new SplittableRandom(1);
    long[] saves =
        LongStream.generate(() -> Disks.UNEVEN.saveMs(random, 0)).limit(200_000).sorted().toArray();

    assertThat(saves[100_000]).isEqualTo(23);
    assertThat(saves[198_000]).isCloseTo(125, withinPercentage(5));
    assertThat(saves[199_800]).isCloseTo(314, withinPercentage(10));
  }
}
