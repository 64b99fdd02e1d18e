package obligo.monitor.logic;

import static obligo.model.Epochs.plus;
import static obligo.monitor.logic.Term.Truth.FALSE;
import static obligo.monitor.logic.Term.Truth.TRUE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import obligo.monitor.logic.Term.And;
import obligo.monitor.logic.Term.Claim;
import obligo.monitor.logic.Term.Count;
import obligo.monitor.logic.Term.Nodes;
import obligo.monitor.logic.Term.Not;
import obligo.monitor.logic.Term.Or;
import obligo.monitor.logic.Term.Since;
import obligo.monitor.logic.Term.Truth;
import obligo.monitor.logic.Term.Until;

/**
 * Builds terms, simplified by the laws that hold in Kleene logic: De Morgan's, and those of a
 * distributive lattice. The excluded middle is not among them.
 */
public final class Terms {
  private Terms() {}

  public static Term not(Term term) {
    return switch (term) {
      case Truth truth -> truth.opposite();
      case Claim claim -> new Not(claim);
      case Not(var claim) -> claim;
      case And(var terms) -> new Or(map(terms, Terms::not));
      case Or(var terms) -> new And(map(terms, Terms::not));
    };
  }

  public static Term and(Term left, Term right) {
    return and(List.of(left, right));
  }

  public static Term and(List<Term> terms) {
    return join(terms, TRUE);
  }

  public static Term or(Term left, Term right) {
    return or(List.of(left, right));
  }

  public static Term or(List<Term> terms) {
    return join(terms, FALSE);
  }

  /** The term as judged this many epochs later. */
  public static Term later(Term term, long epochs) {
    return mapClaims(
        term,
        claim ->
            switch (claim) {
              case Count c ->
                  new Count(c.probe(), c.from() + epochs, plus(c.to(), epochs), c.least());
              case Nodes n -> new Nodes(n.probe(), n.ofState(), n.at() + epochs, n.least());
              case Until u ->
                  new Until(u.operands(), u.at() + epochs, u.from() + epochs, plus(u.to(), epochs));
              case Term.Unless u -> new Term.Unless(u.operands(), u.at() + epochs);
              case Since s -> new Since(s.operands(), s.at() + epochs, s.from(), s.to());
            });
  }

  /** The same Boolean combination of other claims. */
  public static Term mapClaims(Term term, UnaryOperator<Claim> change) {
    return switch (term) {
      case Truth truth -> truth;
      case Claim claim -> change.apply(claim);
      case Not(var claim) -> new Not(change.apply(claim));
      case And(var terms) -> new And(map(terms, each -> mapClaims(each, change)));
      case Or(var terms) -> new Or(map(terms, each -> mapClaims(each, change)));
    };
  }

  /** How many claims and truths a Boolean combination has. */
  static int size(Term term) {
    return switch (term) {
      case Truth _, Claim _, Not _ -> 1;
      case And(var terms) -> size(terms);
      case Or(var terms) -> size(terms);
    };
  }

  private static int size(List<Term> terms) {
    int size = 0;
    for (Term term : terms) {
      size += size(term);
    }
    return size;
  }

  /** An and if {@code neutral} is true, an or if it is false. */
  static Term join(List<Term> terms, Truth neutral) {
    Truth decisive = neutral == TRUE ? FALSE : TRUE;
    List<Term> parts = new ArrayList<>(terms.size());
    boolean nested = false;
    for (Term term : terms) {
      for (Term part : partsOf(term, neutral)) {
        if (part == decisive) {
          return decisive;
        }
        if (part != neutral && !parts.contains(part)) {
          parts.add(part);
          nested |= part instanceof And || part instanceof Or;
        }
      }
    }
    if (parts.size() <= 1) {
      return parts.isEmpty() ? neutral : parts.getFirst();
    }
    if (nested && absorb(parts, neutral)) {
      return join(parts, neutral);
    }
    return neutral == TRUE ? new And(parts) : new Or(parts);
  }

  private static List<Term> partsOf(Term term, Truth neutral) {
    return switch (term) {
      case And(var terms) when neutral == TRUE -> terms;
      case Or(var terms) when neutral == FALSE -> terms;
      default -> List.of(term);
    };
  }

  /**
   * In {@code x or (... x ...)} the inner x may be taken as false, and in an and as true. Without
   * this, the residual of a nested until would grow deeper with every epoch.
   */
  private static boolean absorb(List<Term> parts, Truth neutral) {
    boolean changed = false;
    for (int i = 0; i < parts.size(); i++) {
      Term part = parts.get(i);
      Term simpler =
          part instanceof And || part instanceof Or ? assume(part, parts, neutral) : part;
      changed |= !simpler.equals(part);
      parts.set(i, simpler);
    }
    return changed;
  }

  private static Term assume(Term term, List<Term> siblings, Truth value) {
    UnaryOperator<Term> inner =
        each -> siblings.contains(each) ? value : assume(each, siblings, value);
    return switch (term) {
      case And(var terms) -> rejoin(term, terms, map(terms, inner), TRUE);
      case Or(var terms) -> rejoin(term, terms, map(terms, inner), FALSE);
      default -> term;
    };
  }

  private static Term rejoin(Term whole, List<Term> before, List<Term> after, Truth neutral) {
    return after.equals(before) ? whole : join(after, neutral);
  }

  private static List<Term> map(List<Term> terms, UnaryOperator<Term> change) {
    List<Term> changed = new ArrayList<>(terms.size());
    for (Term term : terms) {
      changed.add(change.apply(term));
    }
    return changed;
  }
}
