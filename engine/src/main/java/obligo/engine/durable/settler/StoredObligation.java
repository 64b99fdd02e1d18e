package obligo.engine.durable.settler;

import obligo.engine.durable.rows.InstanceKeys;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.planner.QueryName;
import obligo.planner.Values;
import obligo.protocol.Lasting.Tag;
import obligo.state.Keys;
import obligo.state.Row;

/**
 * A row of {@link obligo.state.Table#OBLIGATIONS}, or of its twin for states.
 *
 * <pre>
 * key   = digest (12 bytes) owner instance slot
 * value = generation question from length [arguments [name]]     from counts from the instance's epoch
 * </pre>
 *
 * <p>{@link LargeArguments} are empty here, and have a name.
 */
@SuppressWarnings("ArrayRecordComponent") // Obligations are never compared.
public record StoredObligation(
    int owner,
    Tag tag,
    int generation,
    int question,
    long from,
    long to,
    Values arguments,
    byte[] nameOfArguments) {
  static final byte[] NO_NAME = {};

  boolean sharesArguments() {
    return nameOfArguments.length > 0;
  }

  /** What the keys begin with of all obligations that ask an index, or a state, about one key. */
  static byte[] prefix(QueryName asked, long keyHigh, long keyLow) {
    return Keys.ofDigest(digest(asked, keyHigh), (int) (keyLow ^ asked.low()));
  }

  /** The first 64 bits of that. */
  static long digest(QueryName asked, long keyHigh) {
    return keyHigh ^ asked.high();
  }

  static byte[] key(byte[] prefix, int owner, Tag tag) {
    var out = new ByteWriter(3 * prefix.length);
    out.writeRaw(prefix, 0, prefix.length);
    Keys.writeNumber(out, owner);
    InstanceKeys.write(out, tag.instance());
    Keys.writeNumber(out, tag.slot());
    return out.toByteArray();
  }

  byte[] value() {
    var out = new ByteWriter(2 * Long.BYTES);
    out.writeVarint(generation);
    out.writeVarint(question);
    out.writeZigzag(from - tag.instance().epoch());
    out.writeVarint(to == Epochs.FOREVER ? 0 : to - from + 1);
    if (!arguments.equals(Values.NONE) || sharesArguments()) {
      arguments.write(out);
      out.writeRaw(nameOfArguments, 0, nameOfArguments.length);
    }
    return out.toByteArray();
  }

  static StoredObligation of(Row row) {
    var key = new ByteReader(row.key());
    key.skip(Keys.DIGEST_BYTES);
    int owner = (int) Keys.readNumber(key);
    var tag = new Tag(InstanceKeys.read(key), (int) Keys.readNumber(key));
    var in = new ByteReader(row.value());
    int generation = in.readInt();
    int question = in.readInt();
    long from = tag.instance().epoch() + in.readZigzag();
    long length = in.readVarint();
    long to = length == 0 ? Epochs.FOREVER : from + length - 1;
    Values arguments = in.hasMore() ? Values.read(in) : Values.NONE;
    byte[] name = in.hasMore() ? in.readRaw(in.remaining()) : NO_NAME;
    return new StoredObligation(owner, tag, generation, question, from, to, arguments, name);
  }
}
