package obligo.node;

import static obligo.node.NewStatesTest.apply;
import static obligo.node.NewStatesTest.save;
import static obligo.node.NewStatesTest.verdicts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import obligo.golden.KnownBug;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A ledger restates in its next epoch as soon as a state has been added. */
@Timeout(180)
class EarlyRestatementsTest {
  @Test
  @KnownBug(value = "early-restatement", fails = "a undecided")
  void itCountsThoughTheSameChangeDeclaredItsEvents(@TempDir Path folder) throws IOException {
    assertThat(verdictsAfter("event ask()", 9, folder)).containsExactly("a met");
  }

  @Test
  @KnownBug(value = "early-restatement", fails = "a undecided")
  void itCountsThoughAnotherLedgerHadBegunThatEpoch(@TempDir Path folder) throws IOException {
    assertThat(verdictsAfter("event ask() event up() event down()", 12, folder))
        .containsExactly("a met");
  }

  /** Before the change, a has ended epoch 9, and b that other one. */
  private static List<String> verdictsAfter(String events, int ofB, Path folder)
      throws IOException {
    String rules = events + " rule first on q: ask at all expect once[0,1] ask() at here";
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, rules).startAll()) {
      save(cluster, "{'node':'a','epoch':0,'through':8}");
      save(cluster, "{'node':'a','epoch':9,'events':[{'type':'ask'}]}");
      // A version starts some seconds ahead of the monitors, and not of the ledgers.
      Await.until(
          "epoch 9 is judged",
          () -> cluster.get("c", "/v1/verdicts?rule=first").body().contains("\"met\""));
      save(cluster, "{'node':'b','epoch':0,'through':%d}".formatted(ofB));
      long start = apply(cluster);
      save(
          cluster,
          "{'node':'a','epoch':10,'through':%d,'restate':true,'knows':['up','down'],'events':[{'type':'up'}]}"
              .formatted(start - 1));
      save(cluster, "{'node':'a','epoch':%d,'events':[{'type':'ask'}]}".formatted(start));
      Await.until("it is judged", () -> !verdicts(cluster).isEmpty());
      return verdicts(cluster);
    }
  }
}
