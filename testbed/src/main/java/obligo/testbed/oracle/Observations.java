package obligo.testbed.oracle;

import obligo.language.Formula;

/** The {@link Certainty} of the formulas that read the trace directly, for one binding. */
interface Observations {
  long atom(Formula.Atom atom, long epoch);

  long nodes(Formula.Nodes nodes, long epoch);

  long count(Formula.Count count, long epoch);
}
