package obligo.sources.writers;

/** An exact writer's post does not follow from what is saved. Nothing has been changed. */
public final class OutOfTurn extends RuntimeException {
  private final WriterPosition position;

  OutOfTurn(String why, WriterPosition position) {
    super(why, null, false, false);
    this.position = position;
  }

  public WriterPosition position() {
    return position;
  }
}
