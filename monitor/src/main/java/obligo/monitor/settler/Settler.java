package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Hands;
import obligo.model.SavedEpochs;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.KeyOfState;
import obligo.monitor.plan.Plans;

/**
 * Settles obligations against one node's journal. After any call, every watch has been told all
 * that it needs of the epochs up to {@link #through}: that is what makes silence about them a
 * proof.
 *
 * <p>It has a {@link Shard} for its own node's watches, one for each of its hands to hold those of
 * other owners, and one history for them all.
 */
public final class Settler {
  /** About what a watch takes, with its share of the tables and the agenda. */
  private static final int BYTES_A_WATCH = 220;

  /** Watches that are far ahead of the ledger are declined once this part of the room is used. */
  private static final int PART_FOR_FAR_AHEAD = 8;

  private final SavedEpochs journal;
  private final Plans plans;
  private final int segmentEpochs;
  private final States states;
  private final Hands hands;
  private final Shard own;
  private final List<Shard> others;
  private final Lookups lookups = new Lookups();
  private Set<KeyOfState> touched = Set.of();
  private List<History> histories;
  private int plansInHistory;
  private EpochSet gaps = EpochSet.NONE;
  private long next;
  private long ended = -1;
  private boolean closed;
  private double eventsAnEpoch;
  private int epochsInMean;

  public Settler(SavedEpochs journal, Plans plans, int segmentEpochs, Hands hands) {
    this.hands = hands;
    this.journal = journal;
    this.plans = plans;
    this.segmentEpochs = segmentEpochs;
    this.states = new States(plans.rulebook().versions().getFirst().ruleSet().states());
    this.own = new Shard(this, states);
    this.others = Stream.generate(() -> new Shard(this, states)).limit(hands.count()).toList();
    this.histories = newHistories(List.of());
  }

  /**
   * Says what it may spend from now on. Beyond that it declines watches. Until the first call it
   * declines none.
   *
   * @param work for hot keys, in each shard, until the next call
   * @param heapBytes for the watches of other owners. This node's own count among its instances
   */
  public void beginStep(long work, long heapBytes) {
    long most = heapBytes / BYTES_A_WATCH;
    long held = 0;
    for (Shard shard : others) {
      held += shard.size();
    }
    own.credit.renew(work);
    for (Shard shard : others) {
      shard.credit.renew(work);
      shard.allow(most - held, most / PART_FOR_FAR_AHEAD - held);
    }
  }

  /** Whether hot keys have taken all that some shard may spend in this step. */
  public boolean isOutOfCredit() {
    return own.credit.isUsedUp() || others.stream().anyMatch(shard -> shard.credit.isUsedUp());
  }

  /** A running count of the work that hot keys have taken. */
  public long hotKeyWork() {
    return own.credit.spent() + others.stream().mapToLong(shard -> shard.credit.spent()).sum();
  }

  /** Where the watches of this participant go. */
  public Settling shardOf(int owner) {
    return others.get(owner % others.size());
  }

  /** The last epoch that a batch has ended, or -1. */
  public long ended() {
    return ended;
  }

  public boolean closed() {
    return closed;
  }

  /** The progress mark. */
  public long through() {
    return closed ? FOREVER : next - 1;
  }

  /** The epoch after the last one that it has seen. */
  public long next() {
    return next;
  }

  public EpochSet gaps() {
    return gaps;
  }

  public double eventsAnEpoch() {
    return eventsAnEpoch;
  }

  /**
   * Takes the next epoch from the journal, or the close. Returns its work, or 0 if there was none.
   */
  public long advance() {
    return advance(() -> 0);
  }

  /**
   * The same, and more work to follow if there was any.
   *
   * @param then runs once this node's own watches have been told. Those of other owners may be told
   *     meanwhile, so it must leave their answerers alone
   */
  public long advance(LongSupplier then) {
    runTasks();
    boolean closing = journal.closed();
    if (next < journal.next()) {
      Batch epoch = journal.read(next);
      remember(epoch);
      return 1L + epoch.events().size() + match(epoch, then);
    }
    if (closing && !closed) {
      closed = true;
      declareGap(next, FOREVER);
      own.close(next);
      others.forEach(shard -> shard.close(next));
      return 1 + then.getAsLong();
    }
    return 0;
  }

  /** Whether admitting this watch needs nothing but memory. */
  public boolean isAtHand(Watch.Asked asked) {
    return asked.anchor() >= next - segmentEpochs || asked.resume() >= next - segmentEpochs;
  }

  /** Takes watches of this node's own: see {@link Settling#admit}. */
  public long admit(List<? extends Watch> watches) {
    return own.admit(watches);
  }

  public void withdraw(Watch watch) {
    own.withdraw(watch);
  }

  /** Does all that was left for {@linkplain Settling#soon soon}. */
  public void runTasks() {
    long work = 0;
    for (Shard shard : others) {
      work += shard.workWaiting();
    }
    if (work > 0) {
      followPlans();
      inOtherShards(Shard::runTasks, List.of(), work);
    }
  }

  /**
   * Tells how these keys have changed, from an epoch up to another or the progress mark. Keys that
   * have had no events cost nothing.
   *
   * @param afresh whether to begin with the values in that first epoch
   */
  public void readStates(
      Set<KeyOfState> keys, long from, long last, boolean afresh, StateReader reader) {
    states.read(keys, from, Math.min(last, through()), afresh, reader);
  }

  /** Saves what cannot be recomputed from the epochs that the journal retains. */
  public void save(ByteWriter out) {
    states.forgetBefore(Math.min(journal.first(), next));
    gaps = states.gaps();
    out.writeVarint(next);
    out.writeVarint(ended + 1);
    states.save(out);
  }

  /** Takes up from a checkpoint, before any watch is admitted. */
  public void load(ByteReader in) {
    next = in.readVarint();
    ended = in.readVarint() - 1;
    states.load(in);
    gaps = states.gaps();
    histories = newHistories(List.of());
  }

  /** Answers new watches for the past. Returns how many events it had to read back. */
  long recall(List<? extends Watch> watches, HotKeyCredit credit) {
    followPlans();
    long readBack = 0;
    for (History history : histories) {
      new Recall(history, credit).recall(watches, journal.first(), next - 1);
      readBack += history.takeEventsReadBack();
    }
    return readBack;
  }

  private void followPlans() {
    if (plansInHistory != plans.compiled().size()) {
      histories = newHistories(histories);
    }
  }

  private List<History> newHistories(List<History> before) {
    plansInHistory = plans.compiled().size();
    return History.allFor(journal, plans.compiled(), segmentEpochs, next, before);
  }

  private void remember(Batch epoch) {
    boolean watched = own.order(lookups);
    for (Shard shard : others) {
      watched |= shard.order(lookups);
    }
    List<Event> toMatch = watched ? epoch.events() : List.of();
    hands.run(
        List.of(
            () -> takeStates(epoch),
            () -> lookups.fill(toMatch),
            () -> histories.forEach(history -> history.append(epoch))),
        epoch.events().size());
    next = epoch.through() + 1;
    ended = epoch.end() == Batch.End.MORE ? ended : epoch.through();
    epochsInMean = Math.min(epochsInMean + 1, 8);
    eventsAnEpoch += (epoch.events().size() - eventsAnEpoch) / epochsInMean;
  }

  private long match(Batch epoch, LongSupplier then) {
    long[] work = {0};
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(
        () -> {
          own.take(epoch, lookups, touched);
          work[0] = then.getAsLong();
        });
    if (hands.count() > 1) {
      histories.forEach(history -> tasks.addAll(history.indexing(epoch.epoch())));
    }
    inOtherShards(shard -> shard.take(epoch, lookups, touched), tasks, epoch.events().size());
    lookups.clear();
    return work[0];
  }

  private void takeStates(Batch epoch) {
    if (epoch.end() == Batch.End.SEAL) {
      touched = states.apply(epoch);
    } else {
      declareGap(epoch.epoch(), epoch.through() + 1);
    }
  }

  private void declareGap(long start, long end) {
    states.addGap(start, end);
    gaps = states.gaps();
  }

  private void inOtherShards(Consumer<Shard> task, List<Runnable> beside, long work) {
    List<Runnable> tasks = new ArrayList<>(beside);
    others.forEach(shard -> tasks.add(() -> task.accept(shard)));
    others.forEach(Shard::part);
    hands.run(tasks, work);
    others.forEach(Shard::rejoin);
  }
}
