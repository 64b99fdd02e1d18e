package obligo.monitor.explain;

import java.util.function.IntFunction;
import java.util.stream.Stream;
import obligo.engine.explain.Travel;
import obligo.engine.explain.Travel.Part;
import obligo.language.Rule;
import obligo.model.Field;
import obligo.monitor.NodeMonitor;
import obligo.monitor.owner.SentSubformulas;
import obligo.monitor.plan.Subformula;

/** Reads what an owner remembers of the subformulas that it sent. */
public final class SentParts {
  private SentParts() {}

  /**
   * Asks an owner, on its own thread, about the instance of a rule at this internal epoch and
   * index.
   *
   * @param names names a participant
   */
  public static Travel of(
      NodeMonitor owner, String rule, long epoch, int index, IntFunction<String> names) {
    return owner
        .subformulasSent(epoch, index)
        .map(all -> all.stream().flatMap(sent -> describe(sent, rule, names)).toList())
        .map(parts -> new Travel(true, parts))
        .orElse(Travel.UNKNOWN);
  }

  /** Nothing if the subformula is no part of this rule. */
  private static Stream<Part> describe(
      SentSubformulas.Entry sent, String rule, IntFunction<String> names) {
    Subformula part = sent.subformula();
    return part.rules().stream()
        .map(sent.plan()::written)
        .filter(each -> each.name().equals(rule))
        .map(Rule::trigger)
        .map(
            trigger ->
                new Part(
                    new FormulaPrinter(sent.plan(), trigger).of(part.body().formula()),
                    part.boundFields().stream().map(Field::name).toList(),
                    names.apply(sent.settler()),
                    sent.peer() == sent.settler() ? null : names.apply(sent.peer())));
  }
}
