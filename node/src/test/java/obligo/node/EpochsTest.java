package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import obligo.control.Proposal;
import obligo.engine.rules.Plans;
import obligo.formats.Json;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.Rulebook;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import obligo.node.host.ControlReplica;
import obligo.node.report.ClusterStatus;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Epochs that follow Unix time, and a ledger whose clock is wrong. */
@Timeout(180)
class EpochsTest {
  private static final long FIRST = 17_990_000_000L;
  private static final String RULES =
      """
      event ask(id: int)
      event reply(id: int)
      rule answered on q: ask at all expect eventually[0,2] reply(id == q.id) at b
      rule unasked on q: reply at b expect historically[1,50] not ask(id == q.id) at c
      rule calm on epoch expect not ask(id == -1) at c
      """;
  private static final String ADDED = "rule added on q: ask at c expect ask at here\n";

  @AutoClose private LocalServers cluster;
  private final AtomicLong next = new AtomicLong(FIRST);

  @Test
  void everyAnswerCountsEpochsAsTheLedgersDo() {
    assertThat(get("/v1/nodes/a/position").get("epoch").integer()).isEqualTo(FIRST);
    assertThat(cluster.postToLeader("{'node':'a','epoch':0}").body()).contains("first epoch");
    send("a", FIRST, FIRST + 4, "{'type':'ask','id':1},{'type':'ask','id':2}");
    send("b", FIRST, FIRST, "");
    send("b", FIRST + 1, FIRST + 4, "{'type':'reply','id':1}");
    send("c", FIRST, FIRST + 4, "");
    Await.until("all is settled", () -> status().settled());

    assertThat(verdicts("answered")).containsExactlyInAnyOrder("0 met", "0 broken");
    assertThat(verdicts("unasked")).as("no epoch comes before the first").containsExactly("1 met");
    assertThat(verdicts("calm")).containsExactly("0 met", "1 met", "2 met", "3 met", "4 met");
    assertThat(status().nodes())
        .allMatch(node -> Objects.equals(node.progressedThrough(), FIRST + 4));

    Json told = get("/v1/explain?rule=unasked&node=b&index=0&epoch=" + (FIRST + 1));
    assertThat(told.get("outcome").text()).isEqualTo("met");
    assertThat(told.get("logged").get("verdict").text()).isEqualTo("met");
    assertThat(epochsIn("/v1/explain?rule=answered&node=a&index=0&epoch=" + FIRST))
        .hasSizeGreaterThan(5)
        .allMatch(epoch -> epoch >= FIRST && epoch <= FIRST + 2);
    Json found = get("/v1/instances?key=2");
    assertThat(found.get("notes").elements()).isEmpty();
    assertThat(found.get("events").elements().getFirst().get("instances").elements())
        .singleElement()
        .matches(instance -> instance.get("verdict").text().equals("broken"));

    long start = apply(RULES + ADDED);
    assertThat(start).isBetween(FIRST + 5, FIRST + 100);
    assertThat(epochsIn("/v1/rules")).containsExactly(FIRST, start);
    if (start > FIRST + 5) {
      send("c", FIRST + 5, start - 1, "");
    }
    send("c", start, start, "{'type':'ask','id':3}");
    Await.until("the new rule is judged", () -> !verdicts("added").isEmpty());
    assertThat(verdicts("added")).containsExactly(start - FIRST + " met");
  }

  @Test
  void aLedgerThatIsFarAheadHoldsUpNoChangeAndMakesNobodyLookLate() {
    long far = FIRST + 100_000;
    try (var ledgers = Executors.newSingleThreadScheduledExecutor()) {
      var _ = ledgers.scheduleAtFixedRate(this::tick, 0, 100, TimeUnit.MILLISECONDS);
      Await.until("the others are under way", () -> verdicts("calm").size() > 5);
      send("a", FIRST, far - 1, "");
      send("a", far, far, "{'type':'ask','id':7}");
      long leapt = next.get();
      Await.until("a silent ledger would have been given up on", () -> next.get() > leapt + 20);
      Await.until("the status names a", () -> status().nodes().getFirst().aheadEpochs() > 0);

      assertThat(status().nodes())
          .extracting(ClusterStatus.Node::behindEpochs)
          .allMatch(behind -> behind == null || behind < 1000);
      assertThat(status().partitions())
          .allMatch(hub -> Objects.requireNonNullElse(hub.openInstances(), 0L) < 1000);
      assertThat(apply(RULES + ADDED)).isLessThan(next.get() + 1000);
    }

    send("b", next.get(), far + 2, "");
    send("c", next.get(), far + 2, "");
    Await.until("a's instance is judged", () -> verdicts("answered").contains("100000 broken"));
  }

  @Test
  void aNewRuleThatLooksFarBackWaitsByItself() {
    String far = "rule known on r: reply at b expect once[0,77760000] ask(id == r.id) at a\n";
    List.of("a", "b", "c").forEach(node -> send(node, FIRST, FIRST + 99, ""));
    Await.until("all is settled", () -> status().settled());

    long start = apply(RULES + far);
    assertThat(start).isLessThan(FIRST + 200);
    Json late =
        get("/v1/rules")
            .get("versions")
            .elements()
            .getLast()
            .get("late_rules")
            .elements()
            .getFirst();
    assertThat(late.get("rule").text()).isEqualTo("known");
    assertThat(late.get("start").integer()).isGreaterThan(FIRST + 77_000_000);
    assertThat(
            cluster.get("a", "/v1/explain?rule=known&node=b&index=0&epoch=" + start).statusCode())
        .isEqualTo(404);

    var mended = change(2, RULES.replace("[0,2]", "[0,3]") + far, "\"answered\"");
    assertThat(Json.parse(mended.body()).get("start").integer()).isLessThan(FIRST + 200);
  }

  @Test
  void aChangeThatCannotStartSoonAbandonsNothing() {
    String far = RULES.replace("eventually[0,2]", "once[0,77760000]");
    String mended = RULES.replace("[0,2]", "[0,3]");
    List.of("a", "b", "c").forEach(node -> send(node, FIRST, FIRST + 99, ""));
    Await.until("all is settled", () -> status().settled());

    assertThat(change(1, far, "\"answered\"").body())
        .contains("nothing was changed", "another name");
    applyAsFormatLevelOneDid(far);
    assertThat(change(2, mended, "\"answered\"").body()).contains("would be undecided");

    send("b", FIRST + 100, FIRST + 100, "{'type':'ask','id':1},{'type':'reply','id':1}");
    Await.until("it is judged", () -> !verdicts("answered").isEmpty());
    assertThat(verdicts("answered")).containsExactly("100 met");
  }

  private void applyAsFormatLevelOneDid(String rules) {
    ControlReplica leader = cluster.server("log-0").host().controlLog().orElseThrow();
    Rulebook.Version base = leader.state().rulebook().version(1);
    var files = List.of(new RuleFile("rules.obl", rules));
    var change = Amendment.of(base.ruleSet(), files, base.ruleSet().topology());
    assertThat(leader.amend(Plans.propose(base, change)))
        .containsInstanceOf(Proposal.Enacted.class);
  }

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    Settings settings =
        Settings.DEFAULT.withTimetable(
            new Timetable(FIRST, 0, false).beginningAt(System.currentTimeMillis(), 100));
    cluster = new LocalServers(folder, settings, RULES).startAll();
  }

  /** Plays the ledgers of b and c, an epoch at a time. */
  private void tick() {
    send("b", next.get(), next.get(), "");
    send("c", next.get(), next.get(), "");
    next.incrementAndGet();
  }

  private void send(String node, long epoch, long through, String events) {
    HttpResponse<String> answer =
        cluster.postToLeader(
            "{'node':'%s','epoch':%d,'through':%d,'events':[%s]}"
                .formatted(node, epoch, through, events));
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }

  /** Returns the first epoch of the new version. */
  private long apply(String rules) {
    HttpResponse<String> answer = change(1, rules, "");
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return Json.parse(answer.body()).get("start").integer();
  }

  private HttpResponse<String> change(int base, String rules, String abandoned) {
    String change =
        "{\"base\":%d,\"abandon\":[%s],\"topology\":{\"nodes\":[\"a\",\"b\",\"c\"]},\"files\":[{\"name\":\"rules.obl\",\"text\":%s}]}"
            .formatted(base, abandoned, Json.write(out -> out.writeString(rules)));
    return cluster.send(
        cluster
            .request("log-0", "/v1/rules", cluster.token)
            .POST(HttpRequest.BodyPublishers.ofString(change)));
  }

  /** Each as its epoch, counted from the first, and its verdict. */
  private List<String> verdicts(String rule) {
    return cluster
        .get("log-0", "/v1/verdicts?rule=" + rule)
        .body()
        .lines()
        .map(Json::parse)
        .map(line -> line.get("epoch").integer() - FIRST + " " + line.get("verdict").text())
        .toList();
  }

  private List<Long> epochsIn(String path) {
    return Pattern.compile("\"(?:epoch|from|to|start|decided_at|answered_through)\":([0-9]+)")
        .matcher(cluster.get("a", path).body())
        .results()
        .map(match -> Long.parseLong(match.group(1)))
        .toList();
  }

  private ClusterStatus status() {
    return cluster.status("b");
  }

  private Json get(String path) {
    return Json.parse(cluster.get("a", path).body());
  }
}
