package obligo.verdicts.pending;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * One owner's instances of one epoch, which is called a <b>pending epoch</b> while any is open. An
 * <b>entry</b> is a triggering event with at least one rule, and a <b>slot</b> is a place among
 * those rules. At a hub there is one entry, with no index.
 *
 * <p>Entries are in the order of their events. If a postponed epoch is resumed while it is pending,
 * that order begins again, so one event may have two entries, with no rule in common.
 *
 * <p>One that stays open for long, as when a node is away, is kept as a {@link CompactedEpoch}
 * until it is next used. Otherwise one open entry would hold the memory of all the closed ones.
 */
public final class EpochInstances {
  public static final int MAX_ENTRIES = 1 << 24;

  /** With those that are added when it is resumed. */
  public static final int MAX_SIZE = 2 * MAX_ENTRIES;

  static final int MAX_INSTANCES = 1 << 30;

  /** By this age, most epochs have no open instance left. */
  private static final int COMPACT_AFTER_EPOCHS = 64;

  private static final long NOT_SET = -1;

  private final long key;
  private final long epoch;
  private @Nullable Entries entries;
  private @Nullable CompactedEpoch compacted;
  private int openEntries;

  /** Doubles whenever it is expanded, so that one in use is not compacted over and over. */
  private long compactAfterEpochs = COMPACT_AFTER_EPOCHS;

  private long compactAt = NOT_SET;

  /** That of its pending set, while it is in one. */
  private @Nullable PendingWeight weight;

  /** On the owner's side, what was decided since the last record. */
  @Nullable Decisions unreported;

  private EpochInstances(long key, long epoch, int[] indices, int[] rules, int[] firstInstance) {
    long[] open = Bits.ones(firstInstance[indices.length]);
    this.key = key;
    this.epoch = epoch;
    entries =
        new Entries(indices, rules, firstInstance, firstInstance, open, new long[indices.length]);
    openEntries = indices.length;
  }

  /** The instances of an epoch so far, with those of its next slice. Neither is changed. */
  EpochInstances(EpochInstances earlier, EpochInstances slice) {
    key = earlier.key;
    epoch = earlier.epoch;
    join(earlier, slice);
  }

  EpochInstances(long key, long epoch, CompactedEpoch compacted) {
    this.key = key;
    this.epoch = epoch;
    this.compacted = compacted;
    openEntries = compacted.openEntries();
  }

  public long epoch() {
    return epoch;
  }

  /** The number of entries, open or not. */
  public int size() {
    return entries().size();
  }

  /** The index of an open entry's event in its epoch. That of a closed one means nothing. */
  public int index(int entry) {
    return entries().indices()[entry];
  }

  /** How many rules an open entry has. */
  public int slots(int entry) {
    return entries().slots(entry);
  }

  /** An open entry's rules ascend, by their numbers in the version in force at the epoch. */
  public int rule(int entry, int slot) {
    Entries all = entries();
    return all.rules()[all.firstRule()[entry] + Objects.checkIndex(slot, all.slots(entry))];
  }

  /** Negative if there is no such entry, or if it is open and lacks this rule. */
  public int slotOf(int entry, int rule) {
    Entries all = entries();
    if (entry >= all.size()) {
      return -1;
    }
    int first = all.firstRule()[entry];
    return Arrays.binarySearch(all.rules(), first, first + all.slots(entry), rule) - first;
  }

  /** A copy of an open entry's rules. */
  public int[] rules(int entry) {
    Entries all = entries();
    return Arrays.copyOfRange(all.rules(), all.firstRule()[entry], all.firstRule()[entry + 1]);
  }

  public boolean isOpen(int entry, int slot) {
    return Bits.get(open(), instance(entry, slot));
  }

  /** A bit for each of an entry's slots, up to 64 from {@code from} on, set if it is open. */
  public long openSlots(int entry, int from) {
    return Bits.read(open(), firstInstance(entry) + from, firstInstance(entry + 1));
  }

  /** Reads what a verdict of this entry will: see {@link obligo.model.Prefetch}. */
  public long prefetch(int entry) {
    if (entries == null) {
      return 0;
    }
    int word = entries.firstInstance()[entry] >>> 6;
    int rule = entries.firstRule()[entry];
    return entries.open()[word]
        + (rule < entries.rules().length ? entries.rules()[rule] : 0)
        + (unreported == null ? 0 : unreported.decided[word]);
  }

  public boolean isOpen(int entry) {
    return entries().isOpen(entry);
  }

  public boolean isOpen() {
    return openEntries > 0;
  }

  /**
   * The epoch. The instances of a version's rules of {@code on start} are kept apart from the
   * others of their epoch, and have minus the version's number as their key.
   */
  public long key() {
    return key;
  }

  public int instances() {
    return entries().instances();
  }

  /** The same entries, after so many that are closed. It is not changed. */
  EpochInstances behind(int closed) {
    if (closed == 0) {
      return this;
    }
    var none = new EpochInstances(key, epoch, new int[closed], new int[0], new int[closed + 1]);
    none.openEntries = 0;
    return new EpochInstances(none, this);
  }

  /** Adds the entries of its epoch's next slice. It must be in no pending set meanwhile. */
  void append(EpochInstances slice) {
    join(this, slice);
  }

  private void join(EpochInstances earlier, EpochInstances slice) {
    if (slice.size() > MAX_SIZE - earlier.size()
        || slice.instances() > MAX_INSTANCES - earlier.openInstances()) {
      throw new BadInput("One epoch of a node has too many entries or open instances");
    }
    entries = earlier.entries().followedBy(slice.entries());
    openEntries = earlier.openEntries + slice.openEntries;
  }

  int firstInstance(int entry) {
    return entries().firstInstance()[entry];
  }

  int instance(int entry, int slot) {
    int first = firstInstance(entry);
    return first + Objects.checkIndex(slot, firstInstance(entry + 1) - first);
  }

  /** A bit for each instance. */
  long[] open() {
    return entries().open();
  }

  /**
   * Drops the summaries that the decision codec keeps for each entry. It can always recompute them.
   */
  void forgetSummaries() {
    if (entries != null) {
      Arrays.fill(entries.summaries(), 0);
    }
  }

  public int openEntries() {
    return openEntries;
  }

  int openInstances() {
    return compacted != null ? compacted.openInstances() : Bits.count(open());
  }

  /** How many instances are open in the entries before this one. */
  public int openInstancesBefore(int entry) {
    int end = firstInstance(Math.min(entry, size()));
    int count = 0;
    for (int from = 0; from < end; from += Long.SIZE) {
      count += Long.bitCount(Bits.read(open(), from, end));
    }
    return count;
  }

  boolean isCompacted() {
    return compacted != null;
  }

  CompactedEpoch asCompacted() {
    return compacted != null ? compacted : CompactedEpoch.of(entries());
  }

  /**
   * Compacts it if it is old enough by this epoch, unless the next record needs its closed entries.
   */
  void compactIfDue(long epoch) {
    if (compactAt == NOT_SET) {
      compactAt = epoch + compactAfterEpochs;
    } else if (epoch >= compactAt) {
      compact();
    }
  }

  void compact() {
    if (entries != null && unreported == null) {
      weigh(-1);
      compacted = asCompacted();
      entries = null;
      weigh(1);
    }
  }

  /** Moves its weight from one pending set's total to another's. Either may be none. */
  void countIn(@Nullable PendingWeight total) {
    weigh(-1);
    weight = total;
    weigh(1);
  }

  private void weigh(int sign) {
    if (weight != null && entries != null) {
      weight.count(entries, sign);
    } else if (weight != null) {
      weight.count(Objects.requireNonNull(compacted), sign);
    }
  }

  /**
   * The rules of an event's open instances. Unlike the other readers, it expands nothing for good.
   */
  void forEachOpenRule(int index, IntConsumer action) {
    var copy = entries != null ? this : new EpochInstances(key, epoch, asCompacted());
    for (int entry = 0; entry < copy.size(); entry++) {
      if (copy.index(entry) == index && copy.isOpen(entry)) {
        for (int slot = 0; slot < copy.slots(entry); slot++) {
          if (copy.isOpen(entry, slot)) {
            action.accept(copy.rule(entry, slot));
          }
        }
      }
    }
  }

  public Entries entries() {
    return entries != null ? entries : expand();
  }

  private Entries expand() {
    Entries expanded = Objects.requireNonNull(compacted).expand();
    weigh(-1);
    entries = expanded;
    compacted = null;
    weigh(1);
    compactAt = NOT_SET;
    compactAfterEpochs = Math.min(2 * compactAfterEpochs, Integer.MAX_VALUE);
    return expanded;
  }

  /** Clears an open instance's bit, and says whether it was the last of its entry. */
  boolean close(int entry, int instance) {
    long[] open = open();
    Bits.flip(open, instance);
    // Slots are mostly decided in order, so the next one is nearly always still open.
    boolean nextIsOpen = instance + 1 < firstInstance(entry + 1) && Bits.get(open, instance + 1);
    return !nextIsOpen && retireIfClosed(entry);
  }

  /** Counts an entry as closed if its last bit has just been cleared, and says whether it was. */
  boolean retireIfClosed(int entry) {
    if (isOpen(entry)) {
      return false;
    }
    openEntries--;
    return true;
  }

  /** Collects the entries of an epoch, by ascending index. */
  public static final class Builder {
    /** Room for more rules than this is given back after use. */
    private static final int KEPT_ROOM = 1 << 14;

    private final IntArrayList indices = new IntArrayList();
    private final IntArrayList firstRule = IntArrayList.of(0);
    private final IntArrayList rules = new IntArrayList();

    /** Adds an entry, whose rules lie between two places of the array. */
    public Builder add(int index, int[] triggered, int from, int to) {
      if (to - from > MAX_INSTANCES - rules.size()) {
        throw new BadInput("One epoch of a node starts over " + MAX_INSTANCES + " instances");
      }
      indices.add(index);
      rules.addElements(rules.size(), triggered, from, to - from);
      firstRule.add(rules.size());
      return this;
    }

    public boolean isEmpty() {
      return rules.isEmpty();
    }

    int instances() {
      return rules.size();
    }

    /** Leaves it empty, to be used again. */
    public EpochInstances build(long key, long epoch) {
      EpochInstances epochInstances =
          new EpochInstances(
              key, epoch, indices.toIntArray(), rules.toIntArray(), firstRule.toIntArray());
      for (IntArrayList column : List.of(indices, firstRule, rules)) {
        column.clear();
        column.trim(KEPT_ROOM);
      }
      firstRule.add(0);
      return epochInstances;
    }
  }
}
