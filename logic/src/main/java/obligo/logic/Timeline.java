package obligo.logic;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;

/**
 * A residual for each epoch, held as the epochs at which it changes. It is to {@link Folding} what
 * a {@link Signal} is to a forecast.
 */
final class Timeline {
  private static final long BEGINNING = -Certainty.HORIZON;

  private final NavigableMap<Long, Formula> changes = new TreeMap<>();

  Timeline(Formula always) {
    changes.put(BEGINNING, always);
  }

  /** Asks for the value at each of the epochs, in ascending order. */
  static Timeline of(NavigableSet<Long> epochs, LongFunction<Formula> valueAt) {
    Timeline result = new Timeline(Formula.Constant.FALSE);
    epochs.forEach(epoch -> result.set(epoch, valueAt.apply(epoch)));
    return result;
  }

  Formula at(long epoch) {
    return requireNonNull(changes.floorEntry(Math.max(BEGINNING, epoch))).getValue();
  }

  /** Replaces everything from an epoch on. */
  Timeline set(long from, Formula value) {
    changes.tailMap(from, true).clear();
    if (changes.isEmpty() || !at(from).equals(value)) {
      changes.put(Math.max(BEGINNING, from), value);
    }
    return this;
  }

  /** The epochs t at which the value at t + offset changes, for any of the offsets. */
  NavigableSet<Long> changes(long... offsets) {
    NavigableSet<Long> epochs = new TreeSet<>();
    for (long offset : offsets) {
      changes.keySet().forEach(epoch -> epochs.add(epoch - offset));
    }
    return epochs;
  }

  NavigableSet<Long> changesWith(Timeline other) {
    NavigableSet<Long> epochs = changes(0);
    epochs.addAll(other.changes.keySet());
    return epochs;
  }

  /** The value at t is this one's at t + offset. */
  Timeline shifted(long offset) {
    return of(changes(offset), epoch -> at(epoch + offset));
  }

  /** The "or" of the values in a window with an end. There are few different ones. */
  Timeline sometime(long from, long to, NormalForm normal) {
    Map<Formula, Long> lastSeen = new LinkedHashMap<>();
    return of(
        changes(from, to),
        epoch -> {
          Long next = changes.higherKey(epoch + to);
          lastSeen.put(at(epoch + to), next == null ? Long.MAX_VALUE : next - 1);
          lastSeen.values().removeIf(last -> last < epoch + from);
          return normal.reduce(Formulas.or(List.copyOf(lastSeen.keySet())));
        });
  }

  /** "This until the goal", with no window. The goal's last value must not depend on this one. */
  Timeline until(Timeline goal, NormalForm normal) {
    return sweep(changesWith(goal).descendingSet(), goal, normal);
  }

  /** "This since the goal", with no window. */
  Timeline since(Timeline goal, NormalForm normal) {
    return sweep(changesWith(goal), goal, normal);
  }

  private Timeline sweep(NavigableSet<Long> epochs, Timeline goal, NormalForm normal) {
    Formula value = Formula.Constant.FALSE;
    Timeline result = new Timeline(value);
    for (long epoch : epochs) {
      value = normal.reduce(Formulas.or(goal.at(epoch), Formulas.and(at(epoch), value)));
      result.changes.put(epoch, value);
    }
    return result;
  }
}
