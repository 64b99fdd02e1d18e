package obligo.engine;

/** A monitor has lost its lease. If its replica still leads, it must be replaced by a new one. */
public final class Fenced extends RuntimeException {
  private final long laterTerm;

  public Fenced(String message, long laterTerm) {
    super(message);
    this.laterTerm = laterTerm;
  }

  /** The higher term for which the monitor was denied the lease, or else 0. */
  public long laterTerm() {
    return laterTerm;
  }
}
