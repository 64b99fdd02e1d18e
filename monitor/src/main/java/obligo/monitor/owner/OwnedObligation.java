package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import obligo.monitor.obligation.MatchRoom;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.DigestTable;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import org.jspecify.annotations.Nullable;

/** An obligation of this monitor's own instances, with the answers so far. */
final class OwnedObligation extends OutgoingObligation {
  private static final int LEAST_PRUNED = 256;
  private static final long[] NO_ROW = {};

  private final Obligations table;
  final Join join;
  final boolean toRendezvous;
  @Nullable Matches matches;
  Status truth = Status.UNCHANGED;

  /** It has every match from this epoch on. */
  long keptFrom;

  /** How many obligations for its key have come just before it. */
  int repeats;

  /** Whether it has not been sent, because its nodes are far behind. */
  boolean isParked;

  /** Whether it is parked for good, since a {@link Scout} reads on without its nodes. */
  boolean isPassedOver;

  /** Its place among the obligations that later instances may share, if it is there. */
  int sharedHandle = DigestTable.NONE;

  /** Whether that place is among those of instances that asked after later ones had. */
  boolean isSharedByOlder;

  /** Those of the source that it has been sent to. Null while it waits to be sent again. */
  @Nullable WatermarkWaiters waiters;

  @Nullable Dependency readers;
  int readersSoFar;

  /** Its readers, and the groups that only keep it as evidence. */
  int holders;

  boolean hasNews;
  boolean isDropped;

  /** Whether it was made for a subformula of another monitor. */
  boolean isForOthers;

  /** Whether it is about one slice of a {@link SlicedWindow}. */
  boolean isSlice;

  /** Whether it has ended since its counts did not fit. Its readers must go on in slices. */
  boolean isTooLong;

  // How it stands in its table's totals.
  long bytesCounted;
  boolean isCountedAsDeferred;
  private int pruneAt = LEAST_PRUNED;

  OwnedObligation(
      Obligations table,
      Join join,
      Template template,
      long anchor,
      int span,
      long from,
      NodeSet nodes,
      boolean toRendezvous) {
    super(template, anchor, span, from, nodes);
    this.table = table;
    this.join = join;
    this.toRendezvous = toRendezvous;
    this.keptFrom = from();
  }

  /** Reads each cache line of it: see {@link obligo.model.Prefetch}. */
  long prefetch() {
    return anchor() + message() + pruneAt + (readers == null ? 0 : 1);
  }

  long prefetchMatches() {
    return matches == null ? 0 : matches.rows().length + template().prefetch();
  }

  int matchCount() {
    return matches == null ? 0 : matches.size();
  }

  long matchBytes() {
    return matches == null ? 0 : matches.bytes();
  }

  /** Whether a single node's progress can matter, and not only that of the slowest. */
  boolean isReadByNode() {
    return template().byNode() && nodes().size() > 1;
  }

  void addReader(Dependency reader) {
    reader.nextReader = readers;
    if (readers != null) {
      readers.previousReader = reader;
    }
    readers = reader;
    readersSoFar++;
  }

  void removeReader(Dependency reader) {
    if (reader.nextReader != null) {
      reader.nextReader.previousReader = reader.previousReader;
    }
    if (reader.previousReader != null) {
      reader.previousReader.nextReader = reader.nextReader;
    } else {
      readers = reader.nextReader;
    }
    reader.previousReader = null;
    reader.nextReader = null;
  }

  /** Drops the matches that no reader needs any more, once there are many. */
  void prune() {
    Matches all = matches;
    if (all == null || all.size() < pruneAt) {
      return;
    }
    condense(all); // Each node's matches of an epoch may have come apart from the others'.
    // An obligation with a short window is soon dropped whole.
    if (last() - keptFrom >= LEAST_PRUNED) {
      dropUnneeded(all);
    }
    pruneAt = 2 * all.size() + LEAST_PRUNED;
  }

  private void condense(Matches some) {
    if (join.isGlobal() && template().atom() == null) {
      some.condense(i -> passedTests(some, i));
    }
  }

  /**
   * The queries that accept a match. With no triggering event their tests are constant, so that is
   * all that any reader will ever want to know of its fields.
   */
  private BitSet passedTests(Matches all, int match) {
    Selector selector = template().selector(all.slot(match));
    var passed = new BitSet();
    List<AtomQuery> queries = join.queries();
    for (int i = 0; i < queries.size(); i++) {
      AtomQuery query = queries.get(i);
      boolean mayRead =
          query.index().equals(selector.index()) && (query.fields() & ~selector.fields()) == 0;
      passed.set(i, mayRead && query.accepts(all.rows(), all.rowAt(match), NO_BINDINGS));
    }
    return passed;
  }

  private void dropUnneeded(Matches all) {
    long first = FOREVER;
    for (Dependency reader = readers; reader != null; reader = reader.nextReader) {
      first = Math.min(first, reader.group.firstRead());
    }
    long needed = Math.min(first, through() + 1);
    if (needed > keptFrom) {
      // Of each state, the value that is in force in that epoch stays.
      var lastBefore = new Int2IntOpenHashMap();
      IntStream.range(0, all.size())
          .filter(i -> all.epoch(i) < needed)
          .forEach(i -> lastBefore.put(all.source(i), i));
      all.retain(
          i ->
              all.epoch(i) >= needed
                  || (template().selector(all.slot(i)).index().ofState()
                      && lastBefore.get(all.source(i)) == i));
      keptFrom = needed;
    }
  }

  @Override
  protected void onMatches(Matches more) {
    table.countMatches(this, more.size());
    condense(more);

    if (matches == null) {
      matches = more;
    } else {
      matches.addAll(more);
    }
    // Each reader would get obligations of its own, which must take less than the matches do.
    boolean hasTooManyFields =
        matchCount() > (long) MatchRoom.FEW * (1 + readersSoFar)
            && template().bringsFields()
            && table.lacksRoomFor(this);
    isTooLong = !hasTooManyFields && maySliceToFit() && table.lacksRoomForCountsOf(this);
    if (hasTooManyFields || isTooLong) {
      matches = null;
      table.recount(this); // Or its readers would be put aside for matches that are gone.
      endAsTooLarge();
    }
    table.announce(this);
  }

  /** Whether slices would be much smaller. {@link HeavyGroups} sees to a hub's own instances. */
  private boolean maySliceToFit() {
    return matchCount() > SlicedWindow.FEW_MATCHES
        && !template().bringsFields()
        && !isSlice
        && !join.isGlobal()
        && last() - keptFrom >= LEAST_PRUNED;
  }

  @Override
  protected void onStatus(Status status) {
    if (status.isTruth()) {
      truth = status;
      table.countMatches(this, 1);
    }
    table.announce(this);
  }

  /** It is no longer deferred, and its table must count that. */
  @Override
  public void onRepeated() {
    table.announce(this);
  }

  /** Matches can be ahead of the watermark, and those will come again. */
  @Override
  public void onLost() {
    Matches all = matches;
    if (all != null) {
      all.retain(i -> all.epoch(i) < from());
      var states = new IntOpenHashSet();
      for (int i = all.size() - 1; i >= 0; i--) {
        Selector selector = template().selector(all.slot(i));
        if (selector.index().ofState() && states.add(all.source(i))) {
          // The settler will not mention a state that has the default value.
          all.add(from(), all.node(i), all.slot(i), Matches.DEFAULT, NO_ROW, 0);
        }
      }
    }
    table.lost(this);
  }
}
