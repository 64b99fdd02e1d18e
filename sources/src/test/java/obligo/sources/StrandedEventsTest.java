package obligo.sources;

import static obligo.sources.TestNode.FIRST_EPOCH;
import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.model.Batch;
import obligo.model.Schema;
import obligo.sources.batches.EpochLimits;
import obligo.sources.batches.RecordCounts;
import obligo.sources.batches.StrandedEvents;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stand-in has ended the epochs from 3 s to 4.5 s. */
class StrandedEventsTest {
  private static final String SOURCE =
      "'time': '/ts', 'unit': 'ms', 'id': '/n', " + TopicSourceTest.TOPIC;
  private static final long NOW_MS = Shop.NOON_MS + 90_000;

  private final List<byte[]> entries = new ArrayList<>();

  @ParameterizedTest(name = "the first leader saves {0} entries")
  @ValueSource(ints = {0, 1, 2})
  void eachIsSealedOnceAndAsLate(int savedEntries) {
    TestNode lost = TopicSourceTest.begun(SOURCE, 1);
    var lines =
        List.of(
            sale(1, 1_000),
            sale(2, 3_000),
            sale(3, 3_010),
            sale(4, 4_000),
            sale(5, 4_500),
            sale(6, 9_000));
    lost.feed(1, List.of(TopicSourceTest.part(0, 0, lines)));
    entries.add(lost.lastEntry());

    var _ = successor();
    entries.subList(1 + savedEntries, entries.size()).clear();
    LiveSource live = successor();

    assertThat(live.due(NOW_MS, NOW_MS).getFirst().events())
        .map(it -> it.words()[0])
        .containsExactly(2L, 3L, 4L, 5L);
    assertThat(live.status(Optional.empty(), NOW_MS).records())
        .isEqualTo(new RecordCounts(6, 3, 0, 0));
    assertThat(live.latenessMs()).isEqualTo(2_000);
  }

  @Test
  void oneByArrivalKeepsTheTimeAtWhichItCame() {
    String source = "'time': 'arrival'";
    var lost = new TestNode(source);
    lost.runUntil(3_500);
    var _ = lost.post("", sale(1, 0));
    entries.add(lost.lastEntry());
    long own = Shop.source(source).times().epochAt(lost.clock());

    var _ = successor(source);
    LiveSource live = successor(source);

    assertThat(live.due(NOW_MS, NOW_MS))
        .flatMap(Batch::delayed)
        .singleElement()
        .satisfies(late -> assertThat(late.earliest()).isEqualTo(own));
  }

  private LiveSource successor() {
    return successor(SOURCE);
  }

  private LiveSource successor(String source) {
    Schema schema = Shop.RULES.schema();
    var context =
        new SourceContext(
            Shop.source(source),
            FIRST_EPOCH,
            false,
            schema,
            () -> schema,
            EpochLimits.NONE,
            (_, _, reader) -> entries.forEach(reader),
            () -> 1 << 24);
    var live = new LiveSource(context, FIRST_EPOCH + 45);
    entries.forEach(live::restore);
    live.begin(Optional.empty(), 0, NOW_MS);
    var stranded = new StrandedEvents(live, FIRST_EPOCH + 30, it -> entries.add(it.entry()));
    entries.forEach(stranded::survey);
    List.copyOf(entries).forEach(entry -> stranded.rescue(entry, NOW_MS));
    return live;
  }
}
