package obligo.engine.durable;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting.Cursor;

/** What an owner's store holds about one node: how far it has answered, and its gaps. */
final class Heard {
  /** No earlier instance reads this node. */
  private final InstanceId first;

  /**
   * The newest comes first. There are more only while everything is being asked again: each older
   * one includes more instances, through an earlier epoch.
   */
  private final Deque<Cursor> cursors = new ArrayDeque<>();

  private GapRanges gaps = new GapRanges();

  Heard(InstanceId first) {
    this.first = first;
    cursors.add(new Cursor(Cursor.NO_MARK, first, -1));
  }

  Cursor cursor() {
    return cursors.getFirst();
  }

  void moveTo(Cursor next) {
    cursors.removeIf(older -> !next.end().isBefore(older.end()));
    cursors.addFirst(next);
  }

  /** Begins a cursor that includes no instance. What has been heard stays true. */
  void beginAgain(long mark) {
    moveTo(new Cursor(mark, first, cursor().through()));
  }

  /** The last epoch for which an instance has all that it needs of this node, or -1. */
  long through(InstanceId instance) {
    for (Cursor cursor : cursors) {
      if (instance.isBefore(cursor.end())) {
        return cursor.through();
      }
    }
    return -1;
  }

  /** The first instance that has had no answer at all. */
  InstanceId firstUnanswered() {
    return cursors.getLast().end();
  }

  /** The first epoch that the instances before that one may still lack. */
  long firstOwedEpoch() {
    return first.isBefore(firstUnanswered())
        ? Epochs.plus(cursors.getLast().through(), 1)
        : Epochs.FOREVER;
  }

  /** Returns whether any of it is new. */
  boolean add(Gap gap) {
    return gaps.add(gap.from(), gap.to());
  }

  /** The gaps that reach into a range of epochs, which is not empty. */
  Map<Long, Long> gapsIn(long from, long to) {
    return gaps.in(from, to);
  }

  void write(ByteWriter out) {
    InstanceKeys.write(out, first);
    out.writeVarint(cursors.size());
    for (Cursor cursor : cursors.reversed()) {
      out.writeVarint(cursor.mark());
      InstanceKeys.write(out, cursor.end());
      out.writeZigzag(cursor.through());
    }
    gaps.write(out);
  }

  static Heard read(ByteReader in) {
    var heard = new Heard(InstanceKeys.read(in));
    for (int left = in.readCount(); left > 0; left--) {
      heard.moveTo(new Cursor(in.readVarint(), InstanceKeys.read(in), in.readZigzag()));
    }
    heard.gaps = GapRanges.read(in);
    return heard;
  }
}
