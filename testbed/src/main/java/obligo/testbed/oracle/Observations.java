package obligo.testbed.oracle;

import obligo.language.BasicForms;
import obligo.language.Formula;

/** The {@link Certainty} of the formulas that read the trace directly, for one binding. */
interface Observations {
  long atom(Formula.Atom atom, long epoch);

  long nodes(Formula.Nodes nodes, long epoch);

  long count(Formula.Count count, long epoch);

  /** Of a formula beyond the {@link BasicForms}. The judge is the one that asks. */
  default long otherForm(Formula formula, long epoch, Judge judge) {
    throw BasicForms.unexpected(formula);
  }
}
