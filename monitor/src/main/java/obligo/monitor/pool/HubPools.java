package obligo.monitor.pool;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.monitor.Seating;
import obligo.monitor.Tuning;
import obligo.monitor.Tuning.Pooling;
import obligo.monitor.letters.Conversations;
import obligo.monitor.plan.Plans;
import obligo.monitor.time.Pace;

/**
 * A hub's pools. One opens when its members find that they are asked more than they would have to
 * feed, or unasked if its group is large. Either way it closes if it turns out not to pay.
 */
public final class HubPools {
  /**
   * Asking so many members, even for the second that it takes to find out the cost, can overload
   * them. Feeding in vain for a few seconds cannot.
   */
  private static final int LARGE_GROUP = 8;

  /** For how many epochs a member's wish counts. */
  private static final int WISH_EPOCHS = 10;

  private static final int LONGEST_REST_EPOCHS = 600;
  private static final int MOST_HELD = 6_000_000;

  /** How long a subject has no pool, after one has closed. */
  private record Rest(int epochs, long untilMs) {}

  private record Wish(Note.Want want, long untilMs) {}

  private final Pool.Setting setting;
  private final Tuning tuning;
  private final Layout layout;
  private final Subjects subjects;
  private final long[] tickets;
  private final Map<Subject, Pool> pools = new LinkedHashMap<>();
  private final Map<Subject, Map<Integer, Wish>> wishes = new HashMap<>();
  private final Map<Subject, Rest> rests = new HashMap<>();
  private int versionSeen;

  public HubPools(Seating seating, Plans plans, Conversations conversations, Pace pace) {
    this.tuning = seating.tuning();
    this.layout = seating.layout();
    this.tickets = new long[layout.nodes()];
    this.setting =
        new Pool.Setting(seating, plans, conversations, pace, node -> tickets[node]++, MOST_HELD);
    this.subjects = new Subjects(plans);
  }

  /** While it is, the pools know better than any progress mark when an epoch has ended. */
  public boolean isServing() {
    return pools.values().stream().anyMatch(Pool::isServing);
  }

  public void read(int node, byte[] bytes) {
    if (layout.isHub(node)) {
      throw new BadInput("A hub sent a note that only nodes do");
    }
    Note note = Note.decode(bytes);
    if (note instanceof Note.Want want) {
      Subject subject = subjects.named(want.subject());
      if (subject != null) {
        want(node, subject, want);
      }
    } else {
      pools.values().forEach(pool -> pool.read(node, note));
    }
  }

  public void restarted(int peer) {
    pools.values().forEach(pool -> pool.restarted(peer));
  }

  /** Returns when to call again. */
  public long step() {
    if (versionSeen != setting.plans().latestVersion()
        && setting.plans().areReady()
        && tuning.pooling() != Pooling.NEVER) {
      versionSeen = setting.plans().latestVersion();
      int least = tuning.pooling() == Pooling.ALWAYS ? LARGE_GROUP / 2 : LARGE_GROUP;
      subjects.all(versionSeen).stream()
          .filter(subject -> subject.group.size() >= least && !pools.containsKey(subject))
          .forEach(this::open);
    }
    long nextMs = Long.MAX_VALUE;
    for (var open = pools.entrySet().iterator(); open.hasNext(); ) {
      var entry = open.next();
      long dueMs = entry.getValue().step();
      if (entry.getValue().isOver()) {
        entry.getValue().close();
        rest(entry.getKey(), entry.getValue().isOverloaded());
        open.remove();
      } else {
        nextMs = Math.min(nextMs, dueMs);
      }
    }
    return nextMs;
  }

  private void want(int node, Subject subject, Note.Want want) {
    long nowMs = setting.pace().nowMs();
    Pool pool = pools.get(subject);
    if (pool != null) {
      pool.invite(node);
      return;
    }
    Map<Integer, Wish> recent = wishes.computeIfAbsent(subject, _ -> new LinkedHashMap<>());
    recent.put(node, new Wish(want, inEpochs(WISH_EPOCHS)));
    recent.values().removeIf(wish -> wish.untilMs < nowMs);
    Rest rest = rests.get(subject);
    if ((rest == null || nowMs >= rest.untilMs) && wouldPay(subject, recent.values())) {
      recent.keySet().forEach(open(subject)::invite);
      wishes.remove(subject);
    }
  }

  /** For these members alone. */
  private boolean wouldPay(Subject subject, Collection<Wish> all) {
    double obligations = 0;
    double direct = 0;
    double pooled = (double) Tariff.MARKS_BYTES * layout.nodes();
    for (Wish wish : all) {
      double asked = (double) wish.want.obligations() / Note.Want.EPOCHS;
      obligations += subject.isAtGroup() ? asked / all.size() : asked;
      direct += (double) wish.want.askingBytes() / Note.Want.EPOCHS;
      pooled += (double) wish.want.feedingBytes() / Note.Want.EPOCHS;
    }
    pooled += layout.nodes() * Tariff.asking(obligations / layout.nodes(), subject.keyBytes);
    return tuning.pooling() == Pooling.ALWAYS || direct > Tariff.GAIN_TO_OPEN * pooled;
  }

  /** The first is short, as load may come just after an idle start. Then they grow. */
  private void rest(Subject subject, boolean hadAHotKey) {
    Rest last = rests.get(subject);
    int epochs =
        last == null || tuning.pooling() == Pooling.ALWAYS
            ? WISH_EPOCHS
            : Math.min(LONGEST_REST_EPOCHS, 4 * last.epochs);
    epochs = hadAHotKey ? LONGEST_REST_EPOCHS : epochs;
    rests.put(subject, new Rest(epochs, inEpochs(epochs)));
  }

  private Pool open(Subject subject) {
    int self = setting.seating().self().participant();
    Pool pool = new Pool(setting, Share.of(subject, self, layout));
    pools.put(subject, pool);
    setting.pace().preferOddEpochs(true);
    return pool;
  }

  private long inEpochs(int epochs) {
    return setting.pace().nowMs() + (long) epochs * tuning.epochMs();
  }
}
