package obligo.node.baseline;

import com.github.luben.zstd.Zstd;
import java.util.BitSet;
import obligo.language.RuleSet;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.Schema;

/**
 * Weighs what a node would send to the best ordinary collector: for each epoch that has events, one
 * protobuf message, compressed, with its headers. For one thread.
 *
 * <pre>
 * message Epoch { int32 node = 1; int64 epoch = 2; repeated Event events = 3; }
 * message Event { int32 type = 1; the declared fields from 2; then the payload }
 * </pre>
 */
public final class Collector {
  static final int HEADER_BYTES = 136;
  private static final int ZSTD_LEVEL = 3;
  private static final int EVENTS_FIELD = 3;

  /** Writes the fields of an event that no rule sees. */
  @FunctionalInterface
  public interface Payload {
    void write(Protobuf event, int firstField);
  }

  /** With the payload, or with only what the rules can see. */
  public enum Form {
    WHOLE,
    LEAN
  }

  /** Takes each compressed message, in a buffer that is then used again. */
  @FunctionalInterface
  public interface Outlet {
    void take(Form form, byte[] bytes, int length);
  }

  private final Outlet outlet;
  private final Schema schema;
  private final BitSet mentioned;
  private final Protobuf whole = new Protobuf();
  private final Protobuf lean = new Protobuf();
  private final Protobuf current = new Protobuf();
  private byte[] compressed = new byte[0];
  private long events;

  public Collector(RuleSet rules) {
    this(rules, (_, _, _) -> {});
  }

  /** For a baseline that really forwards what is weighed. */
  public Collector(RuleSet rules, Outlet outlet) {
    this.outlet = outlet;
    schema = rules.schema();
    mentioned = Mentions.of(rules);
  }

  /** Adds an event to the epoch under way. */
  public void add(Event event, Payload payload) {
    events++;
    current.clear();
    current.integer(1, event.type());
    int number = 2;
    if (event.type() >= 0 && event.type() < schema.types().size()) {
      Event fitted = schema.type(event.type()).fit(event);
      for (Field field : schema.type(event.type()).fields()) {
        write(fitted, field, number++);
      }
      if (mentioned.get(event.type())) {
        lean.message(EVENTS_FIELD, current);
      }
    }
    payload.write(current, number);
    whole.message(EVENTS_FIELD, current);
  }

  /** Ends the epoch under way. */
  public Baseline send(int node, long epoch) {
    Baseline sent =
        new Baseline(events, send(Form.WHOLE, node, epoch), send(Form.LEAN, node, epoch));
    events = 0;
    return sent;
  }

  private void write(Event event, Field field, int number) {
    int slot = field.slot();
    switch (field.type()) {
      case INT, BOOL, NODE -> current.integer(number, event.words()[slot]);
      case TEXT -> current.text(number, event.texts()[slot]);
      case UUID -> current.sixteenBytes(number, event.words()[slot], event.words()[slot + 1]);
    }
  }

  private long send(Form form, int node, long epoch) {
    Protobuf message = form == Form.WHOLE ? whole : lean;
    if (message.length() == 0) {
      return 0;
    }
    message.integer(1, node);
    message.integer(2, epoch);
    int room = (int) Zstd.compressBound(message.length());
    if (compressed.length < room) {
      compressed = new byte[2 * room];
    }
    long size =
        Zstd.compressByteArray(
            compressed, 0, room, message.array(), 0, message.length(), ZSTD_LEVEL);
    message.clear();
    outlet.take(form, compressed, (int) size);
    return size + HEADER_BYTES;
  }
}
