package obligo.monitor.plan;

import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.List;
import obligo.monitor.logic.Operands;
import obligo.monitor.logic.Term;

/** Walks a term, and says for each of its atoms which epochs it is read in. */
final class Reads {
  /**
   * One use of a probe. Its epochs count from the instance's own.
   *
   * @param due the first epoch whose watermark can make this claim false anywhere
   * @param outermost whether the claim is judged once, and not under a temporal operator
   */
  record Read(
      int probe, long first, long last, long due, long least, boolean byNode, boolean outermost) {}

  private final List<Read> found = new ArrayList<>();

  private Reads() {}

  static List<Read> of(Term term) {
    var reads = new Reads();
    reads.visit(term, 0, 0, true);
    return reads.found;
  }

  /** The term is judged in the epochs from {@code first} to {@code last}. */
  private void visit(Term term, long first, long last, boolean outermost) {
    switch (term) {
      case Term.Truth _ -> {}
      case Term.Count(int probe, long from, long to, long least) ->
          found.add(
              new Read(
                  probe, first + from, plus(last, to), plus(first, to), least, false, outermost));
      case Term.Nodes(int probe, _, long at, long least) ->
          found.add(
              new Read(probe, first + at, plus(last, at), first + at, least, true, outermost));
      case Term.Future future ->
          visit(future.operands(), first + future.at(), plus(last, future.to()));
      case Term.Since(var sides, long at, _, long to) ->
          visit(sides, first + at - to, plus(last, at));
      case Term.Not(var claim) -> visit(claim, first, last, outermost);
      case Term.And(var terms) -> terms.forEach(each -> visit(each, first, last, outermost));
      case Term.Or(var terms) -> terms.forEach(each -> visit(each, first, last, outermost));
    }
  }

  private void visit(Operands sides, long first, long last) {
    visit(sides.hold(), first, last, false);
    visit(sides.goal(), first, last, false);
  }
}
