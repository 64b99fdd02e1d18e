package obligo.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import obligo.cli.report.Report;
import obligo.cli.report.Traffic;
import obligo.formats.Json;
import obligo.node.baseline.Baseline;
import obligo.node.deployment.Settings.JournalMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes have 10 events in each epoch. Starting costs a megabyte, and each epoch 100 bytes. */
class SteadyPartTest {
  private static final Baseline EPOCH = new Baseline(10, 500, 200);

  @Test
  void theWarmUpAndTheCloseAreLeftOutOfBothSidesOfTheShares(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("report.json");

    new Report(JournalMode.LOCAL, 7, EPOCH, Traffic.ZERO).save(file, steadyPart(100, 100));

    Json steady = Json.parse(Files.readString(file)).get("steady");
    assertThat(steady.get("events").integer()).as("epochs 40 to 79").isEqualTo(40 * 20);
    assertThat(steady.get("central_bytes").integer()).isEqualTo(40 * 1000);
    assertThat(steady.get("monitoring_bytes").integer()).isEqualTo(40 * 100);
    assertThat(Files.readString(file)).contains("\"byte_share\":0.1,");
  }

  @Test
  void aShortTraceHasNone() {
    assertThat(steadyPart(60, 60)).isEmpty();
  }

  @Test
  void thereIsNoneIfTheLedgersFellBehind() {
    assertThat(steadyPart(100, 120)).isEmpty();
  }

  private static Optional<Report> steadyPart(long epochs, long savedByEpoch) {
    Map<Long, Baseline> node = new TreeMap<>();
    var readings = new TreeMap<Long, Traffic>();
    for (long epoch = 0; epoch < epochs; epoch++) {
      node.put(epoch, EPOCH);
      if (epoch >= 39 && epoch % 20 == 19) {
        readings.put(epoch, new Traffic(epoch, 1_000_000 + 100 * epoch, 0));
      }
    }
    return SteadyPart.between(readings, savedByEpoch, JournalMode.LOCAL, List.of(node, node));
  }
}
