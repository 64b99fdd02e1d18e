package obligo.cli.rehearsal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;

/** Values for fields, like those that the rules mention. Fields of one name count as one. */
final class Props {
  private final int nodes;
  private final RandomGenerator random;
  private final Map<String, List<Literal>> constants = new HashMap<>();
  private final Set<String> keys = new HashSet<>();

  Props(RuleSet rules, RandomGenerator random) {
    this.nodes = rules.topology().nodes().size();
    this.random = random;
    for (Rule rule : rules.rules()) {
      if (rule.trigger() instanceof Trigger.OnEvent trigger) {
        trigger.tests().forEach(this::note);
      }
      rule.formula().atoms().forEach(atom -> atom.tests().forEach(this::note));
    }
  }

  static Literal valueOf(Event event, Field field) {
    int slot = field.slot();
    return switch (field.type()) {
      case TEXT -> new Literal.Text(event.texts()[slot]);
      case UUID -> new Literal.Uuid(event.words()[slot], event.words()[slot + 1]);
      case INT, BOOL, NODE -> new Literal.Word(event.words()[slot]);
    };
  }

  /** Whether an event passes a trigger's test. */
  static boolean passes(Event event, FieldTest test) {
    Literal actual = valueOf(event, test.simple().field());
    return switch (test.simple()) {
      case FieldTest.OneOf oneOf -> oneOf.values().contains(actual);
      case FieldTest.Constant(_, var comparison, Literal.Word(long word)) ->
          comparison.holds(((Literal.Word) actual).value(), word);
      case FieldTest.Constant(_, var comparison, var value) ->
          actual.equals(value) == (comparison == Comparison.EQUAL);
      case FieldTest.Bound _ -> false;
    };
  }

  Event any(EventType type) {
    Event event = type.blank();
    type.fields().forEach(field -> put(any(field), event, field));
    return event;
  }

  /** Changes an event so that it is likely to pass a test. */
  void fit(Event event, FieldTest test, Event trigger) {
    Literal value =
        switch (test.simple()) {
          case FieldTest.OneOf(_, var values) -> values.get(random.nextInt(values.size()));
          case FieldTest.Constant(var field, var comparison, var constant) ->
              passes(event, test) ? valueOf(event, field) : near(field, comparison, constant);
          case FieldTest.Bound(var field, var comparison, var theirs) ->
              near(field, comparison, valueOf(trigger, theirs));
        };
    put(value, event, test.simple().field());
  }

  /** A copy whose keys are different for each salt, and equal where the original's are. */
  Event salted(EventType type, Event event, long salt) {
    Event copy = new Event(event.type(), event.words().clone(), event.texts().clone());
    for (Field field : type.fields()) {
      if (keys.contains(field.name())) {
        int slot = field.slot();
        switch (field.type()) {
          case INT -> put(new Literal.Word(copy.words()[slot] + (salt >>> 38)), copy, field);
          case TEXT -> copy.texts()[slot] += salt >>> 38;
          case UUID -> {
            copy.words()[slot] ^= salt & ~0xF000L;
            copy.words()[slot + 1] ^= (salt * 0x9E3779B97F4A7C15L) >>> 2;
          }
          case BOOL, NODE -> {}
        }
      }
    }
    return copy;
  }

  /** A journal would refuse a negative value in a field that is declared {@code >= 0}. */
  private static void put(Literal value, Event event, Field field) {
    value.putIn(event, field);
    if (field.declared().nonNegative()) {
      event.words()[field.slot()] &= Long.MAX_VALUE;
    }
  }

  private void note(FieldTest test) {
    switch (test.simple()) {
      case FieldTest.Constant constant -> constantsOf(test.simple().field()).add(constant.value());
      case FieldTest.OneOf oneOf -> constantsOf(test.simple().field()).addAll(oneOf.values());
      case FieldTest.Bound(var field, var comparison, var theirs) -> {
        if (comparison == Comparison.EQUAL) {
          keys.addAll(List.of(field.name(), theirs.name()));
        }
      }
    }
  }

  private List<Literal> constantsOf(Field field) {
    return constants.computeIfAbsent(field.type() + field.name(), _ -> new ArrayList<>());
  }

  private Literal any(Field field) {
    List<Literal> mentioned = constantsOf(field);
    if (!mentioned.isEmpty() && random.nextBoolean()) {
      return mentioned.get(random.nextInt(mentioned.size()));
    }
    return switch (field.type()) {
      case INT -> new Literal.Word(random.nextLong(1L << random.nextInt(1, 28)));
      case BOOL -> new Literal.Word(random.nextInt(2));
      case NODE -> new Literal.Word(random.nextInt(nodes));
      case TEXT -> new Literal.Text("t" + random.nextInt(100));
      // Of version 4, as most are: those have a shorter form.
      case UUID ->
          new Literal.Uuid(
              (random.nextLong() & ~0xF000L) | 0x4000, (random.nextLong() >>> 2) | Long.MIN_VALUE);
    };
  }

  private Literal near(Field field, Comparison comparison, Literal value) {
    if (field.type() == FieldType.INT && value instanceof Literal.Word(long word)) {
      return switch (comparison) {
        case EQUAL, AT_MOST, AT_LEAST -> value;
        case LESS -> new Literal.Word(word - 1);
        case GREATER, NOT_EQUAL -> new Literal.Word(word + 1);
      };
    }
    return comparison == Comparison.EQUAL ? value : any(field);
  }
}
