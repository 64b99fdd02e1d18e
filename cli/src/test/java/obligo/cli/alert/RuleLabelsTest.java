package obligo.cli.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import obligo.client.Unavailable;
import obligo.node.watch.RuleCatalog;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RuleLabelsTest {
  private static final int LASTS_MS = 10_000;
  private static final Episode BROKEN =
      new Episode("paid", 2, 1, List.of(), 0, null, null, null, null);

  private final RuleLabels labels = new RuleLabels(this::catalog, Duration.ofMillis(LASTS_MS));
  private @Nullable String team = "sales";
  private int reads;

  @Test
  void aVersionThatTakesAnUndoneOnesNumberBringsItsOwnLabels() {
    assertThat(labels.of(BROKEN, 0).labels()).containsEntry("team", "sales");

    team = "payments";

    assertThat(labels.of(BROKEN, LASTS_MS).labels()).containsEntry("team", "payments");
  }

  @Test
  void oldLabelsServeWhileTheLogIsAway() {
    labels.of(BROKEN, 0);

    team = null;

    assertThat(labels.of(BROKEN, LASTS_MS).labels()).containsEntry("team", "sales");
    assertThat(labels.of(BROKEN, LASTS_MS + 1).labels()).containsEntry("team", "sales");
    assertThat(reads).isEqualTo(2);
  }

  private RuleCatalog catalog() {
    reads++;
    if (team == null) {
      throw new Unavailable("no leader");
    }
    return new RuleCatalog(
        2, List.of(new RuleCatalog.Entry("paid", "", Map.of("team", team), false)));
  }
}
