package obligo.engine.durable.rows;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.protocol.InstanceId;
import obligo.state.Keys;

/** An instance's id as bytes that sort as it does: its epoch, entry and rule. */
public final class InstanceKeys {
  private InstanceKeys() {}

  public static byte[] of(InstanceId id) {
    var out = new ByteWriter(2 * Long.BYTES);
    write(out, id);
    return out.toByteArray();
  }

  public static void write(ByteWriter out, InstanceId id) {
    Keys.writeNumber(out, id.epoch());
    Keys.writeNumber(out, id.entry());
    Keys.writeNumber(out, id.rule());
  }

  public static InstanceId read(ByteReader in) {
    return new InstanceId(
        Keys.readNumber(in), (int) Keys.readNumber(in), (int) Keys.readNumber(in));
  }
}
