package obligo.client;

import static obligo.client.StubJournal.paid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.client.WallClockLedger.Timetable;
import obligo.formats.BatchBytes;
import obligo.formats.BatchRequest;
import obligo.formats.ClockHeaders;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.model.Event;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class WallClockLedgerTest {
  private static final Timetable TIMETABLE = new Timetable(Instant.EPOCH, Duration.ofMillis(100));

  private final StubJournal journal = new StubJournal();
  @AutoClose private final StubProcess node = new StubProcess(journal);
  private RunFile runFile = RunFile.NONE;
  private long nowMillis;
  private long oversleptMillis;
  private long clockErrorMillis;
  private long knownLeadMillis;
  private ClockBounds bounds = new ClockBounds(Duration.ZERO, Duration.ofSeconds(10));

  /** Another thread does this during the next sleep. */
  private Runnable duringSleep = () -> {};

  @Test
  void sealsEachEpochOnceItIsOver() {
    try (WallClockLedger ledger = startAt(-1)) {
      recordAt(ledger, 0);
      recordAt(ledger, 99);
      recordAt(ledger, 100);
      tickAt(ledger, 299);
      tickAt(ledger, 399);
      tickAt(ledger, 499);
    }
    assertThat(saved())
        .containsExactly("0 SEAL [0, 99]", "1 SEAL [100]", "2 SEAL []", "3 SEAL []", "4 GAP []");
  }

  @Test
  void aStopInGoodOrderLeavesNoGap(@TempDir Path folder) {
    var _ = stopAfterAnEventAt50(folder);
    try (WallClockLedger ledger = resumeAt(350, folder)) {
      assertThat(ledger.needsRestate()).isTrue();
      recordAt(ledger, 360);
      tickAt(ledger, 400);
    }
    assertThat(saved()).containsExactly("0 MORE [50]", "0-2 SEAL []", "3 SEAL [360]", "4 GAP []");
  }

  @Test
  void norDoesARestatementThatTheStopOvertakes(@TempDir Path folder) {
    WallClockLedger stopped = resumeAt(-1, folder);
    recordAt(stopped, 50);
    WallClockLedger.Restatement begun = stopped.beginRestatement();
    recordAt(stopped, 150);
    stopped.stop();
    assertThatThrownBy(() -> begun.complete(List.of())).isInstanceOf(Unavailable.class);
    assertThatThrownBy(stopped::beginRestatement).isInstanceOf(Unavailable.class);
    resumeAt(350, folder).close();
    assertThat(saved()).containsExactly("0 SEAL [50]", "1 MORE [150]", "1-2 SEAL []", "3 GAP []");
  }

  @Test
  void butARunThatNeverReachedItsNodeDoes(@TempDir Path folder) {
    var _ = stopAfterAnEventAt50(folder);
    Supplier<Ledger> failing =
        () -> {
          throw new Unavailable("nobody answers");
        };
    assertThatThrownBy(
            () ->
                WallClockLedger.resume(
                    folder.resolve("run"), failing, TIMETABLE, InstantSource.system()))
        .isInstanceOf(Unavailable.class);
    resumeAt(350, folder).close();
    assertThat(saved()).containsExactly("0 MORE [50]", "0-2 GAP []", "3 GAP []");
  }

  @ParameterizedTest
  @CsvSource({"50, 0-2 SEAL []", "-5000, 0-2 SEAL []", "5000, 0-2 GAP []"})
  void andAStartWithAClockThatIsAhead(long leadMillis, String between, @TempDir Path folder) {
    var _ = stopAfterAnEventAt50(folder);
    node.behave(
        exchange -> {
          exchange.getResponseHeaders().add(ClockHeaders.TIME, Long.toString(350 - leadMillis));
          journal.handle(exchange);
        });
    WallClockLedger.resume(
            folder.resolve("run"),
            () -> Ledger.open(StubProcess.endpoints(node), "r0"),
            TIMETABLE,
            InstantSource.fixed(Instant.ofEpochMilli(350)))
        .close();
    assertThat(saved()).containsExactly("0 MORE [50]", between, "3 GAP []");
  }

  @Test
  void andSoDoesAnEventAfterTheStop(@TempDir Path folder) {
    WallClockLedger stopped = stopAfterAnEventAt50(folder);
    assertThatThrownBy(() -> recordAt(stopped, 60)).isInstanceOf(Unavailable.class);
    resumeAt(350, folder).close();
    assertThat(saved()).containsExactly("0 MORE [50]", "0-2 GAP []", "3 GAP []");
  }

  @Test
  void evenIfTheNextRunHasBegun(@TempDir Path folder) {
    WallClockLedger stopped = stopAfterAnEventAt50(folder);
    try (WallClockLedger ledger = resumeAt(150, folder)) {
      assertThatThrownBy(() -> recordAt(stopped, 160)).isInstanceOf(Unavailable.class);
      tickAt(ledger, 200);
      tickAt(ledger, 300);
      tickAt(ledger, 400);
    }
    assertThat(saved())
        .containsExactly(
            "0 MORE [50]", "0 SEAL []", "1 GAP []", "2 GAP []", "3 SEAL []", "4 GAP []");
  }

  @Test
  void andHasYetToSealTheEpochBefore(@TempDir Path folder) {
    WallClockLedger stopped = stopAfterAnEventAt50(folder);
    try (WallClockLedger ledger = resumeAt(150, folder)) {
      assertThatThrownBy(() -> recordAt(stopped, 210)).isInstanceOf(Unavailable.class);
      tickAt(ledger, 220);
      tickAt(ledger, 300);
    }
    assertThat(saved()).contains("2 GAP []");
  }

  @Test
  void aFastClockSealsTheFutureOnlyForAnEvent() {
    try (WallClockLedger ledger = runIdleWithAFastClock()) {
      recordAt(ledger, 450);
    }
    assertThat(saved()).containsExactly("0 SEAL []", "1 SEAL []", "2-3 SEAL []", "4 GAP [450]");
  }

  @Test
  void soOnceItIsSetRightEventsGetTheirOwnEpochsAndAPauseIsSeen() {
    try (WallClockLedger ledger = runIdleWithAFastClock()) {
      clockErrorMillis = -300;
      knownLeadMillis = 0;
      recordAt(ledger, 450);
      tickAt(ledger, 750);
    }
    assertThat(saved()).containsExactly("0 SEAL []", "1 GAP [450]", "2-3 GAP []", "4 GAP []");
  }

  /** The node gets the same from a right clock if its own is slow, and must then give verdicts. */
  @Test
  @KnownBug(value = "fast-clock", fails = "their true epoch")
  void theTrueEpochOfEventsThatAFastClockHasMovedIsNotSealedAsEmpty() {
    try (WallClockLedger ledger = runIdleWithAFastClock()) {
      recordAt(ledger, 450);
      clockErrorMillis = -300;
      recordAt(ledger, 460);
    }
    assertThat(saved()).as("their true epoch").doesNotContain("1 SEAL []");
  }

  /** The clock says 400 ms when it returns, and the nodes' 100. */
  private WallClockLedger runIdleWithAFastClock() {
    knownLeadMillis = 300;
    WallClockLedger ledger = startAt(-1);
    IntStream.rangeClosed(0, 4).forEach(epoch -> tickAt(ledger, 100L * epoch));
    return ledger;
  }

  @Test
  void andAStopInAnEpochThatWasMissedInPart(@TempDir Path folder) {
    resumeAt(50, folder).stop();
    resumeAt(350, folder).close();
    assertThat(saved()).containsExactly("0-2 GAP []", "3 GAP []");
  }

  private WallClockLedger stopAfterAnEventAt50(Path folder) {
    WallClockLedger ledger = resumeAt(-1, folder);
    recordAt(ledger, 50);
    ledger.stop();
    return ledger;
  }

  private WallClockLedger resumeAt(long millis, Path folder) {
    runFile = RunFile.take(folder.resolve("run"));
    return startAt(millis);
  }

  @Test
  void anEventThatWaitsForRoomKeepsTheEpochOfItsCall() throws InterruptedException {
    var options = Ledger.Options.DEFAULT.withBufferBytes(1);
    try (var ledger = startAt(-1, Ledger.open(StubProcess.endpoints(node), "r0", options))) {
      node.behave(exchange -> exchange.sendResponseHeaders(503, -1));
      recordAt(ledger, 50);
      List<Thread> callers = new ArrayList<>();
      for (long millis : new long[] {150, 250, 260, 350}) {
        Thread caller = Thread.ofPlatform().start(() -> recordAt(ledger, millis));
        callers.add(caller);
        while (!waitsInTheLedger(caller)) {
          Thread.onSpinWait();
        }
      }
      nowMillis = 850;
      node.behave(journal);
      for (Thread caller : callers) {
        caller.join();
      }
    }
    assertThat(saved())
        .startsWith("0 SEAL [50]", "1 SEAL [150]", "2 SEAL [250, 260]", "3 GAP [350]");
  }

  @Test
  void whatIsChainedToAFutureAndRecordsDoesNotHoldUpClosing() {
    WallClockLedger ledger = startAt(-1);
    nowMillis = 50;
    var chained = ledger.record(paid(50)).thenRun(() -> recordAt(ledger, 60));

    ledger.close();

    assertThat(saved()).containsExactly("0 GAP [50]");
    assertThatThrownBy(chained::join).hasCauseInstanceOf(Unavailable.class);
  }

  @Test
  void whatIsChainedToAFutureMayRecordThoughTheBufferIsFull() {
    var options = Ledger.Options.DEFAULT.withBufferBytes(1);
    try (var ledger = startAt(-1, Ledger.open(StubProcess.endpoints(node), "r0", options))) {
      nowMillis = 50;
      var chained = ledger.record(paid(50)).thenRun(() -> recordAt(ledger, 150));
      tickAt(ledger, 100);
      chained.orTimeout(20, TimeUnit.SECONDS).join();
    }
    assertThat(saved()).containsExactly("0 SEAL [50]", "1 GAP [150]");
  }

  @Test
  void aRefusalComesOutOfATryWithResourcesAsItself() {
    assertThatThrownBy(
            () -> {
              try (WallClockLedger ledger = startAt(-1)) {
                node.behave(exchange -> exchange.sendResponseHeaders(403, -1));
                for (long millis = 0; ; millis += 100) {
                  recordAt(ledger, millis);
                }
              }
            })
        .isInstanceOf(Refused.class);
  }

  @Test
  void aPauseIsAGapWithBothEpochsThatItSawOnlyPartOf() {
    try (WallClockLedger ledger = startAt(-1)) {
      recordAt(ledger, 50);
      recordAt(ledger, 150);
      recordAt(ledger, 350);
      tickAt(ledger, 400);
      recordAt(ledger, 500);
    }
    assertThat(saved())
        .containsExactly(
            "0 SEAL [50]", "1 GAP [150]", "2 GAP []", "3 GAP [350]", "4 SEAL []", "5 GAP [500]");
  }

  @Test
  void anEventIsSavedInTheEpochInWhichItIsRecordedWhateverCameBefore() {
    try (WallClockLedger ledger = startAt(120)) {
      recordAt(ledger, 130);
      recordAt(ledger, 410);
      var _ = ledger.restate(List.of());
      recordAt(ledger, nowMillis);
    }
    try (WallClockLedger ledger = startAt(nowMillis)) {
      recordAt(ledger, nowMillis);
    }

    assertThat(journal.saved().stream().mapToInt(batch -> batch.events().size()).sum())
        .isEqualTo(4);
    for (Batch batch : journal.saved()) {
      assertThat(batch.events()).allMatch(event -> event.words()[0] / 100 == batch.epoch());
    }
  }

  @Test
  void aRestatementInAnEpochThatWasMissedInPartDoesNotCount() {
    try (WallClockLedger ledger = startAt(50)) {
      oversleptMillis = 150;
      var _ = ledger.restate(List.of());
      assertThat(ledger.needsRestate()).isTrue();
    }
  }

  @Test
  void declaresItsDowntimeAGapWithBothEpochsThatItSawOnlyPartOf() {
    try (WallClockLedger ledger = startAt(-1)) {
      recordAt(ledger, 50);
    }
    try (WallClockLedger ledger = startAt(350)) {
      var _ = ledger.restate(List.of(paid(7)));
      recordAt(ledger, 410);
      tickAt(ledger, 420);
      recordAt(ledger, 500);
    }
    assertThat(saved())
        .containsExactly(
            "0 GAP [50]",
            "1-2 GAP []",
            "3 GAP []",
            "4 MORE [7]",
            "4 MORE [410]",
            "4 SEAL []",
            "5 GAP [500]");
    assertThat(journal.saved().get(3).restate()).isTrue();
  }

  @Test
  void soIsOneThatBeginsInTheLedgersFirstEpoch() {
    try (WallClockLedger ledger = startAt(70)) {
      recordAt(ledger, 230);
    }
    assertThat(saved()).containsExactly("0-1 GAP []", "2 GAP [230]");
  }

  @Test
  void andOneThatCoversTheFirstEpoch() {
    try (WallClockLedger ledger = startAt(-30)) {
      recordAt(ledger, 130);
    }
    assertThat(saved()).containsExactly("0 GAP []", "1 GAP [130]");
  }

  @Test
  void saysWhenAGapHasMadeStatesUnknown() {
    try (WallClockLedger ledger = startAt(50)) {
      assertThat(ledger.needsRestate()).isTrue();
      var _ = ledger.restate(List.of());
      tickAt(ledger, 100);
      recordAt(ledger, 250);
      assertThat(ledger.needsRestate()).isFalse();
      recordAt(ledger, 450);
      assertThat(ledger.needsRestate()).isTrue();
    }
  }

  @Test
  void alsoIfTheGapIsForWhatTheNodeHasLost() {
    Ledger inner = openDeclaringLossAGap();
    try (WallClockLedger ledger = startAt(-1, inner)) {
      ledger.restate(List.of(paid(7))).join();
      tickAt(ledger, 0);
      tickAt(ledger, 100);
      inner.flush();
      journal.loseDisk();
      tickAt(ledger, 200);
      inner.flush();

      assertThat(saved()).first().isEqualTo("0 GAP []");
      assertThat(ledger.needsRestate()).isTrue();
      ledger.restate(List.of(paid(7))).join();
      assertThat(ledger.needsRestate()).isFalse();
    }
  }

  @Test
  void orForAnEpochThatWasFull() {
    journal.takeEventsAnEpoch(1);
    Ledger inner = openDeclaringLossAGap();
    try (WallClockLedger ledger = startAt(-1, inner)) {
      ledger.restate(List.of(paid(7))).join();
      recordAt(ledger, 50);
      tickAt(ledger, 100);
      inner.flush();

      assertThat(saved()).containsExactly("0 MORE [7]", "0 GAP []");
      assertThat(ledger.needsRestate()).isTrue();
      ledger.restate(List.of(paid(7))).join();
      assertThat(ledger.needsRestate()).isFalse();
    }
  }

  @Test
  void aRestatementThatNeverFitsIsAskedForLessAndLessOften() {
    journal.takeEventsAnEpoch(1);
    Ledger inner = openDeclaringLossAGap();
    List<Long> asked = new ArrayList<>();
    try (WallClockLedger ledger = startAt(50, inner)) {
      for (long epoch = 1; epoch < 20; epoch++) {
        tickAt(ledger, 100 * epoch);
        inner.flush();
        if (ledger.needsRestate()) {
          asked.add(epoch);
          assertThatThrownBy(ledger.restate(List.of(paid(1), paid(2)))::join)
              .hasCauseInstanceOf(Refused.class);
        }
      }
    }
    assertThat(asked).containsExactly(1L, 3L, 7L, 15L);
  }

  /** The mark turns keys off as its epoch begins, so earlier events of that would outlast it. */
  @Test
  void aRestatementBeginsAnEpoch() {
    try (WallClockLedger ledger = startAt(-1)) {
      recordAt(ledger, 10);
      var _ = ledger.restate(List.of(paid(7)));
      var _ = ledger.restate(List.of());
    }
    assertThat(saved())
        .containsExactly("0 GAP [10]", "1 MORE [7]", "1 GAP []", "2 MORE []", "2 GAP []");
    assertThat(journal.saved())
        .map(Batch::restate)
        .containsExactly(false, true, false, true, false);
  }

  @Test
  void soIsOneThatBeginsWhileTheLedgerIsAheadOfTheClock() {
    try (WallClockLedger ledger = startAt(-1)) {
      tickAt(ledger, 0);
      recordAt(ledger, 110);
      nowMillis = 50;
      var _ = ledger.restate(List.of());
      recordAt(ledger, 330);
      tickAt(ledger, 400);
    }
    assertThat(saved())
        .containsExactly(
            "0 SEAL []", "1 GAP [110]", "2 MORE []", "2 GAP []", "3 GAP [330]", "4 GAP []");
  }

  @Test
  void theEpochThatItTakesOverWithTheClockBehindIsAGap() {
    startAt(450).close();
    try (WallClockLedger ledger = startAt(310)) {
      tickAt(ledger, 410);
      tickAt(ledger, 510);
      tickAt(ledger, 610);
    }
    assertThat(saved()).containsExactly("0-3 GAP []", "4 GAP []", "5 GAP []", "6 GAP []");
  }

  @Test
  void anEpochThatWasMissedInPartIsAGapThoughSomeOfItWasSaved() {
    try (WallClockLedger ledger = startAt(50)) {
      recordAt(ledger, 60);
      tickAt(ledger, 70);
      tickAt(ledger, 100);
    }
    assertThat(saved()).containsExactly("0 MORE [60]", "0 GAP []", "1 GAP []");
  }

  @Test
  void splitsALongDowntime() {
    startAt(15_000_000).close();
    assertThat(saved()).containsExactly("0-100000 GAP []", "100001-149999 GAP []", "150000 GAP []");
  }

  @Test
  void keepsSavingIntoTheOpenEpochWhileTheClockIsBehind() {
    try (WallClockLedger ledger = startAt(250)) {
      recordAt(ledger, 310);
      recordAt(ledger, 20);
      ledger.tick();
      recordAt(ledger, 399);
      recordAt(ledger, 400);
    }
    assertThat(saved())
        .containsExactly(
            "0-1 GAP []", "2 GAP []", "3 MORE [310, 20]", "3 SEAL [399]", "4 GAP [400]");
  }

  @Test
  void neverReusesAnEpochAfterARestartWithTheClockBehind() {
    startAt(450).close();
    try (WallClockLedger ledger = startAt(10)) {
      recordAt(ledger, 20);
    }
    assertThat(saved()).containsExactly("0-3 GAP []", "4 GAP []", "5 GAP [20]");
  }

  @Test
  void noBatchIsTooLargeForANodeHoweverLongTheTextsOrTheRestatement() {
    var bytes = new BatchBytes(journal.takeTexts(1));
    List<Event> notes =
        IntStream.range(0, 20)
            .mapToObj(n -> new Event(0, new long[0], new String[] {n + "x".repeat(1_000_000)}))
            .toList();
    try (WallClockLedger ledger = startAt(-1)) {
      for (Event note : notes) {
        var _ = ledger.record(note);
      }
      var _ = ledger.restate(notes);
    }

    assertThat(journal.saved())
        .map(batch -> bytes.encode(batch).length)
        .allMatch(n -> n < 16 << 20);
    assertThat(journal.saved().stream().mapToInt(batch -> batch.events().size()).sum())
        .isEqualTo(40);
    assertThat(journal.saved()).anyMatch(Batch::restate);
  }

  @Test
  void norOnceItIsDecodedHoweverManyTheTexts() {
    var vocabulary = journal.takeTexts(40);
    var wide = new Event(0, new long[0], Collections.nCopies(40, "ab").toArray(String[]::new));
    try (WallClockLedger ledger = startAt(-1)) {
      var _ = ledger.restate(Collections.nCopies(10_000, wide));
    }

    var requests = new BatchRequest(vocabulary);
    for (Batch batch : journal.saved()) {
      var decoded = new LongAdder();
      byte[] body = requests.write(1, List.of(new BatchBytes(vocabulary).encode(batch)));
      var _ = requests.read(body, decoded::add);
      assertThat(decoded.sum()).isLessThan(8 << 20);
    }
  }

  @Test
  void savesAnEventWithNoFurtherCall() {
    Timetable fromNow = new Timetable(Instant.now(), Duration.ofMillis(10));
    try (var ledger = WallClockLedger.start(open(), fromNow, InstantSource.system())) {
      ledger.record(paid(1)).join();
      assertThat(journal.saved()).flatMap(Batch::events).containsExactly(paid(1));
    }
  }

  @Test
  void anInterruptDoesNotEndAnEpochEarly() {
    var timetable = new Timetable(Instant.now(), Duration.ofMillis(500));
    try (var ledger = WallClockLedger.start(open(), timetable, InstantSource.system())) {
      Thread.currentThread().interrupt();
      var saved = ledger.restate(List.of());
      long present = timetable.epochAt(Instant.now());

      assertThat(Thread.interrupted()).isTrue();
      assertThat(saved.join().epoch()).isLessThanOrEqualTo(present);
    }
  }

  @Test
  void anEventThatIsRecordedWhileAnotherThreadRestatesKeepsItsEpoch() {
    try (WallClockLedger ledger = startAt(50)) {
      duringSleep = () -> recordAt(ledger, 50);
      assertThat(ledger.restate(List.of())).isCompletedExceptionally();
      assertThat(ledger.needsRestate()).isTrue();
    }

    assertThat(saved()).contains("0 GAP [50]");
    assertThat(journal.saved()).noneMatch(Batch::restate);
  }

  @Test
  void aBusySourceRestatesAndNoEventMoves() {
    try (WallClockLedger ledger = startAt(50)) {
      duringSleep = () -> recordAt(ledger, 60);
      WallClockLedger.Restatement begun = ledger.beginRestatement();
      recordAt(ledger, 101);
      var _ = begun.complete(List.of(paid(7)));
      assertThat(ledger.needsRestate()).isFalse();
      tickAt(ledger, 200);
    }

    assertThat(saved()).containsExactly("0 GAP [60]", "1 MORE [101, 7]", "1 SEAL []", "2 GAP []");
    assertThat(journal.saved().get(1).restate()).isTrue();
    assertThat(journal.saved().get(1).marks().knownTypes())
        .isEqualTo(StubJournal.VOCABULARY.schema().types().size());
  }

  /** A restatement covers an added state only if it knows both its events. */
  @Test
  void restatingUntilNoneIsNeededCoversEventsThatWereDeclaredSinceTheLedgerOpened() {
    Ledger inner = open();
    try (WallClockLedger ledger = startAt(50, inner)) {
      journal.declare("up", "down");
      do {
        WallClockLedger.Restatement begun = ledger.beginRestatement();
        var _ = begun.complete(List.of(inner.event("up").build()));
        tickAt(ledger, nowMillis + 100);
        inner.flush();
      } while (ledger.needsRestate());
    }

    Batch last = journal.saved().stream().filter(Batch::restate).toList().getLast();
    assertThat(last.marks().knownTypes()).as("types that the last restatement knew").isEqualTo(3);
  }

  @Test
  void recordReturnsOnlyOnceEveryClockWithinTheSkewIsInItsEpoch() {
    bounds = ClockBounds.usual(TIMETABLE.epochLength());
    try (WallClockLedger ledger = startAt(50)) {
      duringSleep = () -> recordAt(ledger, 104);
      recordAt(ledger, 103);
      assertThat(nowMillis).isEqualTo(125);
      recordAt(ledger, 126);
      assertThat(nowMillis).isEqualTo(126);
      recordAt(ledger, 230);
      assertThat(nowMillis).isEqualTo(230);
    }
    assertThat(saved()).containsExactly("0 GAP []", "1 SEAL [103, 104, 126]", "2 GAP [230]");
  }

  @Test
  void aClockThatLeapsFarAheadEndsNoEpochUntilItIsSetBack() {
    try (WallClockLedger ledger = startAt(-1)) {
      recordAt(ledger, 10);
      clockErrorMillis = 3_600_000;
      tickAt(ledger, 20);
      assertThatThrownBy(() -> recordAt(ledger, 30)).hasMessageContaining("leapt ahead");
      clockErrorMillis = 0;
      recordAt(ledger, 110);
      assertThat(ledger.needsRestate()).isTrue();
      clockErrorMillis = 3_600_000;
    }
    assertThat(saved()).containsExactly("0 MORE [10]", "0 GAP []", "1 GAP [110]");
  }

  @Test
  void aClockThatWasSetBackMayBeSetRight() {
    try (WallClockLedger ledger = startAt(-1)) {
      clockErrorMillis = -3_600_000;
      recordAt(ledger, 10);
      clockErrorMillis = 0;
      recordAt(ledger, 20);
    }
    assertThat(saved()).containsExactly("0 GAP [10, 20]");
  }

  /** Or it has returned. A thread may also wait for a moment elsewhere, as for a class to load. */
  private static boolean waitsInTheLedger(Thread thread) {
    List<String> methods =
        Stream.of(thread.getStackTrace()).map(StackTraceElement::getMethodName).toList();
    return !thread.isAlive()
        || methods.stream().anyMatch(it -> it.startsWith("await"))
        || (methods.indexOf("record") == 0 && thread.getState() == Thread.State.BLOCKED);
  }

  private Ledger open() {
    return Ledger.open(StubProcess.endpoints(node), "r0");
  }

  private Ledger openDeclaringLossAGap() {
    var options = Ledger.Options.DEFAULT.withKeepBytes(0).declaringLossAGap();
    return Ledger.open(StubProcess.endpoints(node), "r0", options);
  }

  private WallClockLedger startAt(long millis) {
    return startAt(millis, open());
  }

  private WallClockLedger startAt(long millis, Ledger ledger) {
    nowMillis = millis;
    return new WallClockLedger(
        ledger,
        TIMETABLE,
        () -> Instant.ofEpochMilli(nowMillis + clockErrorMillis),
        bounds,
        new Ticker() {
          @Override
          public long nanos() {
            return Duration.ofMillis(nowMillis).toNanos();
          }

          @Override
          public void sleep(Duration time) {
            long endMillis = nowMillis + time.toMillis() + oversleptMillis;
            Runnable other = duringSleep;
            duringSleep = () -> {};
            CompletableFuture.runAsync(other, Thread::startVirtualThread)
                .orTimeout(20, TimeUnit.SECONDS)
                .join();
            nowMillis = endMillis;
          }
        },
        runFile,
        () -> Duration.ofMillis(knownLeadMillis));
  }

  private void tickAt(WallClockLedger ledger, long millis) {
    nowMillis = millis;
    ledger.tick();
  }

  private void recordAt(WallClockLedger ledger, long millis) {
    nowMillis = millis;
    var _ = ledger.record(paid(millis));
  }

  private List<String> saved() {
    return journal.saved().stream().map(WallClockLedgerTest::describe).toList();
  }

  private static String describe(Batch batch) {
    String through = batch.through() > batch.epoch() ? "-" + batch.through() : "";
    List<Long> amounts = batch.events().stream().map(event -> event.words()[0]).toList();
    return batch.epoch() + through + " " + batch.end() + " " + amounts;
  }
}
