package obligo.testbed.simulator;

import obligo.testbed.oracle.RandomCase;
import obligo.testbed.oracle.Trace;

/** All that a run on random rules depends on. */
record Scenario(Mode mode, RandomCase workload, Trouble trouble) {
  static Scenario of(long seed, Mode mode) {
    RandomCase workload = mode == Mode.SIEGE ? RandomCase.enduring(seed) : RandomCase.of(seed);
    int epochs = new Trace(workload.batches()).length();
    return new Scenario(mode, workload, Trouble.of(seed, mode, workload.batches().size(), epochs));
  }

  Scenario with(RandomCase other) {
    return new Scenario(mode, other, trouble);
  }

  Scenario with(Trouble other) {
    return new Scenario(mode, workload, other);
  }
}
