package obligo.engine.global;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.engine.rules.Plans;
import obligo.logic.Evaluator;
import obligo.logic.Residual;
import obligo.logic.SlotUse;
import obligo.model.Verdict;
import obligo.planner.Plan;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/**
 * A rule of {@code on epoch}. Its instances are runs of epochs, and all that read some news are
 * judged at once. So those that wait for a silent node cost nothing while it is silent.
 */
final class EpochRule extends GlobalRule {
  /** The log's young epochs alone make no more runs than this. */
  private static final int FEW_RUNS = 64;

  private record Proved(long last, Verdict verdict) {}

  /** The first epoch of each run of open instances, by its last. */
  private final NavigableMap<Long, Long> open = new TreeMap<>();

  /** How many epochs before and after its own an instance reads, or {@code FOREVER}. */
  private final long readsBack;

  private final long readsAhead;

  /** The facts prove no verdict of an open instance before this epoch. */
  private long firstToJudge;

  private int factsRead;
  private long start;
  private long end = FOREVER;
  private int allowance;
  private LogsRoom logsRoom = LogsRoom.PLENTY;

  EpochRule(int version, int number, Plan plan, PendingInstances pending, long pastEpochs) {
    super(version, number, plan, pending, pastEpochs);
    List<SlotUse> uses = SlotUse.of(rule().formula(), 0, 0);
    readsBack = uses.stream().mapToLong(use -> -use.first()).reduce(0, Math::max);
    readsAhead = uses.stream().mapToLong(SlotUse::last).reduce(0, Math::max);
  }

  @Override
  void follow(Plans plans) {
    super.follow(plans);
    start = plans.rulebook().version(version).starts().of(number);
    if (version < plans.rulebook().version()) {
      end = plans.rulebook().version(version + 1).start();
    }
  }

  /** The pending set has its instances of these epochs open. */
  void declared(long first, long last) {
    Long joined = open.remove(first - 1);
    open.put(last, joined == null ? first : joined);
    firstToJudge = Math.min(firstToJudge, first);
    wake();
  }

  @Override
  void noteFactsFrom(long epoch) {
    firstToJudge = Math.clamp(epoch - readsAhead, 0, firstToJudge);
  }

  @Override
  int factsRead() {
    return factsRead;
  }

  @Override
  Residual oldest() {
    return new Residual(
        rule().formula(), open.isEmpty() ? nextEpoch() : open.firstEntry().getValue());
  }

  private long nextEpoch() {
    return Math.max(start, pending.next());
  }

  @Override
  long newestEpoch() {
    return end == FOREVER ? FOREVER : end - 1;
  }

  @Override
  int decide(int most, @Nullable String whyEnded) {
    allowance = most;
    NavigableMap<Long, Proved> proved = new TreeMap<>();
    long firstJudged = Math.max(oldest().epoch(), whyEnded == null ? firstToJudge : 0);
    if (!open.isEmpty()) {
      new Evaluator()
          .verdicts(
              rule().formula(),
              firstJudged,
              open.lastKey(),
              facts,
              (from, to, verdict) -> proved.put(from, new Proved(to, verdict)));
    }
    // The last verdicts go in order. None then splits a run, so a full log holds back no proof.
    proved.forEach(
        (first, each) -> {
          if (whyEnded != null) {
            give(0, first - 1, Verdict.UNDECIDED, whyEnded);
          }
          give(first, each.last(), each.verdict(), null);
        });
    if (whyEnded != null) {
      give(0, FOREVER, Verdict.UNDECIDED, whyEnded);
    }
    if (allowance < most) {
      oldest().trim(facts);
    }
    firstToJudge = firstHeldBack(proved);
    factsRead = facts.sizeReadFrom(firstJudged - readsBack);
    return most - allowance;
  }

  /**
   * The first of these instances that is still open, for want of allowance or of the log's room.
   */
  private long firstHeldBack(NavigableMap<Long, Proved> proved) {
    for (Map.Entry<Long, Proved> each : proved.entrySet()) {
      Map.Entry<Long, Long> run = open.ceilingEntry(each.getKey());
      if (run != null && run.getValue() <= each.getValue().last()) {
        return Math.max(run.getValue(), each.getKey());
      }
    }
    return FOREVER;
  }

  private void give(long from, long to, Verdict verdict, @Nullable String reason) {
    while (allowance > 0) {
      Map.Entry<Long, Long> run = open.ceilingEntry(from);
      if (run == null || run.getValue() > to) {
        return;
      }
      long first = Math.max(from, run.getValue());
      long last = Math.min(Math.min(to, run.getKey()), first + allowance - 1);
      if (run.getValue() < first && !maySplit(run.getKey(), to)) {
        return;
      }
      for (long epoch = first; epoch <= last; epoch++, allowance--) {
        record(requireNonNull(pending.epochInstances(epoch)), verdict, reason);
      }
      open.remove(run.getKey());
      if (run.getValue() < first) {
        open.put(first - 1, run.getValue());
      }
      if (last < run.getKey()) {
        open.put(run.getKey(), last + 1);
      }
    }
  }

  /**
   * Whether it may give verdicts from within the run that ends with one epoch, through another. The
   * newest run goes on with each epoch that is declared, so even its end would split it.
   */
  private boolean maySplit(long lastOfTheRun, long to) {
    boolean goesOn = lastOfTheRun + 1 == nextEpoch() && nextEpoch() < end;
    return isScattered()
        ? lastOfTheRun <= to && !goesOn
        : lastOfTheRun <= to || logsRoom != LogsRoom.FULL;
  }

  @Override
  boolean isScattered() {
    return logsRoom != LogsRoom.PLENTY && open.size() > FEW_RUNS;
  }

  @Override
  long openBetween(long first, long last) {
    return open.tailMap(first).entrySet().stream()
        .mapToLong(
            run -> Math.max(0, Math.min(last, run.getKey()) - Math.max(first, run.getValue()) + 1))
        .sum();
  }

  @Override
  int runs() {
    return open.size();
  }

  @Override
  void setLogsRoom(LogsRoom room) {
    if (room.compareTo(logsRoom) < 0) {
      wake();
    }
    logsRoom = room;
  }

  @Override
  boolean isOver() {
    return open.isEmpty() && nextEpoch() >= end;
  }
}
