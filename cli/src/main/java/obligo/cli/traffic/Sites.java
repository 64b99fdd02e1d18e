package obligo.cli.traffic;

import java.util.List;
import java.util.SplittableRandom;

/** Where participants run, and how long things take there when all is well. */
public record Sites(List<Integer> ofParticipant) {
  /** From a ledger's sending a batch until it is saved. */
  public static final int SAVE_MS = 10;

  /** From a hub's proposing a command until it is committed. */
  public static final int COMMIT_MS = 20;

  /** From the commit of a verdict until a subscriber in another site holds it. */
  public static final int SUBSCRIBER_MS = 20;

  /** The same with the further commit, of its checksum, that a verdict awaits to be served. */
  public static final int SERVE_MS = COMMIT_MS + SUBSCRIBER_MS;

  private static final int BETWEEN_SITES_MS = 20;
  private static final int WITHIN_SITE_MS = 1;

  /** How long one save takes. Disks do not finish in step, and a relay would gain if they did. */
  public static long saveMs(SplittableRandom random) {
    return SAVE_MS / 2L * random.nextInt(1, 5);
  }

  /** How long a packet takes, one way. */
  public long delayMs(int from, int to) {
    return areTogether(from, to) ? WITHIN_SITE_MS : BETWEEN_SITES_MS;
  }

  boolean areTogether(int one, int other) {
    return ofParticipant.get(one).equals(ofParticipant.get(other));
  }
}
