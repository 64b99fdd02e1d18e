package obligo.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps what a node has sent {@linkplain Answers#isAhead ahead} of its coverage of one batch. */
public final class AnswersAhead {
  private final Matches matches = new Matches();
  private final List<Gap> gaps = new ArrayList<>();
  private long lastEpoch = -1;

  /** Takes the next answer. Once that covers all the matches, it returns them as one answer. */
  public @Nullable Answers add(Answers next) {
    matches.addAll(next.matches());
    gaps.addAll(next.gaps());
    for (int row = 0; row < next.matches().size(); row++) {
      lastEpoch = Math.max(lastEpoch, next.matches().epoch(row));
    }
    return lastEpoch > next.coverage().through()
        ? null
        : new Answers(matches, gaps, next.coverage());
  }
}
