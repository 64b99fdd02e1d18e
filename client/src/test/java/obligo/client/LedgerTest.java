package obligo.client;

import static obligo.client.StubJournal.paid;
import static obligo.client.StubProcess.answer;
import static obligo.client.StubProcess.endpoints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.client.Ledger.Options;
import obligo.formats.BatchRequest;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LedgerTest {
  /** Room for two of this test's batches, and not for three. */
  private static final int TWO_BATCHES_BYTES = 500;

  private static final Batch EMPTY_RESTATE =
      new Batch(1, 0, List.of(), Batch.End.MORE, 1, true, false);

  private final StubJournal journal = new StubJournal();
  @AutoClose private final StubProcess leader = new StubProcess(journal);
  @AutoClose private final StubProcess follower = new StubProcess(leader.redirectHere());

  @Test
  void followsARedirectAndResumesFromTheNodesPosition() {
    try (Ledger ledger = Ledger.open(endpoints(follower), "r0")) {
      var _ = ledger.seal(List.of(ledger.event("paid").set("amount", 0).build()));
      var _ = ledger.more(List.of(paid(1)));
    }
    try (Ledger ledger = Ledger.open(endpoints(follower), "r0")) {
      assertThat(ledger.position()).isEqualTo(new Position(1, 1));
      assertThat(ledger.seal(List.of()).join()).isEqualTo(new Position(2, 0));
    }
    assertThat(journal.saved()).hasSize(3).startsWith(epoch(0));
  }

  @Test
  void sendsWhatHasQueuedUpInOneRequestAndTimesEachBatch() throws InterruptedException {
    Queue<Long> latencies = new ConcurrentLinkedQueue<>();
    try (Ledger ledger = open(Options.DEFAULT.withLatencyNanos(latencies::add))) {
      CountDownLatch arrived = new CountDownLatch(1);
      CountDownLatch release = holdBatches(arrived);
      send(ledger, 0, 1);
      arrived.await();
      send(ledger, 1, 6);
      release.countDown();
    }
    assertThat(journal.requestSizes()).containsExactly(1, 5);
    assertThat(latencies).hasSize(6).allMatch(nanos -> nanos > 0);
  }

  @Test
  void pipelinesALongBacklogAndSendsAgainWhatCameOutOfTurn() {
    var together = new CountDownLatch(3);
    var queued = new CountDownLatch(1);
    leader.behave(
        exchange -> {
          if (exchange.getRequestHeaders().containsKey(BatchRequest.PIPELINED)) {
            together.countDown();
            StubProcess.await(together);
          } else if (exchange.getRequestMethod().equals("POST")) {
            StubProcess.await(queued);
          }
          journal.handle(exchange);
        });
    List<Event> large =
        LongStream.range(0, 10_000).mapToObj(it -> paid(it * 0x9E3779B97F4A7C15L)).toList();
    List<Batch> backlog = LongStream.range(0, 70).mapToObj(it -> Batch.sealed(it, large)).toList();
    try (Ledger ledger = open(Options.DEFAULT)) {
      for (Batch batch : backlog) {
        var _ = ledger.send(batch);
      }
      queued.countDown();
    }

    assertThat(together.getCount()).isZero();
    assertThat(journal.saved()).isEqualTo(backlog);
  }

  @Test
  void oneFailureDoesNotEndThePipeliningOfALongBacklog() {
    var queued = new CountDownLatch(1);
    var pipelined = new AtomicInteger();
    var firstPipeline = new CountDownLatch(3);
    leader.behave(
        exchange -> {
          if (exchange.getRequestHeaders().containsKey(BatchRequest.PIPELINED)) {
            if (pipelined.incrementAndGet() <= 3) {
              // An earlier refusal would cancel the rest, and a second pipeline would fail too.
              firstPipeline.countDown();
              StubProcess.await(firstPipeline);
              exchange.sendResponseHeaders(503, -1);
              exchange.close();
              return;
            }
          } else if (exchange.getRequestMethod().equals("POST")) {
            StubProcess.await(queued);
          }
          journal.handle(exchange);
        });
    List<Event> large =
        LongStream.range(0, 10_000).mapToObj(it -> paid(it * 0x9E3779B97F4A7C15L)).toList();
    List<Batch> backlog = LongStream.range(0, 200).mapToObj(it -> Batch.sealed(it, large)).toList();
    try (Ledger ledger = open(Options.DEFAULT)) {
      for (Batch batch : backlog) {
        var _ = ledger.send(batch);
      }
      queued.countDown();
    }

    assertThat(pipelined).hasValueGreaterThan(3);
    assertThat(journal.saved()).isEqualTo(backlog);
  }

  @Test
  void endingWhatHasEndedIsConfirmedOnlyOnceThatIsSaved() {
    try (Ledger ledger = open(Options.DEFAULT)) {
      CountDownLatch release = holdBatches(new CountDownLatch(1));
      send(ledger, 0, 1);
      var ended = ledger.endThrough(0, Batch.End.SEAL);
      boolean wasEarly = ended.isDone();
      release.countDown();

      assertThat(wasEarly).isFalse();
      assertThat(ended.join()).isEqualTo(new Position(1, 0));
    }
  }

  @Test
  void sendsLessAtATimeIfWhatHasQueuedUpIsTooLargeForItsNode() throws InterruptedException {
    journal.takeAtMost(3);
    try (Ledger ledger = open(Options.DEFAULT)) {
      CountDownLatch arrived = new CountDownLatch(1);
      CountDownLatch release = holdBatches(arrived);
      send(ledger, 0, 1);
      arrived.await();
      send(ledger, 1, 11);
      release.countDown();
    }
    assertThat(journal.saved()).isEqualTo(epochs(0, 11));
    assertThat(journal.requestSizes()).containsExactly(1, 10, 5, 2, 2, 2, 2, 2);
  }

  @Test
  void dividesABatchThatIsTooLargeByItself() {
    journal.takeEventsARequest(2);
    List<Event> events = Stream.of(1, 2, 3, 4, 5).map(StubJournal::paid).toList();
    try (Ledger ledger = open(Options.DEFAULT)) {
      var whole = new Batch(0, 0, events, Batch.End.SEAL, 3, true, false);
      assertThat(ledger.send(whole).join()).isEqualTo(whole.next());
    }
    assertThat(journal.saved()).flatMap(Batch::events).isEqualTo(events);
    assertThat(journal.saved())
        .map(it -> it.end() + " " + it.restate())
        .containsExactly("MORE true", "MORE false", "SEAL false");
  }

  @Test
  void leavesAGapForAnEventThatIsTooLargeIfItMay() {
    journal.takeEventsARequest(0);
    try (Ledger ledger = open(Options.DEFAULT.declaringLossAGap())) {
      var tooLarge = ledger.seal(List.of(StubJournal.paid(1)));
      ledger.seal(List.of()).join();
      assertThat(tooLarge).isCompletedExceptionally();
    }
    assertThat(journal.saved()).map(Batch::end).containsExactly(Batch.End.GAP, Batch.End.SEAL);
  }

  @Test
  void sendsLessAtATimeIfItsLinkIsTooSlowForARequestToArrive() {
    journal.takeTexts(1);
    var note = new Event(0, new long[0], new String[] {"x".repeat(20_000)});
    try (Ledger ledger = open(Options.DEFAULT)) {
      leader.behave(
          exchange -> {
            String length = exchange.getRequestHeaders().getFirst("Content-Length");
            if (length != null && Integer.parseInt(length) > 50_000) {
              exchange.sendResponseHeaders(408, -1);
            } else {
              journal.handle(exchange);
            }
          });
      synchronized (ledger) { // so that they go in one request
        for (int count = 0; count < 4; count++) {
          var _ = ledger.seal(List.of(note));
        }
      }
    }
    assertThat(journal.saved()).flatMap(Batch::events).hasSize(4);
  }

  @Test
  void stopsIfOneBatchIsTooLarge() {
    journal.takeAtMost(0);
    try (Ledger ledger = open(Options.DEFAULT)) {
      send(ledger, 0, 1);
      assertThatThrownBy(ledger::flush).hasMessageContaining("413");
    }
  }

  @Test
  void blocksWhileItsBufferIsFull() throws InterruptedException {
    try (Ledger ledger = open(Options.DEFAULT.withBufferBytes(TWO_BATCHES_BYTES))) {
      CountDownLatch release = holdBatches(new CountDownLatch(1));
      send(ledger, 0, 2);
      Thread third = Thread.ofPlatform().start(() -> send(ledger, 2, 3));
      while (third.isAlive() && third.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      assertThat(ledger.position().epoch()).isEqualTo(2);
      release.countDown();
      third.join();
    }
    assertThat(journal.saved()).isEqualTo(epochs(0, 3));
  }

  @Test
  void resendsUntilItHearsThatABatchIsSaved() {
    try (Ledger ledger = open(Options.DEFAULT)) {
      Queue<Integer> troubles = new ConcurrentLinkedQueue<>(List.of(429, 503, 0, 429));
      leader.behave(
          exchange -> {
            switch (troubles.isEmpty() || isProbe(exchange) ? 200 : troubles.remove().intValue()) {
              case 200 -> journal.handle(exchange);
              case 0 -> throw new IOException("crashed after saving: " + journal.save(exchange));
              case 429 -> answer(exchange, 429, "{}");
              default -> answer(exchange, 503, "{}");
            }
          });
      send(ledger, 0, 1);
    }
    assertThat(journal.saved()).isEqualTo(epochs(0, 1));
    assertThat(journal.requestSizes()).containsExactly(1, 1);
  }

  @Test
  void movesToTheReplicaThatTakesOverFromADeadOne() {
    try (Ledger ledger = open(Options.DEFAULT)) {
      leader.close();
      send(ledger, 0, 3);
      follower.behave(journal);
    }
    assertThat(journal.saved()).isEqualTo(epochs(0, 3));
  }

  @Test
  void leavesASilentLeaderForAReplacementThatItHadNotHeardOf() {
    try (StubProcess replacement = new StubProcess(journal);
        Ledger ledger = open(Options.DEFAULT)) {
      leader.behave(_ -> StubProcess.hang());
      follower.behave(replacement.redirectHere());
      send(ledger, 0, 3);
    }
    assertThat(journal.saved()).isEqualTo(epochs(0, 3));
  }

  @Test
  void staysWithALeaderThatIsOnlySlow() throws InterruptedException {
    try (Ledger ledger = open(Options.DEFAULT)) {
      CountDownLatch release = holdBatches(new CountDownLatch(1));
      CountDownLatch probes = new CountDownLatch(3);
      follower.behave(
          exchange -> {
            leader.redirectHere().handle(exchange);
            probes.countDown();
          });
      send(ledger, 0, 1);
      probes.await();
      release.countDown();
    }
    assertThat(journal.requestSizes()).containsExactly(1);
  }

  @Test
  void asksAFollowerThatIsSlowTooOnlyOneQuestionAtATime() throws InterruptedException {
    AtomicInteger unanswered = new AtomicInteger();
    try (StubProcess slow = new StubProcess(journal);
        Ledger ledger = Ledger.open(StubProcess.endpoints(leader, slow, follower), "r0")) {
      CountDownLatch release = holdBatches(new CountDownLatch(1));
      CountDownLatch probes = new CountDownLatch(6);
      slow.behave(
          _ -> {
            unanswered.incrementAndGet();
            StubProcess.hang();
          });
      follower.behave(
          exchange -> {
            leader.redirectHere().handle(exchange);
            probes.countDown();
          });
      send(ledger, 0, 1);
      probes.await();
      release.countDown();
    }
    assertThat(unanswered).hasValueBetween(1, 3);
  }

  @Test
  void refusesToSkipAnEpoch() {
    try (Ledger ledger = open(Options.DEFAULT)) {
      assertThatThrownBy(() -> ledger.send(epoch(1))).hasMessageContaining("r0 is at epoch 0");
    }
  }

  @Test
  void stopsAtAContradictionAndSaysSoOnClosing() {
    Ledger ledger = open(Options.DEFAULT);
    sendOneByOne(ledger, 0, 2);

    assertThatThrownBy(ledger.send(Batch.sealed(1, List.of()))::join)
        .cause()
        .isInstanceOf(Refused.class);
    assertThatThrownBy(ledger::close)
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.position()).contains(new Position(2, 0)));
  }

  @Test
  void refillsANodeThatLostItsDisk() {
    try (Ledger ledger = open(Options.DEFAULT)) {
      sendOneByOne(ledger, 0, 5);
      journal.loseDisk();
      send(ledger, 5, 6);
    }
    assertThat(journal.saved()).isEqualTo(epochs(0, 6));
  }

  @Test
  void sendsAnEmptyRestateAgainToANodeThatWasRestoredToJustBeforeIt() {
    try (Ledger ledger = open(Options.DEFAULT)) {
      sendOneByOne(ledger, 0, 1);
      ledger.send(EMPTY_RESTATE).join();
      sendOneByOne(ledger, 1, 2);
      journal.restore(1);
      send(ledger, 2, 3);
    }
    assertThat(journal.saved()).containsExactly(epoch(0), EMPTY_RESTATE, epoch(1), epoch(2));
  }

  @Test
  void doesSoWhenTheNodesPositionDoesNotShowTheLoss() {
    try (Ledger ledger = open(Options.DEFAULT.withKeepBytes(0))) {
      sendOneByOne(ledger, 0, 1);
      ledger.send(EMPTY_RESTATE).join();
      journal.restore(1);
      send(ledger, 1, 2);
    }
    assertThat(journal.saved()).containsExactly(epoch(0), EMPTY_RESTATE, epoch(1));
  }

  @Test
  void stopsIfARestoreHasGivenTheNumberOfAnEventToAnother() {
    journal.declare("refund");
    try (Ledger ledger = open(Options.DEFAULT)) {
      var refund = ledger.event("refund").build();
      journal.declare("chargeback", "dispute");

      assertThatThrownBy(() -> ledger.event("dispute")).hasMessageContaining("restore");
      assertThatThrownBy(() -> ledger.seal(List.of(refund))).hasMessageContaining("restore");
    }
    assertThat(journal.saved()).isEmpty();
  }

  @Test
  void goesOnAfterARestoreUntilItSendsAnEventThatWasUndone() {
    journal.declare("refund");
    try (Ledger ledger = open(Options.DEFAULT)) {
      var refund = ledger.event("refund").build();
      journal.declare("chargeback");

      ledger.send(epoch(0)).join();
      ledger.send(epoch(1)).join();
      var _ = ledger.seal(List.of(refund));
      assertThatThrownBy(ledger::flush).hasMessageContaining("other declarations");
    }
    assertThat(journal.saved()).containsExactly(epoch(0), epoch(1));
  }

  @Test
  void sendsTheFirstEventsToANodeThatCannotAskAboutAddedOnes() {
    journal.declare("refund");
    try (Ledger ledger = open(Options.DEFAULT)) {
      journal.restartWithoutTheLog();

      assertThat(ledger.send(epoch(0))).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @Test
  void stopsIfTheNodeLostMoreThanIsKept() {
    try (Ledger ledger = open(Options.DEFAULT.withKeepBytes(TWO_BATCHES_BYTES))) {
      sendOneByOne(ledger, 0, 5);
      journal.loseDisk();
      send(ledger, 5, 6);

      assertThatThrownBy(ledger::flush)
          .isInstanceOfSatisfying(
              Refused.class, refusal -> assertThat(refusal.position()).contains(Position.START));
    }
    assertThat(journal.saved()).isEmpty();
  }

  @Test
  void declaresAGapThroughEveryEpochThatIsNotKeptWholeIfAsked() {
    try (Ledger ledger =
        open(Options.DEFAULT.withKeepBytes(TWO_BATCHES_BYTES).declaringLossAGap())) {
      sendOneByOne(ledger, 0, 3);
      ledger.more(List.of(paid(3))).join();
      ledger.seal(List.of(paid(3))).join();
      sendOneByOne(ledger, 4, 5);
      journal.loseDisk();
      send(ledger, 5, 6);
    }
    Batch gap = new Batch(0, 0, List.of(), Batch.End.GAP, 3, false, false);
    assertThat(journal.saved()).containsExactly(gap, epoch(4), epoch(5));
  }

  @Test
  void andThroughTheOpenOneIfItsBeginningIsNotKept() {
    try (Ledger ledger = open(Options.DEFAULT.withKeepBytes(0).declaringLossAGap())) {
      sendOneByOne(ledger, 0, 2);
      ledger.more(List.of(paid(2))).join();
      journal.loseDisk();
      var lost = ledger.seal(List.of(paid(2)));

      assertThat(ledger.send(epoch(3))).succeedsWithin(Duration.ofSeconds(20));
      assertThat(lost).isCompletedExceptionally();
    }
    assertThat(journal.saved())
        .containsExactly(
            new Batch(0, 0, List.of(), Batch.End.GAP, 1, false, false),
            new Batch(2, 0, List.of(), Batch.End.GAP, 2, false, false),
            epoch(3));
  }

  @Test
  void saysWhyItCannotOpen() {
    assertThatThrownBy(() -> Ledger.open(Endpoints.of(List.of(leader.url()), "wrong"), "r0"))
        .isInstanceOf(Refused.class)
        .hasMessage("no such token (HTTP 401)");
    assertThatThrownBy(() -> Ledger.open(endpoints(leader), "r9")).hasMessageContaining("no node");
    leader.close();
    assertThatThrownBy(() -> Ledger.open(endpoints(leader).withPatience(Duration.ZERO), "r0"))
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining(leader.url());
  }

  @Test
  @KnownBug(value = "start-while-away", fails = "not to raise a throwable but caught.*Unavailable")
  void resumesWhileTheClusterIsAway(@TempDir Path folder) {
    Path runFile = folder.resolve("run");
    var timetable = new WallClockLedger.Timetable(Instant.now(), Duration.ofMillis(100));
    InstantSource clock = InstantSource.system();
    WallClockLedger.resume(runFile, () -> Ledger.open(endpoints(leader), "r0"), timetable, clock)
        .stop();
    leader.close();
    Endpoints away = endpoints(leader).withPatience(Duration.ZERO);

    assertThatCode(
            () -> WallClockLedger.resume(runFile, () -> Ledger.open(away, "r0"), timetable, clock))
        .doesNotThrowAnyException();
  }

  @Test
  void anOperatorsPostIsNotRepeatedWhenItsFateIsUnknown() {
    Queue<String> posts = new ConcurrentLinkedQueue<>();
    leader.behave(
        exchange -> {
          posts.add(exchange.getRequestURI().getPath());
          throw new IOException("crashed");
        });

    assertThatThrownBy(() -> new Operator(endpoints(follower)).post("/v1/rules", "{}"))
        .hasMessageContaining("may have taken effect");
    assertThat(posts).containsExactly("/v1/rules");
  }

  private static boolean isProbe(HttpExchange exchange) {
    return exchange.getRequestMethod().equals("GET");
  }

  private Ledger open(Options options) {
    return Ledger.open(endpoints(leader, follower), "r0", options);
  }

  /** Makes the leader wait for the latch that it returns. */
  private CountDownLatch holdBatches(CountDownLatch arrived) {
    CountDownLatch release = new CountDownLatch(1);
    leader.behave(
        exchange -> {
          arrived.countDown();
          StubProcess.await(release);
          journal.handle(exchange);
        });
    return release;
  }

  private static void send(Ledger ledger, long from, long to) {
    for (Batch batch : epochs(from, to)) {
      var _ = ledger.send(batch);
    }
  }

  private static void sendOneByOne(Ledger ledger, long from, long to) {
    epochs(from, to).forEach(batch -> ledger.send(batch).join());
  }

  private static List<Batch> epochs(long from, long to) {
    return LongStream.range(from, to).mapToObj(LedgerTest::epoch).toList();
  }

  private static Batch epoch(long epoch) {
    return Batch.sealed(epoch, List.of(paid(epoch)));
  }
}
