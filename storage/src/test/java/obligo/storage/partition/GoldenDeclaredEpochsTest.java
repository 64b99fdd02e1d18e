package obligo.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.Format;
import obligo.golden.Golden;
import org.junit.jupiter.api.Test;

class GoldenDeclaredEpochsTest {
  /** Owner 3 declares one epoch for each ten verdicts, and the log keeps the last 5,000. */
  @Test
  void theyTellOfWhichEpochsNoVerdictWasDropped() {
    var written = new DeclaredEpochs();
    for (long end = 10; end <= 20_000; end += 10) {
      written.mark(Math.max(0, end - 5_000), end, Map.of(3, end / 10));
    }
    Golden.of(Format.DECLARED_EPOCHS.id()).pin("marks", written.toBytes());
    var read = new DeclaredEpochs();
    read.load(new ByteReader(written.toBytes()));

    assertThat(read.areAllFrom(15_000, 3, 1_499)).isFalse();
    assertThat(read.areAllFrom(15_000, 3, 1_525)).isTrue();
    assertThat(read.areAllFrom(20_001, 3, 9_999)).isFalse();
    assertThat(new DeclaredEpochs().areAllFrom(0, 3, 0)).isTrue();
  }
}
