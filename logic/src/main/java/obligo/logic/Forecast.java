package obligo.logic;

import obligo.model.Epochs;
import obligo.model.Verdict;

/**
 * An instance's verdict if no new match, change or gap comes, and the watermark that will prove it.
 *
 * @param due the verdict is proved once every node that the instance reads has answered through
 *     this epoch. It cannot be before some node that has not answered so far yet does. With {@link
 *     Epochs#FOREVER}, silence will never prove it
 */
public record Forecast(Verdict verdict, long due) {
  /** The {@code due} of a verdict that is proved already. */
  public static final long PROVED = -1;

  public boolean isProved() {
    return due == PROVED;
  }
}
