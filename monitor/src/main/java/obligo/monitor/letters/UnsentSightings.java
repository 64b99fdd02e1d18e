package obligo.monitor.letters;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Event;
import obligo.model.Field;
import obligo.monitor.bits.BitWriter;
import org.jspecify.annotations.Nullable;

/**
 * The sightings that wait for one letter, as rows of numbers. A key is copied while its event is in
 * the cache, so writing the letter touches no watch and no event.
 */
final class UnsentSightings {
  /** What a letter says of them: see {@link Answers}. */
  record Told(long serials, List<Answers.Run> runs, byte[] digest) {}

  // A row's key, if its watch has only a fingerprint, ends at KEY_END in the bits of all keys.
  private static final int SERIAL = 0;
  private static final int EPOCH = 1;
  private static final int SLOT = 2;
  private static final int AMOUNT = 3;
  private static final int CELL = 4;
  private static final int KEY_END = 5;
  private static final int ROW = 6;

  private final int expected;
  private final BitWriter keys = new BitWriter();
  private long[] rows = {};
  private int size;
  private @Nullable Told told;

  UnsentSightings(int expected) {
    this.expected = expected;
  }

  int size() {
    return size;
  }

  /**
   * Counts an event, in the row {@code latest} if that is of the same watch and says the same.
   *
   * @param key the fields that the digest must cover
   * @return its row
   */
  int count(int latest, long serial, long epoch, int slot, int cell, Event event, List<Field> key) {
    long start = keys.bits();
    Values.write(event, key, keys);
    long bits = keys.bits() - start;
    boolean again =
        isOf(latest, serial, epoch)
            && get(latest, SLOT) == slot
            && get(latest, CELL) == cell
            && get(latest, KEY_END) - keyStart(latest) == bits
            && keys.repeats(keyStart(latest), start, bits);
    if (again) {
      keys.rewind(start);
    }
    int row = again ? latest : add(serial, epoch, slot, cell);
    rows[ROW * row + AMOUNT]++;
    told = null;
    return row;
  }

  /** Notes a state's value, in the row {@code latest} if that is of the same watch and epoch. */
  int set(int latest, long serial, long epoch, int value) {
    int row = isOf(latest, serial, epoch) ? latest : add(serial, epoch, 0, 0);
    rows[ROW * row + AMOUNT] = value;
    told = null;
    return row;
  }

  /**
   * The answer is remembered while it holds, so it can be worked out ahead.
   *
   * @param serials how many obligations have been asked
   * @param near an epoch near those of the sightings
   */
  Told tell(long serials, long near) {
    if (told == null || told.serials != serials) {
      told = sort(serials, near);
    }
    return told;
  }

  private Told sort(long serials, long near) {
    int[] order = Sorting.order(size, row -> roughOrder(row, serials, near), this::compare);
    BitWriter keysInOrder = new BitWriter((int) (keys.bits() / Byte.SIZE));
    List<Answers.Run> runs = new ArrayList<>();
    for (int from = 0, to = 0; from < size; from = to) {
      int first = order[from];
      while (to < size && compareRuns(first, order[to]) == 0) {
        to++;
      }
      long[] ages = new long[to - from];
      int[] cells = new int[to - from];
      for (int i = 0; i < ages.length; i++) {
        int row = order[from + i];
        ages[i] = serials - 1 - get(row, SERIAL);
        cells[i] = (int) get(row, CELL);
        keys.copy(keyStart(row), get(row, KEY_END), keysInOrder);
      }
      runs.add(
          new Answers.Run(
              get(first, EPOCH), (int) get(first, SLOT), (int) get(first, AMOUNT), ages, cells));
    }
    return new Told(serials, runs, keys.bits() > 0 ? Values.digest(keysInOrder) : new byte[0]);
  }

  /** A watch's row may be of a letter that has left, and then is another's or nobody's. */
  private boolean isOf(int row, long serial, long epoch) {
    return row < size && get(row, SERIAL) == serial && get(row, EPOCH) == epoch;
  }

  private int add(long serial, long epoch, int slot, int cell) {
    if (ROW * size == rows.length) {
      rows = Arrays.copyOf(rows, ROW * Math.max(2 * size + 1, expected + expected / 4));
    }
    rows[ROW * size + SERIAL] = serial;
    rows[ROW * size + EPOCH] = epoch;
    rows[ROW * size + SLOT] = slot;
    rows[ROW * size + CELL] = cell;
    rows[ROW * size + KEY_END] = keys.bits();
    return size++;
  }

  private long get(int row, int column) {
    return rows[ROW * row + column];
  }

  private long keyStart(int row) {
    return row == 0 ? 0 : get(row - 1, KEY_END);
  }

  private long roughOrder(int row, long serials, long near) {
    return Math.clamp(get(row, EPOCH) - near, -128, 127) * (1L << 56)
        + Math.min(get(row, SLOT), 255) * (1L << 48)
        + Math.min(serials - get(row, SERIAL), 1L << 27) * (1L << 20);
  }

  private int compare(int left, int right) {
    int order = compareRuns(left, right);
    return order != 0 ? order : Long.compare(get(right, SERIAL), get(left, SERIAL));
  }

  private int compareRuns(int left, int right) {
    int order = 0;
    for (int column = EPOCH; order == 0 && column <= AMOUNT; column++) {
      order = Long.compare(get(left, column), get(right, column));
    }
    return order;
  }
}
