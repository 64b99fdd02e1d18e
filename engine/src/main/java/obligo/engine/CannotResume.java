package obligo.engine;

import java.util.Collection;
import java.util.List;
import obligo.model.BadInput;

/**
 * A restore has left a monitor without what it needs to reach the right verdicts. It stops, since
 * {@code undecided} would take back what the saved events had proved.
 */
public final class CannotResume extends BadInput {
  /** The message says what the operator must do. */
  public CannotResume(String message) {
    super(message);
  }

  /** Journals drop only what no open instance reads, so the log must have opened one again. */
  public static CannotResume withoutThePast() {
    return new CannotResume(
        "the journals no longer have epochs that the verdict log lacks the verdicts of, so the log"
            + " was restored from a copy that is older than they reach. Put back a newer copy of the"
            + " log, or restore every process from the same copy. If the copy is within the"
            + " retention, you can instead abandon the rules of the old instances, which makes them"
            + " undecided");
  }

  /** The same for a hub, which only reports it, and goes on with all else. */
  public static CannotResume withoutThePastOf(List<String> rules) {
    return new CannotResume(
        "%s. Only old instances of these rules wait here: %s"
            .formatted(withoutThePast().getMessage(), String.join(", ", rules)));
  }

  /** A store drops a row only once the log has its verdict, so the log must have gone back. */
  public static CannotResume withoutTheRowsOf(Collection<String> rules) {
    return new CannotResume(
        "the verdict log has lost verdicts of instances that this node no longer stores, so the log"
            + " was restored from an older copy than the node. Put back a newer copy of the log, or"
            + " restore every process from the same copy. You can instead abandon these rules, which"
            + " makes their open instances undecided: "
            + String.join(", ", rules));
  }
}
