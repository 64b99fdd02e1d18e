package obligo.engine.late;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import obligo.formats.DelayedEvents;
import obligo.language.Conditions.Reading;
import obligo.model.DelayedEvent;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Field;
import obligo.verdicts.pending.Doubts;
import org.jspecify.annotations.Nullable;

/** One node's late events, by their types and keys. */
final class LateIndex {
  private record Key(int type, Field field) {}

  private final DelayedEvents events;
  private final UnaryOperator<Event> reading;
  private final Map<Integer, Run> byType = new HashMap<>();
  private final Map<Key, Map<Object, Run>> byKey = new HashMap<>();
  private Run ofAnyType = new Run();
  private long through = -1;
  private int size;

  /** {@code reading} turns a stored event into the form that rules read. */
  LateIndex(DelayedEvents events, UnaryOperator<Event> reading) {
    this.events = events;
    this.reading = reading;
  }

  boolean isOf(DelayedEvents list) {
    return events.equals(list);
  }

  /**
   * Whether one has moved across the start of any of these epochs, and either surely matches or may
   * be one of the matches of the basis.
   *
   * @param mayMatter is false of those, with fields or none, that are to be passed over
   * @param counts is asked once about each candidate, and is false of those that do not matter
   */
  boolean hasAnyAcross(
      long first,
      long last,
      Matcher matcher,
      Doubts.Basis basis,
      Predicate<DelayedEvent> mayMatter,
      Predicate<DelayedEvent> counts) {
    Run candidates = candidatesOf(matcher);
    Predicate<DelayedEvent> matches =
        late ->
            switch (matcher.matches(eventOf(late))) {
              case TRUE -> true;
              case FALSE -> false;
              case UNKNOWN -> basis.mayHaveMatchIn().test(late.saved());
            };
    return ofAnyType.hasAnyAcross(first, last, mayMatter)
        || (candidates != null
            && candidates.hasAnyAcross(first, last, mayMatter.and(counts).and(matches)));
  }

  /**
   * Shows those with fields and the matcher's key that may have happened in these epochs or are
   * saved there, until the visitor returns false.
   */
  void visit(long first, long last, Matcher matcher, Predicate<DelayedEvent> visitor) {
    Run candidates = candidatesOf(matcher);
    if (candidates != null) {
      var _ = candidates.hasAnyAcross(first, Epochs.plus(last, 1), visitor.negate());
    }
  }

  private @Nullable Run candidatesOf(Matcher matcher) {
    catchUp();
    Run candidates = byType.get(matcher.type());
    Matcher.Equality equality = candidates == null ? null : matcher.key();
    if (candidates != null && equality != null) {
      Run ofType = candidates;
      candidates =
          byKey
              .computeIfAbsent(new Key(matcher.type(), equality.field()), it -> index(ofType, it))
              .get(equality.value());
    }
    return candidates;
  }

  private void catchUp() {
    List<DelayedEvent> fresh = events.savedAfter(through);
    if (size + fresh.size() != events.size()) {
      // Old ones have been joined.
      byType.clear();
      byKey.clear();
      ofAnyType = new Run();
      fresh = events.savedAfter(-1);
    }
    fresh.forEach(this::add);
    size = events.size();
    through = events.lastSaved();
  }

  private void add(DelayedEvent stored) {
    if (stored.event() == null) {
      ofAnyType.add(stored);
      return;
    }
    Event event = reading.apply(stored.event());
    var late = stored.with(event);
    byType.computeIfAbsent(event.type(), _ -> new Run()).add(late);
    byKey.forEach(
        (key, byValue) -> {
          if (key.type == event.type()) {
            file(late, key, byValue);
          }
        });
  }

  private static Map<Object, Run> index(Run ofType, Key key) {
    Map<Object, Run> byValue = new HashMap<>();
    ofType.all.forEach(late -> file(late, key, byValue));
    return byValue;
  }

  private static void file(DelayedEvent late, Key key, Map<Object, Run> byValue) {
    Object value = Matcher.comparable(Reading.of(eventOf(late), key.field));
    byValue.computeIfAbsent(value, _ -> new Run()).add(late);
  }

  private static Event eventOf(DelayedEvent late) {
    return Objects.requireNonNull(late.event());
  }

  /** Some of them, in the order in which they were saved. */
  private static final class Run {
    private final List<DelayedEvent> all = new ArrayList<>(1);
    private long longestDelay;

    void add(DelayedEvent late) {
      all.add(late);
      longestDelay = Math.max(longestDelay, late.saved() - late.earliest());
    }

    boolean hasAnyAcross(long first, long last, Predicate<DelayedEvent> test) {
      var wanted = new DelayedEvent(first, first, null);
      int at = -1 - Collections.binarySearch(all, wanted, (a, b) -> a.saved() < b.saved() ? -1 : 1);
      for (; at < all.size() && all.get(at).saved() - longestDelay < last; at++) {
        if (all.get(at).earliest() < last && test.test(all.get(at))) {
          return true;
        }
      }
      return false;
    }
  }
}
