package obligo.engine.settler;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import obligo.engine.settler.StateHistory.Change;
import obligo.protocol.Feed;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * A state's changes for a reader that has the values of the epoch before, and for which a reset is
 * dear, since that has it visit every stored row. A restatement is told as the keys that it really
 * changes.
 *
 * <p>Only a value that was known is left out. Where the node knows none, the reader may hold one
 * from a journal that has been lost.
 */
final class Differences {
  /** A restatement that turns more keys off is told as a reset. */
  private static final int MOST_TURNED_OFF = 1 << 14;

  private Differences() {}

  /** For epochs that one {@linkplain StateHistory#partWith part} has. */
  static List<Change> in(StateHistory whole, long from, long to, LongPredicate chosen) {
    List<Change> all =
        whole.changesInPart(from, to, /* isNew= */ false, chosen, /* namesBusyKeys= */ false);
    StateHistory part = whole.partWith(from);
    if (all.isEmpty() || from <= Math.max(whole.first(), part.first())) {
      return all;
    }
    List<Change> differences = new ArrayList<>();
    long lastReset = -1;
    for (Change change : all) {
      List<Change> spelt =
          change.value() == Feed.RESET + Matches.OFF
              ? turnedOffIn(part, change.epoch(), chosen)
              : null;
      if (spelt != null) {
        differences.addAll(spelt);
      } else if (change.value() >= Feed.RESET) {
        lastReset = change.epoch();
        differences.add(change);
      } else if (change.epoch() == lastReset || !hadItsValueBefore(part, change)) {
        differences.add(change);
      }
    }
    return differences;
  }

  /** The keys that a restatement leaves out, and that were on. Null if any other may change. */
  private static @Nullable List<Change> turnedOffIn(
      StateHistory part, long epoch, LongPredicate chosen) {
    int before = part.resets().lastThrough(epoch - 1);
    if (part.resets().value(before) != Matches.OFF) {
      return null;
    }
    StateLog log = part.log();
    List<Change> off = new ArrayList<>();
    int end = log.firstRowFrom(epoch);
    for (int row = log.firstRowFrom(part.resets().epoch(before)); row < end; row++) {
      if (log.value(row) != Matches.OFF
          && chosen.test(log.high(row))
          && log.lastThrough(log.newest(log.high(row), log.low(row)), epoch) == row) {
        if (off.size() == MOST_TURNED_OFF) {
          return null;
        }
        off.add(new Change(epoch, log.high(row), log.low(row), Matches.OFF));
      }
    }
    return off;
  }

  private static boolean hadItsValueBefore(StateHistory part, Change change) {
    StateLog log = part.log();
    long before = change.epoch() - 1;
    int row = log.lastThrough(log.newest(change.keyHigh(), change.keyLow()), before);
    int reset = part.resets().lastThrough(before);
    return change.value()
        == (part.outlasts(row, reset) ? log.value(row) : part.resets().value(reset));
  }
}
