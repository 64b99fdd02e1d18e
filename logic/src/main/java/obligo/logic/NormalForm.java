package obligo.logic;

import static obligo.logic.Formulas.not;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.logic.Formula.And;
import obligo.logic.Formula.Constant;
import obligo.logic.Formula.Not;
import obligo.logic.Formula.Or;

/**
 * Keeps a residual from growing. Progression wraps the same few temporal terms in ever more "and"
 * and "or", so operands that share a term are multiplied out, which lets one absorb another.
 * Operands that share nothing stay apart, since multiplying those out only makes them larger.
 */
final class NormalForm {
  private static final int MOST_PRODUCTS = 512;

  private record Cluster(BitSet terms, List<Formula> operands) {}

  private final Map<Formula, Integer> numbers = new HashMap<>();
  private final List<Formula> terms = new ArrayList<>();
  private boolean overflowed;

  /** Whether a formula was too large to multiply out. No result since then may be used. */
  boolean overflowed() {
    return overflowed;
  }

  Formula reduce(Formula formula) {
    if (formula instanceof Not(var operand)) {
      return not(reduce(operand));
    }
    if (!(formula instanceof And || formula instanceof Or)) {
      return formula;
    }
    List<Formula> reduced = new ArrayList<>();
    for (Cluster cluster : clusters(formula.operands())) {
      Formula part = like(formula, cluster.operands());
      reduced.add(cluster.operands().size() == 1 ? reduce(part) : multipliedOut(part));
    }
    return like(formula, reduced);
  }

  private static Formula like(Formula junction, List<Formula> operands) {
    return junction instanceof And ? Formulas.and(operands) : Formulas.or(operands);
  }

  /** An operand with no terms is "unknown", and joins all, so that it can absorb or be absorbed. */
  private List<Cluster> clusters(List<Formula> operands) {
    List<Cluster> clusters = new ArrayList<>();
    for (Formula operand : operands) {
      BitSet own = termsOf(operand, new BitSet());
      Cluster joined = new Cluster((BitSet) own.clone(), new ArrayList<>());
      for (var each = clusters.iterator(); each.hasNext(); ) {
        Cluster other = each.next();
        if (own.isEmpty() || other.terms().isEmpty() || other.terms().intersects(own)) {
          joined.terms().or(other.terms());
          joined.operands().addAll(other.operands());
          each.remove();
        }
      }
      joined.operands().add(operand);
      clusters.add(joined);
    }
    return clusters;
  }

  private BitSet termsOf(Formula formula, BitSet into) {
    switch (formula) {
      case Constant _, Not _, And _, Or _ ->
          formula.operands().forEach(each -> termsOf(each, into));
      default -> into.set(numberOf(formula));
    }
    return into;
  }

  private int numberOf(Formula term) {
    int number = numbers.computeIfAbsent(term, _ -> terms.size());
    if (number == terms.size()) {
      terms.add(term);
    }
    return number;
  }

  /** An "or" of "and"s or an "and" of "or"s, whichever is shorter. */
  private Formula multipliedOut(Formula formula) {
    List<BitSet> direct = products(formula, false);
    List<BitSet> dual = products(formula, true);
    overflowed |= Math.min(direct.size(), dual.size()) > MOST_PRODUCTS;
    if (overflowed) {
      return Constant.UNKNOWN;
    }
    return direct.size() <= dual.size() ? sum(direct) : not(sum(dual));
  }

  private Formula sum(List<BitSet> products) {
    return Formulas.or(
        products.stream()
            .map(product -> Formulas.and(product.stream().mapToObj(terms::get).toList()))
            .toList());
  }

  /** It stops at the first list that is too long, and returns that. */
  private List<BitSet> products(Formula formula, boolean negated) {
    if (formula instanceof Not(var operand)) {
      return products(operand, !negated);
    }
    boolean isAnd = formula instanceof And || formula == Constant.TRUE;
    if (!isAnd && !(formula instanceof Or || formula == Constant.FALSE)) {
      BitSet term = new BitSet();
      term.set(numberOf(negated ? not(formula) : formula));
      return List.of(term);
    }
    boolean multiplies = isAnd != negated;
    List<BitSet> result = new ArrayList<>(multiplies ? List.of(new BitSet()) : List.of());
    for (int i = 0; i < formula.operands().size() && result.size() <= MOST_PRODUCTS; i++) {
      List<BitSet> next = products(formula.operands().get(i), negated);
      if (next.size() > MOST_PRODUCTS) {
        return next;
      }
      List<BitSet> factors = multiplies ? result : List.of(new BitSet());
      result = multiplies ? new ArrayList<>() : result;
      for (int j = 0; j < factors.size() && result.size() <= MOST_PRODUCTS; j++) {
        for (BitSet product : next) {
          add(result, union(factors.get(j), product));
        }
      }
    }
    return result;
  }

  private static void add(List<BitSet> products, BitSet product) {
    if (products.stream().noneMatch(other -> union(other, product).equals(product))) {
      products.removeIf(other -> union(other, product).equals(other));
      products.add(product);
    }
  }

  private static BitSet union(BitSet left, BitSet right) {
    BitSet union = (BitSet) left.clone();
    union.or(right);
    return union;
  }
}
