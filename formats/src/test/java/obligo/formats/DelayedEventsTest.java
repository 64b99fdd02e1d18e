package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import obligo.golden.KnownBug;
import obligo.model.DelayedEvent;
import obligo.model.Event;
import org.junit.jupiter.api.Test;

class DelayedEventsTest {
  @Test
  void unsealedOnesCountOnceAndAFloodIsJoined() {
    var unsealed = new UnsealedEvents();
    var flood =
        LongStream.range(0, 40_000).mapToObj(i -> new DelayedEvent(i, 50_000, null)).toList();
    unsealed.addAll(flood.subList(0, 2));
    unsealed.addAll(flood.subList(0, 3));
    assertThat(unsealed.after(2)).containsExactly(flood.get(2));

    unsealed.addAll(flood);
    assertThat(unsealed.after(0)).containsExactly(new DelayedEvent(0, 50_000, null));

    assertThat(unsealed.dropThrough(50_000)).isTrue();
    unsealed.addAll(List.of(new DelayedEvent(-1, 50_000, null)));
    assertThat(unsealed.bytes()).isZero();
  }

  @Test
  void beyondItsRoomItJoinsTheOldestAndStillCoversAll() {
    var random = new Random(1);
    var kept = new DelayedEvents();
    List<DelayedEvent> all = new ArrayList<>();
    for (long saved = 100; all.size() < 200_000; saved += 1 + random.nextInt(500)) {
      var event = new Event(0, new long[] {saved}, Event.NO_TEXTS);
      all.add(new DelayedEvent(saved - random.nextInt(50), saved, event));
      kept.addAll(List.of(all.get(all.size() - 1)));
    }
    assertThat(kept.bytes()).isLessThanOrEqualTo(DelayedEvents.MOST_BYTES);
    assertThat(kept.savedAfter(all.get(191_999).saved())).isEqualTo(all.subList(192_000, 200_000));
    var earliestBySaved = new TreeMap<Long, Long>();
    kept.savedAfter(-1).forEach(it -> earliestBySaved.put(it.saved(), it.earliest()));
    assertThat(all)
        .allMatch(it -> earliestBySaved.ceilingEntry(it.saved()).getValue() <= it.earliest());
  }

  @Test
  @KnownBug(value = "many-late-events", fails = "without fields")
  void aLongBacklogKeepsItsFields() {
    var kept = new DelayedEvents();
    var event = new Event(0, new long[] {1}, Event.NO_TEXTS);
    kept.addAll(
        LongStream.range(0, 20_000).mapToObj(i -> new DelayedEvent(i, 20_000, event)).toList());
    assertThat(kept.savedAfter(-1).stream().filter(it -> it.event() == null).count())
        .as("without fields")
        .isZero();
  }

  @Test
  void oneThatMayBeARepeatStillMayWithoutItsFields() {
    var kept = new DelayedEvents();
    var huge = new Event(0, new long[0], new String[] {"x".repeat(100_000)});
    kept.addAll(List.of(new DelayedEvent(1, 5, huge, true, /* mayRepeat= */ true)));
    LongStream.of(6, 70, 80)
        .forEach(it -> kept.addAll(List.of(new DelayedEvent(it - 2, it, huge))));
    kept.shrink();
    assertThat(kept.savedAfter(-1))
        .map(DelayedEvent::mayRepeat)
        .containsExactly(true, false, false);
  }

  @Test
  void itKeepsNoHugeEventAndNothingTwice() {
    var kept = new DelayedEvents();
    var huge = new Event(0, new long[0], new String[] {"x".repeat(100_000)});
    kept.addAll(List.of(new DelayedEvent(1, 5, huge)));
    kept.addAll(List.of(new DelayedEvent(1, 5, huge)));
    assertThat(kept.savedAfter(-1)).containsExactly(new DelayedEvent(1, 5, null));
  }
}
