package obligo.monitor.pool;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import obligo.model.Epochs;
import obligo.monitor.Seating;
import obligo.monitor.bits.BitReader;
import obligo.monitor.letters.Conversations;
import obligo.monitor.plan.Plans;
import obligo.monitor.time.Pace;

/**
 * A hub's pools. It opens one when a member finds that it is asked more than it would have to feed.
 */
public final class HubPools {
  /** How long a subject rests after its pool has closed. */
  private static final int REST_EPOCHS = 50;

  private final Pool.Setting setting;
  private final Subjects subjects;
  private final Map<Subject, Pool> pools = new LinkedHashMap<>();
  private final Map<Subject, Long> restsUntilMs = new HashMap<>();
  private long tickets;

  public HubPools(Seating seating, Plans plans, Conversations conversations, Pace pace) {
    this.setting = new Pool.Setting(seating, plans, conversations, pace, () -> ++tickets);
    this.subjects = new Subjects(plans);
  }

  /** While it is, the pools know better than any progress mark when an epoch has ended. */
  public boolean isServing() {
    return pools.values().stream().anyMatch(Pool::isServing);
  }

  public void read(int peer, byte[] bytes) {
    BitReader in = new BitReader(bytes);
    Note note = Note.read(in);
    long ticket = Note.readTicket(in);
    if (note == Note.WANT) {
      want(peer, in);
      return;
    }
    for (Pool pool : pools.values()) {
      if (pool.read(peer, note, ticket, in)) {
        return;
      }
    }
  }

  public void restarted(int peer) {
    pools.values().forEach(pool -> pool.restarted(peer));
  }

  /** Returns when to call again. */
  public long step() {
    long nextMs = Long.MAX_VALUE;
    for (var open = pools.entrySet().iterator(); open.hasNext(); ) {
      var entry = open.next();
      long dueMs = entry.getValue().step();
      if (entry.getValue().isOver()) {
        entry.getValue().close();
        restsUntilMs.put(
            entry.getKey(),
            setting.pace().nowMs() + (long) REST_EPOCHS * setting.seating().tuning().epochMs());
        open.remove();
      } else {
        nextMs = Math.min(nextMs, dueMs);
      }
    }
    return nextMs;
  }

  private void want(int peer, BitReader in) {
    Subject subject = subjects.readName(in);
    long epoch = in.readSmall();
    double asks = (double) in.readSmall() / setting.seating().layout().partitions();
    in.require(epoch <= 2 * Epochs.MAX);
    if (subject != null
        && subject.members.contains(peer)
        && !pools.containsKey(subject)
        && setting.pace().nowMs() >= restsUntilMs.getOrDefault(subject, Long.MIN_VALUE)) {
      pools.put(subject, new Pool(setting, subject, epoch, asks));
      setting.pace().preferOddEpochs(true);
    }
  }
}
