package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import obligo.engine.explain.Lookup;
import obligo.node.deployment.Settings;
import obligo.node.inquiry.Findings;
import obligo.node.inquiry.Inquiry;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import obligo.node.report.StatusCollector;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A small request from a reader causes little work. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CostOfRequestsTest {
  private static final String LONG_TEXT = "x".repeat(1000);
  private static final String RULES =
      """
      event note(account: int, subject: text, body: text)
      rule long_subject on n: note(subject == "%s") at a expect note at here
      rule other_subject on n: note(subject == "%sy") at a expect note at here
      """
          .formatted(LONG_TEXT, LONG_TEXT);

  private LocalServers cluster;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT, RULES).startAll();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aProcessThatIsNamedManyTimesIsAskedOnce() {
    String path =
        "/v1/processes?names=" + String.join(",", Collections.nCopies(StatusCollector.SQUAD, "b"));

    var squad = ReportJson.read(cluster.get("a", path).body(), StatusCollector.Squad.class);

    assertThat(squad.reports()).extracting(ProcessReport::name).doesNotHaveDuplicates();
  }

  @Test
  void aSearchCutsLongTextsAndStillKnowsWhatTheyTrigger() {
    String note =
        "{'type':'note','account':7,'subject':'%s','body':'%s'}"
            .formatted(LONG_TEXT, "b".repeat(1 << 20));
    String batch = "{'node':'a','epoch':0,'events':[%s,%s]}".formatted(note, note);
    assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);

    Await.until("the search has every answer", () -> isWhole(find()));
  }

  @Test
  void theMatchesOfAnInquiryAreQuotedWithLongTextsCut() {
    String note =
        "{'type':'note','account':8,'subject':'','body':'%s'}".formatted("b".repeat(1 << 20));
    String batch = "{'node':'b','epoch':0,'events':[%s]}".formatted(note);
    assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);
    var lookups = Collections.nCopies(4, new Lookup(0, "note", List.of(), 0, 0));
    var body =
        HttpRequest.BodyPublishers.ofString(
            ReportJson.write(new Inquiry.Matches("b", lookups, 0, 0)));

    Await.until(
        "the matches are told",
        () -> {
          String answer =
              cluster
                  .send(cluster.request("b", Inquiry.Matches.PATH, cluster.token).POST(body))
                  .body();
          assertThat(answer.length()).isLessThan(10_000);
          return answer.contains("1048576 characters");
        });
  }

  private Findings find() {
    String answer = cluster.get("c", "/v1/instances?key=7&node=a").body();
    assertThat(answer.length()).isLessThan(10_000);
    return ReportJson.read(answer, Findings.class);
  }

  private static boolean isWhole(Findings found) {
    return found.events().size() == 2
        && found.events().stream()
            .map(event -> event.instances().stream().map(Findings.Instance::rule).toList())
            .allMatch(List.of("long_subject")::equals);
  }
}
