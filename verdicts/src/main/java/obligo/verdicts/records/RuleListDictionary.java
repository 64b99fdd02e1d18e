package obligo.verdicts.records;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Prefetch;
import obligo.verdicts.coding.Coder;
import obligo.verdicts.coding.SymbolModel;
import obligo.verdicts.pending.EpochInstances;

/**
 * The lists of rules that one owner's events have triggered most often, numbered alike at both ends
 * of its records. A list that is in here travels as one symbol, whose cost follows from how often
 * the list has come. When the dictionary is full it grows, or else evicts its rarest lists.
 */
final class RuleListDictionary {
  static final int ABSENT = -1;

  private static final int FIRST_CAPACITY = 16;
  private static final int MAX_LISTS = 1 << 12;

  private static final int NUMBER_MASK = 2 * MAX_LISTS - 1;

  /** The bound on the length of all lists together, and so on the memory. */
  private static final int MAX_RULES = 1 << 16;

  /** A longer list is never added. Its predicate classes cost little beside so many instances. */
  private static final int MAX_LENGTH = MAX_RULES / 256;

  /** The rules of each list in turn. */
  private IntArrayList rules = new IntArrayList();

  /** Where each list begins, and then where the last ends. */
  private IntArrayList starts = IntArrayList.of(0);

  /** It has a symbol for each list that there is room for. */
  private SymbolModel frequencies = new SymbolModel(FIRST_CAPACITY);

  /**
   * An open hash table, which only a writer ever fills. A slot has a list's number plus one, and
   * above that the rest of its hash, so that a search seldom reads a list that it does not want.
   */
  private int[] table = {};

  private int listsInTable;

  /** The number of the list that lies between these places, or {@link #ABSENT}. */
  int find(int[] list, int from, int to) {
    updateTable();
    int hash = hash(list, from, to);
    int mask = table.length - 1;
    for (int slot = hash & mask; table[slot] != 0; slot = (slot + 1) & mask) {
      int number = (table[slot] & NUMBER_MASK) - 1;
      if (((table[slot] ^ hash) & ~NUMBER_MASK) == 0 && isList(number, list, from, to)) {
        return number;
      }
    }
    return ABSENT;
  }

  /** Writes or reads the number of a list. */
  int code(Coder coder, int number) {
    return coder.symbol(frequencies, size() - 1, number);
  }

  void addEntry(EpochInstances.Builder epochInstances, int index, int number) {
    epochInstances.add(index, rules.elements(), starts.getInt(number), starts.getInt(number + 1));
  }

  /** Takes a list that was absent. The others may get new numbers. */
  void add(int[] list, int from, int to) {
    if (to - from > MAX_LENGTH) {
      return;
    }
    if (size() == frequencies.symbols() || rules.size() + to - from > MAX_RULES) {
      makeRoom();
    }
    frequencies.learn(size());
    append(list, from, to);
  }

  /** Loads it into the processor's cache, if so many entries make that worthwhile. */
  void prefetch(int entries) {
    frequencies.prefetch(entries / 4);
    Prefetch.table(table, entries / 4);
    Prefetch.table(starts.elements(), entries / 4);
    Prefetch.table(rules.elements(), entries / 4);
  }

  void save(ByteWriter out) {
    out.writeVarint(frequencies.symbols() - FIRST_CAPACITY);
    frequencies.save(out);
    out.writeVarint(size());
    for (int number = 0; number < size(); number++) {
      out.writeVarint(starts.getInt(number + 1) - starts.getInt(number) - 1);
      rules.subList(starts.getInt(number), starts.getInt(number + 1)).forEach(out::writeVarint);
    }
  }

  /** Reads a snapshot into an empty dictionary, for a version with this many rules. */
  void load(ByteReader in, int ruleCount) {
    frequencies = new SymbolModel(FIRST_CAPACITY + (int) in.readAtMost(MAX_LISTS - FIRST_CAPACITY));
    frequencies.load(in);
    for (long lists = in.readAtMost(frequencies.symbols()); lists > 0; lists--) {
      for (int left = 1 + in.readBelow(MAX_LENGTH); left > 0; left--) {
        rules.add(in.readBelow(ruleCount));
      }
      starts.add(rules.size());
    }
  }

  private int size() {
    return starts.size() - 1;
  }

  private void append(int[] list, int from, int to) {
    rules.addElements(rules.size(), list, from, to - from);
    starts.add(rules.size());
  }

  /** Keeps the commonest lists, and among equals the newest, in three quarters of the bounds. */
  private void makeRoom() {
    long[] ranking = new long[size()];
    Arrays.setAll(ranking, number -> (long) frequencies.count(number) << Integer.SIZE | number);
    Arrays.sort(ranking);
    IntArrayList oldRules = rules;
    IntArrayList oldStarts = starts;
    int[] counts = new int[Math.min(MAX_LISTS, Math.max(FIRST_CAPACITY, 2 * size()))];
    rules = new IntArrayList(oldRules.size());
    starts = IntArrayList.of(0);
    for (int rank = ranking.length - 1;
        rank >= 0 && size() < MAX_LISTS / 4 * 3 && rules.size() < MAX_RULES / 4 * 3;
        rank--) {
      int number = (int) ranking[rank];
      counts[size()] = frequencies.count(number);
      append(oldRules.elements(), oldStarts.getInt(number), oldStarts.getInt(number + 1));
    }
    frequencies = new SymbolModel(counts);
    table = new int[0];
  }

  private void updateTable() {
    if (table.length == 0) {
      table = new int[HashCommon.arraySize(frequencies.symbols(), 0.5f)];
      listsInTable = 0;
    }
    for (; listsInTable < size(); listsInTable++) {
      int hash =
          hash(rules.elements(), starts.getInt(listsInTable), starts.getInt(listsInTable + 1));
      int slot = hash & (table.length - 1);
      while (table[slot] != 0) {
        slot = (slot + 1) & (table.length - 1);
      }
      table[slot] = (hash & ~NUMBER_MASK) | (listsInTable + 1);
    }
  }

  private boolean isList(int number, int[] list, int from, int to) {
    int start = starts.getInt(number);
    if (starts.getInt(number + 1) - start != to - from) {
      return false;
    }
    int[] all = rules.elements();
    int difference = 0;
    for (int at = from; at < to; at++) {
      difference |= list[at] ^ all[start + at - from];
    }
    return difference == 0;
  }

  private static int hash(int[] list, int from, int to) {
    int hash = 0;
    for (int at = from; at < to; at++) {
      hash = Integer.rotateLeft(hash, 13) + list[at] + 1;
    }
    return HashCommon.murmurHash3(hash);
  }
}
