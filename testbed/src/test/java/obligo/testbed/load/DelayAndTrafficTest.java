package obligo.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import obligo.backtest.Capacity;
import obligo.golden.KnownBug;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;
import obligo.testbed.workload.Folders;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.Variant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Where the fourth and fifth promises are not kept, on a healthy cluster in virtual time. */
class DelayAndTrafficTest {
  private static final int NODES = 8;

  @TempDir Path folder;

  @Test
  @KnownBug("P8")
  void verdictsAreOnTimeThroughABurstThatFillsANodesThread() throws IOException {
    Capacity slow = new Capacity(800_000, 30_000, 100, 200, 8 << 20);
    var burst = new Disturbance(Disturbance.Kind.SURGE, 5, 2, List.of());

    assertThat(study(slow, Optional.of(burst)).get("late").asLong()).isZero();
  }

  @Test
  @KnownBug("P9")
  void messagesStayBelowATenthWhereNodesAreNotBusy() throws IOException {
    JsonNode results = study(Capacity.UNLIMITED, Optional.empty());

    assertThat(results.get("message_share").asDouble()).isLessThan(0.1);
  }

  private JsonNode study(Capacity capacity, Optional<Disturbance> disturbance) throws IOException {
    var workload = new Meridian(new Sizing(Variant.MERIDIAN, NODES, 250 * NODES, 50, 14, 1));
    Folders.writeRules(workload, folder);
    Folders.writeTrace(workload, folder, () -> {});
    Path results = folder.resolve("results.json");
    new TrafficStudy(Settings.DEFAULT, capacity, disturbance)
        .run(WorkloadFolder.load(folder), 1, Optional.empty(), _ -> {})
        .save(results);
    return JsonMapper.shared().readTree(Files.readString(results));
  }
}
