package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import obligo.formats.Json;
import obligo.golden.KnownBug;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import obligo.node.host.LeaseRanks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(180)
class LostJournalTest {
  private static final List<String> SEATS = List.of("a", "b", "c");

  @TempDir Path folder;

  /**
   * With no epoch kept, the three disks are empty. Each restart adds a Raft term to what is lost.
   */
  @ParameterizedTest
  @CsvSource({"0, 0", "2, 0", "0, 4"})
  void aJournalThatIsBehindTheLogAnswersNothingUntilItsLossIsAccepted(int kept, int restarts)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      save(cluster, "{'node':'a','epoch':0,'through':1}");
      if (kept > 0) {
        changeTheJournal(
            cluster, journal -> LocalServers.copy(journal, journal.resolveSibling("copy")));
      }
      for (int each = 0; each < restarts; each++) {
        changeTheJournal(cluster, _ -> {});
        save(cluster, "{'node':'a','epoch':0,'through':1}");
      }
      save(
          cluster, "{'node':'a','epoch':2,'events':[{'type':'ask','id':1},{'type':'ask','id':2}]}");
      save(cluster, "{'node':'b','epoch':0,'through':1}");
      save(cluster, "{'node':'b','epoch':2,'events':[{'type':'reply','id':1}]}");
      Await.until("one is met", () -> verdicts(cluster).equals(List.of("2.0 met")));

      changeTheJournal(
          cluster,
          journal -> {
            Files.move(journal, journal.resolveSibling("lost"));
            if (kept > 0) {
              Files.move(journal.resolveSibling("copy"), journal);
            }
          });

      String gap = "{'node':'a','epoch':%d,'through':2,'end':'gap'}".formatted(kept);
      String loss = "lost epochs %d to 2".formatted(kept);
      Await.until(
          "the ledger is told",
          () -> {
            HttpResponse<String> answer = cluster.post("a", gap);
            assertThat(answer.statusCode()).isIn(307, 503);
            return answer.body().contains(loss);
          });
      assertThat(cluster.get("a", "/v1/nodes/a/position").body()).contains(loss);
      assertThat(cluster.get("a", "/healthz").body()).contains("503", loss);
      Await.until(
          "status says so",
          () -> cluster.status("b").stopped().getOrDefault("a", "").contains(loss));

      acceptTheLoss(cluster);
      save(cluster, gap);
      save(cluster, "{'node':'a','epoch':3,'events':[{'type':'ask','id':3}]}");
      save(cluster, "{'node':'b','epoch':3,'through':9}");
      Await.until("all have verdicts", () -> verdicts(cluster).size() >= 3);
      assertThat(verdicts(cluster))
          .containsExactlyInAnyOrder("2.0 met", "2.1 undecided", "3.0 broken");
    }
  }

  @Test
  void aSourceEndsItsLostEpochsAsGapsAndNotAsEmpty() throws IOException {
    String source = "{'from': 'http', 'at': 'b', 'time': 'arrival'}";
    try (var cluster = LocalServers.withSources(folder, source).startAll()) {
      long first = cluster.deployment().settings().timetable().firstEpoch();
      long lost = Math.max(first, loggedAtB(cluster)) + 10;
      Await.until("the log has b's epochs", () -> loggedAtB(cluster) > lost + 2);

      changeTheJournal(
          cluster, ofA -> Files.move(ofA.resolveSibling("journal-1"), ofA.resolveSibling("lost")));
      acceptTheLoss(cluster);
      save(cluster, "{'node':'a','epoch':%d,'through':%d}".formatted(first, lost - 1));
      save(cluster, "{'node':'a','epoch':%d,'events':[{'type':'ask','id':1}]}".formatted(lost));

      Await.until("it has a verdict", () -> !verdicts(cluster).isEmpty());
      assertThat(verdicts(cluster)).containsExactly(lost + ".0 undecided");
    }
  }

  @Test
  void soDoesOneThatIsLostTogetherWithTheLog() throws IOException {
    String source =
        "{'from': 'http', 'at': 'b', 'time': '/ts', 'unit': 'ms', 'lateness': '100ms', 'retry': '1s', 'max_ahead': '1s', 'writers': ['w']}";
    Files.writeString(
        folder.resolve("sources.json"), ("{'sources': [" + source + "]}").replace('\'', '"'));
    long first = System.currentTimeMillis() / 100;
    var settings = Settings.DEFAULT.withTimetable(new Timetable(first, 0, /* hasPast= */ false));
    try (var cluster = new LocalServers(folder, settings).startAll()) {
      Await.until("b serves", () -> postAtB(cluster, "?writer=w").statusCode() == 200);
      long lost = System.currentTimeMillis() / 100;
      Await.until(
          "the log has b's replies",
          () -> postAtB(cluster, "?writer=w").statusCode() == 200 && loggedAtB(cluster) > lost + 2);

      cluster.whileAllAreStopped(
          data -> {
            boolean isOfTheLog = data.getFileName().toString().startsWith("log");
            Files.move(isOfTheLog ? data : data.resolve("journal-1"), Path.of(data + ".lost"));
          });
      acceptTheLossOfTheLog(cluster);
      save(cluster, "{'node':'a','epoch':%d,'through':%d}".formatted(first, lost - 1));
      save(cluster, "{'node':'a','epoch':%d,'events':[{'type':'ask','id':1}]}".formatted(lost));

      Await.until(
          "it has a verdict",
          () -> postAtB(cluster, "?writer=w").statusCode() == 200 && !verdicts(cluster).isEmpty());
      assertThat(verdicts(cluster)).containsExactly(lost + ".0 undecided");
    }
  }

  /** It seals nothing until its second writer begins. */
  @Test
  @KnownBug(value = "never-sealed", fails = "actual: .* broken")
  void andOneThatHadSealedNothing() throws IOException {
    String source =
        "{'from': 'http', 'at': 'b', 'time': '/ts', 'unit': 'ms', 'lateness': '100ms', 'retry': '1s', 'max_ahead': '1s', 'writers': ['w', 'v'], 'states': 'off'}";
    String rules =
        """
        event ask(id: int)
        event reply(id: int)
        rule answered on q: ask at a expect once[0,1000] reply(id == q.id) at b
        """;
    Files.writeString(
        folder.resolve("sources.json"), ("{'sources': [" + source + "]}").replace('\'', '"'));
    long first = System.currentTimeMillis() / 100;
    var settings = Settings.DEFAULT.withTimetable(new Timetable(first, 0, /* hasPast= */ false));
    try (var cluster = new LocalServers(folder, settings, rules).startAll()) {
      Await.until("b has a reply", () -> postAtB(cluster, "?writer=w").statusCode() == 200);
      long asked = System.currentTimeMillis() / 100 + 1;

      changeTheJournal(
          cluster, ofA -> Files.move(ofA.resolveSibling("journal-1"), ofA.resolveSibling("lost")));
      acceptTheLoss(cluster);
      save(cluster, "{'node':'a','epoch':%d,'through':%d}".formatted(first, asked - 1));
      save(cluster, "{'node':'a','epoch':%d,'events':[{'type':'ask','id':1}]}".formatted(asked));

      Await.until(
          "it has a verdict",
          () ->
              postAtB(cluster, "?writer=w").statusCode() == 200
                  && postAtB(cluster, "?writer=v").statusCode() == 200
                  && !verdicts(cluster).isEmpty());
      assertThat(verdicts(cluster).getFirst()).endsWith("undecided");
    }
  }

  @Test
  @KnownBug(value = "cut-at-zero", fails = "says that verdicts were lost")
  void aLogThatIsLostWithAllJournalsSaysSoToItsReaders() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      logOneVerdict(cluster);

      cluster.whileAllAreStopped(
          data -> {
            if (data.getFileName().toString().startsWith("log")) {
              Files.move(data, Path.of(data + ".lost"));
              return;
            }
            for (String journal : List.of("journal-0", "journal-1", "journal-2")) {
              Files.move(data.resolve(journal), Path.of(data + "." + journal));
            }
          });
      acceptTheLossOfTheLog(cluster);
      logOneVerdict(cluster);

      assertThat(cluster.get("log-0", "/v1/verdicts").headers().firstValue("Obligo-Accepted-Loss"))
          .as("says that verdicts were lost")
          .isPresent();
    }
  }

  private static void acceptTheLossOfTheLog(LocalServers cluster) {
    cluster.awaitInStatus("It has halted");
    var accept =
        cluster.request("log-0", "/v1/accepted-loss", cluster.token).POST(BodyPublishers.noBody());
    Await.until("the loss is accepted", () -> cluster.send(accept).statusCode() == 200);
  }

  @Test
  void aSourceThatMayHaveLostEpochsSavesNoPostAndThenWaitsForItsWriters() throws IOException {
    String source =
        "{'from': 'http', 'at': 'b', 'time': '/ts', 'unit': 'ms', 'lateness': '100ms', 'retry': '1s', 'writers': 'any'}";
    try (var cluster = LocalServers.withSources(folder, source).startAll()) {
      long first = cluster.deployment().settings().timetable().firstEpoch();
      Await.until("the log has b's epochs", () -> loggedAtB(cluster) > first + 2);
      List<String> log = List.of("log-0", "log-1", "log-2");
      cluster.stopAtOnce(log);

      changeTheJournal(
          cluster, ofA -> Files.move(ofA.resolveSibling("journal-1"), ofA.resolveSibling("lost")));
      awaitRefusedPost(cluster, "asking the verdict log how far");
      log.forEach(cluster::start);
      awaitRefusedPost(cluster, "has lost epochs");

      acceptTheLoss(cluster);
      Await.until("posts are saved", () -> postAtB(cluster, "").statusCode() == 200);
      cluster.awaitInStatus("cannot know all its writers");
      long told = System.currentTimeMillis() / 100;
      var skip =
          cluster
              .request("b", "/v1/nodes/b/events?gap=true", cluster.token)
              .POST(BodyPublishers.noBody());
      Await.until("it is told to go on", () -> cluster.send(skip).statusCode() == 200);
      Await.until(
          "it goes on",
          () ->
              postAtB(cluster, "?last=true").statusCode() == 200 && loggedAtB(cluster) > told + 10);
    }
  }

  private static void awaitRefusedPost(LocalServers cluster, String words) {
    Await.until(
        "the writer is told: " + words,
        () -> {
          HttpResponse<String> answer = postAtB(cluster, "");
          assertThat(answer.statusCode()).isEqualTo(503);
          return answer.body().contains(words);
        });
  }

  private static HttpResponse<String> postAtB(LocalServers cluster, String query) {
    String reply = "{\"type\":\"reply\",\"id\":1,\"ts\":%d}".formatted(System.currentTimeMillis());
    return cluster.send(
        cluster
            .request("b", "/v1/nodes/b/events" + query, cluster.token)
            .POST(BodyPublishers.ofString(reply)));
  }

  @Test
  void aLoggedInstanceIsFoundAndExplainedThoughAGapHasReplacedItsEvent() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      save(cluster, "{'node':'a','epoch':0,'events':[{'type':'ask','id':777}]}");
      save(cluster, "{'node':'b','epoch':0,'through':5}");
      Await.until("it is broken", () -> verdicts(cluster).equals(List.of("0.0 broken")));
      loseTheJournal(cluster, "lost");
      awaitRefusal(cluster, "lost epochs 0 to 0");
      acceptTheLoss(cluster);
      save(cluster, "{'node':'a','epoch':0,'through':5,'end':'gap'}");

      assertThat(List.of("instances?key=777", "explain?rule=answered&node=a&epoch=0&index=0"))
          .allSatisfy(
              path -> assertThat(cluster.get("a", "/v1/" + path).body()).contains("broken"));
    }
  }

  @Test
  void anAcceptanceOutlastsARestartButDoesNotCoverTheNextLoss() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      logOneVerdict(cluster);
      loseTheJournal(cluster, "lost");
      awaitRefusal(cluster, "lost epochs 0 to 2");
      acceptTheLoss(cluster);

      changeTheJournal(cluster, _ -> {});
      Await.until("it answers", () -> cluster.get("a", "/v1/nodes/a/position").statusCode() == 200);
      Await.until("it is healthy", () -> cluster.get("a", "/healthz").statusCode() == 200);
      save(cluster, "{'node':'a','epoch':0,'through':1}");

      loseTheJournal(cluster, "lost again");
      awaitRefusal(cluster, "lost epochs 0 to 2");
    }
  }

  @Test
  void whileTheLogIsAwayAColdJournalTakesOnlyWhatCannotHideALoss() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      logOneVerdict(cluster);
      List.of("log-0", "log-1", "log-2").parallelStream().forEach(cluster::stop);
      loseTheJournal(cluster, "lost");

      save(cluster, "{'node':'b','epoch':3}");
      save(cluster, "{'node':'a','epoch':0}");
      assertHidesNothing(cluster, List.of("a", "b", "c"));
      cluster.stop("a");
      save(cluster, "{'node':'a','epoch':1}");
      assertHidesNothing(cluster, List.of("b", "c"));

      List.of("a", "log-0", "log-1", "log-2").forEach(cluster::start);
      awaitRefusal(cluster, "lost epochs 2 to 2");
    }
  }

  private static void assertHidesNothing(LocalServers cluster, List<String> seats) {
    for (String seat : seats) {
      assertThat(
              List.of(
                  cluster.get(seat, "/v1/nodes/a/position"),
                  cluster.post(seat, "{'node':'a','epoch':3}"),
                  cluster.post(seat, "{'node':'a','epoch':1,'through':2,'end':'gap'}")))
          .allSatisfy(answer -> assertThat(answer.statusCode()).isIn(307, 503));
    }
  }

  /** Otherwise each leader after a loss would choose its rank by itself, and two could tie. */
  @Test
  void leadersAfterALossInheritARankAboveTheLostOnes() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      for (int each = 0; each < 3; each++) {
        changeTheJournal(cluster, _ -> {});
        save(cluster, "{'node':'a','epoch':0,'through':1}");
      }
      logOneVerdict(cluster);
      long lostRank = journalAt(cluster, "a").rank(journalAt(cluster, "a").term());
      loseTheJournal(cluster, "lost");
      awaitRefusal(cluster, "lost epochs 0 to 2");

      long term = journalAt(cluster, "a").term();
      long rank = journalAt(cluster, "a").rank(term);
      assertThat(rank).isGreaterThan(lostRank);
      Await.until(
          "any successor outranks it",
          () -> Stream.of("b", "c").allMatch(it -> journalAt(cluster, it).rank(term + 1) > rank));
    }
  }

  private static LeaseRanks journalAt(LocalServers cluster, String seat) {
    return new LeaseRanks(cluster.server(seat).host().journal(0).orElseThrow());
  }

  /** The other journals keep only what the lost checkpoint had not summed up. */
  @Test
  void anOldInstanceWhoseCheckpointIsLostHoldsUpNoOtherRule() throws IOException {
    String rules =
        """
        event ask(id: int)
        event order(id: int)
        event reply(id: int)
        rule answered on q: ask at a expect eventually[0,2] reply(id == q.id) at b
        rule filled on o: order at a expect eventually[0,1000000] reply(id == o.id) at b
        """;
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, rules)) {
      cluster.trimSoon().startAll();
      String order =
          "{'node':'a','epoch':0,'events':[{'type':'order','id':1},{'type':'order','id':2}]}";
      save(cluster, order);
      save(cluster, "{'node':'b','epoch':0}");
      save(cluster, "{'node':'c','epoch':0}");
      var next = new AtomicInteger(1);
      Await.until(
          "b's journal is trimmed",
          () -> {
            int from = next.getAndAdd(5);
            SEATS.forEach(
                node ->
                    save(
                        cluster,
                        "{'node':'%s','epoch':%d,'through':%d}".formatted(node, from, from + 4)));
            return (from > 200)
                || cluster.postToLeader("{'node':'b','epoch':0}").statusCode() == 409;
          });

      loseTheJournal(cluster, "lost");
      awaitRefusal(cluster, "lost epochs 0 to");
      acceptTheLoss(cluster);
      int end = next.get();
      save(cluster, order);
      save(cluster, "{'node':'a','epoch':1,'through':%d}".formatted(end - 1));
      save(cluster, "{'node':'a','epoch':%d,'events':[{'type':'ask','id':1}]}".formatted(end));
      save(cluster, "{'node':'b','epoch':%d,'events':[{'type':'reply','id':1}]}".formatted(end));

      Await.until("both have verdicts", () -> verdicts(cluster).size() >= 2);
      assertThat(verdicts(cluster)).containsExactlyInAnyOrder("0.0 met", end + ".0 met");
      assertThat(cluster.status("b").stopped()).isEmpty();

      for (int from = end + 1; from <= 1_000_000; from += 100_000) {
        String silence = "{'node':'b','epoch':%d,'through':%d}".formatted(from, from + 99_999);
        Await.until("it is saved", () -> cluster.postToLeader(silence).statusCode() == 200);
      }
      Await.until("the other has its deadline", () -> verdicts(cluster).size() == 3);
      assertThat(verdicts(cluster)).contains("0.1 broken");
    }
  }

  private static void logOneVerdict(LocalServers cluster) {
    save(cluster, "{'node':'a','epoch':0,'through':1}");
    save(cluster, "{'node':'a','epoch':2,'events':[{'type':'ask','id':1}]}");
    save(cluster, "{'node':'b','epoch':0,'through':1}");
    save(cluster, "{'node':'b','epoch':2,'events':[{'type':'reply','id':1}]}");
    Await.until("one is met", () -> verdicts(cluster).equals(List.of("2.0 met")));
  }

  private static long loggedAtB(LocalServers cluster) {
    return Json.parse(cluster.get("b", "/v1/process").body()).get("replicas").elements().stream()
        .filter(replica -> replica.get("name").text().equals("b"))
        .flatMap(replica -> replica.find("lead").stream())
        .mapToLong(lead -> lead.get("logged_through").integer())
        .findAny()
        .orElse(-1);
  }

  private static void acceptTheLoss(LocalServers cluster) {
    for (String seat : SEATS) {
      var request =
          cluster
              .request(seat, "/v1/accepted-loss", cluster.token)
              .POST(BodyPublishers.ofString("{}"));
      Await.until(
          seat + " has accepted",
          () -> {
            int status = cluster.send(request).statusCode();
            assertThat(status).isIn(200, 503);
            return status == 200;
          });
    }
  }

  private static void loseTheJournal(LocalServers cluster, String aside) throws IOException {
    changeTheJournal(cluster, journal -> Files.move(journal, journal.resolveSibling(aside)));
  }

  private static void awaitRefusal(LocalServers cluster, String words) {
    Await.until(
        "the ledger is told: " + words,
        () -> {
          HttpResponse<String> answer = cluster.get("a", "/v1/nodes/a/position");
          assertThat(answer.statusCode()).isIn(307, 503);
          return answer.body().contains(words);
        });
  }

  private static void save(LocalServers cluster, String batch) {
    assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);
  }

  private static void changeTheJournal(LocalServers cluster, LocalServers.Change change)
      throws IOException {
    SEATS.parallelStream().forEach(cluster::stop);
    for (String seat : SEATS) {
      change.make(Path.of(cluster.deployment().process(seat).data(), "journal-0"));
    }
    SEATS.forEach(cluster::start);
  }

  private static List<String> verdicts(LocalServers cluster) {
    return cluster
        .get("log-0", "/v1/verdicts")
        .body()
        .lines()
        .map(Json::parse)
        .map(
            it ->
                "%d.%d %s"
                    .formatted(
                        it.get("epoch").integer(),
                        it.get("index").integer(),
                        it.get("verdict").text()))
        .toList();
  }
}
