package obligo.language.compiler;

import static obligo.language.compiler.Tokens.word;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.language.Literal;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Scenario;
import obligo.language.Trigger;
import obligo.language.Window;
import obligo.language.syntax.OblParser;
import obligo.language.syntax.OblParser.AssignmentContext;
import obligo.language.syntax.OblParser.EpochsContext;
import obligo.language.syntax.OblParser.ExpectationContext;
import obligo.language.syntax.OblParser.NameContext;
import obligo.language.syntax.OblParser.ScenarioContext;
import obligo.language.syntax.OblParser.StepContext;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.model.Verdict;
import org.antlr.v4.runtime.Token;

/** Checks one scenario, and turns its steps into batches. */
public final class ScenarioChecker {
  private static final long MAX_EPOCH = 100_000;
  private static final List<String> VERDICTS = List.of("met", "broken", "undecided");

  /** What the steps say of one epoch at one node. */
  private static final class Epoch {
    final List<Event> events = new ArrayList<>();
    Batch.End end = Batch.End.SEAL;
    boolean restate;
  }

  private final RuleSet rules;
  private final ScenarioContext scenario;
  private final Declarations declared;
  private final long through;
  private final List<SortedMap<Long, Epoch>> nodes = new ArrayList<>();

  public ScenarioChecker(RuleSet rules, ScenarioContext scenario) {
    this.rules = rules;
    this.scenario = scenario;
    this.declared = Declarations.of(rules);
    this.through = Tokens.integer(scenario.INT().getSymbol());
    rules.topology().nodes().forEach(_ -> nodes.add(new TreeMap<>()));
  }

  public Scenario scenario() {
    if (through < 0 || through > MAX_EPOCH) {
      throw new Mistake(scenario.INT().getSymbol(), "choose a last epoch from 0 to " + MAX_EPOCH);
    }
    scenario.step().forEach(this::take);
    if (scenario.expectation().isEmpty()) {
      throw new Mistake(scenario, "this scenario cannot fail; add: expect RULE: met");
    }
    return new Scenario(
        Tokens.string(scenario.STRING().getSymbol()),
        nodes.stream().map(this::batches).toList(),
        scenario.expectation().stream().map(this::expectation).toList());
  }

  private void take(StepContext step) {
    int node = node(step.node);
    Window epochs = epochs(step.epochs());
    for (long number = epochs.from(); number <= epochs.to(); number++) {
      Epoch epoch = nodes.get(node).computeIfAbsent(number, _ -> new Epoch());
      if (step.assignments() != null) {
        epoch.events.add(event(step, node));
      } else if (step.what.getText().equals("gap")) {
        epoch.end = Batch.End.GAP;
      } else if (step.what.getText().equals("restate")) {
        epoch.restate = true;
      } else {
        throw new Mistake(
            step.what, "write gap, restate, or an event: " + step.what.getText() + "()");
      }
    }
  }

  /**
   * A field that is left out is absent if it may be. Otherwise it is zero, empty or false, or the
   * node of the event itself.
   */
  private Event event(StepContext step, int node) {
    EventType type = declared.event(step.what, "a ledger sends events");
    Event event = type.blank();
    Arrays.fill(event.texts(), "");
    type.fields().stream()
        .filter(field -> field.type() == FieldType.NODE && !field.isOptional())
        .forEach(field -> event.words()[field.slot()] = node);
    Set<Field> given = new HashSet<>();
    for (AssignmentContext assignment : step.assignments().assignment()) {
      Field field = Declarations.field(type, assignment.path());
      if (!given.add(field)) {
        throw new Mistake(assignment, "'" + field.name() + "' is given twice; keep one");
      }
      value(field, Tokens.literal(assignment.literal())).putIn(event, field);
    }
    for (Field field : type.fields()) {
      if (field.isOptional() && !given.contains(field)) {
        field.leaveOutOf(event);
      }
    }
    return event;
  }

  private Literal value(Field field, Token token) {
    if (field.type() == FieldType.UUID && token.getType() == OblParser.INT) {
      return new Literal.Uuid(0, Tokens.integer(token));
    }
    String subject = "'" + field.name() + "' is of type " + field.declared();
    var literals = new LiteralChecker(rules.topology(), () -> subject);
    if (field.type() != FieldType.INT) {
      return literals.literal(field.type(), token);
    }
    OptionalLong word = field.word(literals.number(token));
    if (word.isEmpty() || (field.declared().nonNegative() && word.getAsLong() < 0)) {
      throw new Mistake(
          token, subject + ", so no event can have " + token.getText() + "; write another number");
    }
    return new Literal.Word(word.getAsLong());
  }

  private List<Batch> batches(SortedMap<Long, Epoch> epochs) {
    List<Batch> batches = new ArrayList<>();
    long next = 0;
    for (var entry : epochs.entrySet()) {
      long number = entry.getKey();
      Epoch epoch = entry.getValue();
      sealEmpty(next, number - 1, batches);
      batches.add(new Batch(number, 0, epoch.events, epoch.end, number, epoch.restate, false));
      next = number + 1;
    }
    sealEmpty(next, through, batches);
    return batches;
  }

  private static void sealEmpty(long first, long last, List<Batch> batches) {
    if (first <= last) {
      batches.add(new Batch(first, 0, List.of(), Batch.End.SEAL, last, false, false));
    }
  }

  private Scenario.Expectation expectation(ExpectationContext expectation) {
    List<String> names = rules.rules().stream().map(Rule::name).toList();
    Window epochs =
        expectation.epochs() == null ? new Window(0, through) : epochs(expectation.epochs());
    boolean none = expectation.verdicts().getText().equals("none");
    int rule = indexOf(expectation.ruleName, "rule", names);
    if (expectation.node != null
        && !(rules.rules().get(rule).trigger() instanceof Trigger.OnEvent)) {
      throw new Mistake(
          expectation.node,
          "no event triggers "
              + names.get(rule)
              + ", so its instances have no node; leave this out");
    }
    return new Scenario.Expectation(
        Tokens.where(expectation.getStart()),
        rule,
        expectation.node == null ? OptionalInt.empty() : OptionalInt.of(node(expectation.node)),
        epochs.from(),
        epochs.to(),
        none
            ? List.of()
            : expectation.verdicts().name().stream().map(ScenarioChecker::verdict).toList());
  }

  private static Verdict verdict(NameContext at) {
    return Verdict.valueOf(VERDICTS.get(indexOf(at, "verdict", VERDICTS)).toUpperCase(Locale.ROOT));
  }

  private int node(NameContext at) {
    return indexOf(at, "node", rules.topology().nodes());
  }

  private Window epochs(EpochsContext epochs) {
    long first = Tokens.integer(epochs.first);
    long last = epochs.last == null ? first : Tokens.integer(epochs.last);
    if (first < 0 || first > last || last > through) {
      throw new Mistake(epochs, "name epochs from 0 to " + through + ", the earlier one first");
    }
    return new Window(first, last);
  }

  private static int indexOf(NameContext at, String kind, List<String> known) {
    int index = known.indexOf(word(at));
    if (index < 0) {
      String advice = Mistake.suggest(word(at), known, "name another");
      throw new Mistake(at, "no " + kind + " is called '" + word(at) + "'; " + advice);
    }
    return index;
  }
}
