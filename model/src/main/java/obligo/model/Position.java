package obligo.model;

/** Where a node's next batch must begin. */
public record Position(long epoch, int offset) {
  public static final Position START = new Position(0, 0);
}
