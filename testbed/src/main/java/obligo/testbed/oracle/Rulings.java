package obligo.testbed.oracle;

import java.util.Optional;
import java.util.function.Function;

/** Knows the right verdicts of a trace's instances, and when each was decidable. */
public interface Rulings {
  /** Whether some batch has {@code through}, and so ends epochs before their time. */
  boolean endsEpochsAhead();

  /**
   * Something that rules on instances of one rule, on one thread. It gives nothing for an instance
   * that does not exist. For met and broken, the moment in a ruling is the decidable epoch.
   */
  Function<Instance, Optional<Oracle.Ruling>> judgeOf(int rule);
}
