package obligo.node.report;

import java.util.Locale;

/**
 * Something that stops or delays verdicts or pages. {@code status} and the metrics both show these,
 * so that every alert has its explanation.
 *
 * @param cause the word for a {@link Cause}. A later build may have more
 * @param subject the node, the partition or the process
 * @param detail what is wrong, and what to do
 */
public record Trouble(String cause, String subject, String detail) {
  /** Stands between a node's name and why its monitor has no room for more events. */
  public static final String IS_OVERLOADED = " is overloaded: ";

  /** The rules in ops/ page for any cause that they do not name. */
  public enum Cause {
    NO_LEADER,
    STOPPED,
    MONITOR_SILENT,
    LOG_OVERDUE,
    BEHIND,
    WAITING,
    LEDGER_REFUSED,
    SOURCE_STALLED,
    LATE_EVENTS,
    WRONG_CLOCK,
    SINK_STOPPED,
    SHORT_OF_CORES,
    SLOW_DISK,
    FULL_DISK,
    BAD_SECRET,
    NO_ALERTER;

    public Trouble of(String subject, String detail) {
      return new Trouble(word(), subject, detail);
    }

    private String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public boolean has(Cause other) {
    return cause.equals(other.word());
  }

  boolean isOverloadOf(String node) {
    return subject.equals(node) && detail.contains(node + IS_OVERLOADED);
  }
}
