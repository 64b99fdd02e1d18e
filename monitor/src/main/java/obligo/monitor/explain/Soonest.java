package obligo.monitor.explain;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.List;
import java.util.stream.LongStream;
import obligo.monitor.logic.Term;

/** How many epochs must pass, whatever happens, before a term can be known to be true or false. */
final class Soonest {
  private Soonest() {}

  static long met(Term term) {
    return known(term, true);
  }

  private static long known(Term term, boolean truth) {
    return switch (term) {
      case Term.Truth given -> given == (truth ? Term.Truth.TRUE : Term.Truth.FALSE) ? 0 : FOREVER;
      case Term.Count count -> Math.max(0, truth ? count.from() : count.to());
      case Term.Nodes nodes -> Math.max(0, nodes.at());
      case Term.Since _ -> 0;
      case Term.Until(var sides, _, long from, long to) ->
          truth ? from : Math.min(known(sides.hold(), false), plus(to, known(sides.goal(), false)));
      case Term.Unless(var sides, long at) -> truth ? at : known(sides.hold(), false);
      case Term.Not(var claim) -> known(claim, !truth);
      case Term.And(var terms) -> known(terms, truth, truth);
      case Term.Or(var terms) -> known(terms, truth, !truth);
    };
  }

  private static long known(List<Term> terms, boolean truth, boolean needsAll) {
    LongStream each = terms.stream().mapToLong(term -> known(term, truth));
    return (needsAll ? each.max() : each.min()).orElseThrow();
  }
}
