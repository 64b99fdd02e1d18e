package obligo.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.language.Condition;
import obligo.language.Formula;
import obligo.language.Formula.Atom;
import obligo.language.Formula.EventAtom;
import obligo.language.Value;
import obligo.language.Value.FieldSummary;
import obligo.logic.Mentions;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/** Works out what one rule reads of the matches of each of its atoms. */
final class Reports {
  private final Formula formula;
  private final Map<Atom, List<FieldSummary>> summaries = new HashMap<>();
  private final Map<Atom, List<Field>> boundFields = new HashMap<>();

  Reports(Formula formula) {
    this.formula = formula;
    Mentions.parts(formula).forEach(this::survey);
  }

  private void survey(Formula part) {
    if (part instanceof Formula.Holds holds) {
      for (Value.Aggregate aggregate : holds.aggregates().toList()) {
        if (aggregate instanceof FieldSummary summary) {
          summaries.computeIfAbsent(summary.atom(), _ -> new ArrayList<>()).add(summary);
        }
      }
    } else if (part instanceof Formula.Some some && Mentions.isNamedInBody(some)) {
      List<Field> fields = boundFields.computeIfAbsent(some.atom(), _ -> new ArrayList<>());
      Mentions.fields(some.body())
          .filter(named -> named.event().equals(some.variable()))
          .forEach(named -> fields.add(named.field()));
    }
  }

  /** Null if the rule only counts the atom's matches. */
  @Nullable Report of(EventAtom atom) {
    List<FieldSummary> read = summaries.getOrDefault(atom, List.of());
    List<Condition> tests = new AtomTests(atom, key -> key).ownersTests();
    boolean oneByOne = !tests.isEmpty() || boundFields.containsKey(atom);
    if (!oneByOne && read.isEmpty()) {
      return null;
    }
    List<Field> fields = new ArrayList<>(boundFields.getOrDefault(atom, List.of()));
    for (Value leaf : new Condition.All(tests).leaves().toList()) {
      if (leaf instanceof Value.OwnField(var field)) {
        fields.add(field);
      }
    }
    Projection projection =
        Projection.of(
            atom.type(), Stream.concat(fields.stream(), read.stream().map(FieldSummary::field)));
    boolean onlyOneSummary =
        !oneByOne
            && projection.fields().size() == 1
            && read.stream().map(FieldSummary::summary).distinct().count() == 1
            && formula.atoms().filter(atom::equals).count() == read.size();
    return new Report(projection, onlyOneSummary ? read.getFirst().summary() : null);
  }
}
