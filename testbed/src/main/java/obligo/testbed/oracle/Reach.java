package obligo.testbed.oracle;

import java.util.List;
import java.util.stream.Stream;
import obligo.language.BasicForms;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Window;
import obligo.model.Epochs;

/**
 * What a formula could read, by its form alone.
 *
 * @param back how many epochs before its own
 * @param ahead how many epochs after its own; {@link Epochs#FOREVER} if there is no limit
 */
record Reach(long back, long ahead, List<Place> places) {
  static Reach of(Formula formula) {
    return switch (formula) {
      case Formula.Atom atom -> new Reach(0, 0, List.of(atom.place()));
      case Formula.Nodes nodes -> of(nodes.atom());
      case Formula.Count(var window, var atom, _, _) ->
          new Reach(Math.max(0, -window.from()), Math.max(0, window.to()), List.of(atom.place()));
      case Formula.Not(var operand) -> of(operand);
      case Formula.And(var operands) -> of(operands);
      case Formula.Or(var operands) -> of(operands);
      case Formula.Implies(var premise, var conclusion) -> of(List.of(premise, conclusion));
      case Formula.Eventually(var window, var operand) -> of(operand).later(window);
      case Formula.Always(var window, var operand) -> of(operand).later(window);
      case Formula.Until(var hold, var window, var goal) -> of(List.of(hold, goal)).later(window);
      case Formula.Unless(var hold, var goal) -> of(List.of(hold, goal)).later(Window.UNBOUNDED);
      case Formula.Once(var window, var operand) -> of(operand).earlier(window);
      case Formula.Historically(var window, var operand) -> of(operand).earlier(window);
      case Formula.Since(var hold, var window, var goal) -> of(List.of(hold, goal)).earlier(window);
      default -> throw BasicForms.unexpected(formula);
    };
  }

  private static Reach of(List<Formula> parts) {
    return parts.stream().map(Reach::of).reduce(Reach::union).orElseThrow();
  }

  private Reach union(Reach other) {
    return new Reach(
        Math.max(back, other.back),
        Math.max(ahead, other.ahead),
        Stream.concat(places.stream(), other.places.stream()).distinct().toList());
  }

  private Reach later(Window window) {
    return new Reach(back, Epochs.plus(ahead, window.to()), places);
  }

  private Reach earlier(Window window) {
    return new Reach(back + window.to(), ahead, places);
  }
}
