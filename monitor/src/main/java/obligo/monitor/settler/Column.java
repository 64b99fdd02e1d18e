package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Event;
import obligo.monitor.plan.KeyIndex;
import obligo.monitor.plan.Keys;

/**
 * The events of one type in one segment of epochs, in order. It only grows and is forgotten whole,
 * so its indexes never delete.
 */
final class Column {
  private final List<Event> events;
  private final List<Chains> indexes = new ArrayList<>();

  /** The epochs that have events, ascending, and the first row of each. */
  private final LongArrayList epochs = new LongArrayList();

  private final IntArrayList firstRows = new IntArrayList();
  private final int expectedRows;

  Column(int expectedRows) {
    this.expectedRows = expectedRows;
    this.events = new ArrayList<>(expectedRows);
  }

  int size() {
    return events.size();
  }

  void add(long epoch, Event event) {
    if (epochs.isEmpty() || epochs.topLong() != epoch) {
      epochs.add(epoch);
      firstRows.add(events.size());
    }
    events.add(event);
  }

  Event event(int row) {
    return events.get(row);
  }

  long epoch(int row) {
    int found = Arrays.binarySearch(firstRows.elements(), 0, firstRows.size(), row);
    return epochs.getLong(found >= 0 ? found : -found - 2);
  }

  /** The rows of these epochs, to be searched by this index. */
  Stretch stretch(KeyIndex index, long first, long last) {
    return new Stretch(chains(index), firstRowFrom(first), firstRowFrom(last + 1));
  }

  private int firstRowFrom(long epoch) {
    if (epoch > epochs.topLong()) {
      return events.size();
    }
    // Exact unless some epochs had no events, and then it is too far on.
    int guess = Math.clamp(epoch - epochs.getLong(0), 0, epochs.size() - 1);
    if (guess == 0 || epochs.getLong(guess - 1) < epoch) {
      return firstRows.getInt(guess);
    }
    int found = Arrays.binarySearch(epochs.elements(), 0, guess, epoch);
    return firstRows.getInt(found >= 0 ? found : -found - 1);
  }

  /** An index is built when it is first used, and brought up to date whenever it is. */
  private Chains chains(KeyIndex index) {
    for (int i = 0; i < indexes.size(); i++) {
      Chains chains = indexes.get(i);
      if (chains.index.id() == index.id()) {
        chains.catchUp();
        return chains;
      }
    }
    indexes.add(new Chains(index));
    return chains(index);
  }

  /** The rows from {@code start} up to {@code end}. */
  record Stretch(Chains chains, int start, int end) {
    /**
     * Leaves in {@code hopeful} the watches that are worth a search. Each takes one look at memory
     * that no cache holds, and in a loop as short as this the processor waits for many at once.
     */
    void sift(List<Watch> alike, List<Watch> hopeful) {
      hopeful.clear();
      boolean oneBucket = spareBits(alike.getFirst()) == 0;
      for (int i = 0; i < alike.size() && start < end; i++) {
        if (!oneBucket || chains.newest[chains.bucket(alike.get(i).keyHash)] > start) {
          hopeful.add(alike.get(i));
        }
      }
    }

    /** Leaves in {@code rows}, newest first, those that may have the watch's key. */
    void find(Watch watch, IntArrayList rows) {
      rows.clear();
      int spareBits = spareBits(watch);
      int firstBucket = chains.bucket(watch.keyHash) >>> spareBits << spareBits;
      for (int bucket = firstBucket; bucket < firstBucket + (1 << spareBits); bucket++) {
        for (int row = chains.newest[bucket] - 1; row >= start; row = chains.older[row] - 1) {
          if (row < end && watch.mayHaveKey(chains.hashes[row])) {
            rows.add(row);
          }
        }
      }
      if (spareBits > 0) {
        rows.unstableSort((left, right) -> Integer.compare(right, left));
      }
    }

    /** By how many bits a fingerprint falls short of naming a bucket. */
    private int spareBits(Watch watch) {
      return Math.max(0, chains.bucketBits() - watch.asked.fingerprintBits());
    }
  }

  /** Rows are stored plus one, so that 0 ends a chain. */
  final class Chains {
    final KeyIndex index;
    long[] hashes = {};
    int[] older = {};
    int[] newest = {};
    int hashed;
    int linked;

    Chains(KeyIndex index) {
      this.index = index;
    }

    void catchUp() {
      if (events.size() > hashes.length) {
        int capacity = events.size() <= expectedRows ? expectedRows : 2 * events.size();
        hashes = Arrays.copyOf(hashes, capacity);
        older = new int[capacity];
        newest = new int[2 * Integer.highestOneBit(capacity)];
        linked = 0;
      }
      for (; hashed < events.size(); hashed++) {
        hashes[hashed] = Keys.hash(events.get(hashed), index.fields());
      }
      for (; linked < hashed; linked++) {
        link(linked);
      }
    }

    void link(int row) {
      int bucket = bucket(hashes[row]);
      older[row] = newest[bucket];
      newest[bucket] = row + 1;
    }

    int bucket(long hash) {
      return (int) (hash >>> (Long.SIZE - bucketBits()));
    }

    int bucketBits() {
      return Integer.numberOfTrailingZeros(newest.length);
    }
  }
}
