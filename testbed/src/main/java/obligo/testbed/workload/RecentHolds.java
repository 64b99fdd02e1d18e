package obligo.testbed.workload;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** When each account placed holds at one node, as far back as any rule looks. */
final class RecentHolds {
  static final int EPOCHS = 50;

  private final Long2ObjectMap<LongList> epochsOfAccount = new Long2ObjectOpenHashMap<>();
  private final Queue<LongList> accountsOfEpoch = new ArrayDeque<>();

  /** Takes the next epoch's events. */
  void advance(long epoch, List<Entry> entries) {
    if (accountsOfEpoch.size() == EPOCHS) {
      accountsOfEpoch.remove().forEach(this::forgetOldest);
    }
    LongList accounts = new LongArrayList();
    for (Entry entry : entries) {
      if (entry.event().type() == Events.HOLD) {
        long account = Events.account(entry.event());
        accounts.add(account);
        epochsOfAccount.computeIfAbsent(account, _ -> new LongArrayList(1)).add(epoch);
      }
    }
    accountsOfEpoch.add(accounts);
  }

  int count(long account, long since) {
    LongList epochs = epochsOfAccount.getOrDefault(account, LongList.of());
    int count = 0;
    for (int place = 0; place < epochs.size(); place++) {
      count += epochs.getLong(place) >= since ? 1 : 0;
    }
    return count;
  }

  private void forgetOldest(long account) {
    LongList epochs = epochsOfAccount.remove(account);
    if (epochs.size() > 1) {
      epochs.removeLong(0);
      epochsOfAccount.put(account, epochs);
    }
  }
}
