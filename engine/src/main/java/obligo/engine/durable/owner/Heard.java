package obligo.engine.durable.owner;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import obligo.engine.durable.rows.GapRanges;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting.Cursor;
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
  private final Map<Integer, GapRanges> gaps = new TreeMap<>();
  private long changes;

  /**
   * How far the rows have been answered, by the first of each run that has the same answers. It is
   * filled when it is needed, and emptied at each change.
   */
  private final NavigableMap<InstanceId, @Nullable Frontier> runs = new TreeMap<>();

  /**
   * By the first row that they hold for, the further gaps that a search of the past has found. A
   * journal may have dropped such epochs only after it had answered the earlier rows for them.
   */
  private final NavigableMap<InstanceId, Map<Integer, GapRanges>> gapsOfLaterRows = new TreeMap<>();

  public Heard(int[] nodes, InstanceId first) {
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
    InstanceId ofGaps = gapsOfLaterRows.floorKey(row);
    return ofGaps != null && ofEpochs.isBefore(ofGaps) ? ofGaps : ofEpochs;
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
    return addTo(gaps, gap);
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
    if (past.from() <= last && !gapsOf(gap.node(), firstRow, past.from(), last).contains(past)) {
      isNew |= addTo(gapsOfLaterRows.computeIfAbsent(firstRow, _ -> new TreeMap<>()), past);
    }
    return isNew;
  }

  private boolean addTo(Map<Integer, GapRanges> byNode, Gap gap) {
    boolean isNew = rangesOf(byNode, gap).add(gap.from(), gap.to());
    if (isNew) {
      noteChange();
      forgetWhatWasWritten(); // A successor that was told of it again would begin no review.
    }
    return isNew;
  }

  private static GapRanges rangesOf(Map<Integer, GapRanges> byNode, Gap gap) {
    return byNode.computeIfAbsent(gap.node(), _ -> new GapRanges());
  }

  /** What lies of a row's gaps in a range of epochs. */
  List<Gap> gapsIn(InstanceId row, long from, long to) {
    return gapsIn(row, byNode -> within(byNode, from, to));
  }

  /** The same for one node. */
  List<Gap> gapsOf(int node, InstanceId row, long from, long to) {
    return gapsIn(
        row,
        byNode ->
            byNode.containsKey(node)
                ? within(Map.of(node, byNode.get(node)), from, to)
                : List.of());
  }

  private List<Gap> gapsIn(InstanceId row, Function<Map<Integer, GapRanges>, List<Gap>> choice) {
    if (gapsOfLaterRows.isEmpty()) {
      return choice.apply(gaps);
    }
    Map<Integer, GapRanges> joined = new TreeMap<>();
    Stream.concat(Stream.of(gaps), gapsOfLaterRows.headMap(row, true).values().stream())
        .flatMap(byNode -> choice.apply(byNode).stream())
        .forEach(gap -> rangesOf(joined, gap).add(gap.from(), gap.to()));
    return choice.apply(joined);
  }

  private static List<Gap> within(Map<Integer, GapRanges> byNode, long from, long to) {
    if (byNode.isEmpty() || to < from) {
      return List.of();
    }
    List<Gap> within = new ArrayList<>();
    byNode.forEach(
        (node, ranges) ->
            ranges
                .in(from, to)
                .forEach(
                    (start, last) ->
                        within.add(new Gap(node, Math.max(start, from), Math.min(last, to)))));
    return within;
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
    if (nodes.length == 1) {
      gaps.getOrDefault(nodes[0], new GapRanges()).write(out);
    } else {
      write(gaps, out);
    }
    gapsOfLaterRows.forEach(
        (firstRow, byNode) -> {
          InstanceKeys.write(out, firstRow);
          write(byNode, out);
        });
  }

  private static void write(Map<Integer, GapRanges> byNode, ByteWriter out) {
    out.writeVarint(byNode.size());
    byNode.forEach(
        (node, ranges) -> {
          out.writeVarint(node);
          ranges.write(out);
        });
  }

  /** Reads a row to its end. */
  public static Heard read(ByteReader in, int[] nodes) {
    var heard = new Heard(nodes, InstanceKeys.read(in));
    for (int left = in.readCount(); left > 0; left--) {
      Map<Integer, InstanceId> leftOut = new TreeMap<>();
      heard.moveTo(new Cursor(in.readVarint(), InstanceKeys.read(in), Frontier.read(in), leftOut));
      for (int members = nodes.length == 1 ? 0 : in.readCount(); members > 0; members--) {
        leftOut.put(in.readInt(), InstanceKeys.read(in));
      }
    }
    for (int left = nodes.length == 1 ? 1 : in.readCount(); left > 0; left--) {
      heard.gaps.put(nodes.length == 1 ? nodes[0] : in.readInt(), GapRanges.read(in));
    }
    heard.gaps.values().removeIf(ranges -> ranges.in(0, Epochs.FOREVER).isEmpty());
    while (in.hasMore()) {
      Map<Integer, GapRanges> byNode = new TreeMap<>();
      heard.gapsOfLaterRows.put(InstanceKeys.read(in), byNode);
      for (int left = in.readCount(); left > 0; left--) {
        byNode.put(in.readInt(), GapRanges.read(in));
      }
    }
    return heard;
  }
}
