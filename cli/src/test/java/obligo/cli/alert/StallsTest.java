package obligo.cli.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.node.report.ClusterStatus.Partition;
import obligo.node.watch.Overview;
import obligo.sources.SourceStatus;
import obligo.sources.batches.RecordCounts;
import org.junit.jupiter.api.Test;

class StallsTest {
  private final Stalls stalls = new Stalls(50);

  @Test
  void oneBadLookIsNoAlert() {
    assertThat(stalls.look(behind(51), 0)).isEmpty();
    assertThat(stalls.look(behind(50), 1)).isEmpty();
    assertThat(stalls.look(behind(51), 2)).isEmpty();
  }

  @Test
  void aStallIsResolvedAsSoonAsItIsSeenToEnd() {
    stalls.look(behind(51), 0);

    assertThat(stalls.look(behind(90), 1)).singleElement().matches(alert -> alert.endsMs() > 1);
    assertThat(stalls.look(behind(0), 2)).singleElement().matches(alert -> alert.endsMs() == 2);
    assertThat(stalls.look(behind(0), 3)).isEmpty();
  }

  @Test
  void losingSightOfTheClusterResolvesNothing() {
    stalls.look(behind(51), 0);
    stalls.look(behind(51), 1);
    stalls.blind("no answer", 2);

    assertThat(stalls.blind("no answer", 3))
        .allMatch(alert -> alert.endsMs() > 3)
        .map(alert -> alert.labels().get("alertname"))
        .containsExactlyInAnyOrder("ObligoNodeStalled", "ObligoUnreachable");
  }

  @Test
  void aLedgerThatIsAheadHasAnAlertOfItsOwn() {
    stalls.look(overview(0, 900), 0);

    assertThat(stalls.look(overview(0, 900), 1))
        .map(alert -> alert.labels().get("alertname"))
        .containsExactly("ObligoLedgerAhead");
  }

  @Test
  void itIsAnAlertWhenEveryOpenLedgerIsSilent() {
    Overview stopped = overview(0, node("a", false, true), node("b", true, false));
    stalls.look(stopped, 0);

    assertThat(stalls.look(stopped, 1))
        .map(alert -> alert.labels().get("alertname"))
        .containsExactly("ObligoLedgersSilent");
    assertThat(stalls.look(overview(0, node("a", false, true), node("b", false, false)), 2))
        .singleElement()
        .matches(alert -> alert.endsMs() == 2);
  }

  @Test
  void ledgersThatHaveAllClosedAreNotSilent() {
    Overview closed = overview(0, node("a", true, false));
    stalls.look(closed, 0);

    assertThat(stalls.look(closed, 1)).isEmpty();
  }

  @Test
  void aHubThatAnswersIsStalledIfSomeOfItsWorkHasStopped() {
    var partitions =
        List.of(
            new Partition(0, "a", 9L, 0L, null, null),
            new Partition(1, "a", 9L, 5L, "abandon the rule", null));
    stalls.look(overview(0, partitions), 0);

    assertThat(stalls.look(overview(0, partitions), 1))
        .map(Alert::labels)
        .containsExactly(Map.of("alertname", "ObligoLogStalled", "partition", "1"));
  }

  private static Overview.Node node(String name, boolean closed, boolean silent) {
    return new Overview.Node(
        name, "east", name, closed, silent, 0L, 0L, 0, 0L, 0, 0, false, Map.of(), null);
  }

  @Test
  void lateEventsRaiseAnAlertThatNamesTheirNode() {
    var source =
        new SourceStatus(
            "",
            0,
            0,
            0,
            0,
            RecordCounts.NONE,
            "events came late",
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
    var node =
        new Overview.Node(
            "a", "east", "a", false, false, 0L, 0L, 0, 0L, 0, 0, false, Map.of(), source);
    var watcher = new Stalls(50);
    assertThat(watcher.look(overview(0, node), 0)).isEmpty();
    assertThat(watcher.look(overview(0, node), 1))
        .map(Alert::labels)
        .containsExactly(Map.of("alertname", "ObligoEventsLate", "node", "a"));
  }

  private static Overview behind(long epochs) {
    return overview(epochs, 0);
  }

  private static Overview overview(long epochs, long aheadEpochs) {
    var node =
        new Overview.Node(
            "a",
            "east",
            "a",
            false,
            false,
            0L,
            epochs,
            aheadEpochs,
            0L,
            0,
            0,
            false,
            Map.of(),
            null);
    return overview(epochs, node);
  }

  private static Overview overview(long epochs, Overview.Node... nodes) {
    return overview(epochs, List.of(), nodes);
  }

  private static Overview overview(
      long epochs, List<Partition> partitions, Overview.Node... nodes) {
    return new Overview(
        "local",
        100,
        epochs,
        1,
        List.of(),
        List.of(nodes),
        partitions,
        List.of(),
        List.of(),
        null,
        List.of());
  }
}
