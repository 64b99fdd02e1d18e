package obligo.engine.durable.keeper;

import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.settler.ObligationTable;
import obligo.engine.durable.settler.RecentKeys;
import obligo.protocol.Lasting;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which keys the members feed to a share's keeper: all, or only those in the {@link
 * KeyCells} of its rows. Most instances are decided young, so a group often has a few stored ones
 * among millions of events. But each new cell is sent to every member, so a share with many new
 * rows is better off with all keys.
 *
 * <p>Costs are in keys: to feed one counts as much as to send one member a cell. The filter is not
 * stored. It is made from the rows when a keeper starts. After that the keys that are fed pay for
 * making it again, which sheds the cells of rows that have ended.
 */
final class ShareFilter {
  /** With more hubs, a cluster was placed for more keys than one keeper could look up. */
  private static final int FEW_HUBS = 4;

  // These three are in terms of the rows that a share may get in one period.
  private static final int ALLOWANCES_IN_A_SHARE = 128;
  private static final int SHARES_IN_THE_BALANCE = 32;
  private static final int STARTS_IN_A_SHARE = 8;

  /** So many keys pay for reading a row. */
  private static final int KEYS_A_ROW = 4;

  /** With more cells, a quarter of all keys would pass. */
  private static final int MOST_CELLS = 1 << (Lasting.Filter.CELL_BITS - 2);

  /** A reading of the saved rows. It is also given those that are saved meanwhile. */
  private static final class Rebuilding {
    final CellList cells = new CellList();
    final ObligationTable.KeyScan scan;
    long rows;

    Rebuilding(ObligationTable.KeyScan scan) {
      this.scan = scan;
    }
  }

  private final DurableContext context;
  private final ObligationTable table;
  private final IntPredicate hasAccount;
  private final FilterRollout rollout;
  private final RecentKeys recentKeys;
  private final ShareLoad load;
  private final long members;

  /** What a filter may cost before it has shown what it saves. */
  private final long allowance;

  /** The balance remembers so much, either way. */
  private final long mostBalance;

  /** A keeper that starts reads so many rows before it does without a filter. */
  private final long mostRowsAtTheStart;

  /** If not, it has its group divided where it would else ask for all keys. */
  private final boolean canTakeAllKeys;

  /** The keys that members have had, less the cells that they were, or would have been, sent. */
  private long balance;

  /** The fed keys that have yet to pay for anything. */
  private long savings;

  private @Nullable Rebuilding rebuilding;

  /** False until it has the cells of the rows that an earlier keeper stored, or needs none. */
  private boolean isReady = true;

  ShareFilter(
      DurableContext context,
      ObligationTable table,
      Lasting.Share share,
      IntPredicate hasAccount,
      FilterRollout rollout,
      RecentKeys recentKeys,
      ShareLoad load) {
    this.context = context;
    this.table = table;
    this.hasAccount = hasAccount;
    this.rollout = rollout;
    this.recentKeys = recentKeys;
    this.load = load;
    members = share.members().size();
    long ofAShare = context.durability().rowsOfAShare();
    allowance = ofAShare / ALLOWANCES_IN_A_SHARE;
    mostBalance = SHARES_IN_THE_BALANCE * ofAShare;
    mostRowsAtTheStart = ofAShare / STARTS_IN_A_SHARE;
    canTakeAllKeys =
        context.layout().partitions() <= FEW_HUBS || share.parts() == Lasting.Share.MOST_PARTS;
    balance = allowance;
    savings = -allowance;
  }

  /** It is an error to call this after a step. */
  void noteEarlierRows() {
    isReady = false;
    rebuilding = new Rebuilding(table.scanKeys(hasAccount));
  }

  boolean isOn() {
    return rollout.cells() != null;
  }

  /** Takes a batch that has just been saved. The action runs once its past may be searched. */
  void add(Obligations batch, Runnable action) {
    var cells = new CellList();
    for (int row = 0; row < batch.size(); row++) {
      cells.add(KeyCells.of(batch.keyHigh(row), context.durability()));
    }
    credit(-members * cells.size());
    CellList current = rollout.cells();
    if (current != null && canTakeAllKeys && (balance < 0 || current.size() > MOST_CELLS)) {
      askForAllKeys();
    } else if (current != null) {
      cells.sortedAfter(0).forEach(current::add);
    }
    if (!canTakeAllKeys && balance == -mostBalance) {
      load.wantAllParts();
    }
    if (rebuilding != null) {
      cells.sortedAfter(0).forEach(rebuilding.cells::add);
    }
    rollout.whenInForce(action);
  }

  void noteWithheld(long keys) {
    credit(keys);
  }

  void noteFed(long keys) {
    credit(keys);
    savings = Math.min(mostBalance, savings + keys);
  }

  private void credit(long keys) {
    balance = Math.clamp(balance + keys, -mostBalance, mostBalance);
  }

  private void askForAllKeys() {
    rollout.replace(null);
    savings = Math.min(0, savings);
    rebuilding = null;
    isReady = true;
  }

  /** Reads about so many rows, if a filter is being made, and returns how many. */
  int step(int budget, long nowMs) {
    if (rebuilding == null && savings > 0 && balance > allowance) {
      rebuilding = new Rebuilding(table.scanKeys(hasAccount));
    }
    int limit = isReady ? Math.clamp(savings / KEYS_A_ROW, 0, budget) : budget;
    int work = rebuilding == null || limit == 0 ? 0 : rebuild(rebuilding, limit);
    if (isReady) {
      rollout.step(nowMs);
    }
    return work;
  }

  private int rebuild(Rebuilding next, int limit) {
    LongConsumer adder = keyHigh -> next.cells.add(KeyCells.of(keyHigh, context.durability()));
    int rows = next.scan.advance(limit, adder);
    next.rows += rows;
    savings -= (long) KEYS_A_ROW * rows;
    if (rows < limit) {
      finish(next);
    } else if (!isReady && canTakeAllKeys && next.rows > mostRowsAtTheStart) {
      askForAllKeys();
    }
    return rows;
  }

  private void finish(Rebuilding next) {
    CellList current = rollout.cells();
    int size = next.cells.size();
    long cost = members * size;
    if (!isReady && canTakeAllKeys && cost > allowance) {
      askForAllKeys();
    } else if (!isReady || (current == null ? size < MOST_CELLS / 2 : 2 * size < current.size())) {
      recentKeys.forgetAll();
      rollout.replace(next.cells);
    }
    savings = -allowance - cost;
    rebuilding = null;
    isReady = true;
  }
}
