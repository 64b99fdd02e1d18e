package obligo.engine.durable.settler;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting;
import obligo.state.Scratch;

/**
 * The rows of one feed that have had the one match that they need. Each can go once the owner has
 * saved a cursor that covers its match. One event can satisfy millions, and each later event with
 * its key would visit all that stay. So those that the heap has no room for wait on the disk.
 */
final class SatisfiedRows {
  /** The key of a row, and the cursor that the owner must have saved. */
  private record Row(byte[] key, InstanceId instance, int node, long epoch) {
    boolean isCoveredBy(Lasting.Saved saved) {
      return instance.isBefore(saved.end()) && epoch <= saved.through().at(node);
    }
  }

  /** So many keys, each as its length and then its bytes, and a cursor that covers them all. */
  private record Page(Scratch.Words keys, int size, InstanceId instance, long epoch) {
    boolean isCoveredBy(Lasting.Saved saved) {
      return instance.isBefore(saved.end()) && epoch <= saved.through().least();
    }
  }

  private final Scratch scratch;
  private final int mostInTheHeap;
  private final Deque<Row> rows = new ArrayDeque<>();
  private final Deque<Page> pages = new ArrayDeque<>();
  private final Deque<Page> coveredPages = new ArrayDeque<>();

  SatisfiedRows(Scratch scratch, int mostInTheHeap) {
    this.scratch = scratch;
    this.mostInTheHeap = mostInTheHeap;
  }

  /** If the disk is full too, some rows stay until their next matches or their windows' ends. */
  void add(byte[] key, InstanceId instance, int node, long epoch) {
    if (rows.size() >= mostInTheHeap) {
      savePage();
      rows.clear();
    }
    rows.add(new Row(key, instance, node, epoch));
  }

  private void savePage() {
    Scratch.Words keys = scratch.save(out -> rows.forEach(row -> write(row.key(), out)));
    if (keys != null) {
      pages.add(
          new Page(
              keys,
              rows.size(),
              rows.stream()
                  .map(Row::instance)
                  .reduce((a, b) -> a.isBefore(b) ? b : a)
                  .orElseThrow(),
              rows.stream().mapToLong(Row::epoch).max().orElseThrow()));
    }
  }

  private static void write(byte[] key, LongConsumer out) {
    out.accept(key.length);
    var padded = ByteBuffer.wrap(Arrays.copyOf(key, wordsOf(key.length) * Long.BYTES));
    while (padded.hasRemaining()) {
      out.accept(padded.getLong());
    }
  }

  private static int wordsOf(int bytes) {
    return Math.ceilDiv(bytes, Long.BYTES);
  }

  /** Gives at once the keys in the heap that this covers. */
  void noteSaved(Lasting.Saved cursor, Consumer<byte[]> needless) {
    while (!pages.isEmpty() && pages.getFirst().isCoveredBy(cursor)) {
      coveredPages.add(pages.remove());
    }
    while (!rows.isEmpty() && rows.getFirst().isCoveredBy(cursor)) {
      needless.accept(rows.remove().key());
    }
  }

  /** Gives the keys of one page, if a saved cursor has covered it. Returns how many. */
  int takePage(Consumer<byte[]> needless) {
    Page page = coveredPages.poll();
    if (page == null) {
      return 0;
    }
    long at = 0;
    for (int left = page.size(); left > 0; left--) {
      int length = (int) page.keys().get(at++);
      var padded = ByteBuffer.allocate(wordsOf(length) * Long.BYTES);
      while (padded.hasRemaining()) {
        padded.putLong(page.keys().get(at++));
      }
      needless.accept(Arrays.copyOf(padded.array(), length));
    }
    page.keys().release();
    return page.size();
  }

  /** The rows stay until their next matches, or the ends of their windows. */
  void clear() {
    rows.clear();
    Stream.concat(pages.stream(), coveredPages.stream()).forEach(page -> page.keys().release());
    pages.clear();
    coveredPages.clear();
  }
}
