package obligo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import obligo.cli.cluster.DataFolder;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new cluster with ledgers, whose epochs last 100 ms. */
class FirstEpochOptionTest {
  @TempDir Path own;
  @TempDir Path data;

  @Test
  void epochsCountFrom1970IfTheFirstIsGivenAsATime() throws IOException {
    Instant first = Instant.now().minusSeconds(600);

    Timetable born = bornWith(first.toString());

    assertThat(born.timesOfDay(100)).isPresent();
    assertThat(born.firstEpoch()).isEqualTo(first.toEpochMilli() / 100);
    assertThat(born.epochAt(first.toEpochMilli() + 600_000, 100))
        .isEqualTo(born.firstEpoch() + 6000);
  }

  @Test
  void anEpochThatIsGivenAsANumberBeginsAtTheBirth() throws IOException {
    long beforeMs = System.currentTimeMillis();

    Timetable born = bornWith("1000000000");

    assertThat(born.timesOfDay(100)).isEmpty();
    assertThat(born.epochAt(beforeMs, 100)).isEqualTo(1_000_000_000);
    assertThat(born.epochAt(System.currentTimeMillis() + 100, 100)).isGreaterThan(1_000_000_000);
  }

  private Timetable bornWith(String firstEpoch) throws IOException {
    Files.writeString(own.resolve("rules.obl"), "event sale(id: int)");
    Files.writeString(own.resolve("topology.json"), "{\"nodes\": [\"till\"]}");
    var workload = WorkloadFolder.load(own);
    var options = new ClusterOptions();
    options.firstEpoch.given = firstEpoch;
    Settings settings = options.settings(Settings.DEFAULT, workload);
    var placed = Placement.onThisMachine(DataFolder.WORKLOAD, List.of("till"), Set.of(), settings);
    return new DataFolder(data).create(workload, placed).settings().timetable();
  }
}
