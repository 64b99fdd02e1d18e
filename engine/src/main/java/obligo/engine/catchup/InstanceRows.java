package obligo.engine.catchup;

import java.util.Arrays;
import java.util.BitSet;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.OpenInstance;
import obligo.model.Event;
import obligo.planner.RulePlan;

/** The instances of one job, as columns. An instance is known by its row. */
final class InstanceRows {
  private static final int FIRST_CAPACITY = 8;

  long[] epoch = new long[FIRST_CAPACITY];

  /** The epoch that its windows count from, which is an earlier one if its trigger came late. */
  long[] anchor = new long[FIRST_CAPACITY];

  int[] index = new int[FIRST_CAPACITY];
  int[] entry = new int[FIRST_CAPACITY];
  Event[] trigger = new Event[FIRST_CAPACITY];

  /** Its rule's plan, with the lookups of its own later steps. */
  RulePlan[] rule = new RulePlan[FIRST_CAPACITY];

  /** Where the {@link Readings} of its rule's own lookups begin. */
  int[] firstReading = new int[FIRST_CAPACITY];

  /** How often it has been judged. An alarm that was set before the last time is stale. */
  int[] judged = new int[FIRST_CAPACITY];

  private final BitSet held = new BitSet();
  private int size;

  int size() {
    return size;
  }

  int add(OpenInstance instance, RulePlan plan) {
    if (size == entry.length) {
      grow(2 * size);
    }
    epoch[size] = instance.epoch();
    anchor[size] = instance.epoch() - instance.delay();
    index[size] = instance.index();
    entry[size] = instance.entry();
    trigger[size] = instance.trigger();
    held.set(size);
    rule[size] = plan;
    return size++;
  }

  boolean isOpen(int row) {
    return held.get(row);
  }

  /** It is an error to move an instance that has left this job. */
  void leave(int row, InstanceState next) {
    (held.get(row) ? InstanceState.IN_A_JOB : InstanceState.DECIDED).requireMoveTo(next);
    held.clear(row);
  }

  OpenInstance instance(int row) {
    return new OpenInstance(
        epoch[row],
        entry[row],
        index[row],
        rule[row].number(),
        trigger[row],
        (int) (epoch[row] - anchor[row]));
  }

  private void grow(int capacity) {
    epoch = Arrays.copyOf(epoch, capacity);
    anchor = Arrays.copyOf(anchor, capacity);
    index = Arrays.copyOf(index, capacity);
    entry = Arrays.copyOf(entry, capacity);
    trigger = Arrays.copyOf(trigger, capacity);
    rule = Arrays.copyOf(rule, capacity);
    firstReading = Arrays.copyOf(firstReading, capacity);
    judged = Arrays.copyOf(judged, capacity);
  }
}
