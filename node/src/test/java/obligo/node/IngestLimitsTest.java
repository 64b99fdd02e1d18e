package obligo.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.client.Endpoints;
import obligo.client.Ledger;
import obligo.client.Refused;
import obligo.formats.Json;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What could not be monitored is refused, and the ledger can always go on. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class IngestLimitsTest {
  private static final String RULES =
      """
      event ask(id: int)
      event note(text: text)
      event page(text: text)
      rule paged on p: page at all expect ask at here
      """
          + IntStream.range(0, 10)
              .mapToObj("rule r%d on q: ask(id > 0) at all expect note at here\n"::formatted)
              .collect(joining());
  private static final long YEAR_EPOCHS = 315_400_000;

  private LocalServers cluster;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    Settings settings =
        Settings.DEFAULT
            .withLimits(new IngestLimits(100, 1, 200, IngestLimits.DEFAULT.maxLeadEpochs(), 1))
            .withTimetable(Timetable.DEFAULT.beginningAt(System.currentTimeMillis(), 100));
    cluster = new LocalServers(folder, settings, RULES).startAll();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aFullEpochIsFullAtEveryReplicaAndCanBeEndedAsAGap() {
    long epoch = epochOf("c");
    assertSaved(send("c", epoch, 0, "more", asks(0, 60)));
    assertSaved(send("c", epoch, 60, "more", asks(0, 40)));
    assertOver("max_epoch_events", send("c", epoch, 100, "seal", asks(0, 1)));
    assertSaved(send("c", epoch, 60, "more", asks(0, 40)));

    cluster.stop("c");
    assertThat(assertOver("max_epoch_events", send("c", epoch, 100, "more", asks(0, 1))))
        .contains("101 events", "max_epoch_events is 100", "\"gap\"");

    assertSaved(send("c", epoch, 100, "gap", ""));
    assertSaved(send("c", epoch + 1, 0, "seal", asks(0, 100)));
    cluster.start("c");
  }

  @Test
  void anEpochHasOnlySoManyBytes() {
    long epoch = epochOf("a");
    String note = "{'type':'note','text':'" + "x".repeat(600_000) + "'}";

    assertSaved(send("a", epoch, 0, "more", note));
    assertOver("max_epoch_mib", send("a", epoch, 1, "seal", note));
    assertSaved(send("a", epoch, 1, "seal", ""));
    assertSaved(send("a", epoch + 1, 0, "seal", note));
  }

  @Test
  void anEpochTriggersOnlySoManyInstancesAndThoseWithLargeEvidenceCountForMore() {
    long epoch = epochOf("a");
    String page = "{'type':'page','text':'" + "x".repeat(1000) + "'}";

    assertOver("max_epoch_instances", send("a", epoch, 0, "seal", asks(1, 21)));
    assertOver(
        "max_epoch_instances",
        send("a", epoch, 0, "seal", String.join(",", Collections.nCopies(67, page))));
    assertSaved(send("a", epoch, 0, "more", asks(0, 10) + "," + asks(1, 10)));
    assertSaved(send("a", epoch, 20, "more", asks(1, 10) + "," + asks(0, 60)));
    assertOver("max_epoch_instances", send("a", epoch, 90, "seal", asks(1, 1)));
    assertSaved(send("a", epoch, 90, "seal", asks(0, 10)));
  }

  @Test
  void aLedgerMayLeapAsFarAsTheContractSaysButNotAYear() {
    long epoch = epochOf("b");
    try (Ledger ledger = open("b", Ledger.Options.DEFAULT)) {
      var _ = ledger.endThrough(epoch + YEAR_EPOCHS, Batch.End.SEAL);

      assertThatThrownBy(ledger::flush)
          .hasMessageContaining("Correct the ledger's clock")
          .isInstanceOfSatisfying(
              Refused.class, refusal -> assertThat(refusal.limit()).contains("max_lead_epochs"));
    }
    try (Ledger ledger = open("b", Ledger.Options.DEFAULT)) {
      assertThat(ledger.position()).isEqualTo(new Position(epoch, 0));
      ledger.endThrough(epoch + 100_000, Batch.End.SEAL).join();
    }
  }

  @Test
  void theClientSavesAllThatFitsAndThenStops() {
    long epoch = epochOf("a");
    try (Ledger ledger = open("a", Ledger.Options.DEFAULT)) {
      synchronized (ledger) { // Its thread then finds all three waiting, and sends them together.
        var _ = ledger.seal(events(100));
        var _ = ledger.more(events(70));
        var _ = ledger.seal(events(70));
      }
      assertThatThrownBy(ledger::flush)
          .isInstanceOfSatisfying(
              Refused.class,
              refusal -> assertThat(refusal.position()).contains(new Position(epoch + 1, 70)));
    }
    assertSaved(send("a", epoch + 1, 70, "gap", ""));
  }

  @Test
  void theClientEndsAFullEpochAsAGapAndGoesOnIfItMay() {
    long epoch = epochOf("a");
    try (Ledger ledger = open("a", Ledger.Options.DEFAULT.declaringLossAGap())) {
      var fits = ledger.more(events(70));
      var overflows = ledger.more(events(70));
      var follows =
          ledger.send(new Batch(epoch, 140, events(1), Batch.End.SEAL, epoch + 2, false, false));
      var next = ledger.seal(events(100));

      assertThat(next.join()).isEqualTo(new Position(epoch + 4, 0));
      assertThat(fits).isCompleted();
      assertThatThrownBy(overflows::join).hasCauseInstanceOf(Refused.class);
      assertThatThrownBy(follows::join).hasCauseInstanceOf(Refused.class);
    }
    // Only what agrees with the journal is acknowledged again.
    assertSaved(send("a", epoch, 70, "gap", ""));
    assertSaved(send("a", epoch + 2, 0, "seal", ""));
  }

  private Ledger open(String node, Ledger.Options options) {
    Deployment deployment = cluster.deployment();
    var urls =
        Stream.of("a", "b", "c").map(it -> deployment.process(it).url(deployment.settings()));
    return Ledger.open(Endpoints.of(urls.toList(), cluster.token), node, options);
  }

  private long epochOf(String node) {
    try (Ledger ledger = open(node, Ledger.Options.DEFAULT)) {
      return ledger.position().epoch();
    }
  }

  private HttpResponse<String> send(
      String node, long epoch, int offset, String end, String events) {
    return cluster.postToLeader(
        "{'node':'%s','epoch':%d,'offset':%d,'end':'%s','events':[%s]}"
            .formatted(node, epoch, offset, end, events));
  }

  private static String asks(int id, int count) {
    return String.join(",", Collections.nCopies(count, "{'type':'ask','id':" + id + "}"));
  }

  private static List<Event> events(int count) {
    return Collections.nCopies(count, new Event(0, new long[1], Event.NO_TEXTS));
  }

  private static void assertSaved(HttpResponse<String> answer) {
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }

  /** Returns what the refusal says. */
  private static String assertOver(String limit, HttpResponse<String> answer) {
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(413);
    Json problem = Json.parse(answer.body());
    assertThat(problem.get("limit").text()).isEqualTo(limit);
    return problem.get("detail").text();
  }
}
