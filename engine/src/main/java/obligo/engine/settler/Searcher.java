package obligo.engine.settler;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import obligo.model.Event;
import obligo.model.Prefetch;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/** What the batches of one settler share. It seeks keys many at a time, so cache misses overlap. */
final class Searcher {
  final int node;
  final Filer filer;
  final NodeStates states;
  final Allowances allowances;
  final Map<QueryName, Query> queries = new HashMap<>();

  // The keys that are about to be sought.
  private final long[] highs = new long[Prefetch.BUNCH];
  private final int[] prefixBits = new int[Prefetch.BUNCH];
  private final int[] firstRows = new int[Prefetch.BUNCH];
  private final int[] bundles = new int[Prefetch.BUNCH];
  private final int[] cursors = new int[Prefetch.BUNCH];
  private int size;
  private LongArrayList found = new LongArrayList();

  Searcher(int node, Filer filer, NodeStates states, Allowances allowances) {
    this.node = node;
    this.filer = filer;
    this.states = states;
    this.allowances = allowances;
  }

  /** Null if no known version of the rules has it. */
  @Nullable Query queryOf(Question question) {
    Query planned = question.planned();
    return planned != null ? planned : queries.get(question.query());
  }

  boolean isFull() {
    return size == Prefetch.BUNCH;
  }

  /** Adds the key of a bundle, to be sought from this row of a segment on. */
  void seek(long high, int bits, int firstRow, int bundle) {
    highs[size] = high;
    prefixBits[size] = bits;
    firstRows[size] = firstRow;
    bundles[size++] = bundle;
  }

  /**
   * Seeks the keys before a row of a segment, and forgets them. Each result has a bundle in its
   * high half and a group in its low half. They are good until the next call.
   */
  LongArrayList findIn(Segment segment, int end) {
    segment.prefetchChains(highs, size);
    for (int i = 0; i < size; i++) {
      cursors[i] = segment.newest(highs[i]);
    }
    // Few chains have over two groups in a window. One that has ended reads row 0 in vain.
    for (int depth = 0; depth < 2; depth++) {
      segment.prefetchRows(cursors, size);
      for (int i = 0; i < size; i++) {
        cursors[i] = segment.earlier(cursors[i] & ~((cursors[i] - firstRows[i]) >> 31));
      }
    }
    found = found.size() > 16 * Prefetch.BUNCH ? new LongArrayList() : found;
    found.clear();
    for (int i = 0; i < size; i++) {
      long rest = prefixBits[i] == 0 ? 0 : -1L >>> prefixBits[i];
      segment.find(highs[i], rest, firstRows[i], end, (long) bundles[i] << Integer.SIZE, found);
    }
    size = 0;
    return found;
  }

  /** Has {@link #prefetchEvents} read the first event of a group. */
  void expectEvent(int group) {
    if (!isFull()) {
      cursors[size++] = group;
    }
  }

  void prefetchEvents(Segment segment) {
    long sum = 0;
    size = segment.isOnDisk() ? 0 : size;
    for (int i = 0; i < size; i++) {
      sum += segment.event(cursors[i]).type();
    }
    for (int i = 0; i < size; i++) {
      Event event = segment.event(cursors[i]);
      long[] words = event.words();
      sum += (words.length == 0 ? 0 : words[words.length - 1]) + event.texts().length;
    }
    Prefetch.keep(sum);
    size = 0;
  }
}
