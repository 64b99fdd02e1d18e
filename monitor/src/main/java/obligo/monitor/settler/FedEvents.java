package obligo.monitor.settler;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Event;

/**
 * The events that members have lately fed, by the hashes of their keys. Epochs come in any order.
 */
final class FedEvents {
  interface Visitor {
    void accept(Watch watch, int member, long epoch, Event event);
  }

  private static final int BLOCK_EPOCHS = 8;
  private static final int LEAST_ROWS = 16;

  /** By their epochs, ascending. */
  private final List<Block> blocks = new ArrayList<>();

  private long size;

  long size() {
    return size;
  }

  void add(int member, long epoch, List<Event> events, long[] hashes) {
    if (hashes.length > 0) {
      Block block = blockOf(epoch);
      for (int i = 0; i < hashes.length; i++) {
        block.add(member * BLOCK_EPOCHS + (int) (epoch - block.first), events.get(i), hashes[i]);
      }
      size += hashes.length;
    }
  }

  /** Visits at least the events in the watch's epochs that may have its key, oldest block first. */
  void find(Watch watch, Visitor visitor) {
    long first = watch.asked.first();
    int at = blocks.size();
    while (at > 0 && blocks.get(at - 1).first + BLOCK_EPOCHS > first) {
      at--;
    }
    for (; at < blocks.size() && blocks.get(at).first <= watch.asked.last(); at++) {
      blocks.get(at).find(watch, visitor);
    }
  }

  void forgetBefore(long epoch) {
    while (!blocks.isEmpty() && blocks.getFirst().first + BLOCK_EPOCHS <= epoch) {
      size -= blocks.removeFirst().size;
    }
  }

  private Block blockOf(long epoch) {
    int at = blocks.size();
    while (at > 0 && blocks.get(at - 1).first > epoch) {
      at--;
    }
    if (at > 0 && blocks.get(at - 1).first + BLOCK_EPOCHS > epoch) {
      return blocks.get(at - 1);
    }
    // The block before may still lack its last epochs.
    int expected = at == 0 ? 0 : blocks.get(at - 1).size * 5 / 4;
    blocks.add(at, new Block(epoch - epoch % BLOCK_EPOCHS, Math.max(LEAST_ROWS, expected)));
    return blocks.get(at);
  }

  /**
   * It only grows, and is forgotten whole. It keeps no object for an event, as the collector would
   * copy each and hardly any is wanted again. Rows are stored plus one, so that 0 ends a chain.
   */
  private static final class Block {
    final long first;
    int size;

    /** For each row, its event's type and then its words. */
    final LongArrayList words = new LongArrayList();

    int[] starts = {};
    String[][] texts = {};
    long[] hashes = {};

    /** For each row, its member and then its epoch within the block. */
    int[] origins = {};

    int[] older = {};
    int[] newest = {};

    Block(long first, int capacity) {
      this.first = first;
      resize(capacity);
    }

    void add(int origin, Event event, long hash) {
      if (size == hashes.length) {
        resize(2 * size);
      }
      starts[size] = words.size();
      words.add(event.type());
      words.addElements(words.size(), event.words());
      texts[size] = event.texts();
      hashes[size] = hash;
      origins[size] = origin;
      link(size++);
    }

    void find(Watch watch, Visitor visitor) {
      int spareBits = Math.max(0, bucketBits() - watch.asked.fingerprintBits());
      int from = bucket(watch.keyHash) >>> spareBits << spareBits;
      for (int bucket = from; bucket < from + (1 << spareBits); bucket++) {
        for (int row = newest[bucket] - 1; row >= 0; row = older[row] - 1) {
          if (watch.mayHaveKey(hashes[row])) {
            int origin = origins[row];
            visitor.accept(watch, origin / BLOCK_EPOCHS, first + origin % BLOCK_EPOCHS, event(row));
          }
        }
      }
    }

    private Event event(int row) {
      int end = row + 1 < size ? starts[row + 1] : words.size();
      return new Event(
          (int) words.getLong(starts[row]),
          Arrays.copyOfRange(words.elements(), starts[row] + 1, end),
          texts[row]);
    }

    private void resize(int capacity) {
      starts = Arrays.copyOf(starts, capacity);
      texts = Arrays.copyOf(texts, capacity);
      hashes = Arrays.copyOf(hashes, capacity);
      origins = Arrays.copyOf(origins, capacity);
      older = new int[capacity];
      newest = new int[2 * Integer.highestOneBit(capacity)];
      for (int row = 0; row < size; row++) {
        link(row);
      }
    }

    private void link(int row) {
      int bucket = bucket(hashes[row]);
      older[row] = newest[bucket];
      newest[bucket] = row + 1;
    }

    private int bucket(long hash) {
      return (int) (hash >>> (Long.SIZE - bucketBits()));
    }

    private int bucketBits() {
      return Integer.numberOfTrailingZeros(newest.length);
    }
  }
}
