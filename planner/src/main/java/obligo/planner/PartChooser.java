package obligo.planner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.logic.Formulas;
import obligo.logic.Lowering;

/**
 * Lowers a rule, and cuts out the parts that travel whole. Such a part is judged at the instance's
 * own epoch, reads one other node, and counts, adds up, nests or lasts long. It costs one
 * obligation and one answer, however many events match.
 *
 * @param asPart gives the formula that stands for a part, unless that is not worth sending
 */
record PartChooser(Lowering lowering, Function<Formula, Optional<obligo.logic.Formula>> asPart) {
  /** A minute, at the usual length of an epoch. */
  private static final long LONG_WINDOW = 600;

  static boolean isWorthSending(RulePlan part) {
    return part.steps().isEmpty() && part.lookups().stream().anyMatch(PartChooser::isCostly);
  }

  private static boolean isCostly(Lookup lookup) {
    long epochs = lookup.last() - lookup.first() + 1;
    return epochs > LONG_WINDOW
        || lookup.need() == Need.EVENTS
        || (epochs > 1 && lookup.need() != Need.ANY);
  }

  obligo.logic.Formula lower(Formula source) {
    return soleNode(source).flatMap(_ -> asPart.apply(source)).orElseGet(() -> takeApart(source));
  }

  private obligo.logic.Formula takeApart(Formula source) {
    if (soleNode(source).isPresent()) {
      return lowering.lower(source);
    }
    return switch (source) {
      case Formula.Not(var operand) -> Formulas.not(lower(operand));
      case Formula.And(var operands) -> Formulas.and(lowerByNode(operands, Formula.And::new));
      case Formula.Or(var operands) -> Formulas.or(lowerByNode(operands, Formula.Or::new));
      case Formula.Implies(var premise, var conclusion) ->
          Formulas.or(Formulas.not(lower(premise)), lower(conclusion));
      default -> lowering.lower(source);
    };
  }

  /** Operands that read the same node go together. */
  private List<obligo.logic.Formula> lowerByNode(
      List<Formula> operands, Function<List<Formula>, Formula> join) {
    List<obligo.logic.Formula> lowered = new ArrayList<>();
    operands.stream()
        .collect(groupingBy(PartChooser::soleNode, LinkedHashMap::new, toList()))
        .forEach(
            (node, group) -> {
              boolean together = node.isPresent() && group.size() > 1;
              (together ? List.of(join.apply(group)) : group)
                  .forEach(each -> lowered.add(lower(each)));
            });
    return lowered;
  }

  static Optional<Place> soleNode(Formula source) {
    List<Place> places = source.atoms().map(Formula.Atom::place).distinct().toList();
    boolean oneNode =
        places.size() == 1
            && ((places.getFirst() instanceof Place.Addressed(var field) && !field.isOptional())
                || (places.getFirst() instanceof Place.Named named && named.members().size() == 1));
    return oneNode ? Optional.of(places.getFirst()) : Optional.empty();
  }
}
