package obligo.model;

/** Where a node's next batch must begin. */
public record Position(long epoch, int offset) {
  public static final Position START = new Position(0, 0);

  public boolean isAfter(Position other) {
    return epoch > other.epoch || (epoch == other.epoch && offset > other.offset);
  }

  @Override
  public String toString() {
    return "epoch " + epoch + ", offset " + offset;
  }

  /** The first epoch that has no batch before this position. */
  public long firstUnbegunEpoch() {
    return epoch + Math.min(1, offset);
  }
}
