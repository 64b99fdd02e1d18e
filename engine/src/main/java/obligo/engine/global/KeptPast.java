package obligo.engine.global;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.logic.Facts;
import obligo.logic.FactsCodec;
import obligo.planner.Lookup;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.planner.Values;

/**
 * A global rule's facts through an epoch, as its hub logs them. A successor asks only about later
 * epochs, so the journals need not keep what its open instances have read.
 *
 * <p>A slot that it lacks is unknown before the rule's floor if it is one of events. For a state
 * nothing marks that, so this rests on {@code StepReach}: no new step reads an epoch before the
 * floor.
 *
 * <pre>
 * past = through count (name digest first-node facts)...        see {@link FactsCodec}
 * </pre>
 */
final class KeptPast {
  static final KeptPast NONE = new KeptPast(-1);

  /** Names a slot by its content, since a successor numbers the steps in another order. */
  record Slot(QueryName name, long keyHigh, long keyLow, int firstNode) {}

  private final long through;
  private final Map<Slot, byte[]> slots = new LinkedHashMap<>();

  private KeptPast(long through) {
    this.through = through;
  }

  /**
   * Of the readers that have been answered so far. A successor asks the others from their start.
   */
  static KeptPast of(List<SlotReader> readers, Facts facts, long through) {
    var past = new KeptPast(through);
    for (SlotReader reader : readers) {
      if (reader.through() >= through) {
        var out = new ByteWriter();
        Lookup lookup = reader.lookup();
        FactsCodec.write(
            facts,
            lookup.slot(),
            through,
            event -> ((Query.Events) lookup.query()).report(event).write(out),
            out);
        past.slots.put(reader.name(), out.toByteArray());
      }
    }
    return past;
  }

  long through() {
    return through;
  }

  /** Gives a lookup's slot its facts, if they are here. */
  boolean restore(Slot slot, Lookup lookup, Facts facts) {
    byte[] bytes = slots.get(slot);
    if (bytes != null) {
      var in = new ByteReader(bytes);
      FactsCodec.read(
          in,
          facts,
          lookup.slot(),
          through,
          () -> ((Query.Events) lookup.query()).eventOf(Values.read(in)));
    }
    return bytes != null;
  }

  byte[] toBytes() {
    var out = new ByteWriter();
    out.writeZigzag(through);
    out.writeVarint(slots.size());
    slots.forEach(
        (slot, facts) -> {
          slot.name().write(out);
          out.writeZigzag(slot.keyHigh());
          out.writeVarint(slot.keyLow());
          out.writeVarint(slot.firstNode());
          out.writeBytes(facts);
        });
    return out.toByteArray();
  }

  static KeptPast read(ByteReader in) {
    var past = new KeptPast(in.readZigzag());
    for (int left = in.readCount(); left > 0; left--) {
      past.slots.put(
          new Slot(QueryName.read(in), in.readZigzag(), in.readVarint(), in.readInt()),
          in.readBytes());
    }
    return past;
  }
}
