package obligo.engine.durable.owner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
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
  }

  /** Makes room for rows from this place on, before which all rows so far have been asked. */
  void beginBy(InstanceId place) {
    if (place.isBefore(first)) {
      Cursor empty = new Cursor(cursor().mark(), place, cursor().through());
      first = place;
      cursors.clear();
      cursors.add(empty);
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
        return cursor.leftOut().isEmpty() ? cursor.through() : withoutTheLeftOut(cursor, instance);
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

  /** Returns whether any of it is new. */
  public boolean add(Gap gap) {
    boolean isNew =
        gaps.computeIfAbsent(gap.node(), _ -> new GapRanges()).add(gap.from(), gap.to());
    if (isNew) {
      forgetWhatWasWritten(); // A successor that was told of it again would begin no review.
    }
    return isNew;
  }

  /** What lies of its gaps in a range of epochs. */
  List<Gap> gapsIn(long from, long to) {
    if (gaps.isEmpty() || to < from) {
      return List.of();
    }
    List<Gap> within = new ArrayList<>();
    gaps.forEach(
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
      out.writeVarint(gaps.size());
      gaps.forEach(
          (node, ranges) -> {
            out.writeVarint(node);
            ranges.write(out);
          });
    }
  }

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
    return heard;
  }
}
