package obligo.engine.owner;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import obligo.verdicts.FailureWindow;

/**
 * Makes a rule with too much work late alone. In each step a rule may spend a small allowance on
 * evaluations. Its further ones wait in a lane of its own, and the lanes take turns. An instance
 * waits there once, however much news it gets meanwhile.
 *
 * <p>Failures count as work while many are on their way to the log, and the lanes stand still while
 * too many are. So a flood of them holds up no other rule's verdicts.
 */
public final class SlowLanes {
  /** A slab or a job. */
  public interface Holder {
    /** Judges instances from the head of the queue, up to about so much work. Returns how much. */
    int judgeDeferred(IntPriorityQueue instances, int budget);
  }

  /** One rule of one version. */
  public record Rule(int version, int number) {}

  private record Run(Holder holder, IntPriorityQueue instances) {}

  private static final class Lane {
    final Rule rule;
    final ArrayDeque<Run> runs = new ArrayDeque<>();

    /** The work that all lanes had done when this one was last empty. */
    final long since;

    Lane(Rule rule, long since) {
      this.rule = rule;
      this.since = since;
    }
  }

  /** A lane is overdue if it has not been empty in so many steps' work. */
  private static final int PATIENT_STEPS = 4;

  /** What a failure costs on its way to the log. */
  private static final int WORK_OF_A_FAILURE = 8;

  private static final int COSTLY_WITH_NO_ANSWER = 1 << 10;

  private final int workAStep;
  private final FailureWindow failures;
  private final Long2IntMap spent = new Long2IntOpenHashMap();

  /** None is empty. The next to have a turn is first. */
  private final Long2ObjectLinkedOpenHashMap<Lane> lanes = new Long2ObjectLinkedOpenHashMap<>();

  private final LongSet costlyAtOnce = new LongOpenHashSet();
  private List<Runnable> undecided = new ArrayList<>();
  private boolean isClosing;
  private long workDone;

  public SlowLanes(int workAStep, FailureWindow failures) {
    this.failures = failures;
    this.workAStep = workAStep;
  }

  private static long keyOf(int version, int rule) {
    return (long) version << Integer.SIZE | rule;
  }

  /** Renews every rule's allowance. */
  public void beginStep() {
    spent.clear();
  }

  /** Puts an instance in its rule's lane and returns true, unless it may be evaluated now. */
  public boolean defers(int version, int rule, Holder holder, int instance) {
    long key = keyOf(version, rule);
    if (!lanes.containsKey(key) && spent.get(key) <= workAStep / 4) {
      return false;
    }
    add(version, rule, holder, instance);
    return true;
  }

  /** The same for an instance that has just been found undecided, which waits while closing. */
  public boolean defersUndecided(int version, int rule, Holder holder, int instance) {
    if (isClosing) {
      undecided.add(() -> add(version, rule, holder, instance));
    }
    return isClosing;
  }

  /**
   * A close leaves all that is open undecided at once. Those verdicts wait while this is set, so
   * that their evidence does not hold up what the last epochs prove.
   */
  public void setClosing(boolean closing) {
    isClosing = closing;
    if (!closing && !undecided.isEmpty()) {
      undecided.forEach(Runnable::run);
      undecided = new ArrayList<>();
    }
  }

  private void add(int version, int rule, Holder holder, int instance) {
    long key = keyOf(version, rule);
    Lane lane = lanes.get(key);
    if (lane == null) {
      lane = new Lane(new Rule(version, rule), workDone);
      lanes.put(key, lane);
    }
    if (lane.runs.isEmpty() || !lane.runs.getLast().holder.equals(holder)) {
      lane.runs.add(new Run(holder, new IntArrayFIFOQueue()));
    }
    lane.runs.getLast().instances.enqueue(instance);
  }

  /** Notes the work of an evaluation that was not deferred. */
  public void charge(int version, int rule, int work) {
    spent.mergeInt(keyOf(version, rule), work, Integer::sum);
  }

  /** Notes the work of an instance's first evaluation, for which it had no answer yet. */
  public void noteFirstEvaluation(int version, int rule, int work) {
    if (work > COSTLY_WITH_NO_ANSWER) {
      costlyAtOnce.add(keyOf(version, rule));
    }
  }

  /** Whether even the first evaluations of a rule must take turns. */
  public boolean isCostlyAtOnce(int version, int rule) {
    return costlyAtOnce.contains(keyOf(version, rule));
  }

  /** Counts a verdict other than met, and returns the work that its rule is to be charged with. */
  public long countFailure() {
    return WORK_OF_A_FAILURE * failures.add();
  }

  /** Whether an instance waits that could be judged now. */
  public boolean hasWork() {
    return !lanes.isEmpty() && !failures.isFull();
  }

  public boolean isEmpty() {
    return lanes.isEmpty();
  }

  public boolean isWaiting(Rule rule) {
    return lanes.containsKey(keyOf(rule.version, rule.number));
  }

  /** Does up to about half a step's work, and returns how much. */
  public int judgeSome() {
    int work = 0;
    while (work < workAStep / 2 && hasWork()) {
      long key = lanes.firstLongKey();
      Lane lane = lanes.getAndMoveToLast(key);
      for (int enough = work + Math.max(1, workAStep / 8);
          work < enough && !lane.runs.isEmpty(); ) {
        Run run = lane.runs.getFirst();
        work += run.holder.judgeDeferred(run.instances, enough - work);
        if (run.instances.isEmpty()) {
          lane.runs.removeFirst();
        }
      }
      if (lane.runs.isEmpty()) {
        lanes.remove(key);
      }
    }
    workDone += work;
    return work;
  }

  /** Gives each rule whose lane does not get empty, with the instances that wait there. */
  public void forEachOverdue(ObjLongConsumer<Rule> visitor) {
    for (Lane lane : lanes.values()) {
      if (workDone - lane.since >= (long) PATIENT_STEPS * workAStep) {
        visitor.accept(lane.rule, lane.runs.stream().mapToLong(run -> run.instances.size()).sum());
      }
    }
  }
}
