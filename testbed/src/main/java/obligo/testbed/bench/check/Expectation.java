package obligo.testbed.bench.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import obligo.model.Verdict;
import obligo.testbed.bench.check.Delays.Need;
import obligo.testbed.workload.Judgements;

/**
 * The right verdicts of one node's instances of one epoch, and which of them have come. An instance
 * takes one int, so that an outage of minutes fits in memory:
 *
 * <pre>rule (20 bits) | epochs until decidable (8) | verdict (2) | dependent | seen</pre>
 */
public final class Expectation implements Judgements {
  static final int ABSENT = -1;

  private static final int SEEN = 1;
  private static final int DEPENDENT = 2;
  private static final int VERDICT_SHIFT = 2;
  private static final int WAIT_SHIFT = 4;
  private static final int RULE_SHIFT = 12;
  private static final int LONGEST_WAIT = 0xFF;
  private static final Verdict[] VERDICTS = Verdict.values();

  private final long epoch;
  private final IntPredicate isNamed;
  private final IntArrayList instances = new IntArrayList();

  /** Where the instances of each index begin, from that of the rules with no event. */
  private final IntArrayList starts = new IntArrayList();

  private int open;

  /** {@code isNamed} takes what {@link Judgements} gives as a remote node. */
  public Expectation(long epoch, IntPredicate isNamed) {
    this.epoch = epoch;
    this.isNamed = isNamed;
  }

  @Override
  public void accept(
      int rule, int index, Verdict verdict, long decidable, int remote, int secondRemote) {
    if (decidable - epoch > LONGEST_WAIT) {
      throw new IllegalArgumentException("rule " + rule + " has too long a deadline");
    }
    while (starts.size() <= index + 1) {
      starts.add(instances.size());
    }
    instances.add(
        rule << RULE_SHIFT
            | (int) (decidable - epoch) << WAIT_SHIFT
            | verdict.ordinal() << VERDICT_SHIFT
            | (isNamed.test(remote) || isNamed.test(secondRemote) ? DEPENDENT : 0));
    open++;
  }

  /** How many instances have had no verdict. */
  int open() {
    return open;
  }

  /** An instance's place, or {@link #ABSENT}. */
  int find(int rule, int index) {
    if (index >= -1 && index < starts.size() - 1) {
      for (int place = starts.getInt(index + 1); place < end(index); place++) {
        if (rule(place) == rule) {
          return place;
        }
      }
    }
    return ABSENT;
  }

  /** Notes that an instance has had a verdict, and says whether this is its first. */
  boolean tick(int place) {
    boolean first = (instances.set(place, instances.getInt(place) | SEEN) & SEEN) == 0;
    open -= first ? 1 : 0;
    return first;
  }

  Verdict verdict(int place) {
    return VERDICTS[(instances.getInt(place) >>> VERDICT_SHIFT) & 3];
  }

  long decidable(int place) {
    return epoch + ((instances.getInt(place) >>> WAIT_SHIFT) & LONGEST_WAIT);
  }

  Need need(int place) {
    return (instances.getInt(place) & DEPENDENT) == 0 ? Need.INDEPENDENT : Need.DEPENDENT;
  }

  /** Takes an instance. */
  interface Instances {
    void accept(int rule, int index);
  }

  void forFirstOpen(Instances action) {
    for (int index = -1; index < starts.size() - 1; index++) {
      for (int place = starts.getInt(index + 1); place < end(index); place++) {
        if ((instances.getInt(place) & SEEN) == 0) {
          action.accept(rule(place), index);
          return;
        }
      }
    }
  }

  private int rule(int place) {
    return instances.getInt(place) >>> RULE_SHIFT;
  }

  private int end(int index) {
    return index + 2 < starts.size() ? starts.getInt(index + 2) : instances.size();
  }
}
