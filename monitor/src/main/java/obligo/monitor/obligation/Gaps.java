package obligo.monitor.obligation;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.Objects;
import obligo.monitor.logic.EpochSet;

/**
 * The epochs of one node in which its silence proves nothing. These are facts that never change, so
 * what different monitors of the node have said can be put together in any order.
 */
public final class Gaps {
  public static final Gaps NONE = new Gaps(EpochSet.NONE, EpochSet.NONE, EpochSet.NONE, 0);

  private final EpochSet declared;
  private final EpochSet restates;
  private final EpochSet keepingStates;
  private final long firstReadable;
  private final EpochSet unknownEvents;
  private final EpochSet unknownStates;

  /**
   * Keeps only what matters from {@code firstReadable} on.
   *
   * @param declared the epochs that are over but not complete, and may hide changes of states
   * @param restates complete epochs that begin with every key of every state off
   * @param keepingStates the epochs that may hide events, but no change of a state
   * @param firstReadable earlier epochs have left the journal, and no open instance reads them
   */
  public Gaps(EpochSet declared, EpochSet restates, EpochSet keepingStates, long firstReadable) {
    this.keepingStates = keepingStates.without(EpochSet.of(0, firstReadable));
    this.declared = declared.intersection(EpochSet.of(declared.floor(firstReadable), FOREVER));
    this.firstReadable = firstReadable;
    EpochSet complete = restates.without(declared);
    var ending = new EpochSet.Builder();
    var unknown = new EpochSet.Builder();
    long firstRestate = complete.ceiling(0);
    ending.add(firstRestate, plus(firstRestate, 1));
    long unknownUntil = -1;
    for (int run = 0; run < this.declared.runs(); run++) {
      if (this.declared.start(run) > unknownUntil) {
        unknownUntil = complete.ceiling(this.declared.start(run));
        unknown.add(this.declared.start(run), unknownUntil);
        ending.add(unknownUntil, plus(unknownUntil, 1));
      }
    }
    this.restates = ending.build();
    EpochSet unreadable = EpochSet.of(0, firstReadable);
    unknownEvents = this.declared.union(this.keepingStates).union(unreadable);
    unknownStates = unknown.build().union(unreadable);
  }

  public EpochSet declared() {
    return declared;
  }

  /** Only those that are the first after a gap, which may be the time before the first epoch. */
  public EpochSet restates() {
    return restates;
  }

  public EpochSet keepingStates() {
    return keepingStates;
  }

  public Gaps readableFrom(long epoch) {
    return new Gaps(declared, restates, keepingStates, epoch);
  }

  public long firstReadable() {
    return firstReadable;
  }

  /** The epochs that may hide events. */
  public EpochSet unknownEvents() {
    return unknownEvents;
  }

  /**
   * The epochs in which a key of a state is unknown by default. Elsewhere it is off by default.
   *
   * @param hasPast whether a gap comes before epoch 0
   */
  public EpochSet unknownStates(boolean hasPast) {
    return hasPast ? unknownStates.union(EpochSet.of(0, restates.ceiling(0))) : unknownStates;
  }

  public Gaps union(Gaps other) {
    return new Gaps(
        declared.union(other.declared),
        restates.union(other.restates),
        keepingStates.union(other.keepingStates),
        Math.max(firstReadable, other.firstReadable));
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Gaps that
            && firstReadable == that.firstReadable
            && declared.equals(that.declared)
            && restates.equals(that.restates)
            && keepingStates.equals(that.keepingStates));
  }

  @Override
  public int hashCode() {
    return Objects.hash(declared, restates, keepingStates, firstReadable);
  }
}
