package obligo.protocol;

import java.util.List;
import obligo.model.Epochs;

/**
 * The next answer to one batch of obligations.
 *
 * <p><b>The coverage invariant.</b> Take a batch's answers so far. For each of its obligations,
 * each node of its place, and each epoch of the obligation's window through that node's {@link
 * Coverage}, they hold every match that the question needs, exactly once, and every gap. Silence
 * proves nothing else, about no other batch. They travel in a stream of numbered segments, so a
 * hole is seen.
 *
 * <p>A node's answers also hold nothing beyond their coverage. So if the node restarts they stand,
 * and its successor is asked for the rest. A hub's answers may run ahead of their coverage, and are
 * void if the hub is lost, or hands the batch back. A settler that finds too many matches at once
 * sends some {@linkplain #isAhead ahead}, but the asker's session keeps those until an answer
 * covers them.
 *
 * @param gaps those that no earlier answer to this batch has told
 */
public record Answers(Matches matches, List<Gap> gaps, Coverage coverage) {
  public static Answers silence(Coverage coverage) {
    return new Answers(new Matches(), List.of(), coverage);
  }

  /** Whether it tells nothing at all. */
  public boolean isEmpty() {
    return matches.size() == 0 && gaps.isEmpty() && coverage.equals(Coverage.NOTHING);
  }

  /** Whether it has a match beyond its coverage. */
  public boolean isAhead() {
    for (int row = 0; row < matches.size(); row++) {
      if (matches.epoch(row) > coverage.through()) {
        return true;
      }
    }
    return false;
  }

  /** Whether this ends the batch, which both sides then forget. */
  public boolean isLast() {
    return coverage.least() == Epochs.FOREVER;
  }
}
