package obligo.testbed.workload;

import java.util.HexFormat;
import java.util.List;
import obligo.formats.EventJson;
import obligo.model.Batch;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.Collector;
import obligo.node.baseline.Protobuf;
import tools.jackson.core.JsonGenerator;

/** One node's events of one epoch, with their payload. */
public final class Sheet {
  /** When epoch 0 begins, in Unix time: the first of January 2027. */
  private static final long START_MICROS = 1_798_761_600_000_000L;

  private final int node;
  private final long epoch;
  private final List<Entry> entries;

  Sheet(int node, long epoch, List<Entry> entries) {
    this.node = node;
    this.epoch = epoch;
    this.entries = entries;
  }

  public long epoch() {
    return epoch;
  }

  /** The declared fields, sealed. */
  public Batch batch() {
    return Batch.sealed(epoch, entries.stream().map(Entry::event).toList());
  }

  /** What central forwarding would send for it. */
  public Baseline weigh(Collector collector) {
    for (Entry entry : entries) {
      collector.add(entry.event(), (event, firstField) -> writePayload(entry, event, firstField));
    }
    return collector.send(node, epoch);
  }

  List<Entry> entries() {
    return entries;
  }

  /** Writes it as a line of a trace. */
  void write(String nodeName, EventJson format, JsonGenerator out) {
    out.writeStartObject().writeStringProperty("node", nodeName);
    out.writeNumberProperty("epoch", epoch).writeArrayPropertyStart("events");
    for (Entry entry : entries) {
      out.writeStartObject();
      format.writeMembers(entry.event(), out);
      Entry.Payload payload = entry.payload();
      if (payload != null) {
        HexFormat hex = HexFormat.of();
        out.writeNumberProperty("time", time(entry));
        out.writeStringProperty(
            "trace", hex.toHexDigits(payload.traceHigh()) + hex.toHexDigits(payload.traceLow()));
        out.writeNumberProperty("reference", payload.reference());
      }
      out.writeEndObject();
    }
    out.writeEndArray().writeEndObject();
  }

  private static void writePayload(Entry entry, Protobuf event, int firstField) {
    Entry.Payload payload = entry.payload();
    if (payload != null) {
      event.integer(firstField, time(entry));
      event.sixteenBytes(firstField + 1, payload.traceHigh(), payload.traceLow());
      event.integer(firstField + 2, payload.reference());
    }
  }

  private static long time(Entry entry) {
    return START_MICROS + entry.epoch() * Sizing.EPOCH_MICROS + entry.micros();
  }
}
