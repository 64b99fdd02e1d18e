package obligo.engine.hub;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import obligo.model.Epochs;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;

/**
 * The routes that the rows of one batch have taken. Those that take the same one are a <b>leg</b>,
 * which one {@link Group} covers. The batch is covered as far as all its unfinished legs are.
 *
 * <p>Every leg is looked at in every round, so what that reads lies in two arrays.
 *
 * <p>A node counts as having answered outside the epochs of its legs, since feeds have shown that
 * no row has a match there. Every node that is behind in a leg is listed, so any form of rule may
 * read the coverage.
 */
final class Legs {
  interface Leg {
    /** Whether the leg's rows are about this member of its group. */
    boolean asks(int node);

    /** The leg needs no more. */
    void release();
  }

  private static final int FIRST = 0;
  private static final int LAST = 1;
  private static final int WIDTH = 2;
  private static final int SMALLEST = 8;

  private Group[] groups = new Group[SMALLEST];
  private Leg[] legs = new Leg[SMALLEST];
  private long[] words = new long[SMALLEST * WIDTH];
  private int size;
  private long looks;

  /** The last epoch whose silence some leg has heard of, at some node. */
  private long lead = -1;

  /** Adds a leg that needs the epochs from {@code first} through {@code last}. */
  void add(Group group, long first, long last, Leg leg) {
    if (size == groups.length) {
      groups = Arrays.copyOf(groups, 2 * size);
      legs = Arrays.copyOf(legs, 2 * size);
      words = Arrays.copyOf(words, 2 * size * WIDTH);
    }
    words[size * WIDTH + FIRST] = first;
    words[size * WIDTH + LAST] = last;
    groups[size] = group;
    group.lastLeg = size;
    legs[size++] = leg;
    group.addReader();
  }

  /** Makes a leg include more epochs. False unless it has the last that the group was given. */
  boolean widen(Group group, long first, long last) {
    int leg = group.lastLeg;
    if (leg >= size || !groups[leg].equals(group)) {
      return false;
    }
    words[leg * WIDTH + FIRST] = Math.min(first, words[leg * WIDTH + FIRST]);
    words[leg * WIDTH + LAST] = Math.max(last, words[leg * WIDTH + LAST]);
    return true;
  }

  /** See {@link obligo.model.Prefetch}. */
  long prefetch() {
    return groups.length + words[0] + words[words.length / 2];
  }

  /** How many legs, members and gaps it has looked at since the last call. */
  long takeLooks() {
    long taken = looks;
    looks = 0;
    return taken;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void releaseAll() {
    while (size > 0) {
      release(size - 1);
    }
  }

  /** Gives the gaps that are new, and releases the legs that are finished. */
  void follow(Consumer<Gap> gaps) {
    for (int leg = size - 1; leg >= 0; leg--) {
      Group group = groups[leg];
      long last = words[leg * WIDTH + LAST];
      looks += 1L + group.gaps().size();
      for (int i = 0; group.hasGaps() && i < group.gaps().size(); i++) {
        if (legs[leg].asks(group.gaps().get(i).node())) {
          gaps.accept(group.gaps().get(i));
        }
      }
      lead = Math.max(lead, Math.min(group.lead(), last));
      if (group.through() >= last && group.leastOf(legs[leg]) >= last) {
        release(leg);
      }
    }
    // Each group judges its members by each other, and one may have none but late ones.
    for (int leg = 0; leg < size; leg++) {
      groups[leg].urge(Math.min(lead, words[leg * WIDTH + LAST]));
    }
  }

  /** A leg that was added later may begin below what has been told, which stands all the same. */
  Coverage coverage(Coverage told, LateList behind) {
    long least = Epochs.FOREVER;
    boolean isInStep = told.late().isEmpty();
    for (int leg = 0; leg < size; leg++) {
      least = Math.min(least, covered(leg, groups[leg].commonOf(legs[leg])));
      isInStep &= groups[leg].isInStep();
    }
    long through = Math.max(least, told.through());
    return new Coverage(through, isInStep ? List.of() : late(told, least, through, behind));
  }

  /**
   * The same, with each node listed that has more to say. Only so can a coverage tell that a closed
   * node has answered for all time.
   */
  Coverage coverageByNode(Coverage told, LateList behind) {
    Coverage usual = coverage(Coverage.NOTHING, behind);
    var listed = new BitSet();
    for (int leg = 0; leg < size; leg++) {
      var others = (BitSet) groups[leg].unended().clone();
      others.andNot(listed);
      for (int node = others.nextSetBit(0); node >= 0; node = others.nextSetBit(node + 1)) {
        looks++;
        if (legs[leg].asks(node)) {
          listed.set(node);
          behind.add(node, usual.through());
        }
      }
    }
    for (Coverage.Late late : usual.late()) {
      if (listed.get(late.node())) {
        behind.add(late.node(), late.through());
      }
    }
    return new Coverage(Epochs.FOREVER, behind.take(told, Epochs.FOREVER));
  }

  private List<Coverage.Late> late(Coverage told, long least, long through, LateList behind) {

    told.late().forEach(was -> behind.add(was.node(), least));
    for (int leg = 0; leg < size; leg++) {
      for (Coverage.Late late : groups[leg].late()) {
        looks++;
        long epoch = covered(leg, late.through());
        if (epoch >= least) {
          break;
        } else if (legs[leg].asks(late.node())) {
          behind.add(late.node(), epoch);
        }
      }
    }
    return behind.take(told, through);
  }

  /** How far a leg's rows are covered at a node that has answered through an epoch. */
  private long covered(int leg, long epoch) {
    return epoch >= words[leg * WIDTH + LAST]
        ? Epochs.FOREVER
        : Math.max(epoch, words[leg * WIDTH + FIRST] - 1);
  }

  private void release(int leg) {
    Leg ended = legs[leg];
    groups[leg].removeReader();
    size--;
    groups[leg] = groups[size];
    legs[leg] = legs[size];
    System.arraycopy(words, size * WIDTH, words, leg * WIDTH, WIDTH);
    ended.release();
  }
}
