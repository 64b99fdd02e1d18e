package obligo.verdicts.pending;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * A node's old pending epochs that have few instances open, packed into pages of bytes. As objects,
 * an epoch with one open instance would take twenty times its own size.
 *
 * <pre>
 * page = (epochs-after-the-page's-key length {@link CompactedEpoch epoch})...
 * </pre>
 */
final class PackedEpochs {
  /** The objects of a larger epoch add little to it, and it would be dear to copy. */
  private static final int MOST_BYTES_OF_AN_EPOCH = 512;

  /** Each change reads and copies one page. */
  private static final int PAGE_BYTES = 2048;

  /** A page's key is at or before its first epoch, and after the last of the page before. */
  private final NavigableMap<Long, byte[]> pages = new TreeMap<>();

  private final PendingWeight weight;
  private long epochs;
  private long openEntries;
  private long openInstances;

  PackedEpochs(PendingWeight weight) {
    this.weight = weight;
  }

  static boolean suits(CompactedEpoch compacted) {
    return compacted.bytes().length <= MOST_BYTES_OF_AN_EPOCH;
  }

  long epochs() {
    return epochs;
  }

  long openEntries() {
    return openEntries;
  }

  long openInstances() {
    return openInstances;
  }

  /** Adds an epoch that it lacks. */
  void add(long epoch, CompactedEpoch compacted) {
    Cursor at = seek(epoch);
    ByteWriter page = at.before();
    page.writeVarint(epoch - at.key);
    page.writeBytes(compacted.bytes());
    page.writeRaw(at.page, at.start, at.page.length - at.start);
    replace(at.key, page.toByteArray());
    count(epoch, compacted, 1);
  }

  /** Returns null if the epoch is not here. */
  @Nullable CompactedEpoch peek(long epoch) {
    Cursor at = seek(epoch);
    return at.epoch == epoch ? CompactedEpoch.read(at.in, Integer.MAX_VALUE) : null;
  }

  /** Takes an epoch out. Returns null if it is not here. */
  @Nullable CompactedEpoch take(long epoch) {
    Cursor at = seek(epoch);
    if (at.isAtEnd() || at.epoch != epoch) {
      return null;
    }
    CompactedEpoch compacted = CompactedEpoch.read(at.in, Integer.MAX_VALUE);
    ByteWriter page = at.before();
    page.writeRaw(at.page, at.in.position(), at.in.remaining());
    Map.Entry<Long, byte[]> next = pages.higherEntry(at.key);
    if (next != null && page.size() + next.getValue().length < PAGE_BYTES / 2) {
      new Cursor(next.getKey(), next.getValue()).copyRest(at.key, page);
      replace(next.getKey(), new byte[0]);
    }
    replace(at.key, page.toByteArray());
    count(epoch, compacted, -1);
    return compacted;
  }

  /** The first of its epochs from this one on, or {@link Epochs#FOREVER}. */
  long firstFrom(long epoch) {
    Cursor at = seek(epoch);
    Long next = at.isAtEnd() ? pages.higherKey(epoch) : null;
    return next == null ? at.epoch : seek(next).epoch;
  }

  /** Visits the bytes of each epoch from one up to another, which is left out. */
  void forEach(long from, long end, ObjLongConsumer<byte[]> visitor) {
    for (long next = firstFrom(from); next < end; next = firstFrom(next)) {
      for (Cursor at = seek(next); at.epoch < end; at.readEpoch()) {
        visitor.accept(at.in.readBytes(), at.epoch);
        next = at.epoch + 1;
      }
    }
  }

  /** The place where an epoch is, or would be. That may be in a new, empty page. */
  private Cursor seek(long epoch) {
    Map.Entry<Long, byte[]> page = pages.floorEntry(epoch);
    Cursor at =
        page == null ? new Cursor(epoch, new byte[0]) : new Cursor(page.getKey(), page.getValue());
    while (at.epoch < epoch) {
      at.skip();
    }
    return at;
  }

  /** An empty page is dropped, and one that is too large is split. */
  private void replace(long key, byte[] page) {
    if (page.length > PAGE_BYTES) {
      var middle = new Cursor(key, page);
      while (middle.start < page.length / 2) {
        middle.skip();
      }
      replace(key, middle.before().toByteArray());
      long secondKey = middle.epoch;
      var second = new ByteWriter(page.length);
      middle.copyRest(secondKey, second);
      replace(secondKey, second.toByteArray());
      return;
    }
    byte[] old = page.length == 0 ? pages.remove(key) : pages.put(key, page);
    weight.replacePage(old == null ? 0 : old.length, page.length);
  }

  private void count(long epoch, CompactedEpoch compacted, int sign) {
    weight.countPacked(epoch, compacted, sign);
    epochs += sign;
    openEntries += (long) sign * compacted.openEntries();
    openInstances += (long) sign * compacted.openInstances();
  }

  /** Fills an empty set with ascending epochs, and makes each page only once. */
  final class Loader {
    private final ByteWriter page = new ByteWriter();
    private long key;

    void add(long epoch, CompactedEpoch compacted) {
      key = page.size() == 0 ? epoch : key;
      page.writeVarint(epoch - key);
      page.writeBytes(compacted.bytes());
      count(epoch, compacted, 1);
      if (page.size() > PAGE_BYTES - MOST_BYTES_OF_AN_EPOCH) {
        endPage();
      }
    }

    void endPage() {
      if (page.size() > 0) {
        replace(key, page.toByteArray());
        page.clear();
      }
    }
  }

  /** A place in a page. Its reader stands after the epoch's number, and before its bytes. */
  private static final class Cursor {
    final long key;
    final byte[] page;
    final ByteReader in;
    int start;
    long epoch;

    Cursor(long key, byte[] page) {
      this.key = key;
      this.page = page;
      in = new ByteReader(page);
      readEpoch();
    }

    boolean isAtEnd() {
      return start == page.length;
    }

    void readEpoch() {
      start = in.position();
      epoch = isAtEnd() ? Epochs.FOREVER : key + in.readVarint();
    }

    void skip() {
      in.skip(in.readCount());
      readEpoch();
    }

    ByteWriter before() {
      var out = new ByteWriter(page.length + MOST_BYTES_OF_AN_EPOCH);
      out.writeRaw(page, 0, start);
      return out;
    }

    /** Moves to the end, and writes what it passes for a page with another key. */
    void copyRest(long otherKey, ByteWriter out) {
      for (; !isAtEnd(); readEpoch()) {
        out.writeVarint(epoch - otherKey);
        out.writeBytes(in.readBytes());
      }
    }
  }
}
