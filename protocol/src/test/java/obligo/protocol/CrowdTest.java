package obligo.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.language.Rules;
import obligo.model.Epochs;
import obligo.model.Topology;
import obligo.planner.Plan;
import obligo.planner.Query;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrowdTest {
  private static final Query QUERY =
      Plan.of(
              Rules.compile(
                  "event e(id: int) rule r on t: e at a expect e(id == t.id) at all",
                  new Topology(List.of("a", "b"), Map.of())))
          .rule(0)
          .lookups()
          .getFirst()
          .query();

  /** It names the partition, and a prefix would name another. */
  @ParameterizedTest
  @ValueSource(longs = {10, 700, Epochs.FOREVER})
  void theKeyOfAFeedIsNeverShortened(long lastEpoch) {
    Obligations batch = new Feed(List.of(QUERY), 1, 4).toBatch(new int[] {0}, 5, lastEpoch);

    assertThat(Crowd.mayShorten(batch, 0, 0)).isFalse();
  }
}
