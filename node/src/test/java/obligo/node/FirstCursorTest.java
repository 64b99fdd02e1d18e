package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FirstCursorTest {
  @Test
  void whereVerdictsAreDeletedAReadThatBeginsDuringAFailoverHasAPlaceInEveryPartition(
      @TempDir Path folder) throws Exception {
    String rules =
        "event ask(id: int) event reply() rule answered on q: ask at all expect reply at here";
    try (var cluster =
        new LocalServers(folder, Settings.DEFAULT.withVerdictRetentionMib(4), rules).startAll()) {
      cluster.postToLeader("{'node':'a','epoch':0,'events':[{'type':'ask','id':1}]}");
      Await.until(
          "it is logged",
          () -> cluster.get("a", "/v1/verdicts?partition=0").body().contains("broken"));
      cluster.stop(cluster.deployment().partitions().get(1).seats().getFirst());

      String first = "";
      while (!first.contains("cursor")) {
        var read = cluster.request("a", "/v1/verdicts?follow=true", cluster.token).build();
        try (var lines = cluster.http.send(read, BodyHandlers.ofLines()).body()) {
          first = lines.findFirst().orElse("");
        }
      }
      assertThat(first).doesNotContain("_x_");
    }
  }
}
