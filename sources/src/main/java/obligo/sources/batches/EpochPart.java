package obligo.sources.batches;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.sources.batches.EpochLimits.Usage;
import obligo.sources.records.SourceRecord;

/**
 * What one post adds to one epoch, encoded as it is in the journal. Its events are decoded only
 * when the epoch is sealed. One whose time is before its epoch's start came late.
 *
 * <pre>
 * part    = epoch events bytes instances length content
 * content = writer isGap flags changes? count passedOver* (time event)*
 * flags   = 4 if its events count only beside a restatement. Before version 7: 1 if it restates, plus 2 if changes follow
 * changes = count (time kind key)*           kind 0 is a restatement
 * event   = an undeclared one stands for a restatement
 * time    = nanoseconds since the epoch's start, zigzag
 * passedOver = {@link String#hashCode} of a type that was not declared, zigzag
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent")
public // Parts are never compared.
record EpochPart(long epoch, Usage usage, byte[] content) {
  /** An event, with what orders it in its epoch. */
  record Timed(long sinceStartNs, int writer, Event event) {
    static Timed restatement(long sinceStartNs, int writer) {
      return new Timed(sinceStartNs, writer, Event.UNDECLARED);
    }

    /** A late one restates nothing, and stays in its batch to say how late it was. */
    boolean restates() {
      return event.type() < 0 && sinceStartNs >= 0;
    }
  }

  private static final int RESTATES = 1;
  private static final int HAS_CHANGES = 2;
  private static final int IF_RESTATED = 4;

  /** The decoded parts of one epoch. */
  static final class Content {
    final List<Timed> events = new ArrayList<>();
    final Set<Integer> passedOver = new TreeSet<>();
    boolean isGap;

    /**
     * Changes of states that passed for repeats. One that has the time of a restatement was sent
     * again on purpose, and the restatement may come in a later post. So the seal decides.
     */
    private final List<Timed> ifRestated = new ArrayList<>();

    void add(SourceRecord record, int writer, long startNs, boolean isLate) {
      if (record.restates()) {
        events.add(Timed.restatement(record.timeNs() - startNs, writer));
      }
      Event event = record.event();
      if (event != null) {
        events.add(new Timed(record.timeNs() - startNs, writer, event));
      } else if (record.flaw() != null) {
        isGap = true;
      } else if (!record.restates()) {
        passedOver.add(record.type().hashCode());
      }
      // Sealed epochs have the state wrong, and later events of its key may be saved already.
      isGap |= isLate && (record.changesState() || record.restates());
    }

    /**
     * Orders the events by time, writer and arrival. But the events that follow a restatement may
     * be any writer's, so at one time it goes first, with whatever its own writer sent before it.
     */
    void sort() {
      keepTheRestated();
      events.sort(Comparator.comparingInt(Timed::writer));
      Set<Timed> restatements = new HashSet<>();
      List<Timed> upToOne = new ArrayList<>();
      List<Timed> others = new ArrayList<>(events.size());
      for (Timed each : events.reversed()) {
        if (each.restates()) {
          restatements.add(each);
        }
        boolean isUpToOne =
            !restatements.isEmpty()
                && restatements.contains(Timed.restatement(each.sinceStartNs, each.writer));
        (isUpToOne ? upToOne : others).add(each);
      }
      events.clear();
      events.addAll(upToOne.reversed());
      events.addAll(others.reversed());
      // Both sorts are stable.
      events.sort(Comparator.comparingLong(Timed::sinceStartNs));
    }

    private void keepTheRestated() {
      if (!ifRestated.isEmpty()) {
        Set<Timed> present = new HashSet<>();
        events.forEach(each -> present.add(new Timed(each.sinceStartNs, 0, each.event)));
        for (Timed each : ifRestated) {
          if (present.contains(Timed.restatement(each.sinceStartNs, 0))
              && present.add(new Timed(each.sinceStartNs, 0, each.event))) {
            events.add(each);
          }
        }
      }
    }

    /** How many events come before the last restatement, or -1 if there is none. */
    int eventsBeforeItRestates() {
      int before = -1;
      int count = 0;
      for (Timed each : events) {
        if (each.restates()) {
          before = count;
        } else {
          count++;
        }
      }
      return before;
    }

    /**
     * When the last restatement is, since the epoch's start. It is an error to ask if there is
     * none.
     */
    long lastRestatedNs() {
      return events.stream()
          .filter(Timed::restates)
          .mapToLong(Timed::sinceStartNs)
          .max()
          .orElseThrow();
    }

    List<Event> bareEvents() {
      return events.stream().filter(it -> !it.restates()).map(Timed::event).toList();
    }

    byte[] encode(int writer, boolean onlyIfRestated, BatchBytes codec) {
      var out = new ByteWriter(16 + 40 * events.size());
      out.writeVarint(writer);
      out.writeBool(isGap);
      out.writeVarint(onlyIfRestated ? IF_RESTATED : 0);
      out.writeVarint(passedOver.size());
      passedOver.forEach(out::writeZigzag);
      for (Timed timed : events) {
        out.writeZigzag(timed.sinceStartNs);
        codec.writeEvent(timed.event, out);
      }
      return out.toByteArray();
    }

    void addEncoded(byte[] content, BatchBytes codec) {
      var in = new ByteReader(content);
      int writer = in.readInt();
      List<Timed> into = addHead(writer, in);
      while (in.hasMore()) {
        into.add(new Timed(in.readZigzag(), writer, codec.readEvent(in)));
      }
    }

    /** Reads from after the writer up to the events, and returns where those belong. */
    private List<Timed> addHead(int writer, ByteReader in) {
      isGap |= in.readBool();
      int flags = in.readInt();
      if (flags == RESTATES) {
        events.add(Timed.restatement(0, -1));
      }
      for (int count = (flags & HAS_CHANGES) == 0 ? 0 : in.readCount(); count > 0; count--) {
        long sinceStartNs = in.readZigzag();
        if (in.readInt() == 0) {
          events.add(Timed.restatement(sinceStartNs, writer));
        }
        var _ = in.readLong();
      }
      for (int count = in.readCount(); count > 0; count--) {
        passedOver.add((int) in.readZigzag());
      }
      return flags == IF_RESTATED ? ifRestated : events;
    }
  }

  Set<Integer> passedOver() {
    var head = new Content();
    var in = new ByteReader(content);
    var _ = head.addHead(in.readInt(), in);
    return head.passedOver;
  }

  public static void writeAll(List<EpochPart> parts, ByteWriter out) {
    out.writeVarint(parts.size());
    for (EpochPart part : parts) {
      out.writeVarint(part.epoch);
      out.writeVarint(part.usage.events());
      out.writeVarint(part.usage.bytes());
      out.writeVarint(part.usage.instances());
      out.writeBytes(part.content);
    }
  }

  public static List<EpochPart> readAll(ByteReader in) {
    List<EpochPart> parts = new ArrayList<>();
    for (int count = in.readCount(); count > 0; count--) {
      parts.add(
          new EpochPart(
              in.readVarint(),
              new Usage(in.readVarint(), in.readVarint(), in.readVarint()),
              in.readBytes()));
    }
    return parts;
  }
}
