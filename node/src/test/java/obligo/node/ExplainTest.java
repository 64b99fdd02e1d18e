package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.engine.Tuning;
import obligo.engine.explain.InstanceHistory;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import obligo.node.inquiry.Explanation;
import obligo.node.inquiry.Findings;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stories and searches on one cluster, which the last tests age and then cripple. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExplainTest {
  private static final String RULES =
      """
      event ask(id: int, tag: text)
      event reply(id: int)
      event up(unit: int)
      event down(unit: int)
      state live(unit) from up to down
      rule answered on q: ask at a expect eventually[0,5] reply(id == q.id) at b
      rule rare on q: ask(id == 7) at c expect count[0,5](reply(id == q.id) at b) <= 50
      rule alone on epoch expect nodes(live(unit == 1) at all) <= 1
      """;
  private static final String MET = "rule=answered&node=a&epoch=0&index=0";
  private static final String BROKEN = "rule=answered&node=a&epoch=0&index=1";
  private static final String OPEN = "rule=answered&node=a&epoch=8&index=0";

  private LocalServers cluster;
  private long next = 10;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    var settings =
        new Settings(
            Settings.JournalMode.LOCAL,
            20,
            0,
            0,
            false,
            true,
            false,
            true,
            Timetable.DEFAULT,
            IngestLimits.DEFAULT,
            new Tuning(100, Tuning.ADAPTIVE, 5),
            "");
    cluster = new LocalServers(folder, settings, RULES).startAll();
    send("a", "'epoch':0,'through':7,'events':[" + ask(1) + "," + ask(2) + "]");
    send("a", "'epoch':8,'through':9,'events':[{'type':'ask','id':3,'tag':'\\ud83d'}]");
    send("b", "'epoch':0,'through':2,'events':[{'type':'up','unit':1}]");
    send("b", "'epoch':3,'through':9,'events':[{'type':'reply','id':1}]");
    send("c", "'epoch':0,'through':7,'events':[" + ask(7) + "]");
    send("c", "'epoch':8,'through':9,'events':[" + ask(7) + "]");
    Await.until(
        "the log has both",
        () -> explain(MET).logged() != null && explain(BROKEN).logged() != null);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aStoryShowsWhatWasAskedWhatCameBackAndHowTheFormulaShrank() {
    Explanation met = explain(MET);

    assertThat(met.outcome()).isEqualTo("met");
    assertThat(met.decidedAt()).isEqualTo(3);
    assertThat(met.obligations())
        .containsExactly(
            new InstanceHistory.Obligation(
                "b",
                "reply(id == 1)",
                0,
                5L,
                3L,
                null,
                List.of(),
                List.of(
                    new InstanceHistory.Match(3, 1, 0, Map.of("type", "reply", "id", 1), null))));
    assertThat(met.steps())
        .containsExactly(
            new InstanceHistory.Step(0, 0, List.of(), "eventually[1,5] reply(id == q.id) at b"),
            new InstanceHistory.Step(1, 2, List.of(), "eventually[3,5] reply(id == q.id) at b"),
            new InstanceHistory.Step(3, 3, List.of("b: reply"), "true"));
    assertThat(met.notes()).isEmpty();
  }

  @Test
  void anOpenInstanceShowsWhatIsLeftToProve() {
    Explanation open = explain(OPEN);

    assertThat(open.outcome()).isEqualTo("open");
    assertThat(open.logged()).isNull();
    assertThat(open.steps().getLast().residual()).startsWith("eventually[2,5] reply");
    assertThat(explain("rule=alone&epoch=9000").notes().getFirst()).contains("may not exist");
  }

  @ParameterizedTest
  @CsvSource({"0, met", "8, open"})
  void aCountIsExplainedWhetherItIsMetOrOpen(int epoch, String outcome) {
    String query = "rule=rare&node=c&index=0&epoch=" + epoch;
    assertThat(explain(query).outcome()).isEqualTo(outcome);
  }

  @Test
  void halfACharacterIsNotTakenForAnotherText() {
    assertThat(explain(OPEN).trigger()).containsEntry("tag", "\ud83d");
  }

  @Test
  void aKeyLeadsToItsEventsTheirInstancesAndTheirVerdicts() {
    assertThat(find("key=tag+2").events())
        .singleElement()
        .extracting(Findings.Event::instances)
        .isEqualTo(List.of(new Findings.Instance("answered", "broken", "no reply")));
    assertThat(find("key=3").events().getFirst().instances())
        .containsExactly(new Findings.Instance("answered", null, null));
    assertThat(find("key=1").events())
        .extracting(Findings.Event::node, Findings.Event::epoch)
        .containsExactly(tuple("a", 0L), tuple("b", 0L), tuple("b", 3L));
    assertThat(find("key=1&node=b&to=2").events()).hasSize(1);
    assertThat(find("key=1&limit=1").notes()).isNotEmpty();
  }

  @Test
  void whatIsNoInstanceIsRefused() {
    Map.of(
            "rule=nothing&epoch=0", 404,
            "rule=answered&node=a&epoch=0&index=2", 404,
            "rule=answered&node=b&epoch=3&index=0", 404,
            "rule=answered&node=z&epoch=0&index=0", 404,
            "rule=answered&epoch=0", 400,
            "rule=alone&node=a&epoch=0&index=0", 400,
            "rule=alone&epoch=-1", 400,
            "rule=alone", 400)
        .forEach(
            (query, status) ->
                assertThat(cluster.get("a", "/v1/explain?" + query).statusCode())
                    .as(query)
                    .isEqualTo(status));
  }

  @Test
  void aMalformedInquiryIsRefused() {
    String lookup = "{'node':'b','from':0,'to':1,'lookups':[{'probe':0,'from':0,'to':1,%s}]}";
    for (String body :
        List.of(
            "",
            "null",
            "{'node':'b'}",
            "{'node':'b','from':0,'to':1,'lookups':[null]}",
            lookup.formatted("'name':'nothing','tests':[]"),
            lookup.formatted("'name':'live','tests':[]"),
            lookup.formatted(
                "'name':'up','tests':[{'field':'unit','comparison':'LESS','values':['x']}]"))) {
      var request =
          cluster
              .request("b", "/v1/inquiries/matches", cluster.token)
              .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
      assertThat(cluster.send(request).statusCode()).as(body).isEqualTo(400);
    }
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void onceRetentionHasPassedTheLogStillSpeaksAndStatesComeFromTheCheckpoint() {
    Await.until(
        "a and b have forgotten epoch 0",
        () -> {
          for (String node : List.of("a", "b", "c")) {
            send(node, "'epoch':" + next + ",'through':" + (next + 4));
          }
          next += 5;
          return find("key=1").events().isEmpty();
        });
    Explanation broken = explain(BROKEN);
    Explanation recent = explain("rule=alone&epoch=" + (next - 1));

    assertThat(broken.outcome()).isEqualTo("unknown");
    assertThat(broken.notes().getFirst()).contains("retention has passed");
    assertThat(broken.logged())
        .isEqualTo(
            new Explanation.Logged(
                "answered", "broken", "no reply", Map.of("type", "ask", "id", 2, "tag", "tag 2")));
    assertThat(broken.obligations().getFirst().unread())
        .isNotNull()
        .extracting("from")
        .isEqualTo(0L);
    for (String query : List.of("key=tag+2", "key=2&from=0&node=a")) {
      assertThat(find(query).events())
          .singleElement()
          .extracting(Findings.Event::instances)
          .isEqualTo(List.of(new Findings.Instance("answered", "broken", "no reply")));
    }
    assertThat(find("key=2&from=1").events()).isEmpty();
    assertThat(explain(MET).logged()).extracting("verdict").isEqualTo("met");
    assertThat(recent.outcome()).isEqualTo("met");
    assertThat(recent.steps().getFirst().news()).containsExactly("b: live on");
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void aNodeThatDoesNotAnswerIsNamedAndNothingIsGuessed() {
    cluster.stop("b");
    Explanation told = explain("rule=alone&epoch=" + (next - 1));

    assertThat(told.outcome()).isEqualTo("met");
    assertThat(told.notes()).contains("No answer came from b.");
    assertThat(find("key=1").notes()).contains("No answer came from b.");
    send("a", "'epoch':" + next + ",'through':" + (next + 9) + ",'events':[" + ask(4) + "]");
    assertThat(explain("rule=answered&node=a&index=0&epoch=" + next).outcome())
        .isEqualTo("unknown");
  }

  @Test
  @Order(Order.DEFAULT + 4)
  void anEventIsFoundWhileItsEpochIsOpen() {
    send("c", "'epoch':" + next + ",'end':'more','events':[" + ask(4711) + "]");

    assertThat(find("key=4711&node=c").events()).extracting("epoch").containsExactly(next);
  }

  private static String ask(int id) {
    return "{'type':'ask','id':%d,'tag':'tag %d'}".formatted(id, id);
  }

  private void send(String node, String members) {
    succeeded(cluster.post(node, "{'node':'" + node + "'," + members + "}"));
  }

  private Explanation explain(String query) {
    return ReportJson.read(succeeded(cluster.get("c", "/v1/explain?" + query)), Explanation.class);
  }

  /** A stall of this process makes the log elect again, and a search rightly says so meanwhile. */
  private Findings find(String query) {
    List<Findings> tries = new ArrayList<>();
    Await.until(
        "the log answers",
        () -> {
          String answer = succeeded(cluster.get("c", "/v1/instances?" + query));
          tries.add(ReportJson.read(answer, Findings.class));
          return tries.getLast().notes().stream()
              .noneMatch(note -> note.startsWith("No answer came from partition"));
        });
    return tries.getLast();
  }

  private static String succeeded(HttpResponse<String> answer) {
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return answer.body();
  }
}
