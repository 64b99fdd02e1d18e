package obligo.engine.durable.keeper;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import obligo.engine.durable.rows.Durability;
import obligo.protocol.Lasting;
import obligo.protocol.Lasting.Share;

/**
 * Finds out into how many parts a group's keys should be divided, from the load of one share. Rates
 * go by the epochs of instances and events, so a backlog does not pass for a lasting load.
 */
public final class ShareLoad {
  /** To store a row costs about as much as to look up so many keys. */
  private static final int KEYS_A_ROW = 4;

  /** A share may hold so many times the rows that it may get in one period. */
  private static final int PERIODS_HELD = 64;

  private final int parts;
  private final long periodEpochs;
  private final long mostRows;
  private final Rate rows;
  private final Rate keys;
  private final Int2LongMap openByAccount = new Int2LongOpenHashMap();
  private long open;
  private int wanted;

  ShareLoad(Share share, Durability durability) {
    parts = share.parts();
    wanted = parts;
    periodEpochs = durability.ageEpochs();
    mostRows = durability.rowsOfAShare();
    rows = new Rate(mostRows);
    keys = new Rate(KEYS_A_ROW * mostRows);
  }

  int wantedParts() {
    return wanted;
  }

  void count(Lasting.Keep batch) {
    batch.tags().forEach(tag -> rows.count(tag.instance().epoch()));
  }

  /** Rows are included in order, so those of a key with a long past hold up all of their share. */
  public void noteBusyKey() {
    wantAllParts();
  }

  void wantAllParts() {
    want(Share.MOST_PARTS);
  }

  void countKey(long epoch) {
    keys.count(epoch);
  }

  /** Notes how many stored instances an owner has. Each is taken to ask about this group. */
  public void noteOpen(int account, long instances) {
    open += instances - openByAccount.put(account, instances);
    if (open / parts > PERIODS_HELD * mostRows) {
      want(2);
    }
  }

  private void want(long times) {
    wanted = (int) Math.clamp(parts * Long.highestOneBit(2 * times - 1), wanted, Share.MOST_PARTS);
  }

  private final class Rate {
    private final long most;
    private long period;
    private long count;

    Rate(long most) {
      this.most = most;
    }

    void count(long epoch) {
      if (epoch / periodEpochs > period) {
        period = epoch / periodEpochs;
        count = 0;
      }
      if (epoch / periodEpochs == period && count++ == most) {
        want(Math.max(2, Math.ceilDiv(periodEpochs, 1 + epoch % periodEpochs)));
      }
    }
  }
}
