package obligo.control;

import obligo.model.Epochs;

/**
 * A change of rules, as it is put to the control log.
 *
 * @param base the version that it is meant to follow
 * @param text the bytes of the {@code Amendment}
 * @param lookBackBefore how many epochs before its own an instance of the base version can read
 * @param lookBackAfter the same for the new rule set
 */
@SuppressWarnings("ArrayRecordComponent")
public record Proposal(int base, byte[] text, long lookBackBefore, long lookBackAfter) {
  /** What became of a proposal. */
  public sealed interface Outcome {}

  /** It is in the log, and will reach every partition and every owner. */
  public record Enacted(int version, long start) implements Outcome {}

  /** The log is at another version than its base. Nothing was changed. */
  public record Stale(int version) implements Outcome {}

  /** It cannot be done now. Nothing was changed. */
  public record Failed(String reason) implements Outcome {}

  /** The version that it makes if no partition may have logged the epoch of this notice. */
  RuleVersion from(long notice) {
    return new RuleVersion(base + 1, notice, startAfter(notice), text);
  }

  public long extraLookBack() {
    return Math.max(0, lookBackAfter - lookBackBefore);
  }

  /**
   * The first epoch whose instances can find all that they read in the journals. Until the notice,
   * the epoch by which every owner knows the version, journals may have kept only what the base
   * version reads.
   */
  private long startAfter(long notice) {
    return notice <= lookBackBefore ? notice : Epochs.plus(notice, extraLookBack());
  }
}
