package obligo.node.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import obligo.node.link.Traffic;
import obligo.storage.KnownFields;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Node a has saved and started all epochs through 1,000. */
class CensusTest {
  private final Deployment deployment =
      Placement.onThisMachine("rules", List.of("a", "b", "c"), Set.of(), Settings.DEFAULT);

  @Test
  void aNodeIsBehindByTheEpochsThatItsLogHasNotTaken() {
    assertThat(behindIfLoggedThrough(600, 40_000)).isEqualTo(400);
  }

  @Test
  void butNotByThoseThatAreOnTheirWay() {
    assertThat(behindIfLoggedThrough(990, 1_000)).isZero();
  }

  @Test
  void howeverManyThoseAreInAFastReplay() {
    assertThat(behindIfLoggedThrough(600, 400)).isZero();
  }

  private @Nullable Long behindIfLoggedThrough(long epoch, long unloggedMs) {
    var lead =
        new ProcessReport.Lead(
            null,
            1_000,
            false,
            true,
            false,
            false,
            true,
            1_000,
            epoch,
            unloggedMs,
            0,
            false,
            List.of(),
            Map.of(),
            KnownFields.NONE,
            null,
            null);
    var seat = new ProcessReport.Replica("a", 0, 0, "leading", 1, lead, null, Map.of());
    var none = new Traffic(0, 0, 0, 0, 0, 0, 0, 0);
    var report =
        new ProcessReport(
            "a",
            0,
            0,
            1,
            0,
            0,
            0,
            0,
            0,
            none,
            none,
            ObligationCounts.ZERO,
            List.of(seat),
            null,
            null,
            List.of());
    return new Census(deployment, List.of(report))
        .status(Map.of())
        .nodes()
        .getFirst()
        .behindEpochs();
  }
}
