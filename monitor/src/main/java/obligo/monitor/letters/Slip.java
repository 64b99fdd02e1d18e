package obligo.monitor.letters;

import java.util.Objects;
import obligo.model.Event;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.owner.Obligation;
import obligo.monitor.plan.Question;
import obligo.monitor.settler.Watch;
import org.jspecify.annotations.Nullable;

/**
 * One asking of an obligation. A slip for a fingerprint outlives the owner's interest for as long
 * as the settler may answer it, because its key is needed to check the digest.
 */
final class Slip implements Obligation.Ticket, Asks.Item {
  static final long NEVER = Long.MAX_VALUE;

  private final Asker asker;
  private final Event trigger;
  private final long keyHash;

  /** Whether a fingerprint for it has met another key. */
  final boolean needsWholeKey;

  /** Null once its answers are of no use. */
  @Nullable Obligation obligation;

  Watch.@Nullable Asked asked;
  boolean abridged;
  long serial;
  boolean exposed;
  boolean declined;
  long askedIn = NEVER;
  long withdrawnIn = NEVER;

  Slip(Asker asker, Obligation obligation, boolean needsWholeKey) {
    this.asker = asker;
    this.obligation = obligation;
    this.trigger = obligation.trigger();
    this.keyHash = obligation.question().strand().keyHash(trigger);
    this.needsWholeKey = needsWholeKey;
  }

  @Override
  public boolean admitted() {
    return askedIn < asker.heard();
  }

  @Override
  public long keyHash() {
    return keyHash;
  }

  @Override
  public Event trigger() {
    return trigger;
  }

  /** Passes a sighting on, for each of the obligation's probes that it is one of. */
  void sight(Answers.Run run, int cell) {
    if (obligation == null) {
      return;
    }
    if (!abridged) {
      obligation.sight(run.epoch(), run.slot(), run.amount());
      return;
    }
    Question whole = obligation.question();
    for (int slot = 0; slot < whole.probes().size(); slot++) {
      if (whole.abridgement().counts(slot, run.slot(), cell)) {
        obligation.sight(run.epoch(), slot, run.amount());
      }
    }
  }

  boolean hasSlot(int slot) {
    return slot < Objects.requireNonNull(asked).question().probes().size();
  }

  /** At least as many characters as its key and its parameters have. */
  long textLength() {
    Question question = Objects.requireNonNull(obligation).question();
    return question.hasTexts() ? Values.textLength(trigger) : 0;
  }

  void writeKey(BitWriter out) {
    Values.write(trigger, Objects.requireNonNull(asked).question().strand().key(), out);
  }

  boolean isFingerprint() {
    return asked != null && asked.fingerprintBits() != Watch.WHOLE;
  }

  /** Whether the settler has said all that it ever will of this. */
  boolean isSpent() {
    return declined
        || withdrawnIn < asker.heard()
        || (asked != null && admitted() && asked.last() <= asker.mark());
  }
}
