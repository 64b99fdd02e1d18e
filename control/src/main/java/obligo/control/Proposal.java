package obligo.control;

import java.util.Optional;
import obligo.language.LookBacks;
import obligo.language.Rulebook;

/**
 * A change of rules, as it is put to the control log.
 *
 * @param base the version that it is meant to follow
 * @param text the bytes of the {@code Amendment}
 * @param lookBacks those in the text
 * @param mostDelay how many epochs the whole version may wait for journals to grow. No later change
 *     can start meanwhile
 */
@SuppressWarnings("ArrayRecordComponent")
public record Proposal(int base, byte[] text, LookBacks lookBacks, long mostDelay) {
  /** What became of a proposal. */
  public sealed interface Outcome {}

  /** It is in the log, and will reach every partition and every owner. */
  public record Enacted(int version, long start) implements Outcome {}

  /** The log is at another version than its base. Nothing was changed. */
  public record Stale(int version) implements Outcome {}

  /** It cannot be done now. Nothing was changed. */
  public record Failed(String reason) implements Outcome {}

  /** The version would have had to wait so many epochs, which is too long. Nothing was changed. */
  public record TooLate(long delay) implements Outcome {}

  public Proposal delayedByAtMost(long epochs) {
    return new Proposal(base, text, lookBacks, epochs);
  }

  /** Whether it would be refused as too late, if it were put to a log in that state. */
  public Optional<TooLate> tooLateIn(ControlState state) {
    return tooLateAs(after(state.rulebook(), state.earliestNotice()));
  }

  Optional<TooLate> tooLateAs(RuleVersion version) {
    long delay = version.start() - version.notice();
    return delay > mostDelay ? Optional.of(new TooLate(delay)) : Optional.empty();
  }

  /** The version that it makes if no partition may have logged the epoch of this notice. */
  RuleVersion after(Rulebook book, long notice) {
    return new RuleVersion(
        base + 1, notice, lookBacks.startAfter(book.version(base), notice), text);
  }
}
