package obligo.testbed.simulator;

/** One way in which a run broke an invariant. */
public record Violation(Invariant invariant, String detail) {
  @Override
  public String toString() {
    return invariant + ": " + detail;
  }
}
