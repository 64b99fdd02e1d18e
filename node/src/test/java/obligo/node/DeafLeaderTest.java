package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.golden.KnownBug;
import obligo.node.deployment.Machine;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeafLeaderTest {
  @Test
  @KnownBug(value = "deaf leader", fails = "no leader within reach", race = true)
  void verdictsAreReadThoughTheirLeadersHttpPortIsOutOfReach(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT)) {
      List.of("log-0", "log-1", "log-2").forEach(cluster::start);
      int port = cluster.deployment().process("log-0").ports().http();
      int closed = PortPlan.free().next(Machine.LOCAL).http();
      String misled =
          Files.readString(cluster.file).replaceFirst("\\b" + port + "\\b", "" + closed);
      cluster.start("a", Files.writeString(folder.resolve("of-a.json"), misled));
      Await.until("the log works", () -> cluster.get("log-1", "/v1/verdicts").statusCode() == 200);

      var answer = cluster.get("a", "/v1/verdicts");

      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    }
  }
}
