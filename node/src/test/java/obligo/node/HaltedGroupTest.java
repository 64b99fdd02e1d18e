package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.node.deployment.Settings;
import obligo.storage.Store;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class HaltedGroupTest {
  @Test
  void statusAndBothReplicasThatRunNameTheAbsentOneAndTheWayOut(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT)) {
      List.of("a", "b", "c").forEach(cluster::start);
      Await.until(
          "a has passed the gate",
          () -> cluster.post("a", "{'node':'a','epoch':0}").statusCode() == 200);

      cluster.stop("c");
      cluster.stop("b");
      // Without the mark in it, the start is like one after a reboot.
      Files.delete(Path.of(cluster.deployment().process("b").data(), Store.LOCK));
      cluster.start("b");

      for (String process : List.of("a", "b")) {
        Await.until(
            process + " tells its ledger",
            () -> {
              HttpResponse<String> answer = cluster.post(process, "{'node':'a','epoch':0}");
              return answer.statusCode() == 503 && explains(answer.body());
            });
      }
      Await.until(
          "status tells the operator",
          () -> explains(cluster.status("a").stopped().getOrDefault("a", "")));

      cluster.start("c");
      assertThat(cluster.postToLeader("{'node':'a','epoch':1}").statusCode()).isEqualTo(200);
      Await.until("status has no more to say", () -> cluster.status("a").stopped().isEmpty());
    }
  }

  private static boolean explains(String text) {
    return text.contains("b must hear from both")
        && text.contains("no answer from c.")
        && text.contains("./obligo replace");
  }
}
