package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import obligo.formats.Json;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger that sends JSON, in which the field is payload until it is declared. */
@Timeout(180)
class NewFieldsTest {
  private static final String DECLARED =
      LocalServers.RULES.replace("reply(id: int)", "reply(id: int, fee: int?)");
  private static final String NODES = "'a', 'b', 'c'";
  private static final String RULE =
      "rule paid on q: ask at a expect once[0,%d] reply(fee == 5) at a";
  private static final String BATCH =
      "{'node':'a','epoch':%d,'through':%d,'events':[{'type':'ask','id':1},{'type':'reply','id':1,'fee':%d}]}";

  @Test
  void noRuleReadsAFieldWhereANodeMayHaveDroppedIt(@TempDir Path folder) throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      assertThat(cluster.postToLeader(BATCH.formatted(0, 9, 5)).statusCode()).isEqualTo(200);
      assertThat(apply(cluster, 1, DECLARED.replace("?", "")).body()).contains("put a ?");
      assertThat(apply(cluster, 1, DECLARED + RULE.formatted(0)).body())
          .contains("Apply the declaration first");
      assertThat(apply(cluster, 1, DECLARED).body())
          .contains("\"fields\":[\"reply.fee\"]", "\"changed\":[]");
      assertThat(apply(cluster, 2, DECLARED + RULE.formatted(100)).body())
          .contains("before epoch 10");
      assertThat(
              post(
                      cluster,
                      2,
                      DECLARED + RULE.formatted(0),
                      "'a', 'b', 'c', 'd'",
                      /* isDryRun= */ true)
                  .statusCode())
          .as("a dry run, which comes before a new node has a process")
          .isEqualTo(200);
      long start =
          Json.parse(apply(cluster, 2, DECLARED + RULE.formatted(0)).body()).get("start").integer();

      cluster.whileAllAreStopped(_ -> {});

      for (String batch :
          List.of(
              BATCH.formatted(0, 9, 5),
              BATCH.formatted(10, start - 1, 5),
              BATCH.formatted(start, start, 5),
              BATCH.formatted(start + 1, start + 1, 6))) {
        assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);
      }
      assertThat(cluster.postToLeader(BATCH.formatted(start, start, 6)).statusCode())
          .isEqualTo(409);
      String bare = BATCH.formatted(start + 2, start + 2, 0).replace("'ask'", "'reply'");
      assertThat(cluster.postToLeader(bare.replace(",'fee':0", "")).statusCode()).isEqualTo(200);
      assertThat(cluster.postToLeader(bare).statusCode())
          .as("a repeat that has gained a field which its epoch holds")
          .isEqualTo(409);
      Await.until(
          "both are judged",
          () -> cluster.get("c", "/v1/verdicts?rule=paid").body().lines().count() == 2);
      assertThat(cluster.get("c", "/v1/verdicts?rule=paid").body())
          .contains(
              start + ",\"index\":0,\"verdict\":\"met\"",
              (start + 1) + ",\"index\":0,\"verdict\":\"broken\"");
    }
  }

  @Test
  void aNodeThatIsAwayHoldsUpOnlyTheRulesThatCanReadIt(@TempDir Path folder) throws IOException {
    Settings settings = Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL);
    try (var cluster = new LocalServers(folder, settings).startAll()) {
      cluster.stop("b");
      assertThat(apply(cluster, 1, DECLARED).statusCode()).isEqualTo(200);

      assertThat(apply(cluster, 2, DECLARED + RULE.formatted(0)).statusCode()).isEqualTo(200);

      String atAll = RULE.formatted(0).replace("5) at a", "5) at all");
      assertThat(
              cluster
                  .send(change(cluster, 3, DECLARED + atAll, NODES, /* isDryRun= */ false))
                  .body())
          .contains("b has not said that it saves the added fields");
    }
  }

  @Test
  void aNewFieldHoldsUpNoRuleThatReadsAnOlderOne(@TempDir Path folder) throws IOException {
    String both = DECLARED.replace("fee: int?", "fee: int?, tip: int?");
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      assertThat(apply(cluster, 1, DECLARED).statusCode()).isEqualTo(200);
      assertThat(apply(cluster, 2, DECLARED + RULE.formatted(300)).statusCode()).isEqualTo(200);
      assertThat(cluster.postToLeader(BATCH.formatted(0, 99, 5)).statusCode()).isEqualTo(200);

      assertThat(apply(cluster, 3, both + RULE.formatted(299)).statusCode()).isEqualTo(200);
      assertThat(apply(cluster, 4, both + RULE.formatted(298).replace("fee", "tip")).body())
          .contains("before epoch 100");
      cluster.whileAllAreStopped(_ -> {});
      assertThat(apply(cluster, 4, both + RULE.formatted(298)).statusCode()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLocalJournalThatIsLostOrOldDropsNoField(boolean isOld, @TempDir Path folder)
      throws IOException {
    Settings settings = Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL);
    try (var cluster = new LocalServers(folder, settings).startAll()) {
      String bare = "{'node':'a','epoch':0,'events':[{'type':'reply','id':1}]}";
      assertThat(cluster.postToLeader(bare).statusCode()).isEqualTo(200);
      Path journal = Path.of(cluster.deployment().process("a").data(), "journal-0");
      cluster.stop("a");
      LocalServers.copy(journal, folder.resolve("old"));
      cluster.start("a");
      assertThat(apply(cluster, 1, DECLARED).statusCode()).isEqualTo(200);
      List<String> all = cluster.deployment().processes().stream().map(ProcessSpec::name).toList();
      cluster.stopAtOnce(all);
      Files.move(journal, folder.resolve("lost"));
      if (isOld) {
        Files.move(folder.resolve("old"), journal);
      }
      cluster.start("a");
      assertThat(cluster.post("a", BATCH.formatted(1, 9, 5)).statusCode()).isEqualTo(503);
      all.stream().filter(name -> !name.equals("a")).forEach(cluster::start);

      String again = bare + "\n" + BATCH.formatted(1, 9, 5);
      Await.until("a saves", () -> cluster.post("a", again).statusCode() == 200);

      Await.until("a has heard", () -> cluster.get("a", "/v1/schema").body().contains("fee"));
      assertThat(cluster.postToLeader(BATCH.formatted(1, 9, 6)).statusCode()).isEqualTo(409);
    }
  }

  @Test
  void aJournalThatLostEveryDiskCountsAsCheckedOnlyWithItsNoteOfTheFields(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      assertThat(apply(cluster, 1, DECLARED).statusCode()).isEqualTo(200);
      List<String> seats = cluster.deployment().seats(0);
      cluster.stopAtOnce(seats);
      for (String seat : seats) {
        Files.move(
            Path.of(cluster.deployment().process(seat).data(), "journal-0"),
            folder.resolve("lost-" + seat));
      }
      seats.forEach(cluster::start);

      List<ProcessReport.Lead> leads = new ArrayList<>();
      Await.until(
          "it gives its position",
          () ->
              seats.stream()
                  .filter(seat -> cluster.get(seat, "/v1/nodes/a/position").statusCode() == 200)
                  .flatMap(
                      seat ->
                          ReportJson.read(
                              cluster.get(seat, "/v1/process").body(), ProcessReport.class)
                              .replicas()
                              .stream())
                  .filter(replica -> replica.name().equals("a"))
                  .map(ProcessReport.Replica::lead)
                  .filter(Objects::nonNull)
                  .anyMatch(leads::add));

      assertThat(leads.getFirst().knownFields().digest()).isNotZero();
    }
  }

  private static HttpResponse<String> apply(LocalServers cluster, int base, String rules) {
    return post(cluster, base, rules, NODES, /* isDryRun= */ false);
  }

  static HttpResponse<String> post(
      LocalServers cluster, int base, String rules, String nodes, boolean isDryRun) {
    var request = change(cluster, base, rules, nodes, isDryRun);
    List<HttpResponse<String>> answers = new ArrayList<>();
    Await.until(
        "the change is answered",
        () -> answers.add(cluster.send(request)) && answers.getLast().statusCode() != 503);
    return answers.getLast();
  }

  static HttpRequest.Builder change(
      LocalServers cluster, int base, String rules, String nodes, boolean isDryRun) {
    String body =
        Json.write(
            out ->
                out.writeStartObject()
                    .writeNumberProperty("base", base)
                    .writeName("topology")
                    .writeRawValue("{'nodes': [%s]}".formatted(nodes).replace('\'', '"'))
                    .writeBooleanProperty("dry_run", isDryRun)
                    .writeArrayPropertyStart("files")
                    .writeStartObject()
                    .writeStringProperty("name", "rules.obl")
                    .writeStringProperty("text", rules)
                    .writeEndObject()
                    .writeEndArray()
                    .writeEndObject());
    return cluster.request("c", "/v1/rules", cluster.token).POST(BodyPublishers.ofString(body));
  }
}
