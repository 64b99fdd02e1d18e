package obligo.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.formats.Cursor;
import obligo.formats.LogPosition;
import obligo.node.link.Traffic;
import obligo.node.report.Activity;
import obligo.node.report.Activity.Percentiles;
import obligo.node.report.Counts;
import obligo.node.report.ObligationCounts;
import obligo.node.report.ProcessReport;
import obligo.sources.SourceStatus;
import obligo.sources.batches.RecordCounts;
import obligo.storage.KnownFields;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LookTest {
  private static final Traffic NONE = new Traffic(0, 0, 0, 0, 0, 0, 0, 0);

  @Test
  void aProcessThatWasAwayOrStartedAgainMakesNoLeapInARate() {
    Look before = new Look(0, List.of(node("a", 1, 100, 0), node("restarted", 2, 10, 0)));
    Look now =
        new Look(
            2000,
            List.of(node("a", 1, 300, 0), node("restarted", 3, 900, 0), node("back", 4, 9000, 0)));

    assertThat(now.since(before).eventsPerS()).isEqualTo(100);
    assertThat(now.eventsPerS(before)).isEqualTo(Map.of("a", 100.0));
  }

  @Test
  void theDelayIsTheSlowestPartitionsAndOneLateLedgerDoesNotHideIt() {
    Look look =
        new Look(
            1,
            List.of(
                node("a", 1, 0, 1000),
                node("b", 2, 0, 1000),
                node("late", 3, 0, 9000),
                log(0, new Percentiles(1200, 1900)),
                log(1, new Percentiles(1300, 1400))));

    assertThat(look.since(new Look(0, List.of())).delayMs()).isEqualTo(new Percentiles(300, 900));
  }

  @Test
  void aSourcesLatenessIsNoDelay() {
    assertThat(delayBesideAPatientSource(new Percentiles(9200, 9300)))
        .isEqualTo(new Percentiles(200, 300));
  }

  @Test
  void aLateRuleThatDoesNotReadThatSourceIsADelay() {
    var logged = new Percentiles(5000, 5000);

    assertThat(delayBesideAPatientSource(logged, new Activity.Tier(Tiers.OF_LEDGERS, logged)))
        .isEqualTo(new Percentiles(4000, 4000));
  }

  /** Two ledgers end an epoch at 1000, and a source at 9000. */
  private static @Nullable Percentiles delayBesideAPatientSource(
      Percentiles logged, Activity.Tier... lower) {
    var source =
        new SourceStatus(
            "",
            0,
            8000,
            8000,
            0,
            RecordCounts.NONE,
            null,
            null,
            null,
            false,
            0,
            null,
            List.of(),
            List.of(),
            Map.of(),
            false,
            1,
            Map.of(),
            List.of(),
            0L,
            null);
    var lead =
        new ProcessReport.Lead(
            null,
            0,
            false,
            true,
            false,
            false,
            true,
            0,
            0,
            0,
            0,
            true,
            List.of(),
            Map.of(),
            KnownFields.NONE,
            source,
            null);
    var seat = new ProcessReport.Replica("patient", 2, 0, "leading", 1, lead, null, Map.of());
    Look look =
        new Look(
            1,
            List.of(
                node("a", 1, 0, 1000),
                node("b", 2, 0, 1000),
                node("patient", 3, 0, 9000, seat),
                log(0, logged, lower)));

    return look.since(new Look(0, List.of())).delayMs();
  }

  @Test
  void theRecentCursorIsOfEveryPartition() {
    Look look = new Look(0, List.of(log(0, new Percentiles(0, 0))));

    assertThat(look.recent(1)).contains(Cursor.of(new LogPosition(40, 1)));
    assertThat(look.recent(2)).isEmpty();
  }

  @Test
  void aVerdictIsTimedByWhenItWasLoggedAndNotByWhenItIsRead() {
    Stopwatch stopwatch = new Stopwatch(100);
    stopwatch.logged(99, 1250);
    stopwatch.logged(100, 1700);

    stopwatch.beginBlock(99, 2000);
    for (int verdict = 0; verdict < 99; verdict++) {
      stopwatch.verdict(10, Tiers.OF_LEDGERS);
    }
    stopwatch.beginBlock(100, 2000);
    stopwatch.verdict(10, Tiers.HIGHEST);

    assertThat(stopwatch.origins(2000)).contains(new Percentiles(250, 700));
    assertThat(stopwatch.originsOfLowerTiers(2000))
        .containsExactly(new Activity.Tier(Tiers.OF_LEDGERS, new Percentiles(250, 250)));
    assertThat(stopwatch.origins(60_000)).isEmpty();
    assertThat(stopwatch.originsOfLowerTiers(60_000)).isEmpty();
  }

  private static ProcessReport node(
      String name, long pid, long events, long originMs, ProcessReport.Replica... seats) {
    var activity =
        new Activity(List.of(new Activity.Intake(name, events, 0, 0, 0, originMs)), List.of());
    return new ProcessReport(
        name,
        0,
        0,
        pid,
        events,
        0,
        0,
        0,
        0,
        NONE,
        NONE,
        ObligationCounts.ZERO,
        List.of(seats),
        null,
        activity,
        List.of());
  }

  private static ProcessReport log(int partition, Percentiles origins, Activity.Tier... lower) {
    var output =
        new Activity.Output(
            partition, 40, 90, new LogPosition(40, 1), Counts.ZERO, origins, List.of(lower));
    var activity = new Activity(List.of(), List.of(output));
    return new ProcessReport(
        "log-" + partition,
        0,
        0,
        9,
        0,
        0,
        0,
        0,
        0,
        NONE,
        NONE,
        ObligationCounts.ZERO,
        List.of(),
        null,
        activity,
        List.of());
  }
}
