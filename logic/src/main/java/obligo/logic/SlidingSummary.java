package obligo.logic;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.language.Literal;
import obligo.language.Value.FieldSummary;
import obligo.language.Value.Summary;
import obligo.model.Event;
import obligo.model.Field;

/**
 * A summary of one field over a window of a slot's events. To move the window costs only the events
 * that enter or leave it.
 */
final class SlidingSummary {
  private final FieldSummary aggregate;
  private final Field field;

  /** How often the window has each value, for a count of the different ones or for an extreme. */
  private final Map<Literal, Integer> values;

  private final NavigableMap<Long, Integer> words;
  private BigDecimal sum;
  private long from;
  private long to = -1;

  SlidingSummary(FieldSummary aggregate) {
    this.aggregate = aggregate;
    field = aggregate.field();
    sum = field.number(0);
    boolean isASum = aggregate.summary() == Summary.SUM;
    values = isASum ? Map.of() : new Object2IntOpenHashMap<>(0);
    words = isASum ? Collections.emptyNavigableMap() : new TreeMap<>();
  }

  /** Two aggregates of one slot may differ in their windows alone, and each keeps its own. */
  boolean isOf(FieldSummary other) {
    return aggregate.summary() == other.summary()
        && field.slot() == other.field().slot()
        && field.type() == other.field().type()
        && aggregate.window().equals(other.window());
  }

  /** The facts must have {@linkplain #note noted} all their changes here. */
  BigDecimal over(long first, long last, SlotFacts facts) {
    count(facts, from, Math.min(to, first - 1), -1);
    count(facts, Math.max(from, last + 1), to, -1);
    count(facts, first, Math.min(last, from - 1), 1);
    count(facts, Math.max(first, to + 1), last, 1);
    from = first;
    to = last;
    long least = field.declared().nonNegative() ? 0 : Long.MIN_VALUE;
    return switch (aggregate.summary()) {
      case SUM -> sum;
      case MIN -> field.number(words.isEmpty() ? Long.MAX_VALUE : words.firstKey());
      case MAX -> field.number(words.isEmpty() ? least : words.lastKey());
      case DISTINCT -> BigDecimal.valueOf(values.size());
    };
  }

  /** The slot has gained a match, or with a change of -1 has dropped it. */
  void note(Occurrence match, int change) {
    if (from <= match.epoch() && match.epoch() <= to) {
      count(match, change);
    }
  }

  private void count(SlotFacts facts, long first, long last, int change) {
    if (first <= last) {
      Rows rows = facts.rows();
      for (int row = rows.firstFrom(first), end = rows.firstFrom(last + 1); row < end; row++) {
        count(facts.eventOf(row), change);
      }
    }
  }

  private void count(Occurrence match, int change) {
    Event event = requireNonNull(match.event());
    if (field.isAbsentIn(event)) {
      return;
    }
    switch (aggregate.summary()) {
      case SUM -> {
        BigDecimal amount = field.number(event.words()[field.slot()]);
        amount = match.times() == 1 ? amount : amount.multiply(BigDecimal.valueOf(match.times()));
        sum = change > 0 ? sum.add(amount) : sum.subtract(amount);
      }
      case MIN, MAX -> count(words, event.words()[field.slot()], change);
      case DISTINCT -> count(values, Literal.of(event, field), change);
    }
  }

  private static <T> void count(Map<T, Integer> counts, T value, int change) {
    counts.merge(value, change, (had, more) -> had + more == 0 ? null : had + more);
  }
}
