package obligo.engine.hub;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import obligo.model.Epochs;
import obligo.planner.Need;
import obligo.protocol.Answers;
import obligo.protocol.Obligations;

/**
 * What a {@link Forwarding} asks one node. Equal obligations become one row, which has a chain of
 * <b>uses</b>: each names a reader, and a row of that reader's own batch.
 */
final class MergedBatch {
  static final int NONE = -1;

  private static final int USE_WIDTH = 3;

  private final int node;
  private final Obligations merged;
  private final IntArrayList firstUse = new IntArrayList();
  private final IntArrayList uses = new IntArrayList();

  /** An open hash table of the rows, each plus one. */
  private int[] table = new int[8];

  private long firstEpoch = Epochs.FOREVER;
  private long lastEpoch = -1;

  /** The rows that needed any one match, and have it. */
  private final BitSet satisfied = new BitSet(0);

  MergedBatch(int node) {
    this.node = node;
    merged = new Obligations(new int[] {node});
  }

  int node() {
    return node;
  }

  long firstEpoch() {
    return firstEpoch;
  }

  long lastEpoch() {
    return lastEpoch;
  }

  void add(Obligations rows, int row, int reader) {
    if (rows.isPatient()) {
      merged.setPatient();
    }
    if (rows.isDeclinable()) {
      merged.setDeclinable();
    }
    if (rows.isUrgent()) {
      merged.setUrgent();
    }
    int question = merged.number(rows.questions().get(rows.question(row)));
    int at = find(question, rows, row);
    int shared = table[at] - 1;
    if (shared < 0) {
      shared = copy(question, rows, row);
      table[at] = shared + 1;
      if (2 * merged.size() > table.length) {
        grow();
      }
    }
    int earlier = firstUse.set(shared, uses.size());
    uses.add(reader);
    uses.add(row);
    uses.add(earlier);
  }

  /**
   * The batch to ask. It is paced, since an owner's batch is covered only as far as all the nodes
   * are that it asks about, whichever of its rows is due.
   */
  Obligations finish() {
    table = new int[0];
    merged.setPaced();
    return merged;
  }

  /** Whether the batch has ended by its matches, which says nothing of how far the node is. */
  boolean isSatisfiedBy(Answers answers) {
    for (int match = 0; match < answers.matches().size(); match++) {
      int row = answers.matches().obligation(match);
      satisfied.set(row, merged.need(row) == Need.ANY || answers.matches().isDeclined(match));
    }
    return answers.isLast() && satisfied.cardinality() == merged.size();
  }

  int firstUse(int row) {
    return firstUse.getInt(row);
  }

  int readerOf(int use) {
    return uses.getInt(use);
  }

  int rowOf(int use) {
    return uses.getInt(use + 1);
  }

  int nextUse(int use) {
    return uses.getInt(use + USE_WIDTH - 1);
  }

  private int copy(int question, Obligations rows, int row) {
    int added =
        merged.add(
            question,
            rows.keyHigh(row),
            rows.keyLow(row),
            rows.arguments(row),
            rows.from(row),
            rows.to(row));
    firstUse.add(NONE);
    firstEpoch = Math.min(firstEpoch, rows.from(row));
    lastEpoch = Math.max(lastEpoch, rows.to(row));
    return added;
  }

  private int find(int question, Obligations rows, int row) {
    int mask = table.length - 1;
    long hash = rows.keyHigh(row) + 31 * (rows.from(row) + 31 * (rows.to(row) + 31L * question));
    for (int at = (int) HashCommon.mix(hash + rows.arguments(row).hashCode()) & mask;
        ;
        at = (at + 1) & mask) {
      int known = table[at] - 1;
      if (known < 0
          || (merged.keyHigh(known) == rows.keyHigh(row)
              && merged.keyLow(known) == rows.keyLow(row)
              && merged.question(known) == question
              && merged.from(known) == rows.from(row)
              && merged.to(known) == rows.to(row)
              && merged.arguments(known).equals(rows.arguments(row)))) {
        return at;
      }
    }
  }

  private void grow() {
    table = new int[4 * table.length];
    for (int row = 0; row < merged.size(); row++) {
      table[find(merged.question(row), merged, row)] = row + 1;
    }
  }
}
