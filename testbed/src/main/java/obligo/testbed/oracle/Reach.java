package obligo.testbed.oracle;

import java.util.List;
import java.util.stream.Stream;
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
  private static final Reach NOTHING = new Reach(0, 0, List.of());

  static Reach of(Formula formula) {
    return switch (formula) {
      case Formula.Atom atom -> new Reach(0, 0, List.of(atom.place()));
      case Formula.Nodes nodes -> of(nodes.atom());
      case Formula.Count(var window, var atom, _, _) -> of(atom).over(window);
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
      case Formula.Constant _ -> NOTHING;
      case Formula.Holds holds ->
          holds
              .aggregates()
              .map(each -> of(each.atom()).over(each.window()))
              .reduce(NOTHING, Reach::union);
      case Formula.Some some -> of(some.operands()).over(some.window());
      case Formula.From(_, var operand) -> of(operand);
    };
  }

  private static Reach of(List<Formula> parts) {
    return parts.stream().map(Reach::of).reduce(Reach::union).orElseThrow();
  }

  /**
   * How far beyond all events the formula's value may still change. One that binds a stand-in there
   * can compare its epoch with the end of any window.
   */
  static long margin(Formula formula) {
    return of(formula).back() + (binds(formula) ? endsAhead(formula) : 0);
  }

  private static boolean binds(Formula formula) {
    return formula instanceof Formula.Some || formula.operands().stream().anyMatch(Reach::binds);
  }

  private static long endsAhead(Formula formula) {
    long end =
        switch (formula) {
          case Formula.Eventually(var window, _) -> window.to();
          case Formula.Always(var window, _) -> window.to();
          case Formula.Until(_, var window, _) -> window.to();
          case Formula.Some some -> some.window().to();
          case Formula.Count _, Formula.Holds _ -> of(formula).ahead();
          default -> 0;
        };
    return (end == Epochs.FOREVER ? 1 : Math.max(0, end))
        + formula.operands().stream().mapToLong(Reach::endsAhead).max().orElse(0);
  }

  private Reach over(Window window) {
    return new Reach(
        back + Math.max(0, -window.from()), Epochs.plus(ahead, Math.max(0, window.to())), places);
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
