package obligo.sources;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a record does to its node's states.
 *
 * @param key a digest of the state and its key, or 0 for a restatement
 */
public record StateChange(Kind kind, long key) {
  /** Journals hold their ordinals. */
  public enum Kind {
    RESTATE,
    ON,
    OFF
  }

  static final StateChange RESTATEMENT = new StateChange(Kind.RESTATE, 0);

  /**
   * Whether these changes, in order, end otherwise if their restatement comes first. A batch can
   * restate only as its epoch begins, which would leave on a key that was turned on in between.
   */
  static boolean dependOnWhenTheyAreRestated(List<StateChange> changes) {
    Set<Long> on = new HashSet<>();
    Set<Long> wronglyOn = new HashSet<>();
    for (StateChange change : changes) {
      wronglyOn.remove(change.key);
      switch (change.kind) {
        case ON -> on.add(change.key);
        case OFF -> on.remove(change.key);
        case RESTATE -> {
          wronglyOn.addAll(on);
          on.clear();
        }
      }
    }
    return !wronglyOn.isEmpty();
  }
}
