package obligo.sources.batches;

/** Some records cannot be taken, and none of them has been. */
public final class NoRoomForRecords extends RuntimeException {
  /** What there is no room in. */
  public enum Kind {
    /** An epoch would be too large. Sending the same again cannot help. */
    EPOCH,
    /** Too many ids are remembered, until some expire. */
    IDS,
    /** Too many epochs are open, until some are sealed. */
    OPEN_EPOCHS
  }

  private final Kind kind;

  public NoRoomForRecords(Kind kind, String reason) {
    super(reason, null, false, false);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
