package obligo.node;

import static org.apache.ratis.util.FileUtils.deleteFully;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.formats.Folders;
import obligo.formats.Json;
import obligo.golden.KnownBug;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import obligo.node.host.Depth;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The west has the journals of a and b, and the first seat of the control log. */
@Timeout(180)
class LostSiteTest {
  private static final List<String> WEST = List.of("a", "b", "log-0");
  private static final List<String> OTHERS = List.of("c", "log-1", "log-2");
  private static final Map<String, List<String>> SEATS =
      Map.of("a", WEST, "b", List.of("b", "a", "log-0"), "c", OTHERS);
  private static final Map<String, List<String>> ALONE =
      Map.of("a", List.of("a"), "b", List.of("b"), "c", List.of("c"));
  private static final String RULES =
      """
      event ask(id: int)
      event reply(id: int)
      rule answered on q: ask at all expect eventually[0,2] reply(id == q.id) at b
      """;

  @TempDir Path folder;
  private int epoch;

  @Test
  void theRestTrimAndRestartAndTheSitesSuccessorsGoOnAfterAGap() throws IOException {
    try (LocalServers cluster = inThreeSites().startAll()) {
      save(
          cluster, "{'node':'a','epoch':0,'events':[{'type':'ask','id':1},{'type':'ask','id':2}]}");
      save(cluster, "{'node':'b','epoch':0,'events':[{'type':'reply','id':1}]}");
      save(cluster, "{'node':'c','epoch':0,'events':[{'type':'ask','id':2}]}");
      Await.until("one is met", () -> verdicts(cluster).equals(List.of("a 0.0 met")));
      WEST.parallelStream().forEach(cluster::stop);

      OTHERS.forEach(
          process ->
              Await.until(
                  "it is recorded", () -> lose(cluster, process, "west").statusCode() == 200));
      Await.until(
          "the journal of c is trimmed", () -> tradeAtC(cluster).body().contains("retention"));
      assertThat(verdicts(cluster))
          .containsExactlyInAnyOrder("a 0.0 met", "a 0.1 undecided", "c 0.0 undecided");
      assertThat(cluster.status("c").stopped().get("a")).contains("lost with its site");

      Path ofLog2 = Files.copy(cluster.file, folder.resolve("of-log-2.json"));
      cluster.stop("log-2");
      cluster.start("log-2", ofLog2);
      int asked = askAt(cluster, "c", epoch + 1);
      Await.until(
          "the log works again", () -> verdicts(cluster).contains("c " + asked + ".0 undecided"));

      replaceTheWest(cluster, 1);
      // If it came to lead with that file, it would stand in again, for epochs that have events.
      Await.until(
          "the successor waits for the seat that has the old file",
          () ->
              cluster.get("b", "/v1/nodes/b/position").body().contains("deployment file: [log-2]"));
      Files.copy(cluster.file, ofLog2, StandardCopyOption.REPLACE_EXISTING);
      int ofB = positionOnceAccepted(cluster, "b");
      assertThat(ofB).isGreaterThan(asked);
      int ofA = askAt(cluster, "a", positionOnceAccepted(cluster, "a"));
      // Each partition's stand-in has ended its own gap, and that of b may be much the longer.
      int afterBoth = Math.max(ofA + 5, ofB);
      save(cluster, "{'node':'a','epoch':%d,'through':%d}".formatted(ofA + 4, afterBoth - 1));
      save(cluster, "{'node':'b','epoch':%d,'through':%d}".formatted(ofB, afterBoth + 5));
      int last = askAt(cluster, "a", afterBoth);
      Await.until("b is heard again", () -> verdicts(cluster).contains("a " + last + ".0 broken"));
      assertThat(verdicts(cluster)).hasSize(6).doesNotHaveDuplicates();
    }
  }

  /** The command was interrupted, and had not reached the control log's leader. */
  @Test
  void aLossThatOnlyTheStandInsProcessHasHeardOfReachesTheSuccessor() throws IOException {
    try (LocalServers cluster = inThreeSites()) {
      for (String told : OTHERS) {
        Path marks = cluster.file.resolveSibling(cluster.deployment().process(told).data());
        for (String lost : WEST) {
          Files.createFile(
              Files.createDirectories(marks.resolve("replaced")).resolve(lost + ".0.lost"));
        }
      }
      OTHERS.forEach(cluster::start);
      askAt(cluster, "c", 0);
      Await.until("b has a stand-in", () -> verdicts(cluster).size() == 1);

      replaceTheWest(cluster, 1);

      assertThat(positionOnceAccepted(cluster, "b")).isEqualTo(4);
    }
  }

  @Test
  void whatNeedsALostNodeDoesNotWaitForTheLossToBeAccepted() throws IOException {
    try (LocalServers cluster = inThreeSites()) {
      startWithoutTheWest(cluster);
      askAt(cluster, "c", 0);
      Await.until("b has a stand-in", () -> verdicts(cluster).size() == 1);
      replaceTheWest(cluster, 1);
      int ofB = positionOf(cluster, "b");

      askAt(cluster, "c", 4);
      save(cluster, "{'node':'c','epoch':8,'through':40}");
      save(cluster, "{'node':'b','epoch':%d,'events':[{'type':'reply','id':9}]}".formatted(ofB));

      Await.until("that is decided", () -> verdicts(cluster).size() == 2);
      assertThat(verdicts(cluster)).containsExactly("c 0.0 undecided", "c 4.0 met");
      cluster.awaitInStatus("epochs before 4 are a gap");
      Await.until(
          "the notice goes",
          () -> {
            WEST.forEach(process -> post(cluster, process, "/v1/accepted-loss"));
            return cluster.status("c").stopped().isEmpty();
          });
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "REPLICATED"})
  void aJournalThatIsLostAgainIsSentAgainFromTheEndOfTheGap(JournalMode mode) throws IOException {
    boolean isLocal = mode == JournalMode.LOCAL;
    var seats = isLocal ? ALONE : SEATS;
    try (var cluster =
        inThreeSites(new LocalServers(folder, Settings.DEFAULT.withJournal(mode), RULES), seats)) {
      startWithoutTheWest(cluster);
      askAt(cluster, "c", 0);
      Await.until("b has a stand-in", () -> verdicts(cluster).size() == 1);
      replaceTheWest(cluster, 1);
      assertThat(positionOnceAccepted(cluster, "b")).isEqualTo(4);
      String both =
          "{'node':'b','epoch':4,'events':[{'type':'ask','id':9},{'type':'reply','id':9}],'close':true}";
      save(cluster, both);
      Await.until("it is logged", () -> verdicts(cluster).contains("b 4.0 met"));

      loseTheJournalOfB(cluster);

      if (!isLocal) {
        Await.until(
            "it asks for the operator's word",
            () -> cluster.get("b", "/v1/nodes/b/position").body().contains("accept-loss"));
      }
      assertThat(positionOnceAccepted(cluster, "b")).isEqualTo(4);
      save(cluster, both);
      askAt(cluster, "c", 4);
      Await.until("c has its answer", () -> verdicts(cluster).size() == 3);
      assertThat(verdicts(cluster)).contains("c 4.0 met");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "110000, 1"})
  void aLedgerGoesOnAfterTheGapAtAnyAgeAndAfterAnyNumberOfReplacements(int age, int replacements)
      throws IOException {
    try (LocalServers cluster = inThreeSites().startAll()) {
      for (String node : SEATS.keySet()) {
        for (int from = 0; from < age; from += 10_000) {
          save(
              cluster, "{'node':'%s','epoch':%d,'through':%d}".formatted(node, from, from + 9_999));
        }
        askAt(cluster, node, age);
      }
      Await.until("all are judged", () -> verdicts(cluster).size() == 3);
      WEST.parallelStream().forEach(cluster::stop);
      loseTheWest(cluster);
      askAt(cluster, "c", age + 4);
      Await.until("b has a stand-in", () -> verdicts(cluster).size() == 4);

      replaceTheWest(cluster, replacements);

      assertThat(positionOnceAccepted(cluster, "b")).isGreaterThan(age + 4);
    }
  }

  @Test
  void aRecordWithATimeInTheStandInsGapIsJudged() throws IOException {
    String source =
        "{'from':'http','at':'all','time':'/ts','unit':'ms','id':'/id','lateness':'100ms','writers':['w']}";
    try (LocalServers cluster = inThreeSites(LocalServers.withSources(folder, source))) {
      startWithoutTheWest(cluster);
      String ask = "{\"type\":\"ask\",\"id\":1,\"ts\":%d}".formatted(System.currentTimeMillis());
      Await.until("c saves it", () -> write(cluster, "c", ask));
      Await.until(
          "b has a stand-in", () -> write(cluster, "c", "") && verdicts(cluster).size() == 1);
      replaceTheWest(cluster, 1);

      Await.until(
          "b saves it",
          () -> {
            boolean isSaved = write(cluster, "b", ask);
            WEST.forEach(process -> post(cluster, process, "/v1/accepted-loss"));
            return isSaved;
          });

      Await.until(
          "it is judged",
          () -> {
            WEST.forEach(process -> post(cluster, process, "/v1/accepted-loss"));
            SEATS.keySet().forEach(node -> write(cluster, node, ""));
            return verdicts(cluster).stream().anyMatch(verdict -> verdict.startsWith("b "));
          });
      String saved =
          verdicts(cluster).stream().filter(it -> it.startsWith("b ")).findFirst().orElseThrow();
      String explain =
          "/v1/explain?rule=answered&node=b&index=0&epoch="
              + saved.substring(2, saved.indexOf('.'));
      Await.until(
          "it is known as a possible repeat",
          () -> cluster.get("c", explain).body().contains("may have heard of it twice"));
    }
  }

  @Test
  void aSourceOfAnyKnowsThatItHasForgottenItsWriters() throws IOException {
    String source =
        "{'from':'http','at':'all','time':'/ts','unit':'ms','lateness':'100ms','retry':'1s','writers':'any'}";
    try (LocalServers cluster = inThreeSites(LocalServers.withSources(folder, source))) {
      startWithoutTheWest(cluster);
      String ask = "{\"type\":\"ask\",\"id\":1,\"ts\":%d}".formatted(System.currentTimeMillis());
      Await.until("c saves it", () -> write(cluster, "c", ask));
      Await.until(
          "b has a stand-in", () -> write(cluster, "c", "") && !verdicts(cluster).isEmpty());
      replaceTheWest(cluster, 1);

      cluster.awaitInStatus("cannot know all its writers");
    }
  }

  @Test
  void aTopicThatIsReadAgainGivesEachMessageOneVerdict() throws IOException {
    String source =
        "{'from':'kafka','at':'%s','topic':'%<s','properties':'k.properties','time':'record','lateness':'100ms'}";
    String sources =
        SEATS.keySet().stream().map(source::formatted).collect(Collectors.joining(","));
    try (LocalServers cluster =
        inThreeSites(LocalServers.withSources(folder, sources)).startAll()) {
      var topic = new FakeTopic(cluster);
      topic.add("{'type':'ask','id':1}");
      Await.until("all judge the first", () -> judged(cluster, topic, SEATS).size() == 3);
      // It lies further behind the last tick than the lateness, so only a bookmark shows it judged.
      long stragglerMs = System.currentTimeMillis();
      Await.until("its time has passed", () -> System.currentTimeMillis() > stragglerMs + 500);
      topic.add("{'type':'tick'}");
      topic.add("{'type':'ask','id':4}", stragglerMs);
      Await.until("all judge it", () -> judgedWithNoTick(cluster, topic, SEATS).size() == 6);
      WEST.parallelStream().forEach(cluster::stop);
      loseTheWest(cluster);
      topic.add("{'type':'ask','id':2}");
      Await.until(
          "b has a stand-in", () -> judged(cluster, topic, Map.of("c", OTHERS)).size() == 7);

      replaceTheWest(cluster, 1);
      Await.until(
          "the loss is accepted",
          () ->
              WEST.stream()
                      .filter(it -> post(cluster, it, "/v1/accepted-loss").statusCode() == 200)
                      .count()
                  == 3);
      topic.add("{'type':'ask','id':3}");
      Await.until(
          "all judge the third",
          () -> judged(cluster, topic, SEATS).containsAll(List.of("a 3", "b 3", "c 3")));

      assertThat(judged(cluster, topic, SEATS)).hasSize(12).doesNotHaveDuplicates();
    }
  }

  @Test
  void aMessageThatASurvivingCopyHadYetToSealIsJudged() throws IOException {
    assertThatASurvivorsLastMessageIsJudged(false);
  }

  @Test
  void soIsOneThatItHadSealedBeforeTheLogHeardOfIt() throws IOException {
    assertThatASurvivorsLastMessageIsJudged(true);
  }

  /** The survivor has restarted, so it cannot tell which of its entries are committed. */
  @Test
  void soAreALedgersEventsOfSeveralPagesAndOfAnOpenEpoch() throws IOException {
    var servers = new LocalServers(folder, Settings.DEFAULT, RULES + "event filler(text: text)");
    var seats = Map.of("a", WEST, "b", List.of("b", "a", "c"));
    try (LocalServers cluster = inThreeSites(servers, seats).startAll()) {
      save(
          cluster,
          "{'node':'b','epoch':0,'events':[{'type':'ask','id':0},{'type':'reply','id':0}]}");
      Await.until("the first is judged", () -> verdicts(cluster).size() == 1);
      cluster.stopAtOnce(List.of("a", "log-1", "log-2"));
      var random = new Random(1);
      for (int at = 1; at <= 4; at++) {
        String fillers =
            random
                .longs(40_000)
                .mapToObj(",{'type':'filler','text':'%1$x%1$o'}"::formatted)
                .collect(Collectors.joining());
        save(
            cluster,
            "{'node':'b','epoch':%d,'end':'%s','events':[{'type':'ask','id':%1$d},{'type':'reply','id':%1$d}%s]}"
                .formatted(at, at < 4 ? "seal" : "more", fillers));
      }
      cluster.stopAtOnce(List.of("b", "c", "log-0"));
      OTHERS.forEach(cluster::start);
      loseTheWest(cluster);
      save(cluster, "{'node':'c','epoch':0,'through':9}");

      Await.until("all are judged", () -> verdicts(cluster).size() == 5);
      replaceTheWest(cluster, 1);
      int last = askAt(cluster, "b", positionOf(cluster, "b"));
      Await.until("b goes on", () -> verdicts(cluster).size() == 6);
      assertThat(verdicts(cluster))
          .containsExactlyInAnyOrder(
              "b 0.0 met",
              "b 1.0 met",
              "b 2.0 met",
              "b 3.0 met",
              "b 4.0 met",
              "b " + last + ".0 broken");
    }
  }

  /** The order's row, and the light's last change, are older than the survivor's first epoch. */
  @Test
  void aSurvivingCopyDecidesWhatWasOpenOrStoredAndWhatLooksBack() throws IOException {
    String rules =
        RULES
            + """
            event order(id: int)
            event bill(id: int)
            event fill(id: int)
            event lit(id: int)
            event dark(id: int)
            event look(id: int)
            state light(id) from lit to dark
            rule filled on o: order at b expect eventually[0,30d] fill(id == o.id) at c
            rule billed on o: bill at b expect eventually[0,9] fill(id == o.id) at c
            rule seen on l: look at c expect light(id == l.id) at b
            """;
    var seats = Map.of("a", WEST, "b", List.of("b", "a", "c"));
    try (LocalServers cluster =
        inThreeSites(new LocalServers(folder, Settings.DEFAULT, rules), seats).startAll()) {
      String first =
          "{'node':'b','epoch':0,'events':[{'type':'order','id':1},{'type':'order','id':2},{'type':'lit','id':1}]}";
      save(cluster, first);
      save(cluster, "{'node':'a','epoch':0}");
      save(cluster, "{'node':'c','epoch':0}");
      tradeUntilTrimmed(cluster, first, "a", "b", "c");
      int last = epoch + 1;
      cluster.stop("a"); // So the survivor has all that is saved.
      save(
          cluster,
          "{'node':'b','epoch':%d,'events':[{'type':'bill','id':1},{'type':'ask','id':3},{'type':'reply','id':3}]}"
              .formatted(last));
      Await.until("the log has that epoch", () -> verdicts(cluster).size() == 1);
      cluster.stopAtOnce(List.of("b", "log-0"));
      loseTheWest(cluster);

      save(
          cluster,
          "{'node':'c','epoch':%d,'events':[{'type':'fill','id':1},{'type':'ask','id':3},{'type':'look','id':1}]}"
              .formatted(last));
      Await.until("they are judged", () -> verdicts(cluster).size() >= 5);
      replaceTheWest(cluster, 1);
      var _ = positionOf(cluster, "b");
      save(
          cluster, "{'node':'c','epoch':%d,'events':[{'type':'fill','id':2}]}".formatted(last + 1));
      Await.until("the successor judges the last", () -> verdicts(cluster).size() == 6);

      assertThat(verdicts(cluster))
          .containsExactlyInAnyOrder(
              "b 0.0 met",
              "b 0.1 met",
              "b " + last + ".0 met",
              "b " + last + ".1 met",
              "c " + last + ".1 met",
              "c " + last + ".2 met");
    }
  }

  /** Only the stand-in has heard of the fill, and c has since dropped that epoch. */
  @Test
  @KnownBug(value = "K49", fails = "b 0.0 undecided")
  void itsSuccessorKnowsWhatTheStandInHasHeard() throws IOException {
    String rules =
        RULES
            + """
            event order(id: int)
            event fill(id: int)
            rule filled on o: order at b expect count[0,100000](fill(id == o.id) at c) >= 2
            """;
    var seats = Map.of("a", WEST, "b", List.of("b", "a", "c"));
    try (LocalServers cluster =
        inThreeSites(new LocalServers(folder, Settings.DEFAULT, rules), seats).startAll()) {
      String first = "{'node':'b','epoch':0,'events':[{'type':'order','id':1}]}";
      save(cluster, first);
      save(cluster, "{'node':'a','epoch':0}");
      save(cluster, "{'node':'c','epoch':0}");
      tradeUntilTrimmed(cluster, first, "a", "b", "c");
      cluster.stopAtOnce(WEST);
      loseTheWest(cluster);

      String later = "{'node':'c','epoch':%d,'events':[{'type':'fill','id':1}]}".formatted(++epoch);
      save(cluster, later);
      tradeUntilTrimmed(cluster, later, "c");
      cluster.stopAtOnce(OTHERS); // Else the monitor of c may still have the fill in its heap.
      OTHERS.forEach(cluster::start);
      replaceTheWest(cluster, 1);
      var _ = positionOnceAccepted(cluster, "a");
      var _ = positionOf(cluster, "b");
      save(cluster, "{'node':'c','epoch':%d,'through':100000}".formatted(epoch + 1));

      Await.until("it is judged", () -> !verdicts(cluster).isEmpty());
      assertThat(verdicts(cluster)).containsExactly("b 0.0 broken");
    }
  }

  private void tradeUntilTrimmed(LocalServers cluster, String batch, String... nodes) {
    Await.until(
        "its journal is trimmed",
        () -> {
          for (String node : nodes) {
            save(
                cluster,
                "{'node':'%s','epoch':%d,'through':%d}".formatted(node, epoch + 1, epoch + 20));
          }
          epoch += 20;
          return cluster.postToLeader(batch).body().contains("retention");
        });
  }

  @ParameterizedTest(name = "its site is lost: {0}")
  @ValueSource(booleans = {false, true})
  void anOpenInstanceOutlivesItsPartitionThoughANodeIsAway(boolean isLost) throws IOException {
    String rules =
        "event order(id: int) event fill(id: int) rule filled on o: order at c expect eventually[0,30d] fill(id == o.id) at c";
    var seats = Map.of("a", List.of("a", "b", "c"), "b", List.of("b", "a", "c"));
    try (LocalServers cluster =
        inThreeSites(new LocalServers(folder, Settings.DEFAULT, rules), seats)) {
      Deployment placed = cluster.deployment();
      DeploymentFile.write(
          placed.withProcesses(it -> it.name().equals("log-0") ? inSite("south", it) : it),
          cluster.file);
      List.of("a", "b", "c", "log-0", "log-1", "log-2").forEach(cluster::start);
      save(
          cluster,
          "{'node':'c','epoch':0,'events':[{'type':'order','id':1},{'type':'order','id':2},{'type':'fill','id':1}]}");
      List.of("a", "b").forEach(it -> save(cluster, "{'node':'%s','epoch':0}".formatted(it)));
      Await.until("one is met", () -> verdicts(cluster).size() == 1);
      cluster.stopAtOnce(List.of("a", "b"));
      if (isLost) {
        loseTheWest(cluster);
      }
      cluster.whileTheLogIsStopped(
          data -> {
            for (int partition = 0; partition < placed.partitions().size(); partition++) {
              deleteFully(data.resolve("partition-" + placed.layout().hub(partition)));
            }
          });

      if (!isLost) {
        Await.until("it waits", () -> acceptAtTheLog(cluster).contains("how far they are: a, b."));
        List.of("a", "b").forEach(cluster::start);

        List.of("a", "b").forEach(it -> save(cluster, "{'node':'%s','epoch':1}".formatted(it)));
        cluster.stop("b"); // A process that no node needs is not waited for.
      }
      Await.until("it goes on", () -> acceptAtTheLog(cluster).contains("\"missing_before\":{\""));
      save(cluster, "{'node':'c','epoch':1,'through':9999}");
      save(cluster, "{'node':'c','epoch':10000,'events':[{'type':'fill','id':2}]}");

      Await.until("the other is met", () -> !verdicts(cluster).isEmpty());
      assertThat(verdicts(cluster)).containsExactly("c 0.1 met");
    }
  }

  private static String acceptAtTheLog(LocalServers cluster) {
    return Stream.of("log-0", "log-1", "log-2")
        .map(it -> post(cluster, it, "/v1/accepted-loss").body())
        .collect(Collectors.joining());
  }

  @ParameterizedTest
  @ValueSource(strings = {"seal", "more"})
  void aCloseThatOnlyASurvivingCopyHasIsKept(String end) throws IOException {
    var seats = Map.of("a", WEST, "b", List.of("b", "a", "c"));
    try (LocalServers cluster =
        inThreeSites(new LocalServers(folder, Settings.DEFAULT, RULES), seats).startAll()) {
      askAt(cluster, "b", 0);
      Await.until("the first is judged", () -> verdicts(cluster).size() == 1);
      cluster.stopAtOnce(List.of("a", "log-1", "log-2"));
      save(cluster, "{'node':'b','epoch':4}");
      String close =
          "{'node':'b','epoch':5,'end':'%s','close':true,'events':[{'type':'reply','id':1}]}"
              .formatted(end);
      Await.until(
          "it is saved", () -> cluster.post("b", close).body().contains("yet to record its close"));
      cluster.stopAtOnce(List.of("b", "c", "log-0"));
      OTHERS.forEach(cluster::start);
      loseTheWest(cluster);
      save(cluster, "{'node':'c','epoch':0,'through':19}");
      askAt(cluster, "c", 20);
      Await.until("b has a stand-in", () -> verdicts(cluster).size() == 2);

      replaceTheWest(cluster, 1);
      askAt(cluster, "c", 24);

      assertThat(positionOf(cluster, "b")).isEqualTo(end.equals("seal") ? 6 : 5);
      save(cluster, close);
      Await.until("nothing waits for b", () -> verdicts(cluster).size() == 3);
      assertThat(verdicts(cluster)).contains("c 24.0 undecided");
    }
  }

  private void assertThatASurvivorsLastMessageIsJudged(boolean isSealed) throws IOException {
    List<String> away = isSealed ? List.of("log-1", "log-2") : List.of();
    String source =
        "{'from':'kafka','at':'%s','topic':'%<s','properties':'k.properties','time':'record','lateness':'100ms'}";
    List<String> ofB = List.of("b", "a", "c");
    var seats = Map.of("b", ofB, "c", OTHERS);
    var servers =
        LocalServers.withSources(folder, source.formatted("b") + "," + source.formatted("c"));
    try (LocalServers cluster = inThreeSites(servers, Map.of("a", WEST, "b", ofB)).startAll()) {
      var topic = new FakeTopic(cluster);
      topic.add("{'type':'ask','id':1}");
      Await.until("both judge the first", () -> judged(cluster, topic, seats).size() == 2);
      cluster.stop("a"); // So the survivor has all that is saved.
      cluster.stopAtOnce(away);
      topic.add("{'type':'ask','id':2}");
      Await.until(
          "b has saved the second",
          () -> {
            if (isSealed) {
              topic.add("{'type':'tick'}");
            }
            topic.feed("b", List.of("b", "c"));
            var status = cluster.status("c").nodes().get(1).source();
            return status != null
                && status.records().saved() == 2
                && (!isSealed || status.unsealedEvents() == 0);
          });
      if (isSealed) {
        topic.add("{'type':'tick'}");
        topic.feed("b", List.of("b", "c")); // The seal is committed before this is.
      }
      WEST.stream().filter(it -> !it.equals("a")).forEach(cluster::stop);
      away.forEach(cluster::start);
      loseTheWest(cluster);
      Await.until(
          "b has a stand-in", () -> judged(cluster, topic, Map.of("c", OTHERS)).contains("c 2"));

      replaceTheWest(cluster, 1);
      topic.add("{'type':'ask','id':3}");
      Await.until(
          "both judge the third",
          () -> judged(cluster, topic, seats).containsAll(List.of("b 3", "c 3")));

      assertThat(judged(cluster, topic, seats)).hasSize(6).doesNotHaveDuplicates();
    }
  }

  /** Has those nodes read on, and gives the node and the id of each verdict. */
  private static List<String> judged(
      LocalServers cluster, FakeTopic topic, Map<String, List<String>> seats) {
    topic.add("{'type':'tick'}");
    return judgedWithNoTick(cluster, topic, seats);
  }

  private static List<String> judgedWithNoTick(
      LocalServers cluster, FakeTopic topic, Map<String, List<String>> seats) {
    seats.forEach(topic::feed);
    return cluster
        .get("c", "/v1/verdicts")
        .body()
        .lines()
        .map(Json::parse)
        .filter(it -> it.find("trigger").isPresent())
        .map(it -> it.get("node").text() + " " + it.get("trigger").get("id").integer())
        .toList();
  }

  @Test
  void aClosedNodeStaysClosedWhileItsSiteIsLostAndOnceThatIsReplaced() throws IOException {
    try (LocalServers cluster = inThreeSites().startAll()) {
      save(cluster, "{'node':'b','epoch':0,'events':[{'type':'ask','id':1}],'close':true}");
      Await.until("the close decides it", () -> verdicts(cluster).size() == 1);
      WEST.parallelStream().forEach(cluster::stop);
      loseTheWest(cluster);
      askAt(cluster, "c", 0);
      Await.until("the stand-in answers", () -> verdicts(cluster).size() == 2);
      replaceTheWest(cluster, 1);

      String next = "{'node':'b','epoch':%d}".formatted(positionOnceAccepted(cluster, "b"));
      assertThat(cluster.postToLeader(next).statusCode()).isEqualTo(409);
      askAt(cluster, "c", 4);
      Await.until("the successor answers", () -> verdicts(cluster).size() == 3);
    }
  }

  @Test
  void aSourceThatIsLostAgainBeforeItsFirstSealHaltsAndEndsThatTimeAsAGap() throws IOException {
    String source =
        "{'from':'http','at':'b','time':'/ts','unit':'ms','id':'/id','lateness':'100ms','writers':['w']}";
    try (LocalServers cluster = inThreeSites(LocalServers.withSources(folder, source))) {
      startWithoutTheWest(cluster);
      long first = cluster.deployment().settings().timetable().firstEpoch();
      save(
          cluster,
          "{'node':'c','epoch':%d,'through':%d,'events':[{'type':'ask','id':1}]}"
              .formatted(first, first + 3));
      Await.until("b has a stand-in", () -> verdicts(cluster).size() == 1);
      replaceTheWest(cluster, 1);
      int endOfTheGap = positionOf(cluster, "b");

      loseTheJournalOfB(cluster);

      cluster.awaitInStatus("has lost epochs");
      assertThat(positionOnceAccepted(cluster, "b") - endOfTheGap).isPositive();
    }
  }

  @Test
  void aLocalJournalThatIsRefilledAtOnceClosesWhereItHad() throws IOException {
    var local = new LocalServers(folder, Settings.DEFAULT.withJournal(JournalMode.LOCAL), RULES);
    try (var cluster = inThreeSites(local, ALONE).startAll()) {
      save(cluster, "{'node':'b','epoch':0,'close':true}");
      loseTheJournalOfB(cluster);

      save(cluster, "{'node':'b','epoch':0}");

      askAt(cluster, "c", 0);
      Await.until("the close decides it", () -> verdicts(cluster).size() == 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itTakesNoEpochBeyondThatCloseWhileTheControlLogIsAway(boolean isEmptied) throws IOException {
    var local = Settings.DEFAULT.withJournal(JournalMode.LOCAL);
    try (var cluster = new LocalServers(folder, local, RULES).startAll()) {
      Path own = Path.of(cluster.deployment().process("b").data());
      save(cluster, "{'node':'b','epoch':0,'end':'more'}");
      cluster.stop("b");
      Folders.copy(own, folder.resolve("old"));
      cluster.start("b");
      save(cluster, "{'node':'b','epoch':0,'close':true}");
      cluster.stopAtOnce(List.of("b", "log-0", "log-1", "log-2"));
      Folders.delete(own);
      if (!isEmptied) {
        Folders.copy(folder.resolve("old"), own);
      }
      // Two seats give it its lease, but wait for the third before they elect a leader.
      List.of("b", "log-0", "log-1").forEach(cluster::start);
      assertThat(positionOf(cluster, "b")).isZero();
      String beyond = "{'node':'b','epoch':0,'through':1}";

      assertThat(cluster.postToLeader(beyond).body()).contains("409", "had closed at epoch 1");
      save(cluster, "{'node':'c','epoch':0}");

      cluster.start("log-2");
      assertThat(cluster.postToLeader(beyond).body()).contains("409", "had closed at epoch 1");
    }
  }

  private static void loseTheJournalOfB(LocalServers cluster) throws IOException {
    cluster.stopAtOnce(WEST);
    for (String process : WEST) {
      Folders.delete(Path.of(cluster.deployment().process(process).data(), "journal-1"));
    }
    WEST.forEach(cluster::start);
  }

  @Test
  void aCloseIsNotAcknowledgedWhileOnlyItsSiteHasIt() throws IOException {
    try (LocalServers cluster = inThreeSites().startAll()) {
      askAt(cluster, "b", 0);
      assertThat(positionOf(cluster, "b")).isEqualTo(4);
      cluster.stopAtOnce(List.of("log-1", "log-2"));
      String close = "{'node':'b','epoch':4,'close':true}";

      assertThat(cluster.post("b", close).body()).contains("503", "control log");

      List.of("log-1", "log-2").forEach(cluster::start);
      save(cluster, close);
    }
  }

  @Test
  void aNodeThatIsReplacedWithoutLoseSiteClosesWhereItHad() throws IOException {
    try (LocalServers cluster = inThreeSites().startAll()) {
      String ask = "{'node':'b','epoch':0,'events':[{'type':'ask','id':1}]";
      save(cluster, ask + ",'close':true}");
      Await.until("the close decides it", () -> verdicts(cluster).size() == 1);
      cluster.stopAtOnce(WEST);
      replaceTheWest(cluster, 1);
      assertThat(positionOnceAccepted(cluster, "b")).isZero();

      assertThat(cluster.postToLeader(ask + ",'through':1}").body()).contains("409", "closed");
      save(cluster, ask + "}");

      askAt(cluster, "c", 0);
      Await.until("the close decides that too", () -> verdicts(cluster).size() == 2);
    }
  }

  private static boolean write(LocalServers cluster, String node, String records) {
    return SEATS.getOrDefault(node, OTHERS).stream()
        .anyMatch(seat -> writeAt(cluster, seat, node, records));
  }

  private static boolean writeAt(LocalServers cluster, String seat, String node, String records) {
    String path = "/v1/nodes/%s/events?writer=w&until=%s".formatted(node, Instant.now());
    var request = cluster.request(seat, path, cluster.token).POST(BodyPublishers.ofString(records));
    return cluster.send(request).statusCode() == 200;
  }

  private static void startWithoutTheWest(LocalServers cluster) {
    OTHERS.forEach(cluster::start);
    loseTheWest(cluster);
  }

  private static void loseTheWest(LocalServers cluster) {
    Await.until(
        "it is recorded",
        () ->
            OTHERS.stream().filter(it -> lose(cluster, it, "west").statusCode() == 200).count()
                == 3);
  }

  @Test
  void aSuccessorWithASurvivingCopyTakesNothingBeforeItHasHeardTheControlLog() throws IOException {
    var seats = Map.of("a", WEST, "b", List.of("b", "a", "c"), "c", OTHERS);
    try (var cluster =
        inThreeSites(new LocalServers(folder, Settings.DEFAULT, RULES), seats).startAll()) {
      askAt(cluster, "b", 0);
      Await.until("it is judged", () -> verdicts(cluster).size() == 1);
      WEST.parallelStream().forEach(cluster::stop);
      loseTheWest(cluster);
      askAt(cluster, "c", 0);
      askAt(cluster, "c", 4);
      Await.until("b has a stand-in", () -> verdicts(cluster).size() == 3);
      List.of("log-1", "log-2").forEach(cluster::stop);

      replaceTheWest(cluster, 1);

      String inTheGap = "{\"node\":\"b\",\"epoch\":4,\"events\":[{\"type\":\"ask\",\"id\":1}]}";
      Await.until(
          "the successor leads",
          () -> cluster.server("b").host().journal(1).orElseThrow().leading());
      // A journal that the log has not checked takes batches after five seconds.
      Instant end = Instant.now().plusSeconds(8);
      Await.until(
          "it has refused for long enough",
          () -> {
            var request =
                cluster
                    .request("b", "/v1/batches", cluster.token)
                    .POST(BodyPublishers.ofString(inTheGap));
            assertThat(cluster.send(request).statusCode()).isIn(307, 503);
            return Instant.now().isAfter(end);
          });
      List.of("log-1", "log-2").forEach(cluster::start);
      assertThat(positionOnceAccepted(cluster, "b")).isGreaterThan(4);
    }
  }

  @Test
  void aSourceWithASurvivingCopyEndsTheLostTimeAsAGap() throws IOException {
    String source =
        "{'from':'http','at':'b','time':'/ts','unit':'ms','id':'/id','lateness':'100ms','writers':['w']}";
    var seats = Map.of("a", WEST, "b", List.of("b", "a", "c"), "c", OTHERS);
    try (var cluster = inThreeSites(LocalServers.withSources(folder, source), seats).startAll()) {
      Await.until("b serves", () -> write(cluster, "b", ""));
      cluster.stopAtOnce(WEST);
      long lostAt =
          cluster.server("c").host().cluster().times().epochAt(System.currentTimeMillis());
      loseTheWest(cluster);
      Await.until(
          "the stand-in has begun",
          () ->
              cluster.server("log-1").host().controlLog().stream()
                  .anyMatch(log -> !log.state().endsOf(1).isEmpty()));

      replaceTheWest(cluster, 1);

      assertThat(positionOnceAccepted(cluster, "b") - (int) lostAt).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWhoseSiteIsReplacedWithoutLoseSite(boolean hasMovedThere) throws IOException {
    String source =
        "{'from':'http','at':'all','time':'/ts','unit':'ms','id':'/id','lateness':'100ms','retry':'500ms','writers':['w']}";
    var seats = Map.of("a", WEST, "b", List.of("b", "a", "c"), "c", OTHERS);
    try (var cluster = inThreeSites(LocalServers.withSources(folder, source), seats)) {
      Deployment placed = cluster.deployment();
      DeploymentFile.write(
          placed.withProcesses(
              it -> hasMovedThere && it.name().equals("a") ? inSite("north", it) : it),
          cluster.file);
      cluster.startAll();
      DeploymentFile.write(placed, cluster.file);
      Await.until("both serve", () -> write(cluster, "b", "") && write(cluster, "c", ""));
      Await.until(
          "the survivor has a seal",
          () ->
              write(cluster, "b", "")
                  && cluster.server("c").host().journal(1).orElseThrow().savedHere().wholeEpochs()
                      > cluster.deployment().settings().timetable().firstEpoch());
      cluster.stopAtOnce(WEST);
      String ask = "{\"type\":\"ask\",\"id\":1,\"ts\":%d}".formatted(System.currentTimeMillis());
      Await.until("c saves it", () -> write(cluster, "c", ask));

      replaceTheWest(cluster, 1);

      Await.until(
          "it is judged",
          () ->
              (write(cluster, "b", "") || writeAt(cluster, "c", "b", ""))
                  && write(cluster, "c", "")
                  && !verdicts(cluster).isEmpty());
      assertThat(verdicts(cluster)).singleElement().asString().endsWith("undecided");
    }
  }

  @Test
  void aSecondSiteIsNotLostWhileTheLogNeedsIt() throws IOException {
    try (LocalServers cluster = inThreeSites()) {
      startWithoutTheWest(cluster);

      var answer = lose(cluster, "log-1", cluster.deployment().process("log-2").site());

      assertThat(answer.statusCode()).isEqualTo(400);
      assertThat(answer.body()).contains("cannot go on without it");
    }
  }

  @Test
  void aFollowerOfTheControlLogPassesALossOnToItsLeader() throws IOException {
    try (LocalServers cluster = inThreeSites()) {
      List.of("log-0", "log-1", "log-2").forEach(cluster::start);
      Await.until("the log works", () -> cluster.get("log-0", "/v1/rules").statusCode() == 200);
      String leader = cluster.server("log-0").host().controlLeader().orElse("log-0");
      String follower = leader.equals("log-1") ? "log-0" : "log-1";
      String site = leader.equals("log-2") ? "west" : "north";

      Await.until("it is recorded", () -> lose(cluster, follower, site).statusCode() == 200);
    }
  }

  @Test
  void aSiteThatAnswersOrIsUnknownIsNotLostAndOneThatIsLostNeverRunsAgain() throws IOException {
    try (LocalServers cluster = inThreeSites()) {
      List.of("a", "c").forEach(cluster::start);
      assertThat(lose(cluster, "a", "west").body()).contains("400", "a runs there");
      assertThat(lose(cluster, "c", "south").body()).contains("400", "no site named south");

      assertThat(lose(cluster, "c", "west").statusCode()).isEqualTo(200);
      cluster.start("log-1");
      assertThat(lose(cluster, "log-1", "west").statusCode()).isEqualTo(503);
      assertThat(cluster.server("a").host().awaitFatal()).hasMessageContaining("stops for good");
    }
  }

  private LocalServers inThreeSites() throws IOException {
    return inThreeSites(new LocalServers(folder, Settings.DEFAULT, RULES));
  }

  private static LocalServers inThreeSites(LocalServers cluster) throws IOException {
    return inThreeSites(cluster, SEATS);
  }

  private static LocalServers inThreeSites(LocalServers cluster, Map<String, List<String>> seats)
      throws IOException {
    Deployment placed = cluster.deployment().withProcesses(LostSiteTest::inItsSite);
    var deployment =
        new Deployment(
            placed.rules(),
            placed.secrets(),
            placed.digestSecret(),
            placed.settings(),
            placed.processes(),
            placed.nodes().stream()
                .map(
                    it ->
                        new Deployment.Node(
                            it.name(), it.partition(), seats.getOrDefault(it.name(), OTHERS)))
                .toList(),
            placed.partitions());
    DeploymentFile.write(deployment, cluster.file);
    Files.writeString(
        cluster.file,
        Files.readString(cluster.file)
            .replaceFirst("(\"journal_retention_epochs\" ?: ?)\\d+", "$10")
            .replaceFirst("(\"checkpoint_epochs\" ?: ?)\\d+", "$15"));
    return cluster;
  }

  private static ProcessSpec inItsSite(ProcessSpec it) {
    String site = WEST.contains(it.name()) ? "west" : it.name().equals("log-2") ? "north" : "east";
    return inSite(site, it);
  }

  private static ProcessSpec inSite(String site, ProcessSpec it) {
    return new ProcessSpec(
        it.name(), it.role(), site, site, it.host(), it.ports(), it.data(), false, 0);
  }

  private static void replaceTheWest(LocalServers cluster, int times) throws IOException {
    Deployment replaced = cluster.deployment();
    for (int done = 0; done < times; done++) {
      replaced = replaced.replacing(done == 0 ? "west" : "new", "new", "127.0.0.1");
    }
    replaced =
        replaced.withProcesses(
            it -> WEST.contains(it.name()) ? it.withData(it.data() + "-new") : it);
    cluster.secrets.certify(replaced.processesOn("new"));
    DeploymentFile.write(replaced, cluster.file);
    WEST.forEach(cluster::start);
  }

  private static int positionOf(LocalServers cluster, String node) {
    var position = new AtomicInteger(-1);
    Await.until(
        node + " has a position",
        () -> {
          WEST.stream()
              .map(process -> cluster.get(process, "/v1/nodes/" + node + "/position"))
              .filter(answer -> answer.statusCode() == 200)
              .forEach(it -> position.set((int) Json.parse(it.body()).get("epoch").integer()));
          return position.get() >= 0;
        });
    return position.get();
  }

  /** It gives no position before the gap, which the ledger could fill with events. */
  private static int positionOnceAccepted(LocalServers cluster, String node) {
    String path = "/v1/nodes/" + node + "/position";
    Await.until(
        "it asks for the operator's word",
        () -> {
          HttpResponse<String> answer = cluster.get(node, path);
          return answer.body().contains("accept-loss") || answer.statusCode() == 200;
        });
    Await.until(
        node + " has a position",
        () -> {
          post(cluster, node, "/v1/accepted-loss");
          return cluster.get(node, path).statusCode() == 200;
        });
    return (int) Json.parse(cluster.get(node, path).body()).get("epoch").integer();
  }

  /** Ends one more epoch, and sends the first again. */
  private HttpResponse<String> tradeAtC(LocalServers cluster) {
    save(cluster, "{'node':'c','epoch':%d}".formatted(++epoch));
    assertThatStandInsReadOnlyWhatIsLogged(cluster);
    return cluster.postToLeader("{'node':'c','epoch':0,'events':[{'type':'ask','id':2}]}");
  }

  /** A successor would open any later epoch to the ledger, though peers took it for a gap. */
  private static void assertThatStandInsReadOnlyWhatIsLogged(LocalServers cluster) {
    for (String process : OTHERS) {
      for (var replica : cluster.server(process).host().report(Depth.GLANCE).replicas()) {
        var lead = replica.lead();
        if (lead != null && WEST.contains(replica.name())) {
          assertThat(lead.savedThrough()).isLessThanOrEqualTo(lead.loggedThrough());
        }
      }
    }
  }

  private static int askAt(LocalServers cluster, String node, int at) {
    save(cluster, "{'node':'%s','epoch':%d,'events':[{'type':'ask','id':9}]}".formatted(node, at));
    save(cluster, "{'node':'%s','epoch':%d,'through':%d}".formatted(node, at + 1, at + 3));
    return at;
  }

  private static HttpResponse<String> lose(LocalServers cluster, String process, String site) {
    return post(cluster, process, "/v1/sites/" + site + "/lost");
  }

  private static HttpResponse<String> post(LocalServers cluster, String process, String path) {
    return cluster.send(
        cluster.request(process, path, cluster.token).POST(BodyPublishers.ofString("{}")));
  }

  private static void save(LocalServers cluster, String batch) {
    HttpResponse<String> answer = cluster.postToLeader(batch);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }

  private static List<String> verdicts(LocalServers cluster) {
    HttpResponse<String> answer = cluster.get("c", "/v1/verdicts");
    return answer
        .body()
        .lines()
        .filter(line -> answer.statusCode() == 200 && line.contains("\"verdict\""))
        .map(Json::parse)
        .map(
            it ->
                "%s %d.%d %s"
                    .formatted(
                        it.get("node").text(),
                        it.get("epoch").integer(),
                        it.get("index").integer(),
                        it.get("verdict").text()))
        .toList();
  }
}
