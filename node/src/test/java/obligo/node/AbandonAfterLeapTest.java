package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class AbandonAfterLeapTest {
  private static final String RULES =
      "event ask(id: int) rule again on q: ask at a expect eventually[1,%d] ask at b";

  @Test
  void aLedgerThatWasSilentAtTheChangeLosesNoLaterInstance(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES.formatted(5)).startAll()) {
      leap(cluster);
      Await.until(
          "the change is answered",
          () -> cluster.send(change(cluster, /* isDryRun= */ false)).statusCode() != 503);

      var _ = cluster.postToLeader("{'node':'b','epoch':0,'through':9}");
      var _ =
          cluster.postToLeader(
              "{'node':'a','epoch':0,'through':9,'events':[{'type':'ask','id':1}]}");

      Await.until("it is judged", () -> cluster.get("c", "/v1/verdicts").body().contains("again"));
      assertThat(cluster.get("c", "/v1/verdicts").body())
          .as("the later instance")
          .contains("broken");
    }
  }

  @Test
  void norDoesOneWhoseNodeWasDownThoughItsOpenInstancesAreGivenUp(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES.formatted(5)).startAll()) {
      var _ = cluster.postToLeader("{'node':'a','epoch':0,'events':[{'type':'ask','id':1}]}");
      Await.until(
          "it is logged", () -> cluster.get("log-0", "/v1/process").body().contains("\"a\":0"));
      leap(cluster);
      cluster.stopAtOnce(List.of("a", "b"));
      Await.until(
          "the change is made",
          () -> cluster.send(change(cluster, /* isDryRun= */ false)).statusCode() == 200);
      cluster.start("a");
      cluster.start("b");
      var _ = cluster.postToLeader("{'node':'b','epoch':0,'through':9}");
      var _ =
          cluster.postToLeader(
              "{'node':'a','epoch':1,'through':9,'events':[{'type':'ask','id':2}]}");
      Await.until(
          "both are judged", () -> cluster.get("c", "/v1/verdicts").body().lines().count() == 2);

      assertThat(cluster.get("c", "/v1/verdicts").body())
          .contains(
              "\"epoch\":0,\"index\":0,\"verdict\":\"undecided\"",
              "\"epoch\":1,\"index\":0,\"verdict\":\"broken\"");
    }
  }

  @Test
  void aRuleIsNotAbandonedForAllTheEpochsThatOneLedgerHasLeapt(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES.formatted(5)).startAll()) {
      leap(cluster);
      var request = change(cluster, /* isDryRun= */ true);
      var epoch = new AtomicLong();

      Await.until(
          "the change is refused while the others send",
          () -> {
            for (String node : List.of("a", "b")) {
              cluster.post(
                  node,
                  "{'node':'%s','epoch':0,'through':%d}".formatted(node, epoch.incrementAndGet()));
            }
            return cluster.send(request).body().contains("a ledger is that far ahead");
          });
    }
  }

  private static void leap(LocalServers cluster) {
    assertThat(cluster.postToLeader("{'node':'c','epoch':0,'through':9000}").statusCode())
        .isEqualTo(200);
    Await.until(
        "its monitor follows",
        () -> Long.valueOf(9000).equals(cluster.status("c").nodes().get(2).progressedThrough()));
  }

  private static HttpRequest.Builder change(LocalServers cluster, boolean isDryRun) {
    String change =
        "{'base':1,'dry_run':%b,'abandon':['again'],'topology':{'nodes':['a','b','c']},'files':[{'name':'rules.obl','text':'%s'}]}"
            .formatted(isDryRun, RULES.formatted(4))
            .replace('\'', '"');
    return cluster.request("c", "/v1/rules", cluster.token).POST(BodyPublishers.ofString(change));
  }
}
