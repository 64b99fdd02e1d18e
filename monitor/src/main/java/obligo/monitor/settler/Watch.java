package obligo.monitor.settler;

import static obligo.model.Epochs.plus;

import java.util.Arrays;
import obligo.model.Event;
import obligo.monitor.plan.Need;
import obligo.monitor.plan.Need.Order;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.monitor.time.Agenda;
import org.jspecify.annotations.Nullable;

/** An obligation as its settler holds it: for each probe, how many sightings it still lacks. */
public abstract class Watch extends Agenda.Entry {
  /** The length of a fingerprint when the whole key is known. */
  public static final int WHOLE = Long.SIZE;

  /**
   * What was asked.
   *
   * @param anchor the epoch of the instances that ask
   * @param resume the first epoch that the owner has no answer for
   * @param fingerprintBits how many leading bits of the key's hash are known
   */
  public record Asked(Question question, long anchor, long resume, int fingerprintBits) {
    public long first() {
      return Math.max(resume, anchor + question.first());
    }

    public long last() {
      return plus(anchor, question.last());
    }
  }

  /** Why a settler hands a watch back, to be asked again later. */
  public enum Decline {
    /** Its key has more watches and events than this step can compare. */
    TOO_COSTLY,
    /** The settler holds too many watches already. */
    NO_ROOM
  }

  private static final int NONE = -1;

  final Asked asked;
  long keyHash;

  /** Of the hash. It is here so that a search need not look at what was asked. */
  private byte unknownBits;

  /** Holds the question's parameters, and its key unless that is a fingerprint. */
  final Event trigger;

  /** For each probe, the matches so far; then for each, those in the epoch {@code takenIn}. */
  private int @Nullable [] taken;

  /** Most watches get one match, and need no array. This is the counter that it belongs to. */
  private int firstTaken = NONE;

  private long takenIn = -1;

  /** Whether the search of the history has been paid for, or was given up for want of credit. */
  boolean recallPaid;

  boolean recallGivenUp;

  /** Where a {@link Matcher} keeps it. */
  char lane;

  /** Where a {@link WatchTable} keeps it. */
  int place;

  protected Watch(Asked asked, long keyHash, Event trigger) {
    this.asked = asked;
    this.keyHash = keyHash;
    this.unknownBits = (byte) (WHOLE - asked.fingerprintBits);
    this.trigger = trigger;
  }

  /** One more event matches the probe in this slot of the question. It must not be kept. */
  protected abstract void sighted(long epoch, int slot, Event event);

  /** From this epoch on, the state has this value. A later word on one epoch overrides. */
  protected abstract void changed(long epoch, int value);

  /** The settler has nothing more to say. */
  protected abstract void finished();

  /** Whether whoever asked would ask again. */
  protected boolean mayBeDeclined() {
    return false;
  }

  /**
   * The settler has dropped it. What it was told holds up to the epoch {@code through}, and may be
   * incomplete after that.
   */
  protected void declined(long through, Decline why) {
    throw new IllegalStateException("this watch cannot be declined");
  }

  public final Asked asked() {
    return asked;
  }

  public final boolean hasWholeKey() {
    return asked.fingerprintBits == WHOLE;
  }

  /**
   * Narrows a fingerprint to the hash of a key that it has met, so that it meets no other. The
   * owner must be told of that sighting: if the key is not its own, it asks again.
   */
  protected final void lockOn(long hash) {
    keyHash = hash;
    unknownBits = 0;
  }

  final boolean mayHaveKey(long hash) {
    return (hash ^ keyHash) >>> unknownBits == 0;
  }

  /** The same, where only the leading half of the hash is given. */
  final boolean mayHaveKeyStarting(long hash) {
    return (hash ^ keyHash) >>> Math.max(unknownBits, Integer.SIZE) == 0;
  }

  final long first(Probe probe) {
    return Math.max(asked.resume, asked.anchor + probe.need().first());
  }

  final long last(Probe probe) {
    return plus(asked.anchor, probe.need().last());
  }

  final boolean matches(Probe.Events target, Event event) {
    return target.restMatches(event, trigger)
        && (!hasWholeKey() || target.keyMatches(event, trigger));
  }

  /**
   * Counts a match against what the probe in this slot needs. False if it has had enough.
   *
   * @param recalled whether the event is from the history, which is searched from the near end
   */
  final boolean take(int slot, long epoch, boolean recalled) {
    int slots = asked.question.probes().size();
    Need need = asked.question.probes().get(slot).need();
    boolean inAll = need.order() == Order.EARLIEST || (recalled && need.order() == Order.LATEST);
    int counter = inAll ? slot : slots + slot;
    if (firstTaken == NONE) {
      firstTaken = counter;
      takenIn = epoch;
      return true;
    }
    if (taken == null) {
      taken = new int[2 * slots];
      taken[firstTaken] = 1;
    }
    if (epoch != takenIn) {
      Arrays.fill(taken, slots, 2 * slots, 0);
      takenIn = epoch;
    }
    if (taken[counter] >= need.enough()) {
      return false;
    }
    taken[counter]++;
    return true;
  }

  /**
   * The same for matches that come in any order of epochs. One that is earlier than some match
   * before it may be among the earliest, however many those are, so it is always taken.
   */
  final boolean takeInAnyOrder(int slot, long epoch) {
    return epoch < takenIn || take(slot, epoch, false);
  }

  /** Whether searching the history further could add nothing for the probe in this slot. */
  final boolean hasEnough(int slot) {
    int matches = taken != null ? taken[slot] : firstTaken == slot ? 1 : 0;
    return matches > 0 && matches >= asked.question.probes().get(slot).need().enough();
  }

  /** Whether no event to come could add anything. */
  final boolean satisfied() {
    boolean satisfied = asked.question.mayEndEarly();
    for (int slot = 0; satisfied && slot < asked.question.probes().size(); slot++) {
      satisfied = hasEnough(slot);
    }
    return satisfied;
  }
}
