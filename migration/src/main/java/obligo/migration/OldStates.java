package obligo.migration;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.language.State;
import obligo.model.BadInput;
import obligo.protocol.Matches;

/**
 * The states in a node's checkpoint of the old core. A key that it does not list has the default
 * value: off, or from a gap until a restate unknown.
 *
 * <pre>
 * part = next ended secret flags epochs readable first (keys of each state)... [older part]
 * epochs = gaps restates [gaps that keep states]
 * keys = (true high low count (epoch * 4 + value)...)... false
 * </pre>
 */
public final class OldStates {
  private static final int HAS_PAST = 2;
  private static final int HAS_GAPS_THAT_KEEP_STATES = 4;
  private static final int VALUE_BITS = 2;
  private static final int VALUE_MASK = 3;

  /** Besides this, a key can be off or on, which are numbered as they still are. */
  private static final int DEFAULT = 2;

  private record Key(long high, long low, long[] changes) {}

  private final long next;
  private final long secret;
  private final long first;
  private final NavigableMap<Long, Integer> defaults = new TreeMap<>();
  private final List<List<Key>> keysByState = new ArrayList<>();

  private OldStates(ByteReader in, int states) {
    next = in.readAtMost(FOREVER);
    var _ = in.readVarint();
    secret = in.readLong();
    int flags = in.readBelow(2 * HAS_GAPS_THAT_KEEP_STATES);
    boolean hasPast = (flags & HAS_PAST) != 0;
    defaults.put(-1L, hasPast ? Matches.UNKNOWN : Matches.OFF);
    readStarts(in, epoch -> defaults.put(epoch, Matches.UNKNOWN));
    readStarts(in, epoch -> defaults.put(epoch, Matches.OFF));
    if ((flags & HAS_GAPS_THAT_KEEP_STATES) != 0) {
      readStarts(in, _ -> {});
    }
    var _ = in.readVarint();
    first = in.readAtMost(next);
    while (keysByState.size() < states) {
      keysByState.add(readKeys(in));
    }
  }

  /**
   * Reads on to the end of the states, and returns their oldest part. The journal has kept every
   * epoch after that, so the newer part can be made again.
   */
  static OldStates read(ByteReader in, int states) {
    var part = new OldStates(in, states);
    return in.readBool() ? read(in, states) : part;
  }

  /**
   * A node's checkpoint as the new core writes it. One that is so already is returned as it is.
   *
   * @param declared the states of the first version of the rules, which are all that it can have
   * @param firstEpoch the oldest one that the journal has
   */
  public static byte[] translate(
      byte[] checkpoint, List<State> declared, long secret, long firstEpoch) {
    if (!Format.CHECKPOINT.isFormatOf(checkpoint)) {
      return checkpoint;
    }
    OldStates old = read(Format.CHECKPOINT.open(checkpoint), declared.size());
    if (old.secret != secret) {
      throw new BadInput("The journal's checkpoint was written under another digest_secret");
    } else if (old.next < firstEpoch && !declared.isEmpty()) {
      throw new BadInput(
          "The journal's checkpoint has the states before epoch %d, but the journal begins at %d"
              .formatted(old.next, firstEpoch));
    }
    var out = new ByteWriter();
    Format.NODE_CHECKPOINT.writeHeader(out);
    out.writeVarint(declared.size());
    for (int state = 0; state < declared.size(); state++) {
      out.writeText(declared.get(state).name());
      old.writeHistory(old.keysByState.get(state), out);
    }
    return out.toByteArray();
  }

  private static void readStarts(ByteReader in, LongConsumer ofEachRun) {
    for (int runs = in.readCount(); runs > 0; runs--) {
      ofEachRun.accept(in.readVarint());
      var _ = in.readVarint();
    }
  }

  private static List<Key> readKeys(ByteReader in) {
    List<Key> keys = new ArrayList<>();
    while (in.readBool()) {
      var key = new Key(in.readLong(), in.readZigzag(), new long[in.readCount()]);
      for (int i = 0; i < key.changes.length; i++) {
        key.changes[i] = in.readVarint();
      }
      keys.add(key);
    }
    return keys;
  }

  private void writeHistory(List<Key> keys, ByteWriter out) {
    out.writeVarint(first);
    out.writeVarint(next - first);
    writeTimeline(defaults, out);
    out.writeVarint(keys.size());
    for (Key key : keys) {
      out.writeLong(key.high);
      out.writeZigzag(key.low);
      writeTimeline(valuesOf(key), out);
    }
  }

  /** A key that was set again in the epoch of a restate has no change there, but now needs one. */
  private NavigableMap<Long, Integer> valuesOf(Key key) {
    NavigableMap<Long, Integer> values = new TreeMap<>();
    values.put(-1L, DEFAULT);
    for (long change : key.changes) {
      values.put(change >> VALUE_BITS, (int) change & VALUE_MASK);
    }
    for (long reset : defaults.keySet()) {
      values.put(reset, values.floorEntry(reset).getValue());
    }
    values.replaceAll(
        (epoch, value) -> value == DEFAULT ? defaults.floorEntry(epoch).getValue() : value);
    return values;
  }

  /**
   * A history starts with the values before its first epoch, which were not kept. Those of the
   * first epoch stand in for them: they are never read, and to take that epoch again changes none.
   */
  private void writeTimeline(NavigableMap<Long, Integer> values, ByteWriter out) {
    long base = first == 0 ? -1 : Math.min(first, next - 1);
    NavigableMap<Long, Integer> entries = new TreeMap<>(values.subMap(base, false, next, false));
    entries.put(first - 1, values.floorEntry(base).getValue());
    out.writeVarint(entries.size());
    long last = -1;
    for (var entry : entries.entrySet()) {
      out.writeVarint(entry.getKey() - last);
      out.writeVarint(entry.getValue());
      last = entry.getKey();
    }
  }
}
