package obligo.verdicts.pending;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.VerdictSink;

/**
 * The open entries of an {@link EpochInstances}, as bytes. Closed entries leave only their count,
 * so that the others keep their numbers. Equal sets of open instances give equal bytes.
 *
 * <pre>
 * epoch = size instances entry...
 * entry = entries-skipped [instances-skipped] index-step count (2 * rule-step + is-open)...
 * </pre>
 *
 * The step of an index is taken modulo 2^32, since it goes back where an epoch was resumed.
 */
final class CompactedEpoch {
  /** Takes an open entry. Each slot is twice its rule's number, plus one if it is open. */
  private interface Visitor {
    void accept(int entry, int firstInstance, int index, int[] slots);
  }

  private final byte[] bytes;
  private final int size;
  private final int instances;
  private int openEntries;
  private int openInstances;

  private CompactedEpoch(byte[] bytes) {
    var in = new ByteReader(bytes);
    this.bytes = bytes;
    size = (int) in.readAtMost(EpochInstances.MAX_SIZE);
    instances = (int) in.readAtMost(EpochInstances.MAX_INSTANCES);
  }

  static CompactedEpoch of(Entries entries) {
    var out = new ByteWriter();
    out.writeVarint(entries.size());
    out.writeVarint(entries.instances());
    int last = -1;
    int openEntries = 0;
    for (int entry = 0; entry < entries.size(); entry++) {
      if (entries.isOpen(entry)) {
        writeEntry(entries, last, entry, out);
        last = entry;
        openEntries++;
      }
    }
    CompactedEpoch compacted = new CompactedEpoch(out.toByteArray());
    compacted.openEntries = openEntries;
    compacted.openInstances = Bits.count(entries.open());
    return compacted;
  }

  /** Reads and checks one, under a version with this many rules. */
  static CompactedEpoch read(ByteReader in, int ruleCount) {
    CompactedEpoch compacted = new CompactedEpoch(in.readBytes());
    compacted.forEach(
        (_, _, _, slots) -> {
          int open = 0;
          for (int slot : slots) {
            open += slot & 1;
          }
          if (open == 0 || slots[slots.length - 1] / 2 >= ruleCount) {
            throw in.bad("an entry is closed, or has a rule that its version lacks");
          }
          compacted.openEntries++;
          compacted.openInstances += open;
        });
    if (compacted.openEntries == 0) {
      throw in.bad("an epoch has no open instance");
    }
    return compacted;
  }

  /** Nobody may change them. */
  byte[] bytes() {
    return bytes;
  }

  int openEntries() {
    return openEntries;
  }

  int openInstances() {
    return openInstances;
  }

  /** A closed entry comes back with no rules, and with the index of the entry before it. */
  Entries expand() {
    int[] indices = new int[size];
    int[] firstRule = new int[size + 1];
    int[] firstInstance = new int[size + 1];
    long[] open = Bits.row(instances);
    IntArrayList rules = new IntArrayList(openInstances);
    int[] next = {0};
    forEach(
        (entry, first, index, slots) -> {
          fillClosed(indices, next[0] - 1, entry);
          fillClosed(firstRule, next[0], entry + 1);
          fillClosed(firstInstance, next[0], entry);
          for (int slot = 0; slot < slots.length; slot++) {
            Bits.set(open, first + slot, slots[slot] & 1);
            rules.add(slots[slot] / 2);
          }
          indices[entry] = index;
          firstRule[entry + 1] = rules.size();
          firstInstance[entry] = first;
          firstInstance[entry + 1] = first + slots.length;
          next[0] = entry + 1;
        });
    fillClosed(indices, next[0] - 1, size);
    fillClosed(firstRule, next[0], size + 1);
    fillClosed(firstInstance, next[0], size);
    firstInstance[size] = instances;
    return new Entries(indices, rules.toIntArray(), firstRule, firstInstance, open, new long[size]);
  }

  /** Repeats the number at one place, or -1 if that is before the first, up to another. */
  private static void fillClosed(int[] column, int place, int before) {
    Arrays.fill(column, Math.min(place + 1, before), before, place < 0 ? -1 : column[place]);
  }

  private static void writeEntry(Entries entries, int last, int entry, ByteWriter out) {
    int first = entries.firstInstance()[entry];
    out.writeVarint(entry - last - 1);
    if (entry > last + 1) {
      out.writeVarint(first - entries.firstInstance()[last + 1]);
    }
    int lastIndex = last < 0 ? -1 : entries.indices()[last];
    out.writeVarint(Integer.toUnsignedLong(entries.indices()[entry] - lastIndex));
    int[] rules = entries.rules();
    out.writeVarint(entries.slots(entry));
    for (int slot = 0, at = entries.firstRule()[entry]; slot < entries.slots(entry); slot++, at++) {
      int step = rules[at] - (slot == 0 ? 0 : rules[at - 1]);
      out.writeVarint(2L * step + (Bits.get(entries.open(), first + slot) ? 1 : 0));
    }
  }

  private void forEach(Visitor visitor) {
    var in = new ByteReader(bytes);
    in.readVarint();
    in.readVarint();
    int instance = 0;
    int index = -1;
    for (int entry = 0; in.hasMore(); entry++) {
      int skipped = in.readBelow(size - entry);
      entry += skipped;
      instance += skipped == 0 ? 0 : in.readBelow(instances - instance);
      index += (int) in.readAtMost(Integer.toUnsignedLong(-1));
      if (index < VerdictSink.NONE) {
        throw in.bad("an entry has a negative index");
      }
      int[] slots = readSlots(in);
      int left = instances - instance - slots.length;
      if (left < 0 || (left > 0 && entry == size - 1)) {
        throw in.bad("an epoch has other instances than it says");
      }
      visitor.accept(entry, instance, index, slots);
      instance += slots.length;
    }
  }

  private static int[] readSlots(ByteReader in) {
    int[] slots = new int[in.readCount()];
    for (int slot = 0; slot < slots.length; slot++) {
      int before = slot == 0 ? 0 : slots[slot - 1] & ~1;
      slots[slot] = before + in.readBelow(Integer.MAX_VALUE - before);
    }
    return slots;
  }
}
