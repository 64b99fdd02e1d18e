package obligo.protocol;

/** Names one of a node's instances as its pending set does. Older ones sort first. */
public record InstanceId(long epoch, int entry, int rule) implements Comparable<InstanceId> {
  /** Sorts at or before every instance of an epoch. */
  public static InstanceId firstOf(long epoch) {
    return new InstanceId(epoch, 0, 0);
  }

  public InstanceId next() {
    return new InstanceId(epoch, entry, rule + 1);
  }

  public boolean isBefore(InstanceId other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(InstanceId other) {
    if (epoch != other.epoch) {
      return Long.compare(epoch, other.epoch);
    }
    return entry != other.entry
        ? Integer.compare(entry, other.entry)
        : Integer.compare(rule, other.rule);
  }
}
