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
  private final List<Event> events = new ArrayList<>();
  private final LongArrayList epochs = new LongArrayList();
  private final List<Chains> indexes = new ArrayList<>();

  void add(long epoch, Event event) {
    events.add(event);
    epochs.add(epoch);
  }

  Event event(int row) {
    return events.get(row);
  }

  long epoch(int row) {
    return epochs.getLong(row);
  }

  /** Adds to {@code rows}, newest first, those in these epochs that may have the watch's key. */
  void find(KeyIndex index, Watch watch, long first, long last, IntArrayList rows) {
    Chains chains = chains(index);
    int spareBits = Math.max(0, chains.bucketBits() - watch.asked.fingerprintBits());
    int firstBucket = chains.bucket(watch.keyHash) >>> spareBits << spareBits;
    for (int bucket = firstBucket; bucket < firstBucket + (1 << spareBits); bucket++) {
      for (int row = chains.newest[bucket] - 1; row >= 0; row = chains.older[row] - 1) {
        if (watch.mayHaveKey(chains.hashes[row])) {
          if (epoch(row) < first) {
            break;
          }
          if (epoch(row) <= last) {
            rows.add(row);
          }
        }
      }
    }
    if (spareBits > 0) {
      rows.unstableSort((left, right) -> Integer.compare(right, left));
    }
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

  /** Rows are stored plus one, so that 0 ends a chain. */
  private final class Chains {
    final KeyIndex index;
    long[] hashes = new long[16];
    int[] older = new int[16];
    int[] newest = new int[16];
    int indexed;

    Chains(KeyIndex index) {
      this.index = index;
    }

    void catchUp() {
      if (events.size() > hashes.length) {
        int capacity = 2 * Integer.highestOneBit(events.size());
        hashes = Arrays.copyOf(hashes, capacity);
        older = new int[capacity];
        newest = new int[capacity];
        for (int row = 0; row < indexed; row++) {
          link(row);
        }
      }
      for (; indexed < events.size(); indexed++) {
        hashes[indexed] = Keys.hash(events.get(indexed), index.fields());
        link(indexed);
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
