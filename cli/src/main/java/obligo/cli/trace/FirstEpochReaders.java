package obligo.cli.trace;

import java.util.List;
import java.util.stream.Stream;
import obligo.language.Formula;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.sources.Sources;

/** Whether rules can read the events of the epoch in which a trace begins. In doubt, they can. */
record FirstEpochReaders(List<Rule> rules, Sources sources, List<RecordFile> files) {
  boolean mayLookForEvents(int node, long beforeMs) {
    return rules.stream().anyMatch(rule -> mayLookForEvents(rule, node, beforeMs));
  }

  private boolean mayLookForEvents(Rule rule, int node, long beforeMs) {
    Stream<Formula.Atom> atoms =
        mayFire(rule.trigger(), beforeMs) ? rule.formula().atoms() : pastAtoms(rule.formula());
    return atoms
        .filter(Formula.EventAtom.class::isInstance)
        .anyMatch(atom -> rule.mayMean(atom.place(), node));
  }

  private boolean mayFire(Trigger trigger, long beforeMs) {
    return !(trigger instanceof Trigger.OnEvent on)
        || !sources.nodes().containsAll(on.place().members())
        || files.stream()
            .anyMatch(
                it -> it.earliestMsByType().getOrDefault(on.type().name(), beforeMs) < beforeMs);
  }

  /** Those that an instance may read before its own epoch. */
  private static Stream<Formula.Atom> pastAtoms(Formula formula) {
    boolean mayLookBack =
        switch (formula) {
          case Formula.Once _, Formula.Historically _, Formula.Since _, Formula.Holds _ -> true;
          case Formula.Count count -> count.window().from() < 0;
          case Formula.Some some -> some.window().from() < 0;
          default -> false;
        };
    return mayLookBack
        ? formula.atoms()
        : formula.operands().stream().flatMap(FirstEpochReaders::pastAtoms);
  }
}
