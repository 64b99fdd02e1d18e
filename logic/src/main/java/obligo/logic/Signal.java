package obligo.logic;

import java.util.Arrays;

/**
 * A {@link Certainty} for each epoch of a range, held as pieces of straight lines. A piece slopes
 * where the watermark that proves a value moves along with the epoch that is judged. Each operation
 * costs by the number of pieces, and not by the length of the range.
 *
 * <p>A signal is filled from left to right, and not changed after that.
 */
final class Signal {
  private static final int WIDTH = 3;

  private final long first;
  private final long last;

  /** For each piece: its first epoch, its value there, and its slope of -1, 0 or 1. */
  private long[] pieces = new long[4 * WIDTH];

  private int size;

  Signal(long first, long last) {
    this.first = first;
    this.last = last;
  }

  static Signal constant(long first, long last, long value) {
    Signal signal = new Signal(first, last);
    signal.set(first, value, 0);
    return signal;
  }

  long first() {
    return first;
  }

  long last() {
    return last;
  }

  int size() {
    return size;
  }

  long start(int piece) {
    return pieces[piece * WIDTH];
  }

  long end(int piece) {
    return piece + 1 < size ? start(piece + 1) - 1 : last;
  }

  long slope(int piece) {
    return pieces[piece * WIDTH + 2];
  }

  long value(int piece, long epoch) {
    return pieces[piece * WIDTH + 1] + slope(piece) * (epoch - start(piece));
  }

  /** Replaces everything from an epoch on, which may lie outside the range, with one line. */
  void set(long from, long value, long slope) {
    if (from > last) {
      return;
    }
    long start = Math.max(from, first);
    long atStart = value + slope * (start - from);
    while (size > 0 && start(size - 1) >= start) {
      size--;
    }
    if (size > 0 && slope(size - 1) == slope && value(size - 1, start) == atStart) {
      return;
    }
    int at = size++ * WIDTH;
    if (at == pieces.length) {
      pieces = Arrays.copyOf(pieces, 2 * at);
    }
    pieces[at] = start;
    pieces[at + 1] = atStart;
    pieces[at + 2] = slope;
  }

  /** Sets a stretch, and false after it. Neither end may be before that of the last stretch. */
  void mark(long from, long to, long value) {
    if (from <= to) {
      set(from, value, 0);
      set(to + 1, Certainty.FALSE, 0);
    }
  }

  /** Goes on as another signal does, from that one's first epoch. */
  void append(Signal rest) {
    for (int i = 0; i < rest.size; i++) {
      set(rest.start(i), rest.value(i, rest.start(i)), rest.slope(i));
    }
  }

  long highest() {
    long highest = Certainty.FALSE;
    for (int i = 0; i < size; i++) {
      highest = Math.max(highest, Math.max(value(i, start(i)), value(i, end(i))));
    }
    return highest;
  }

  Signal not() {
    Signal result = new Signal(first, last);
    for (int i = 0; i < size; i++) {
      result.set(start(i), -value(i, start(i)), -slope(i));
    }
    return result;
  }

  /** The signal whose value at t is this one's at -t. It turns the future into the past. */
  Signal mirrored() {
    Signal result = new Signal(-last, -first);
    for (int i = size - 1; i >= 0; i--) {
      result.set(-end(i), value(i, end(i)), -slope(i));
    }
    return result;
  }

  /** The signal from {@code from} to {@code to} whose value at t is this one's at t + offset. */
  Signal shifted(long offset, long from, long to) {
    if (offset == 0 && from == first && to == last) {
      return this;
    }
    Signal result = new Signal(from, to);
    for (int i = 0; i < size && start(i) - offset <= to; i++) {
      result.set(start(i) - offset, value(i, start(i)), slope(i));
    }
    return result;
  }

  Signal or(Signal other) {
    return extreme(other, 1);
  }

  Signal and(Signal other) {
    return extreme(other, -1);
  }

  /** At each epoch, the greater of two signals of one range; or with a sign of -1, the lesser. */
  private Signal extreme(Signal other, int sign) {
    Signal result = new Signal(first, last);
    int i = 0;
    int j = 0;
    for (long epoch = first; epoch <= last; ) {
      long end = Math.min(end(i), other.end(j));
      long lead = sign * (value(i, epoch) - other.value(j, epoch));
      long gain = sign * (slope(i) - other.slope(j));
      if (lead > 0 || (lead == 0 && gain >= 0)) {
        result.set(epoch, value(i, epoch), slope(i));
      } else {
        result.set(epoch, other.value(j, epoch), other.slope(j));
      }
      if (Long.signum(lead) * Long.signum(lead + gain * (end - epoch)) < 0) {
        end = epoch + Math.abs(lead / gain); // The lines cross after this epoch.
      }
      epoch = end + 1;
      i += end == end(i) ? 1 : 0;
      j += end == other.end(j) ? 1 : 0;
    }
    return result;
  }
}
