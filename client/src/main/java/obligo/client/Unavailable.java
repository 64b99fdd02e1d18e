package obligo.client;

/** No answer came before the client stopped waiting. The request may still have taken effect. */
public final class Unavailable extends RuntimeException {
  public Unavailable(String message) {
    super(message);
  }

  /** Leaves the thread interrupted, for its owner to see. */
  static Unavailable interrupted() {
    Thread.currentThread().interrupt();
    return new Unavailable("interrupted while waiting for an answer");
  }
}
