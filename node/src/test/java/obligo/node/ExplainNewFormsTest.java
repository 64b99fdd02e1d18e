package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import obligo.engine.explain.InstanceHistory.Obligation;
import obligo.engine.explain.InstanceHistory.Step;
import obligo.node.deployment.Settings;
import obligo.node.inquiry.Explanation;
import obligo.node.inquiry.Findings;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stories and searches about totals, bound events and conditions, on a running cluster. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExplainNewFormsTest {
  private static final String RULES =
      """
      event auth(id: int, amount: int, memo: text)
      event capture(id: int, amount: int >= 0, ref: int, payee: node)
      event leg(ref: int)
      rule covered on q: auth at a
        expect sum[0,5](amount of capture(id == q.id, amount * 2 >= q.id) at b) <= q.amount
      rule paid on q: auth at a
        expect some[0,5] k: capture(id == q.id) at b then eventually[0,20] leg(ref == k.ref) at k.payee
      rule urgent on q: auth(memo like "*now") at a expect eventually[0,50] leg(ref == q.id) at c
      """;

  private LocalServers cluster;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT, RULES).startAll();
    String memo = "x".repeat(1000);
    send("a", 0, 9, auth(1, ""), auth(2, "pay now"), auth(3, memo + " now"), auth(4, memo));
    send("b", 0, 0, capture(1, 60, 71), capture(2, 5, 72));
    send("b", 1, 9, capture(1, 50, 73));
    send("c", 0, 3);
    send("c", 4, 9, "{'type':'leg','ref':73}");
    Await.until(
        "the log has both",
        () -> explain("covered", 0).logged() != null && explain("paid", 0).logged() != null);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aTotalIsBrokenByTheEventThatPassesItsLimit() {
    Explanation told = explain("covered", 0);

    assertThat(told.outcome()).isEqualTo("broken");
    assertThat(told.logged()).extracting("verdict").isEqualTo("broken");
    assertThat(told.decidedAt()).isEqualTo(1);
    assertThat(told.obligations())
        .extracting(Obligation::node, Obligation::atom, each -> each.matches().size())
        .containsExactly(tuple("b", "capture(id == 1, amount * 2 >= 1)", 2));
    assertThat(told.notes()).isEmpty();
  }

  @Test
  void aBoundEventLeadsToTheNodeAndTheKeyThatItNames() {
    Explanation told = explain("paid", 0);

    assertThat(told.outcome()).isEqualTo("met");
    assertThat(told.decidedAt()).isEqualTo(4);
    assertThat(told.obligations())
        .extracting(Obligation::node, Obligation::atom, each -> each.matches().size())
        .containsExactly(
            tuple("b", "capture(id == 1)", 2),
            tuple("c", "leg(ref == 71)", 0),
            tuple("c", "leg(ref == 73)", 1));
    assertThat(told.steps().getLast()).isEqualTo(new Step(4, 4, List.of("c: leg"), "true"));
  }

  @Test
  void anOpenInstanceShowsTheStepThatItWaitsFor() {
    Explanation told = explain("paid", 1);

    assertThat(told.outcome()).isEqualTo("open");
    assertThat(told.obligations())
        .extracting(Obligation::atom, Obligation::answeredThrough)
        .containsExactly(tuple("capture(id == 2)", 5L), tuple("leg(ref == 72)", 9L));
  }

  @Test
  void aSearchGoesByTheConditionsOfTriggersAndDoesNotGuessAtACutText() {
    assertThat(urgentOf(1)).isEmpty();
    assertThat(urgentOf(2)).containsExactly(new Findings.Instance("urgent", null, null));
    assertThat(urgentOf(3)).containsExactly(new Findings.Instance("urgent", null, null));
    assertThat(urgentOf(4)).isEmpty();
    assertThat(explain("urgent", 2).outcome()).isEqualTo("open");
    assertThat(cluster.get("c", path("urgent", 3)).statusCode()).isEqualTo(404);
  }

  @Test
  void aMalformedConditionIsRefused() {
    String term = "{'kind':'%s','text':'%s','operands':[%s]}";
    String ref = term.formatted("FIELD", "ref", "");
    String byZero =
        term.formatted("ARITHMETIC", "DIVIDE", ref + "," + term.formatted("NUMBER", "0", ""));
    for (String condition :
        List.of(
            "null",
            ref,
            term.formatted("COMPARE", "EQUAL", ref),
            term.formatted("COMPARE", "ALIKE", ref + "," + ref),
            term.formatted("COMPARE", "EQUAL", ref + "," + byZero),
            term.formatted("COMPARE", "EQUAL", ref + "," + term.formatted("NUMBER", "1e999", "")),
            term.formatted("HAS", "", term.formatted("FIELD", "nothing", "")))) {
      String body =
          "{'node':'c','from':0,'to':9,'lookups':[{'query':0,'name':'leg','from':0,'to':9,'tests':[],'conditions':[%s]}]}"
              .formatted(condition);
      assertThat(inquire(body).statusCode()).as(condition).isEqualTo(400);
    }
  }

  @Test
  void aLookupNeedsNoConditions() {
    String body =
        "{'node':'c','from':0,'to':9,'lookups':[{'query':0,'name':'leg','from':0,'to':9,'tests':[]}]}";

    assertThat(succeeded(inquire(body))).contains("73");
  }

  private HttpResponse<String> inquire(String body) {
    return cluster.send(
        cluster
            .request("c", "/v1/inquiries/matches", cluster.token)
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
  }

  private List<Findings.Instance> urgentOf(int id) {
    String found = succeeded(cluster.get("c", "/v1/instances?node=a&key=" + id));
    return ReportJson.read(found, Findings.class).events().getFirst().instances().stream()
        .filter(each -> each.rule().equals("urgent"))
        .toList();
  }

  private static String auth(int id, String memo) {
    return "{'type':'auth','id':%d,'amount':100,'memo':'%s'}".formatted(id, memo);
  }

  private static String capture(int id, int amount, int ref) {
    return "{'type':'capture','id':%d,'amount':%d,'ref':%d,'payee':'c'}".formatted(id, amount, ref);
  }

  private void send(String node, long epoch, long through, String... events) {
    succeeded(
        cluster.post(
            node,
            "{'node':'%s','epoch':%d,'through':%d,'events':[%s]}"
                .formatted(node, epoch, through, String.join(",", events))));
  }

  private Explanation explain(String rule, int index) {
    return ReportJson.read(succeeded(cluster.get("c", path(rule, index))), Explanation.class);
  }

  private static String path(String rule, int index) {
    return "/v1/explain?node=a&epoch=0&rule=" + rule + "&index=" + index;
  }

  private static String succeeded(HttpResponse<String> answer) {
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return answer.body();
  }
}
