package obligo.transport;

/**
 * Where a participant may be running.
 *
 * @param participant its number in the {@link obligo.model.Layout}
 * @param replica which replica of its journal or partition, from 0; or {@link #EVERY_REPLICA}
 */
public record Address(int participant, int replica) {
  /** How many replicas a partition of the verdict log has, and a replicated journal. */
  public static final int REPLICAS = 3;

  /** Sends to all of a participant's replicas, when it is not known which one leads. */
  public static final int EVERY_REPLICA = -1;
}
