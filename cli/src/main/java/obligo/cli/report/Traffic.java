package obligo.cli.report;

/**
 * What the monitor's processes sent each other.
 *
 * @param messages of both kinds, heartbeats and replies included
 * @param copyBytes among the replicas of one journal or partition
 */
public record Traffic(long messages, long monitoringBytes, long copyBytes) {
  public static final Traffic ZERO = new Traffic(0, 0, 0);

  public Traffic plus(Traffic other) {
    return new Traffic(
        messages + other.messages,
        monitoringBytes + other.monitoringBytes,
        copyBytes + other.copyBytes);
  }

  public Traffic minus(Traffic other) {
    return plus(new Traffic(-other.messages, -other.monitoringBytes, -other.copyBytes));
  }
}
