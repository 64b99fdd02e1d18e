package obligo.engine;

/** A monitor has lost its lease. If its replica still leads, it must be replaced by a new one. */
public final class Fenced extends RuntimeException {
  public Fenced(String message) {
    super(message);
  }
}
