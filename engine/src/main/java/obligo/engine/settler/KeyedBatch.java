package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/** Answers obligations, each of which is about one key. A bundle's key is sought once. */
final class KeyedBatch extends OpenBatch {
  private static final int TESTS_A_TURN = 1 << 14;

  // A row's traits are these, and above them its index's number plus one while it wants events.
  private static final int ENDS_BUNDLE = 1;
  private static final int READS_EVENTS = 1 << 1;
  private static final int IS_COUNTED = 1 << 2;
  private static final int IS_CROWDED = 1 << 3;
  private static final int IS_OF_A_STATE = 1 << 4;
  private static final int INDEX_SHIFT = 5;

  /** The rows of a bundle beyond so many are crowded, and no test of theirs is free. */
  private static final int UNCROWDED_ROWS = 32;

  /** To pass over so many rows costs about as much as to seek a key. */
  private static final int SPARED_A_UNIT = 32;

  private static final long[] NO_CANDIDATES = {};

  /**
   * A search that it has had to break off. It goes through the segment as that was at the start.
   */
  private static final class Unfinished {
    final Segment segment;
    final long through;
    final int end;

    /** Each is a row, and a group that it and the rest of its bundle have yet to meet. */
    final LongArrayFIFOQueue meetings = new LongArrayFIFOQueue();

    /** The first row whose key has not been sought. */
    int nextRow = Integer.MAX_VALUE;

    Unfinished(Segment segment, long through) {
      this.segment = segment;
      this.through = through;
      end = segment.firstRowFrom(through + 1);
      segment.beginUse();
    }
  }

  private final Searcher searcher;
  private final int[] traits;
  private @Nullable StateRows stateRows;
  private int stateReads;
  private @Nullable Unfinished unfinished;

  /** The last epoch of the lookup in hand. A join always meets it with the end of a segment. */
  private long searchedThrough = Epochs.FOREVER;

  /** By row, the segments of one filter that could have its key, among so many. */
  private long[] candidates = NO_CANDIDATES;

  private @Nullable SegmentFilter filter;
  private int filtered;

  /**
   * How many rows of the lookup in hand the filter has ruled out, or want nothing of its segment.
   */
  private int spared;

  /** How many rows have not had the one match that they need, and have not been declined. */
  private int unsatisfied;

  /** A patient batch's turn ends when it has made this many more. */
  private long testsLeft = Long.MAX_VALUE;

  /** It is an error if the searcher lacks one of its queries. */
  KeyedBatch(Request request, Searcher searcher) {
    super(request);
    this.searcher = searcher;
    traits = new int[rows.size()];
    unsatisfied = traits.length;
    for (int row = 0; row < traits.length; row++) {
      int of = row + 1 < traits.length && rows.continuesBundle(row + 1) ? 0 : ENDS_BUNDLE;
      switch (requireNonNull(searcher.queryOf(rows.questionOf(row)))) {
        case Query.Events events -> {
          of |= (searcher.filer.numberOf(events.index()) + 1) << INDEX_SHIFT;
          of |= Filer.needsEvents(events) ? READS_EVENTS : 0;
          of |= rows.need(row).compareTo(Need.EPOCHS) > 0 ? IS_COUNTED : 0;
          of |=
              row >= UNCROWDED_ROWS && rows.keyHigh(row - UNCROWDED_ROWS) == rows.keyHigh(row)
                  ? IS_CROWDED
                  : 0;
        }
        case Query.States state -> {
          of |= IS_OF_A_STATE;
          if (stateRows == null) {
            stateRows = new StateRows(this, searcher.node, request.answeredThrough() >= 0);
          }
          stateRows.add(row, searcher.states.historyOf(state.state()));
        }
      }
      traits[row] = of;
    }
  }

  @Override
  boolean isComplete() {
    return unsatisfied == 0 || super.isComplete();
  }

  @Override
  boolean isOpenAfter(int row, long epoch) {
    return traits[row] >= IS_OF_A_STATE && super.isOpenAfter(row, epoch);
  }

  @Override
  boolean hasStatesThrough(long epoch) {
    return stateRows == null || stateRows.areKnownThrough(epoch);
  }

  @Override
  long nextAlarm() {
    return Math.min(super.nextAlarm(), stateRows == null ? Epochs.FOREVER : stateRows.due());
  }

  @Override
  void noteReset(@Nullable Gap gap) {
    super.noteReset(gap);
    if (stateRows != null) {
      stateRows.noteChange(0, traits.length);
    }
  }

  /** Notes that some state has been set for what is likely to be a bundle's key. */
  void noteKeySet(int bundle) {
    if (stateRows != null) {
      stateRows.noteChange(bundle, rows.bundleEnd(bundle));
    }
  }

  @Override
  void findStates(long epoch) {
    if (stateRows != null) {
      boolean isOpen = stateRows.read(epoch, member != null);
      stateReads += stateRows.takeReads();
      stateRows = isOpen ? stateRows : null;
    }
  }

  /** Adds a watch for each bundle that a later epoch matters to. */
  void addWatches(WatchTable watches, Join.Member stay) {
    long last = -1;
    for (int row = 0, bundle = 0; row < traits.length; row++) {
      if (traits[row] >= IS_OF_A_STATE) {
        last = Math.max(last, rows.to(row));
      }
      if (endsBundle(row)) {
        if (last > through()) {
          watches.add(rows.keyHigh(row), rows.prefixBits(row), last, stay, bundle);
        }
        bundle = row + 1;
        last = -1;
      }
    }
  }

  /** Reads a row into the cache. The result means nothing. */
  long touch(int row) {
    return traits[row] + rows.to(row) + rows.keyHigh(row);
  }

  @Override
  @Nullable Segment unfinished() {
    return unfinished == null ? null : unfinished.segment;
  }

  @Override
  long endOfUnfinished() {
    return requireNonNull(unfinished).through;
  }

  @Override
  void abandonSearch() {
    if (unfinished != null) {
      unfinished.segment.endUse();
      unfinished = null;
    }
  }

  @Override
  long lastStatesToRead(int mostChanges) {
    return stateRows == null ? Long.MAX_VALUE : stateRows.lastToRead(mostChanges);
  }

  @Override
  int takeStateReads() {
    int reads = stateReads;
    stateReads = 0;
    return reads;
  }

  @Override
  int findEvents(Segment segment, long last, int mostMatches) {
    testsLeft = isPatient() ? TESTS_A_TURN : Long.MAX_VALUE;
    Unfinished rest = unfinished;
    searchedThrough = last;
    stateReads = 0;
    spared = 0;
    int end = rest == null ? segment.firstRowFrom(last + 1) : rest.end;
    int first = rest != null ? rest.nextRow : hasAnyIndexOf(segment) ? 0 : traits.length;
    int work = rest == null ? 0 : resume(rest, mostMatches);
    work += first < traits.length ? consultTheFilterOf(segment) : 0;
    int row = first;
    while (row < traits.length && mayGoOn(mostMatches)) {
      row = seekFrom(row, segment, end);
      meetAll(searcher.findIn(segment, end), segment, mostMatches);
    }
    if (row < traits.length || (unfinished != null && !unfinished.meetings.isEmpty())) {
      breakOff(segment).nextRow = row;
    } else {
      abandonSearch();
    }
    searchedThrough = Epochs.FOREVER;
    return work + row - first - spared + spared / SPARED_A_UNIT;
  }

  /** It is worth it only for a window that goes on through more segments. Returns the work done. */
  private int consultTheFilterOf(Segment segment) {
    SegmentFilter own = segment.filter();
    if (own == null
        || isFiltered(segment)
        || lastEpoch() - segment.to() <= segment.to() - segment.from()) {
      return 0;
    }
    filter = own;
    filtered = own.segments();
    candidates = candidates.length == 0 ? new long[traits.length] : candidates;
    for (int row = 0; row < traits.length; row++) {
      boolean isShort = rows.prefixBits(row) > 0 && rows.prefixBits(row) < SegmentFilter.KEY_BITS;
      candidates[row] = isShort ? -1 : own.segmentsWith(rows.keyHigh(row));
    }
    return traits.length;
  }

  private boolean isFiltered(Segment segment) {
    return filter != null && filter.equals(segment.filter()) && segment.filterBit() < filtered;
  }

  /** Rare events are in few segments, and no key need be sought in the others. */
  private boolean hasAnyIndexOf(Segment segment) {
    for (int row = 0; row < traits.length; row++) {
      if (indexOf(row) >= 0 && segment.hasIndex(indexOf(row))) {
        return true;
      }
    }
    return false;
  }

  private int resume(Unfinished rest, int mostMatches) {
    int work = 0;
    for (; !rest.meetings.isEmpty() && mayGoOn(mostMatches); work++) {
      long next = rest.meetings.dequeueLong();
      int others = rest.meetings.size();
      var _ = meet((int) (next >>> Integer.SIZE), rest.segment, (int) next, mostMatches);
      if (rest.meetings.size() > others) {
        rest.meetings.enqueueFirst(rest.meetings.dequeueLastLong());
      }
    }
    return work;
  }

  /** Gives the searcher the keys of some bundles, and returns the row after them. */
  private int seekFrom(int first, Segment segment, int end) {
    long least = Math.max(through() + 1, segment.from());
    long from = Long.MAX_VALUE;
    int row = first;
    long bit = isFiltered(segment) ? 1L << segment.filterBit() : 0;
    for (int bundle = first; row < traits.length && !searcher.isFull(); row++) {
      if (bit != 0 && (candidates[row] & bit) == 0) {
        bundle = row + 1; // All rows of a bundle have one key.
        spared++;
        continue;
      }
      if (indexOf(row) >= 0 && rows.to(row) >= least) {
        from = Math.min(from, rows.from(row));
      }
      if (endsBundle(row)) {
        spared += from > searchedThrough ? row + 1 - bundle : 0;
        int firstRow = from > searchedThrough ? end : segment.firstRowFrom(Math.max(from, least));
        if (firstRow < end) {
          searcher.seek(rows.keyHigh(row), rows.prefixBits(row), firstRow, bundle);
        }
        bundle = row + 1;
        from = Long.MAX_VALUE;
      }
    }
    return row;
  }

  private void meetAll(LongArrayList meetings, Segment segment, int mostMatches) {
    if (meetings.isEmpty()) {
      return;
    }
    for (int i = 0; i < meetings.size(); i++) {
      int row = (int) (meetings.getLong(i) >>> Integer.SIZE);
      int group = (int) meetings.getLong(i);
      do {
        if (indexOf(row) == segment.index(group) && (traits[row] & READS_EVENTS) != 0) {
          searcher.expectEvent(group);
          break;
        }
      } while (!endsBundle(row++) && (traits[row] & IS_CROWDED) == 0);
    }
    searcher.prefetchEvents(segment);
    for (int i = 0; i < meetings.size(); i++) {
      long next = meetings.getLong(i);
      var _ = meet((int) (next >>> Integer.SIZE), segment, (int) next, mostMatches);
    }
  }

  /**
   * Finds what a group has for a row and the rest of its bundle, if the key fits. It puts them off
   * once it holds so many matches. False if none of them wants any more.
   */
  boolean meet(int first, Segment segment, int group, int mostMatches) {
    long difference = rows.keyHigh(first) ^ segment.high(group);
    int bits = rows.prefixBits(first);
    long epoch = segment.epoch(group);
    boolean fits =
        bits == 0
            ? difference == 0 && (int) rows.keyLow(first) == segment.low(group)
            : difference >>> -bits == 0;
    if (!fits || epoch <= through()) {
      return true;
    }
    long witness =
        bits == 0 ? Matches.NO_WITNESS : Matches.witnessOf(segment.high(group), segment.low(group));
    int index = segment.index(group);
    int row = first;
    int wanted = 0;
    boolean isHopeless = isFarTooCostly(first, segment.count(group), epoch);
    do {
      if (indexOf(row) == index && rows.from(row) <= epoch && epoch <= rows.to(row)) {
        if (!mayGoOn(mostMatches)) {
          breakOff(segment).meetings.enqueue((long) row << Integer.SIZE | group);
          return true;
        } else if ((traits[row] & READS_EVENTS) == 0) {
          count(row, epoch, segment.count(group), witness);
        } else if (mayTest(row, segment.count(group), isHopeless)) {
          test(row, segment, group, witness);
        } else if (rows.isDeclinable()) {
          add(row, epoch, Matches.DECLINED, Values.NONE, witness);
        } else {
          becomePatient();
          testsLeft = 0;
          breakOff(segment).meetings.enqueue((long) row << Integer.SIZE | group);
          return true;
        }
      }
      wanted |= traits[row];
    } while (!endsBundle(row++));
    return wanted >= IS_OF_A_STATE;
  }

  /** Whether a crowded bundle would use up an allowance on a small part of its rows. */
  private boolean isFarTooCostly(int first, int events, long epoch) {
    int crowded = first + UNCROWDED_ROWS;
    if (isPatient() || crowded >= traits.length || (traits[crowded] & IS_CROWDED) == 0) {
      return false;
    }
    long tests = 0;
    int row = first;
    do {
      boolean reads = rows.from(row) <= epoch && epoch <= rows.to(row);
      tests += reads && (traits[row] & READS_EVENTS) != 0 ? events : 0;
    } while (!endsBundle(row++));
    return searcher.allowances.isFarBeyond(tests);
  }

  /** Only a row's own arguments can make a key cost its rows times its events. */
  private boolean isCharged(int row, int events) {
    return !isPatient()
        && (rows.isDeclinable() || !rows.arguments(row).isEmpty())
        && ((traits[row] & IS_CROWDED) != 0 || !searcher.allowances.areFree(events));
  }

  private boolean mayTest(int row, int events, boolean isHopeless) {
    if (!isCharged(row, events)) {
      return true;
    } else if (isHopeless && !rows.arguments(row).isEmpty()) {
      return false;
    }
    Query query = requireNonNull(searcher.queryOf(rows.questionOf(row)));
    return events <= searcher.allowances.left(query);
  }

  /** Finds as many of a group's events that pass a row's filter as the row needs to know of. */
  private void test(int row, Segment segment, int group, long witness) {
    var query = (Query.Events) requireNonNull(searcher.queryOf(rows.questionOf(row)));
    long epoch = segment.epoch(group);
    Values arguments = rows.arguments(row);
    int count = 0;
    int tests = 0;
    int at = group;
    do {
      tests++;
      Event event = segment.event(at);
      if (query.matches(event, searcher.node, epoch, segment.position(at), arguments)) {
        count++;
        Values report = query.reportsEvents() ? query.report(event) : null;
        if (report != null && (count == 1 || !mergeIntoLast(query, report))) {
          add(row, epoch, segment.position(at), report, witness);
        }
      }
      at = segment.sibling(at);
    } while (at != 0 && (count == 0 || (traits[row] & IS_COUNTED) != 0));
    if (count > 0 && !query.reportsEvents()) {
      count(row, epoch, count, witness);
    }
    testsLeft -= tests;
    searcher.allowances.charge(query, tests, isCharged(row, segment.count(group)));
  }

  /** So a sum costs a row for each epoch, however hot its key is. */
  private boolean mergeIntoLast(Query.Events query, Values report) {
    int last = matches().size() - 1;
    Values merged = query.merge(matches().report(last), report);
    if (merged != null) {
      matches().replaceReport(last, merged);
    }
    return merged != null;
  }

  /** A number that nobody needs would cost a hot key a byte in each epoch. */
  private void count(int row, long epoch, int count, long witness) {
    add(row, epoch, (traits[row] & IS_COUNTED) != 0 ? count : 1, Values.NONE, witness);
  }

  private void add(int row, long epoch, long value, Values report, long witness) {
    Matches matches = matches();
    matches.add(row, searcher.node, epoch, value, report);
    matches.setWitness(matches.size() - 1, witness);
    if (rows.needsAny(row) || value == Matches.DECLINED) {
      traits[row] &= ENDS_BUNDLE;
      unsatisfied--;
    }
  }

  private boolean mayGoOn(int mostMatches) {
    return unsent() < mostMatches && testsLeft > 0;
  }

  private Unfinished breakOff(Segment segment) {
    if (unfinished == null) {
      unfinished = new Unfinished(segment, Math.min(segment.to(), searchedThrough));
    }
    return unfinished;
  }

  /** The number of the index whose events a row wants, or -1. */
  private int indexOf(int row) {
    return (traits[row] >>> INDEX_SHIFT) - 1;
  }

  private boolean endsBundle(int row) {
    return (traits[row] & ENDS_BUNDLE) != 0;
  }
}
