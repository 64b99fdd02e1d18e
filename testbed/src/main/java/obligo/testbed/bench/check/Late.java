package obligo.testbed.bench.check;

/**
 * One owner's verdicts that became decidable in one step of the course, and came later than
 * promised. All but the count describes the slowest of them.
 *
 * @param decidable the epoch that made it decidable
 */
public record Late(
    String owner, long count, long delayMs, long decidable, int rule, long epoch, int index) {
  public static final long PROMISED_MS = 500;

  Late plus(Late other) {
    Late worse = other.delayMs > delayMs ? other : this;
    return new Late(
        owner,
        count + other.count,
        worse.delayMs,
        worse.decidable,
        worse.rule,
        worse.epoch,
        worse.index);
  }
}
