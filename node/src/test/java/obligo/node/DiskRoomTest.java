package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What fills a disk is named, and is held back before the disk is full. */
@Timeout(180)
class DiskRoomTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final List<String> LOGS = List.of("log-0", "log-1", "log-2");

  @TempDir Path folder;
  private long epoch;

  @Test
  void eventsWaitWhileOnlyTheLogsDisksAreShort() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT)) {
      var root = (ObjectNode) JsonMapper.shared().readTree(cluster.file);
      root.withObject("/settings/limits").put("min_free_disk_mib", 1L << 39);
      Path withNoRoom = folder.resolve("short.json");
      JsonMapper.shared().writeValue(withNoRoom, root);
      NODES.forEach(cluster::start);
      LOGS.forEach(process -> cluster.start(process, withNoRoom));

      Await.until("events are refused", () -> ask(cluster).body().contains("verdict log's disks"));
      assertThat(ask(cluster).statusCode()).isEqualTo(503);
      cluster.awaitInStatus("verdict log's disks");
      String empty = "{'node': 'a', 'epoch': %d}".formatted(epoch++);
      assertThat(cluster.postToLeader(empty).statusCode()).isEqualTo(200);

      cluster.whileTheLogIsStopped(_ -> {});
      cluster.awaitFirstSeats();
      Await.until("events are saved again", () -> ask(cluster).statusCode() == 200);
    }
  }

  @Test
  void statusNamesWhatJournalsAreKeptFor() throws IOException {
    String rules =
        LocalServers.RULES + "rule asked on r: reply at b expect once[0,100] ask(id == r.id) at a";
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, rules)) {
      cluster.trimSoon().startAll();
      assertThat(cluster.status("a").journalsKeptFor()).isEmpty();

      cluster.postToLeader("{'node': 'a', 'epoch': 0, 'through': 999}");
      cluster.postToLeader("{'node': 'b', 'epoch': 0, 'through': 999}");
      cluster.postToLeader("{'node': 'c', 'epoch': 0, 'through': 299}");

      Await.until(
          "the silent node comes first",
          () ->
              cluster.status("a").journalsKeptFor().stream()
                  .limit(1)
                  .anyMatch(
                      it -> it.owner().equals("c") && Long.valueOf(200).equals(it.fromEpoch())));
      assertThat(cluster.status("a").journalsKeptFor().getFirst().why())
          .isEqualTo("its next epoch, and rule asked, which looks back 100 epochs");
    }
  }

  private HttpResponse<String> ask(LocalServers cluster) {
    String batch =
        "{'node': 'a', 'epoch': %d, 'events': [{'type': 'ask', 'id': 1}]}".formatted(epoch);
    HttpResponse<String> answer = cluster.post("a", batch);
    epoch += answer.statusCode() == 200 ? 1 : 0;
    return answer;
  }
}
