package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.control.PartitionReport;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(180)
class PutBackLogTest {
  private static final List<String> LOGS = List.of("log-0", "log-1", "log-2");

  private LocalServers cluster;

  @BeforeEach
  void plan(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** The copy lacks only that verdict, and all stop before any has had its regular look. */
  @ParameterizedTest
  @CsvSource({"'', the control log lacks records", "partition-3, partition 0 of the verdict log"})
  void aCopyThatLacksTheFirstVerdictAfterItIsFoundOut(String part, String finding)
      throws Exception {
    cluster.startAll();
    save("{'node':'a','epoch':0}");
    save("{'node':'b','epoch':0}");
    Thread.sleep(3 * PartitionReport.EVERY_MS); // The control log then has nothing left to record.
    cluster.stopAtOnce(LOGS);
    for (String log : LOGS) {
      Path data = Path.of(cluster.deployment().process(log).data());
      LocalServers.copy(data.resolve(part), LocalServers.spareOf(data));
    }
    save("{'node':'a','epoch':1,'through':3,'events':[{'type':'ask','id':1}]}");
    save("{'node':'b','epoch':1,'through':3}");
    LOGS.forEach(cluster::start);
    Await.until(
        "the verdict is logged",
        () ->
            LOGS.stream()
                .map(log -> cluster.server(log).host().partition(0).orElseThrow())
                .anyMatch(partition -> partition.log().end() > 0));

    cluster.whileAllAreStopped(
        data -> {
          if (Files.exists(LocalServers.spareOf(data))) {
            Files.move(data.resolve(part), data.resolveSibling(data.getFileName() + ".lost"));
            Files.move(LocalServers.spareOf(data), data.resolve(part));
          }
        });

    cluster.awaitInStatus(finding + (part.isEmpty() ? "" : " lacks"));
    assertThat(cluster.get("a", "/v1/verdicts").statusCode()).isEqualTo(503);
  }

  private void save(String batch) {
    assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);
  }
}
