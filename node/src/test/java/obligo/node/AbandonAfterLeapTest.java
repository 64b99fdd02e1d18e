package obligo.node;

import java.io.IOException;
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
  void aRuleIsNotAbandonedForAllTheEpochsThatOneLedgerHasLeapt(@TempDir Path folder)
      throws IOException {
    String change =
        "{'base':1,'dry_run':true,'abandon':['again'],'topology':{'nodes':['a','b','c']},'files':[{'name':'rules.obl','text':'%s'}]}"
            .formatted(RULES.formatted(4))
            .replace('\'', '"');
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES.formatted(5)).startAll()) {
      Await.until(
          "c leaps",
          () -> cluster.post("c", "{'node':'c','epoch':0,'through':9000}").statusCode() == 200);
      Await.until(
          "its monitor follows",
          () -> Long.valueOf(9000).equals(cluster.status("c").nodes().get(2).progressedThrough()));
      var request =
          cluster.request("c", "/v1/rules", cluster.token).POST(BodyPublishers.ofString(change));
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
}
