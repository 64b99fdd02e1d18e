package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.List;
import java.util.function.IntConsumer;

/**
 * The epochs that a term can read, counted from the one at which it is judged.
 *
 * @param span the most epochs by which its bounded windows, taken together, can carry the effect of
 *     a change in either direction
 */
public record Reach(long first, long last, long span) {
  private static final Reach NOTHING = new Reach(FOREVER, -FOREVER, 0);

  public static Reach of(Term term) {
    return switch (term) {
      case Term.Truth _ -> NOTHING;
      case Term.Count count -> window(count.from(), count.to());
      case Term.Nodes nodes -> window(nodes.at(), nodes.at());
      case Term.Future future -> future.operands().reach().across(window(future.at(), future.to()));
      case Term.Since since ->
          since.operands().reach().across(window(since.at() - since.to(), since.at()));
      case Term.Not(var claim) -> of(claim);
      case Term.And(var terms) -> of(terms);
      case Term.Or(var terms) -> of(terms);
    };
  }

  /** The {@link #first} of a claim's reach, with nothing allocated for an until. */
  static long first(Term.Claim claim) {
    return claim instanceof Term.Future future
        ? Math.min(future.operands().reach().first, 0) + future.at()
        : of(claim).first;
  }

  static Reach of(List<Term> terms) {
    Reach all = NOTHING;
    for (Term term : terms) {
      Reach one = of(term);
      all =
          new Reach(
              Math.min(all.first, one.first),
              Math.max(all.last, one.last),
              Math.max(all.span, one.span));
    }
    return all;
  }

  /** Visits every probe that a term reads, some perhaps more than once. */
  public static void probes(Term term, IntConsumer visitor) {
    switch (term) {
      case Term.Truth _ -> {}
      case Term.Count count -> visitor.accept(count.probe());
      case Term.Nodes nodes -> visitor.accept(nodes.probe());
      case Term.Future future -> future.operands().forEachProbe(visitor);
      case Term.Since since -> since.operands().forEachProbe(visitor);
      case Term.Not(var claim) -> probes(claim, visitor);
      case Term.And(var terms) -> terms.forEach(each -> probes(each, visitor));
      case Term.Or(var terms) -> terms.forEach(each -> probes(each, visitor));
    }
  }

  public boolean bounded() {
    return last < FOREVER;
  }

  private static Reach window(long from, long to) {
    return new Reach(from, to, Math.abs(from) + (to < FOREVER ? Math.abs(to) : 0));
  }

  /** The epochs at which operands are judged count as read, since a negative one is left out. */
  private Reach across(Reach window) {
    return new Reach(
        Math.min(first, 0) + window.first, plus(last, window.last), span + window.span);
  }
}
