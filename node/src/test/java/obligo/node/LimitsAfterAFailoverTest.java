package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import obligo.node.deployment.AppliedRules;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LimitsAfterAFailoverTest {
  @Test
  void aSuccessorRefusesNothingForGoodBeforeItHasHeardTheRules(@TempDir Path folder)
      throws IOException {
    var limits = new IngestLimits(100, 1, 10, IngestLimits.DEFAULT.maxLeadEpochs(), 1);
    String tooMany =
        "{'node':'a','epoch':1,'events':[%s]}"
            .formatted(String.join(",", Collections.nCopies(11, "{'type':'ask','id':1}")));
    try (var cluster =
        new LocalServers(folder, Settings.DEFAULT.withLimits(limits))
            .startAll()
            .awaitFirstSeats()) {
      assertThat(cluster.postToLeader("{'node':'a','epoch':0}").statusCode()).isEqualTo(200);

      List<String> log = List.of("log-0", "log-1", "log-2");
      cluster.stopAtOnce(log);
      cluster.stop("a");
      String few = "{'node':'a','epoch':1,'end':'more','events':[{'type':'ask','id':1}]}";
      Await.until("a successor waits", () -> bodies(cluster, few).contains("the rules"));
      assertThat(cluster.postToLeader(few).statusCode()).isEqualTo(200);
      assertThat(bodies(cluster, tooMany)).contains("the rules").doesNotContain("gap");
      log.forEach(cluster::start);

      assertThat(cluster.postToLeader(tooMany).statusCode()).isEqualTo(413);
    }
  }

  @Test
  void andCountsByTheRulesThatItsProcessHasHeardOfWhileTheLogIsAway(@TempDir Path folder)
      throws IOException {
    assertItCountsByTheSecondRules(folder, List.of());
  }

  @Test
  void evenIfThatProcessHasRestartedSince(@TempDir Path folder) throws IOException {
    assertItCountsByTheSecondRules(folder, List.of("b", "c"));
  }

  private static void assertItCountsByTheSecondRules(Path folder, List<String> restarted)
      throws IOException {
    var limits = new IngestLimits(100, 1, 10, IngestLimits.DEFAULT.maxLeadEpochs(), 1);
    String twice = LocalServers.RULES + "rule too on q: ask at all expect reply(id == q.id) at c";
    String six =
        "{'node':'a','epoch':1000,'events':[%s]}"
            .formatted(String.join(",", Collections.nCopies(6, "{'type':'ask','id':1}")));
    try (var cluster = new LocalServers(folder, Settings.DEFAULT.withLimits(limits)).startAll()) {
      var change = NewFieldsTest.post(cluster, 1, twice, "'a', 'b', 'c'", /* isDryRun= */ false);
      assertThat(change.statusCode()).as(change.body()).isEqualTo(200);
      for (String node : List.of("a", "b", "c")) {
        cluster.postToLeader("{'node':'%s','epoch':0,'through':999}".formatted(node));
        var known = cluster.server(node).host().cluster().knownSources();
        Await.until(node + " has heard", () -> known.newestRules().version() == 2);
      }
      for (String process : restarted) {
        Path copy = Path.of(cluster.deployment().process(process).data(), AppliedRules.FILE);
        Await.until(process + " keeps a copy", () -> Files.exists(copy));
      }
      assertThat(cluster.postToLeader(six).statusCode()).isEqualTo(413);

      cluster.stopAtOnce(List.of("log-0", "log-1", "log-2"));
      for (String process : restarted) {
        cluster.stop(process);
        cluster.start(process);
      }
      cluster.stop("a");
      String one = "{'node':'a','epoch':1000,'end':'more','events':[{'type':'ask','id':1}]}";
      assertThat(cluster.postToLeader(one).statusCode()).isEqualTo(200);

      assertThat(bodies(cluster, six)).as("the answers to six events").contains("the rules");
    }
  }

  private static String bodies(LocalServers cluster, String batch) {
    List<String> bodies =
        Stream.of("b", "c").map(it -> cluster.post(it, batch)).map(HttpResponse::body).toList();
    return bodies.toString();
  }
}
