package obligo.testbed.load;

import java.util.List;

/** Where participants run, and how long things take there when all is well. */
public record Sites(List<Integer> ofParticipant) {
  /** From a ledger's sending a batch until it is saved. */
  public static final int SAVE_MS = 10;

  /** From a hub's proposing a command until it is committed. */
  public static final int COMMIT_MS = 20;

  /** From the commit of a verdict until a subscriber in another site holds it. */
  public static final int SUBSCRIBER_MS = 20;

  private static final int BETWEEN_SITES_MS = 20;
  private static final int WITHIN_SITE_MS = 1;

  /** How long a packet takes, one way. */
  public long delayMs(int from, int to) {
    return ofParticipant.get(from).equals(ofParticipant.get(to))
        ? WITHIN_SITE_MS
        : BETWEEN_SITES_MS;
  }
}
