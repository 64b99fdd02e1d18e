package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import obligo.formats.Json;
import obligo.golden.KnownBug;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class NewStatesTest {
  private static final String EVENTS = "event ask() event up() event down()";
  private static final String WITH_A_STATE =
      EVENTS + " state lit() from up to down rule bright on q: ask at all expect lit at here";
  private static final String NODES = "'a', 'b', 'c'";
  private static final String RESTATE =
      "{'node':'%s','epoch':%d,'through':%d,'restate':true,'events':[{'type':'up'}]}";

  @Test
  void aRestatementCountsIfItFollowsTheChangeAndNotOtherwise(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, EVENTS).startAll()) {
      save(cluster, RESTATE.formatted("a", 0, 9));
      Await.until(
          "all nodes answer",
          () -> cluster.status("c").nodes().stream().allMatch(it -> it.position() != null));
      save(cluster, RESTATE.formatted("b", 0, 9));
      long start = apply(cluster);
      save(cluster, RESTATE.formatted("a", 10, start - 1));
      save(cluster, "{'node':'b','epoch':10,'through':%d}".formatted(start - 1));
      assertThat(apply(cluster)).as("the same change, sent again").isEqualTo(start);
      cluster.whileAllAreStopped(_ -> {});

      for (String node : List.of("a", "b")) {
        save(cluster, "{'node':'%s','epoch':%d,'events':[{'type':'ask'}]}".formatted(node, start));
      }

      Await.until("both are judged", () -> verdicts(cluster).size() == 2);
      assertThat(verdicts(cluster)).containsExactlyInAnyOrder("a met", "b undecided");
    }
  }

  /** No grant follows a ledger that is alone so far ahead, so the version starts behind it. */
  @ParameterizedTest
  @ValueSource(strings = {EVENTS, "event ask()"})
  void aRestatementThatWasSavedAheadOfTheVersionDoesNotCount(String before, @TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, before).startAll()) {
      save(cluster, "{'node':'a','epoch':0,'through':2998}");
      save(cluster, "{'node':'a','epoch':2999,'restate':true}");

      assertThat(apply(cluster)).isLessThan(2999);

      save(cluster, "{'node':'b','epoch':0,'through':3001}");
      save(cluster, "{'node':'c','epoch':0,'through':3001}");
      save(cluster, "{'node':'a','epoch':3000,'events':[{'type':'ask'}]}");
      String knows = before.equals(EVENTS) ? "" : "'knows':['up'],";
      save(
          cluster,
          "{'node':'a','epoch':3001,'restate':true,%s'events':[{'type':'ask'}]}".formatted(knows));
      Await.until("both are judged", () -> verdicts(cluster).size() == 2);
      assertThat(verdicts(cluster)).containsExactlyInAnyOrder("a undecided", "a broken");
    }
  }

  @Test
  void oneCoversAStateWithNewEventsOnlyIfItNamesOrHoldsThem(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, "event ask()").startAll()) {
      long start = apply(cluster);
      String restatement = "{'node':'%s','epoch':%d,'restate':true,%s}";
      for (String node : List.of("a", "b", "c")) {
        save(cluster, "{'node':'%s','epoch':0,'through':%d}".formatted(node, start - 1));
      }
      save(cluster, restatement.formatted("a", start, "'knows':['ask']"));
      save(cluster, restatement.formatted("b", start, "'end':'more','knows':['up']"));
      save(cluster, restatement.formatted("b", start, "'end':'seal'"));
      save(cluster, restatement.formatted("c", start, "'events':[{'type':'up'}]"));
      cluster.whileAllAreStopped(_ -> {});

      for (String node : List.of("a", "b", "c")) {
        save(
            cluster,
            "{'node':'%s','epoch':%d,'events':[{'type':'ask'}]}".formatted(node, start + 1));
      }

      Await.until("all are judged", () -> verdicts(cluster).size() == 3);
      assertThat(verdicts(cluster)).containsExactlyInAnyOrder("a undecided", "b broken", "c met");
    }
  }

  /** The ledger says that it wrote the restatement before the state's events were declared. */
  @Test
  void evenIfAnEarlierChangeDeclaredThem(@TempDir Path folder) throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, "event ask()").startAll()) {
      var first = NewFieldsTest.post(cluster, 1, EVENTS, NODES, /* isDryRun= */ false);
      assertThat(first.statusCode()).as(first.body()).isEqualTo(200);
      var second = NewFieldsTest.post(cluster, 2, WITH_A_STATE, NODES, /* isDryRun= */ false);
      long start = Json.parse(second.body()).get("start").integer();
      for (String node : List.of("a", "b", "c")) {
        save(cluster, "{'node':'%s','epoch':0,'through':%d}".formatted(node, start - 1));
      }

      save(cluster, "{'node':'a','epoch':%d,'restate':true,'knows':['ask']}".formatted(start));
      save(cluster, "{'node':'a','epoch':%d,'events':[{'type':'ask'}]}".formatted(start + 1));

      Await.until("it is judged", () -> !verdicts(cluster).isEmpty());
      assertThat(verdicts(cluster)).containsExactly("a undecided");
    }
  }

  /** Only the event that turns the state off is new, in the same change or in an earlier one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneMustKnowBothEventsOfTheState(int changes, @TempDir Path folder) throws IOException {
    String before = "event ask() event up()";
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, before).startAll()) {
      if (changes == 2) {
        var first = NewFieldsTest.post(cluster, 1, EVENTS, NODES, /* isDryRun= */ false);
        assertThat(first.statusCode()).as(first.body()).isEqualTo(200);
      }
      var last = NewFieldsTest.post(cluster, changes, WITH_A_STATE, NODES, /* isDryRun= */ false);
      long start = Json.parse(last.body()).get("start").integer();
      for (String node : List.of("a", "b", "c")) {
        save(cluster, "{'node':'%s','epoch':0,'through':%d}".formatted(node, start - 1));
      }
      String restatement = "{'node':'%s','epoch':%d,'restate':true%s}";
      save(cluster, restatement.formatted("a", start, ""));
      save(cluster, restatement.formatted("b", start, ",'knows':['up']"));
      save(cluster, restatement.formatted("c", start, ",'knows':['up','down']"));

      for (String node : List.of("a", "b", "c")) {
        save(
            cluster,
            "{'node':'%s','epoch':%d,'events':[{'type':'ask'}]}".formatted(node, start + 1));
      }

      Await.until("all are judged", () -> verdicts(cluster).size() == 3);
      assertThat(verdicts(cluster))
          .containsExactlyInAnyOrder("a undecided", "b undecided", "c broken");
    }
  }

  @Test
  void norDoesOneThatASourceHoldsAheadOfTheClock(@TempDir Path folder) throws IOException {
    String sources =
        "{'sources': [{'from': 'http', 'at': 'a', 'time': '/ts', 'writers': ['w'], 'lateness': '1s', 'max_ahead': '1h', 'states': 'restate'}]}";
    Files.writeString(folder.resolve("sources.json"), sources.replace('\'', '"'));
    String other = " state dark() from down to up";
    var timetable = new Timetable(System.currentTimeMillis() / 100, 0, true);
    Settings settings = Settings.DEFAULT.withTimetable(timetable);
    try (var cluster = new LocalServers(folder, settings, EVENTS + other).startAll()) {
      Instant ahead = Instant.now().plusSeconds(600);
      var restatement =
          cluster
              .request("a", "/v1/nodes/a/events?writer=w", cluster.token)
              .POST(BodyPublishers.ofString("{\"type\":\"restate\",\"ts\":\"" + ahead + "\"}"));
      Await.until("it is saved", () -> cluster.send(restatement).statusCode() == 200);

      String rules = EVENTS + other + " state lit() from up to down";
      var answer = NewFieldsTest.post(cluster, 1, rules, NODES, /* isDryRun= */ false);
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);

      assertThat(newestVersion(cluster).get("restatements_from").integer())
          .isEqualTo(ahead.toEpochMilli() / 100 + 1);
    }
  }

  /** Every ledger has a minute's backlog, which it wrote before it was prepared for the state. */
  @Test
  void norDoesOneThatALedgerStillHadToSendIfEpochsAreTimesOfDay(@TempDir Path folder)
      throws IOException {
    long first = System.currentTimeMillis() / 100 - 600;
    Settings settings = Settings.DEFAULT.withTimetable(new Timetable(first, 0, false));
    assertThat(verdictsAfterABacklog(folder, settings, first)).containsExactly("a undecided");
  }

  /** The node gets the same from a prepared ledger, for which {@code broken} is right. */
  @Test
  @KnownBug(value = "unprepared-backlog", fails = "the unprepared ledger's verdict")
  void norIfTheyCountFromZero(@TempDir Path folder) throws IOException {
    assertThat(verdictsAfterABacklog(folder, Settings.DEFAULT, 0))
        .as("the unprepared ledger's verdict")
        .containsExactly("a undecided");
  }

  private static List<String> verdictsAfterABacklog(Path folder, Settings settings, long first)
      throws IOException {
    try (var cluster = new LocalServers(folder, settings, EVENTS).startAll()) {
      long start = apply(cluster);
      for (String node : List.of("a", "b", "c")) {
        save(cluster, "{'node':'%s','epoch':%d,'through':%d}".formatted(node, first, first + 9));
      }
      save(cluster, "{'node':'a','epoch':%d,'restate':true}".formatted(first + 10));
      save(cluster, "{'node':'a','epoch':%d,'through':%d}".formatted(first + 11, start + 11));
      save(cluster, "{'node':'a','epoch':%d,'events':[{'type':'ask'}]}".formatted(start + 12));

      Await.until("it is judged", () -> !verdicts(cluster).isEmpty());
      return verdicts(cluster);
    }
  }

  @Test
  void norDoesOneThatIsSavedWhileTheChangeIsMade(@TempDir Path folder) throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, "event ask()").startAll();
        var silent = silence(cluster, "log-2")) {
      save(cluster, "{'node':'a','epoch':0,'through':2999}");
      var change = CompletableFuture.supplyAsync(() -> apply(cluster), Thread::startVirtualThread);
      long savedBefore = 3000;
      // The ledger leaps, so that the version cannot start ahead of it.
      // The change has asked all processes how far they are, and now waits for the silent one.
      try (var _ = silent.accept()) {
        for (long epoch = 3000; !change.isDone(); epoch += 1000) {
          save(
              cluster,
              "{'node':'a','epoch':%d,'through':%d,'restate':true}".formatted(epoch, epoch + 999));
          savedBefore =
              newestVersion(cluster).get("version").integer() == 1 ? epoch + 1 : savedBefore;
        }
      }
      var _ = change.join();

      assertThat(newestVersion(cluster).get("restatements_from").integer())
          .as("the first epoch whose restatement counts")
          .isGreaterThanOrEqualTo(savedBefore);
    }
  }

  @Test
  void noStateIsAddedWhileANodeDoesNotSayHowFarItIs(@TempDir Path folder) throws IOException {
    Settings local = Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL);
    try (var cluster = new LocalServers(folder, local, EVENTS).startAll()) {
      cluster.stop("a");
      var change = NewFieldsTest.change(cluster, 1, WITH_A_STATE, NODES, /* isDryRun= */ false);

      Await.until(
          "the change is refused",
          () -> cluster.send(change).body().contains("a does not say how far its journal is"));
    }
  }

  /** Each look at the cluster then waits for that process, after the others have answered. */
  private static ServerSocket silence(LocalServers cluster, String process) throws IOException {
    cluster.stop(process);
    int port = cluster.deployment().process(process).ports().http();
    return new ServerSocket(port, 1000, InetAddress.getLoopbackAddress());
  }

  private static Json newestVersion(LocalServers cluster) {
    List<HttpResponse<String>> shown = new ArrayList<>();
    Await.until(
        "the rules are shown",
        () -> shown.add(cluster.get("c", "/v1/rules")) && shown.getLast().statusCode() == 200);
    return Json.parse(shown.getLast().body()).get("versions").elements().getLast();
  }

  static long apply(LocalServers cluster) {
    var answer = NewFieldsTest.post(cluster, 1, WITH_A_STATE, NODES, /* isDryRun= */ false);
    return Json.parse(answer.body()).get("start").integer();
  }

  static void save(LocalServers cluster, String batch) {
    assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);
  }

  static List<String> verdicts(LocalServers cluster) {
    return cluster
        .get("c", "/v1/verdicts?rule=bright")
        .body()
        .lines()
        .map(Json::parse)
        .map(it -> it.get("node").text() + " " + it.get("verdict").text())
        .toList();
  }
}
