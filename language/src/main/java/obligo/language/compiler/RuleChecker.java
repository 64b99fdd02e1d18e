package obligo.language.compiler;

import static obligo.language.compiler.Tokens.word;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.language.Variable;
import obligo.language.syntax.OblParser.LabelContext;
import obligo.language.syntax.OblParser.RuleDeclarationContext;
import obligo.language.syntax.OblParser.TriggerContext;
import obligo.model.EventType;

/** Checks one rule, for one choice of its parameters. */
record RuleChecker(Declarations declared, Parameters parameters) {
  Rule rule(RuleDeclarationContext rule) {
    String description =
        rule.STRING() == null ? "" : parameters.fill(Tokens.string(rule.STRING().getSymbol()));
    Map<String, String> labels = labels(rule.label());
    Trigger trigger = trigger(rule.trigger());
    var scope = new Scope(declared, parameters);
    if (trigger instanceof Trigger.OnEvent on) {
      scope = scope.with(new Variable(0, on.variable(), on.type()));
    }
    Formula formula = new FormulaChecker(scope).formula(rule.formula());
    long size = FormulaSize.of(formula);
    if (size > FormulaSize.MOST_FOR_A_RULE) {
      throw new Mistake(
          rule.formula(),
          ("this formula has a size of %d, and the limit is %d (an atom counts once, and once more for each"
                  + " temporal operator around it); split it into several rules, or join atoms with 'in [...]'")
              .formatted(size, FormulaSize.MOST_FOR_A_RULE));
    }
    return new Rule(parameters.name(word(rule.name())), description, labels, trigger, formula);
  }

  private Map<String, String> labels(List<LabelContext> labels) {
    if (labels.isEmpty()) {
      return Map.of();
    }
    Map<String, String> checked = new LinkedHashMap<>();
    for (LabelContext label : labels) {
      String name = word(label.name());
      if (checked.put(name, parameters.fill(Tokens.string(label.STRING().getSymbol()))) != null) {
        throw new Mistake(label.name(), "this rule already has a label '" + name + "'; keep one");
      }
    }
    return Collections.unmodifiableMap(checked);
  }

  private Trigger trigger(TriggerContext trigger) {
    String name = word(trigger);
    if (trigger.event == null) {
      return switch (name) {
        case "start" -> new Trigger.OnStart();
        case "epoch" -> new Trigger.OnEpoch();
        default ->
            throw new Mistake(
                trigger, "write: on start, on epoch, or: on e: " + name + " at PLACE");
      };
    }
    EventType event = declared.event(trigger.event, "only an event can trigger a rule");
    // With no triggering event in scope, the checker admits no bound field, and only named places.
    var atoms = new AtomChecker(new Scope(declared, parameters));
    List<FieldTest> tests = atoms.tests(event, trigger.tests());
    return new Trigger.OnEvent(name, event, tests, (Place.Named) atoms.place(trigger.place()));
  }
}
