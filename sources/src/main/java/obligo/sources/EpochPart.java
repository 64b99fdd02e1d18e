package obligo.sources;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.sources.EpochLimits.Usage;

/**
 * What one post adds to one epoch, encoded as it is in the journal. Its events are decoded only
 * when the epoch is sealed. One whose time is before its epoch's start came late.
 *
 * <pre>
 * part    = epoch events bytes instances length content
 * content = writer isGap flags changes? count passedOver* (time event)*
 * flags   = 1 if it restates, plus 2 if changes follow, as they may from version 6
 * changes = count (time kind key)*           see {@link StateChange}
 * time    = nanoseconds since the epoch's start, zigzag
 * passedOver = {@link String#hashCode} of a type that was not declared, zigzag
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
record EpochPart(long epoch, Usage usage, byte[] content) {
  /** An event, with what orders it in its epoch. */
  record Timed(long sinceStartNs, int writer, Event event) {}

  private record TimedChange(long sinceStartNs, int writer, StateChange change) {}

  private static final List<StateChange.Kind> KINDS = List.of(StateChange.Kind.values());
  private static final int RESTATES = 1;
  private static final int HAS_CHANGES = 2;

  /** The decoded parts of one epoch. */
  static final class Content {
    final List<Timed> events = new ArrayList<>();
    final Set<Integer> passedOver = new TreeSet<>();
    private final List<TimedChange> changes = new ArrayList<>();
    boolean isGap;
    boolean restates;

    void add(SourceRecord record, int writer, long startNs, boolean isLate) {
      Event event = record.event();
      if (event != null) {
        events.add(new Timed(record.timeNs() - startNs, writer, event));
      } else if (!record.restates()) {
        passedOver.add(record.type().hashCode());
      }
      // Sealed epochs have the state wrong, and later events of its key may be saved already.
      isGap |= isLate && (record.changesState() || record.restates());
      restates |= record.restates() && !isLate;
    }

    /** Only a source that has restating records needs this. */
    void addChangesOf(SourceRecord record, int writer, long startNs) {
      long sinceStartNs = record.timeNs() - startNs;
      if (record.restates()) {
        changes.add(new TimedChange(sinceStartNs, writer, StateChange.RESTATEMENT));
      }
      record.changes().forEach(it -> changes.add(new TimedChange(sinceStartNs, writer, it)));
    }

    /** Whether a batch of these events that restates would leave a key on that is off. */
    boolean wouldMisstate() {
      return restates
          && StateChange.dependOnWhenTheyAreRestated(
              changes.stream()
                  .sorted(
                      Comparator.comparingLong(TimedChange::sinceStartNs)
                          .thenComparingInt(TimedChange::writer))
                  .map(TimedChange::change)
                  .toList());
    }

    List<Event> bareEvents() {
      return events.stream().map(Timed::event).toList();
    }

    byte[] encode(int writer, BatchBytes codec) {
      var out = new ByteWriter(16 + 40 * events.size());
      out.writeVarint(writer);
      out.writeBool(isGap);
      out.writeVarint((restates ? RESTATES : 0) | (changes.isEmpty() ? 0 : HAS_CHANGES));
      if (!changes.isEmpty()) {
        out.writeVarint(changes.size());
      }
      for (TimedChange timed : changes) {
        out.writeZigzag(timed.sinceStartNs);
        out.writeVarint(KINDS.indexOf(timed.change.kind()));
        out.writeLong(timed.change.key());
      }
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
      isGap |= in.readBool();
      int flags = in.readInt();
      restates |= (flags & RESTATES) != 0;
      for (int count = (flags & HAS_CHANGES) == 0 ? 0 : in.readCount(); count > 0; count--) {
        changes.add(
            new TimedChange(
                in.readZigzag(), writer, new StateChange(KINDS.get(in.readInt()), in.readLong())));
      }
      for (int count = in.readCount(); count > 0; count--) {
        passedOver.add((int) in.readZigzag());
      }
      while (in.hasMore()) {
        events.add(new Timed(in.readZigzag(), writer, codec.readEvent(in)));
      }
    }
  }

  static void writeAll(List<EpochPart> parts, ByteWriter out) {
    out.writeVarint(parts.size());
    for (EpochPart part : parts) {
      out.writeVarint(part.epoch);
      out.writeVarint(part.usage.events());
      out.writeVarint(part.usage.bytes());
      out.writeVarint(part.usage.instances());
      out.writeBytes(part.content);
    }
  }

  static List<EpochPart> readAll(ByteReader in) {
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
