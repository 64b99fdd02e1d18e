package obligo.monitor.settler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.engine.Tuning;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.monitor.Budget;
import obligo.monitor.obligation.Feed;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.Plans;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each epoch turns its own key on, and the one of twenty epochs ago off. The settler has left most
 * of that past to its journal.
 */
class OldStateFeedTest {
  private static final int UP = 0;
  private static final int DOWN = 1;
  private static final int ON_FOR = 20;
  private static final int EPOCHS = 6_000;
  private static final Plans PLANS =
      new Plans(
          Rulebook.of(
              Rules.compile(
                  """
                  event up(id: int) event down(id: int) state busy(id) from up to down
                  rule r on u: up at a expect busy(id == u.id) at b
                  """,
                  new Topology(List.of("a", "b"), Map.of()))));

  private final Settler settler =
      new Settler(
          0,
          new CountingJournal(OldStateFeedTest::epoch),
          PLANS,
          Tuning.DEFAULT,
          Budget.DEFAULT,
          _ -> {});

  @ParameterizedTest
  @ValueSource(longs = {500, 510, 2_000, EPOCHS - 100})
  void everyKeyThatWasOnIsFedByTheEndOfItsFirstEpoch(long from) {
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      settler.take(epoch(epoch));
    }
    settler.limitPast(-1);
    settler.releaseBefore(500);
    while (settler.readPast(100)) {}
    Index index =
        PLANS.version(1).indexes().stream().filter(Index::ofState).findAny().orElseThrow();
    Feed feed = settler.openInSlices(new Feed.Terms(1, index, 0, 1, from, EPOCHS), () -> {});

    Set<Long> fed = new HashSet<>();
    for (long id = from - ON_FOR + 1; id < EPOCHS; ) {
      Feed.Keys keys = feed.take();
      assertThat(keys.restartsAt()).isLessThanOrEqualTo(from);
      fed.addAll(keys.digests());
      for (; id <= keys.through(); id++) {
        assertThat(fed.contains(PLANS.digests().high(new long[] {id}, 1)))
            .as("key %d", id)
            .isTrue();
      }
      assertThat(id == EPOCHS || settler.readPast(1_000)).isTrue();
    }
  }

  private static Batch epoch(long epoch) {
    return Batch.sealed(
        epoch,
        List.of(
            new Event(UP, new long[] {epoch}, Event.NO_TEXTS),
            new Event(DOWN, new long[] {epoch - ON_FOR}, Event.NO_TEXTS)));
  }
}
