package obligo.state;

/** The monitor that read a store has been replaced, or its process is ending. */
public final class StoreClosed extends IllegalStateException {
  public StoreClosed() {
    super("the state store has been closed, or a later monitor has opened it");
  }
}
