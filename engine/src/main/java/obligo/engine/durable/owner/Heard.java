package obligo.engine.durable.owner;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import obligo.engine.durable.rows.GapRanges;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting.Cursor;
import obligo.state.Tables;
import org.jspecify.annotations.Nullable;

/** What an owner's store holds about one {@code Source}: how far it has answered, and its gaps. */
public final class Heard {
  /** No earlier row is ever asked about. */
  private InstanceId first;

  /**
   * The newest comes first. There are more only while everything is being asked again: each older
   * one includes more instances, through an earlier epoch.
   */
  private final Deque<Cursor> cursors = new ArrayDeque<>();

  /** How far the store's rows will have been told, if some of them stay out of the next cut. */
  private @Nullable Frontier written;

  private boolean lags;

  private final int[] nodes;
  private final HeardGaps gaps;
  private long changes;

  /**
   * How far the rows have been answered, by the first of each run that has the same answers. It is
   * filled when it is needed, and emptied at each change.
   */
  private final NavigableMap<InstanceId, @Nullable Frontier> runs = new TreeMap<>();

  /** It begins with the gaps that the store has under the source's number. */
  public Heard(Tables tables, int source, int[] nodes, InstanceId first) {
    gaps = new HeardGaps(tables, source);
    this.nodes = nodes;
    this.first = first;
    cursors.add(new Cursor(Cursor.NO_MARK, first, Frontier.ofAll(nodes.length, -1)));
  }

  public Cursor cursor() {
    return cursors.getFirst();
  }

  /** Whether a cut may save its cursor with the epochs of the last cut that had all rows. */
  public boolean mayLag() {
    return written != null;
  }

  void forgetWhatWasWritten() {
    written = null;
  }

  /** Comes just before a cut, which has all rows unless it {@link #mayLag}. */
  public void noteCut(boolean isWhole) {
    lags = !isWhole;
    if (isWhole) {
      // One that includes nothing holds back no journal.
      written = cursors.size() == 1 && first.isBefore(cursor().end()) ? cursor().through() : null;
    }
  }

  Cursor cursorToWrite() {
    return toWrite(cursor());
  }

  private Cursor toWrite(Cursor cursor) {
    return lags && written != null
        ? new Cursor(cursor.mark(), cursor.end(), written, cursor.leftOut())
        : cursor;
  }

  public void moveTo(Cursor next) {
    cursors.removeIf(older -> !next.end().isBefore(older.end()));
    cursors.addFirst(next);
    noteChange();
  }

  private void noteChange() {
    changes++;
    runs.clear();
  }

  /** A running count of the changes of what any row has been told. */
  long changes() {
    return changes;
  }

  /** All rows from that one up to this have been told of the same epochs and gaps. */
  InstanceId firstToldTheSameAs(InstanceId row) {
    if (runs.isEmpty()) {
      runs.put(InstanceId.firstOf(0), null);
      runs.put(first, null);
      for (Cursor cursor : cursors) {
        runs.put(cursor.end(), null);
        cursor.leftOut().values().forEach(from -> runs.put(from, null));
      }
    }
    InstanceId ofEpochs = requireNonNull(runs.floorKey(row));
    InstanceId ofGaps = gaps.firstWithTheSameAs(row);
    return ofEpochs.isBefore(ofGaps) ? ofGaps : ofEpochs;
  }

  /** Makes room for rows from this place on, before which all rows so far have been asked. */
  void beginBy(InstanceId place) {
    if (place.isBefore(first)) {
      Cursor empty = new Cursor(cursor().mark(), place, cursor().through());
      first = place;
      cursors.clear();
      moveTo(empty);
    }
  }

  /** Only a store of format level 4 can have such a row. */
  boolean isNeverAsked(InstanceId row) {
    return row.isBefore(first);
  }

  /** Begins a cursor that includes no instance. What has been heard stays true. */
  void beginAgain(long mark) {
    moveTo(new Cursor(mark, first, cursor().through()));
  }

  /** Goes back to the first instance for which a member was left out. */
  void rewind() {
    moveTo(new Cursor(cursor().mark(), cursor().endOfTheWhole(), cursor().through()));
  }

  /** The last epoch for which an instance has all that it needs of each node. */
  Frontier through(InstanceId instance) {
    for (Cursor cursor : cursors) {
      if (instance.isBefore(cursor.end()) && !isNeverAsked(instance)) {
        return cursor.leftOut().isEmpty()
            ? cursor.through()
            : runs.computeIfAbsent(
                firstToldTheSameAs(instance), _ -> withoutTheLeftOut(cursor, instance));
      }
    }
    return Frontier.NOTHING;
  }

  private Frontier withoutTheLeftOut(Cursor cursor, InstanceId instance) {
    IntPredicate isIn =
        node -> instance.isBefore(cursor.leftOut().getOrDefault(node, cursor.end()));
    return Frontier.of(
        nodes,
        Arrays.stream(nodes)
            .mapToLong(node -> isIn.test(node) ? cursor.through().at(node) : -1)
            .toArray());
  }

  /** The first instance that has had no answer about some node. */
  InstanceId firstIncomplete() {
    return cursors.getLast().endOfTheWhole();
  }

  /** The first instance that has had no answer at all. */
  InstanceId firstUnanswered() {
    return cursors.getLast().end();
  }

  /** The first epoch that the instances with answers may still lack. */
  long firstOwedEpoch() {
    return first.isBefore(firstUnanswered())
        ? Epochs.plus(toWrite(cursors.getLast()).through().least(), 1)
        : Epochs.FOREVER;
  }

  /** The epoch before that, whose states are told anew if the rows have to be asked again. */
  long firstNeededEpoch() {
    long owed = firstOwedEpoch();
    return owed == Epochs.FOREVER ? owed : Math.max(0, owed - 1);
  }

  /** Takes a gap that holds for all rows. Returns whether any of it is new. */
  public boolean add(Gap gap) {
    return addFrom(HeardGaps.ALL_ROWS, gap);
  }

  /**
   * Takes a gap that came with the first answer for the rows from this one on. The rows before
   * those had been told all their gaps through the frontier. Returns whether any of it is new.
   */
  boolean add(Gap gap, InstanceId firstRow, Frontier told) {
    long last = Math.min(gap.to(), told.at(gap.node()));
    var past = new Gap(gap.node(), gap.from(), last);
    boolean isNew =
        last < gap.to() && add(new Gap(gap.node(), Math.max(gap.from(), last + 1), gap.to()));
    if (past.from() <= last && !gaps.of(gap.node(), firstRow, past.from(), last).contains(past)) {
      isNew |= addFrom(firstRow, past);
    }
    return isNew;
  }

  private boolean addFrom(InstanceId firstRow, Gap gap) {
    boolean isNew = gaps.add(gap, firstRow);
    if (isNew) {
      noteChange();
      forgetWhatWasWritten(); // A successor that was told of it again would begin no review.
    }
    return isNew;
  }

  HeardGaps gaps() {
    return gaps;
  }

  /** What lies of a row's gaps at one node in a range of epochs. */
  List<Gap> gapsOf(int node, InstanceId row, long from, long to) {
    return gaps.of(node, row, from, to);
  }

  /**
   * Forgets some gaps that end before an epoch, and returns how many. It is an error if a row that
   * has had an answer reads so early. Any other is told all its gaps with its first.
   */
  int forgetGapsBefore(long epoch, int limit) {
    int forgotten = gaps.forgetBefore(epoch, limit);
    if (forgotten > 0) {
      noteChange();
    }
    return forgotten;
  }

  public void write(ByteWriter out) {
    InstanceKeys.write(out, first);
    out.writeVarint(cursors.size());
    for (Cursor cursor : cursors.reversed()) {
      out.writeVarint(cursor.mark());
      InstanceKeys.write(out, cursor.end());
      toWrite(cursor).through().write(out);
      if (nodes.length > 1) {
        out.writeVarint(cursor.leftOut().size());
        cursor
            .leftOut()
            .forEach(
                (member, from) -> {
                  out.writeVarint(member);
                  InstanceKeys.write(out, from);
                });
      }
    }
    out.writeVarint(0); // Its list of gaps is empty, since those have their own rows.
  }

  /** Reads a row to its end. */
  public static Heard read(Tables tables, int source, int[] nodes, ByteReader in) {
    var heard = new Heard(tables, source, nodes, InstanceKeys.read(in));
    for (int left = in.readCount(); left > 0; left--) {
      Map<Integer, InstanceId> leftOut = new TreeMap<>();
      heard.moveTo(new Cursor(in.readVarint(), InstanceKeys.read(in), Frontier.read(in), leftOut));
      for (int members = nodes.length == 1 ? 0 : in.readCount(); members > 0; members--) {
        leftOut.put(in.readInt(), InstanceKeys.read(in));
      }
    }
    for (int left = nodes.length == 1 ? 1 : in.readCount(); left > 0; left--) {
      heard.readGaps(HeardGaps.ALL_ROWS, nodes.length == 1 ? nodes[0] : in.readInt(), in);
    }
    while (in.hasMore()) {
      InstanceId firstRow = InstanceKeys.read(in);
      for (int left = in.readCount(); left > 0; left--) {
        heard.readGaps(firstRow, in.readInt(), in);
      }
    }
    return heard;
  }

  private void readGaps(InstanceId firstRow, int node, ByteReader in) {
    GapRanges.readList(in).forEach((from, to) -> gaps.add(new Gap(node, from, to), firstRow));
  }
}
