package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * The obligations that wait at one rendezvous, chained by the hash of their keys. Each is a
 * <b>watch</b>, and has all that it takes to tell a match without a look at its batch. A new one is
 * in no chain until it has been {@linkplain #link linked}. Those that have expired are dropped
 * together.
 *
 * <pre>
 * watch | key, high 64 | key, low 32 | next in its chain 32 | from 64 | to 64 | row 32 | group 24 | flags 8 |
 * </pre>
 */
final class Watches {
  static final int NONE = -1;

  /** So often can a watch have a node asked about a single epoch. */
  static final int MOST_FETCHES = 0xF;

  private static final int WIDTH = 5;
  private static final int LOW = 1;
  private static final int FROM = 2;
  private static final int TO = 3;
  private static final int ROW = 4;
  private static final int GROUP_SHIFT = 8;

  private static final int NEEDS_ANY = 1 << 4;
  private static final int READS_FIELDS = 1 << 5;

  private static final int SMALLEST = 16;

  private final List<Group> groups = new ArrayList<>();
  private final List<Members> places = new ArrayList<>();
  private long[] words = new long[SMALLEST * WIDTH];
  private @Nullable RoutedBatch[] batches = new RoutedBatch[SMALLEST];

  /** The first watch of each chain, plus one. */
  private int[] heads = new int[SMALLEST];

  private int linked;
  private int size;

  /** Returns the number by which to {@link #add} rows about this place. */
  int addGroup(Group group, Members place) {
    groups.add(group);
    places.add(place);
    return groups.size() - 1;
  }

  void add(RoutedBatch batch, int row, int group, boolean readsFields) {
    if (size == batches.length) {
      resize(2 * size);
    }
    Obligations rows = batch.rows();
    int flags = (rows.needsAny(row) ? NEEDS_ANY : 0) | (readsFields ? READS_FIELDS : 0);
    int at = size * WIDTH;
    words[at] = rows.keyHigh(row);
    words[at + LOW] = rows.keyLow(row) << Integer.SIZE;
    words[at + FROM] = rows.from(row);
    words[at + TO] = rows.to(row);
    words[at + ROW] = (long) row << Integer.SIZE | (long) group << GROUP_SHIFT | flags;
    batches[size++] = batch;
  }

  /** The watches from this one on are new. */
  int linked() {
    return linked;
  }

  int size() {
    return size;
  }

  /** Chains the new watches. Any watch may have another number afterwards. */
  void link() {
    if (2 * size > heads.length) {
      dropExpired();
    }
    for (; linked < size; linked++) {
      if (to(linked) >= 0) {
        int chain = chainOf(high(linked));
        setNext(linked, heads[chain] - 1);
        heads[chain] = linked + 1;
      }
    }
  }

  /** The first watch of the chain that would have this key. */
  int head(long high) {
    return heads[chainOf(high)] - 1;
  }

  /** The first watch with this key, from this one of its chain on; or {@link #NONE}. */
  int find(int start, long high, int low) {
    int watch = start;
    while (watch != NONE && (high(watch) != high || low(watch) != low)) {
      watch = next(watch);
    }
    return watch;
  }

  /** The next of its chain. Those that have ended leave it, lest a hot key's be walked again. */
  int next(int watch) {
    int next = (int) words[watch * WIDTH + LOW];
    while (next != NONE && to(next) < 0) {
      next = (int) words[next * WIDTH + LOW];
      setNext(watch, next);
    }
    return next;
  }

  long high(int watch) {
    return words[watch * WIDTH];
  }

  int low(int watch) {
    return (int) (words[watch * WIDTH + LOW] >>> Integer.SIZE);
  }

  long from(int watch) {
    return words[watch * WIDTH + FROM];
  }

  /** It is -1 once the watch needs no more. */
  long to(int watch) {
    return words[watch * WIDTH + TO];
  }

  void end(int watch) {
    words[watch * WIDTH + TO] = -1;
  }

  /** Ends it if it has met all that its nodes have in its window. */
  void endIfOver(int watch) {
    if (watch < linked && to(watch) <= groups.get(group(watch)).least()) {
      end(watch);
    }
  }

  RoutedBatch batch(int watch) {
    return requireNonNull(batches[watch]);
  }

  int row(int watch) {
    return (int) (words[watch * WIDTH + ROW] >>> Integer.SIZE);
  }

  boolean isAbout(int watch, int node) {
    return places.get(group(watch)).has(node);
  }

  boolean needsAny(int watch) {
    return (words[watch * WIDTH + ROW] & NEEDS_ANY) != 0;
  }

  boolean readsFields(int watch) {
    return (words[watch * WIDTH + ROW] & READS_FIELDS) != 0;
  }

  /** Has a node asked about the rest of a watch's window, unless it has been. */
  void askFrom(int watch, int node, long from, Agenda agenda) {
    if (from <= to(watch) && batch(watch).noteAsked(row(watch), node, from)) {
      agenda.forward(batch(watch), row(watch), node, from, to(watch));
    }
  }

  /** Counts a question about a single epoch. False if the watch has had too many. */
  boolean mayFetch(int watch) {
    boolean may = (words[watch * WIDTH + ROW] & MOST_FETCHES) < MOST_FETCHES;
    words[watch * WIDTH + ROW] += may ? 1 : 0;
    return may;
  }

  void noteHot(int watch) {
    words[watch * WIDTH + ROW] |= MOST_FETCHES;
  }

  private int group(int watch) {
    return (int) words[watch * WIDTH + ROW] >>> GROUP_SHIFT;
  }

  private void setNext(int watch, int next) {
    words[watch * WIDTH + LOW] = (long) low(watch) << Integer.SIZE | Integer.toUnsignedLong(next);
  }

  private int chainOf(long high) {
    return (int) high & (heads.length - 1);
  }

  /** Lets go of cancelled batches, of which there are many while a member is away. */
  void sweepIfAnyIsLate() {
    if (!groups.stream().allMatch(Group::isInStep)) {
      dropExpired();
      link();
    }
  }

  private void dropExpired() {
    long[] heard = groups.stream().mapToLong(Group::least).toArray();
    int kept = 0;
    for (int watch = 0; watch < size; watch++) {
      if (to(watch) > heard[group(watch)] && !batch(watch).hasEnded()) {
        System.arraycopy(words, watch * WIDTH, words, kept * WIDTH, WIDTH);
        batches[kept++] = batches[watch];
      }
    }
    Arrays.fill(batches, kept, size, null);
    size = kept;
    linked = 0;
    heads = new int[Math.max(SMALLEST, 4 * Integer.highestOneBit(kept + kept / 2))];
    if (batches.length > heads.length) {
      resize(heads.length);
    }
  }

  private void resize(int capacity) {
    words = Arrays.copyOf(words, capacity * WIDTH);
    batches = Arrays.copyOf(batches, capacity);
  }
}
