package obligo.monitor.explain;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import obligo.language.Rule;
import obligo.model.Field;
import obligo.monitor.NodeMonitor;
import obligo.monitor.owner.SentSubformulas;
import obligo.monitor.plan.Subformula;
import org.jspecify.annotations.Nullable;

/**
 * What an owner remembers of the form in which one instance's obligations travelled.
 *
 * @param known false if the owner has restarted since, has forgotten, or has not come so far
 * @param subformulas the parts that travelled whole. All else was asked for as atoms
 */
public record Travel(boolean known, List<Part> subformulas) {
  public static final Travel UNKNOWN = new Travel(false, List.of());
  public static final Travel AS_ATOMS = new Travel(true, List.of());

  /**
   * A subformula that travelled.
   *
   * @param fields the fields of the triggering event that went with it
   * @param to the node or partition that was to progress it
   * @param through the partition whose hub passed it on, or null if it went straight there
   */
  public record Part(String formula, List<String> fields, String to, @Nullable String through) {}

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
        .orElse(UNKNOWN);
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
