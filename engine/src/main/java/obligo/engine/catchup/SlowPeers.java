package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import obligo.engine.owner.InstanceHolder;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;

/**
 * Tells a peer that is slow from one that is absent, by listening to the answers that an owner
 * gets. A slow one is overdue too, but its answers go on. What it has been asked should be left
 * with it, since to ask again would add to its backlog and go to the end of its queue.
 */
final class SlowPeers {
  /** The gate slows a ledger before its peers are further behind than this. */
  private static final int LONGEST_LAG_MS = 240_000;

  private final CatchUpLimits limits;

  /** By node or hub that is slow, when it will count as absent unless it gets further. */
  private final Int2LongMap slowUntilMs = new Int2LongOpenHashMap();

  /** By how many epochs the last overdue answer of each of those was late. */
  private final Int2LongMap lags = new Int2LongOpenHashMap();

  private long present;
  private long nowMs;

  SlowPeers(CatchUpLimits limits) {
    this.limits = limits;
  }

  /** Notes the time, and the epoch that the owner has come to. */
  void tick(long epoch, long timeMs) {
    present = epoch;
    nowMs = timeMs;
    if (!slowUntilMs.isEmpty()) {
      slowUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
      lags.keySet().retainAll(slowUntilMs.keySet());
    }
  }

  boolean isEmpty() {
    return slowUntilMs.isEmpty();
  }

  /** By how many epochs the slowest is behind, or 0. */
  long lagEpochs() {
    return lags.values().longStream().max().orElse(0);
  }

  boolean includesAnyOf(Absence absence) {
    return absence.sources().stream()
        .anyMatch(each -> isSlow(each.node()) || isSlow(each.participant()));
  }

  /** By a sample of one of its instances. */
  boolean areAwaitedBy(InstanceHolder holder) {
    return !isEmpty()
        && holder.awaitedByOne().stream()
            .anyMatch(
                each -> isSlow(each.participant()) || each.nodes().stream().anyMatch(this::isSlow));
  }

  private boolean isSlow(int peer) {
    return slowUntilMs.containsKey(peer);
  }

  /** Returns what listens to a batch's answers, and passes them on. */
  Peers.Listener watch(int participant, Obligations batch, Peers.Listener listener) {
    return new Watch(participant, batch.lastEpoch(), listener);
  }

  private final class Watch implements Peers.Listener {
    private final int participant;
    private final Peers.Listener listener;

    /** A node that has stopped can still answer new batches for the epochs before this one. */
    private final long due;

    private final long last;
    private final long askedAtMs = nowMs;

    private Coverage heard = Coverage.NOTHING;

    Watch(int participant, long last, Peers.Listener listener) {
      this.participant = participant;
      this.last = last;
      due = Math.min(present, last);
      this.listener = listener;
    }

    @Override
    public void answered(Answers answers) {
      hear(answers.coverage());
      listener.answered(answers);
    }

    @Override
    public void heardSilence(Coverage coverage) {
      hear(coverage);
      listener.heardSilence(coverage);
    }

    @Override
    public void voided() {
      hear(Coverage.NOTHING);
      listener.voided();
    }

    private void hear(Coverage now) {
      long overdueBefore = present - limits.absentEpochs() / 2;
      if (due < overdueBefore) {
        note(participant, heard.least(), now.least(), overdueBefore);
        now.forEachFormerlyLate(
            heard.late(),
            (was, reached) -> note(was.node(), was.through(), reached, overdueBefore));
      }
      heard = now;
    }

    /** A peer that is on time tells of a long window only seldom, but then up to the present. */
    private void note(int peer, long before, long reached, long overdueBefore) {
      boolean isNews = reached > before && reached >= due && before < last;
      if (isNews && (before < due || Math.min(reached, last) < overdueBefore)) {
        // The further behind it is, the longer are its pauses, and the more a mistake would cost.
        long patienceMs =
            Math.max(limits.handBackAfterMs(), Math.min(nowMs - askedAtMs, LONGEST_LAG_MS) / 4);
        slowUntilMs.mergeLong(peer, nowMs + patienceMs, Math::max);
        lags.put(peer, present - due);
      }
    }
  }
}
