package obligo.language.compiler;

import static java.util.Comparator.comparingInt;
import static obligo.language.compiler.Tokens.word;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.State;
import obligo.language.syntax.OblParser.EventDeclarationContext;
import obligo.language.syntax.OblParser.FieldContext;
import obligo.language.syntax.OblParser.NameContext;
import obligo.language.syntax.OblParser.StateDeclarationContext;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.model.Schema;
import obligo.model.Topology;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** What the names in a rule can stand for: events, states, nodes and groups. */
public final class Declarations {
  private static final Set<String> BEGIN_A_FORMULA =
      Set.of("not next previous eventually always once historically nodes count".split(" "));
  private static final List<String> TYPES =
      Arrays.stream(FieldType.values()).map(Declarations::spell).toList();

  private final Topology topology;
  private final Map<String, EventType> events = new LinkedHashMap<>();
  private final Map<String, State> states = new LinkedHashMap<>();
  private final Map<String, Place.Named> places = new HashMap<>();

  private final Map<String, Integer> eventNumbers = new HashMap<>();
  private final Map<String, Integer> stateNumbers = new HashMap<>();

  public Declarations(Topology topology) {
    this.topology = topology;
  }

  static Declarations of(RuleSet rules) {
    var declared = new Declarations(rules.topology());
    rules.schema().types().forEach(event -> declared.events.put(event.name(), event));
    rules.states().forEach(state -> declared.states.put(state.name(), state));
    return declared;
  }

  /** With nothing declared yet, but what these rules declare will get its number again. */
  public static Declarations after(RuleSet base, Topology topology) {
    var declared = new Declarations(topology);
    base.schema().types().forEach(event -> declared.eventNumbers.put(event.name(), event.id()));
    base.states().forEach(state -> declared.stateNumbers.put(state.name(), state.id()));
    return declared;
  }

  Topology topology() {
    return topology;
  }

  RuleSet with(List<Rule> rules, List<RuleFile> sources) {
    return new RuleSet(
        topology,
        new Schema(events.values().stream().sorted(comparingInt(EventType::id)).toList()),
        states.values().stream().sorted(comparingInt(State::id)).toList(),
        rules,
        List.copyOf(sources));
  }

  void declare(EventDeclarationContext event) {
    String name = freshName(event.name());
    SequencedMap<String, FieldType> fields = new LinkedHashMap<>();
    for (FieldContext field : event.field()) {
      String fieldName = word(field);
      if (fieldName.equals("type")) {
        throw new Mistake(field, "'type' names the event itself in a batch; rename this field");
      }
      if (fields.put(fieldName, type(field.type)) != null) {
        throw new Mistake(field, name + " already has a field '" + fieldName + "'; rename one");
      }
    }
    events.put(name, EventType.of(number(name, eventNumbers), name, fields));
  }

  void declare(StateDeclarationContext state) {
    String name = freshName(state.name(0));
    EventType from = event(state.turnsOn, "a state is turned on by an event");
    EventType to = event(state.turnsOff, "a state is turned off by an event");
    if (from.id() == to.id()) {
      throw new Mistake(state.turnsOff, "a state needs two different events; name another here");
    }
    List<Field> fromKey = new ArrayList<>();
    List<Field> toKey = new ArrayList<>();
    for (NameContext key : state.keys().name()) {
      Field on = field(from, key);
      Field off = field(to, key);
      if (fromKey.contains(on)) {
        throw new Mistake(key, "the key already has '" + on.name() + "'; list it once");
      }
      if (on.type() != off.type()) {
        throw new Mistake(
            key,
            "'%s' is of type %s in %s but %s in %s; give it the same type in both"
                .formatted(on.name(), spell(on.type()), from.name(), spell(off.type()), to.name()));
      }
      fromKey.add(on);
      toKey.add(off);
    }
    states.put(
        name,
        new State(
            number(name, stateNumbers), name, from, List.copyOf(fromKey), to, List.copyOf(toKey)));
  }

  @Nullable State state(ParserRuleContext name) {
    return states.get(word(name));
  }

  /** The event of that name. {@code why} is the reason that a state will not do. */
  EventType event(ParserRuleContext at, String why) {
    String name = word(at);
    EventType event = events.get(name);
    if (event != null) {
      return event;
    }
    State state = states.get(name);
    if (state != null) {
      throw new Mistake(
          at, "'%s' is a state, but %s; try '%s'".formatted(name, why, state.from().name()));
    }
    var known = Stream.concat(events.keySet().stream(), states.keySet().stream()).toList();
    String advice = Mistake.suggest(name, known, "declare it with: event " + name + "(...)");
    throw new Mistake(at, "no event or state is called '" + name + "'; " + advice);
  }

  static Field field(EventType event, NameContext at) {
    String name = word(at);
    for (Field field : event.fields()) {
      if (field.name().equals(name)) {
        return field;
      }
    }
    var known = event.fields().stream().map(Field::name).toList();
    String advice = Mistake.suggest(name, known, "add it to the event's declaration");
    throw new Mistake(at, event.name() + " has no field '" + name + "'; " + advice);
  }

  /** The node or group of that name. All rules share one object for it. */
  Place.Named place(String name, ParserRuleContext at) {
    return places.computeIfAbsent(
        name,
        _ -> new Place.Named(name, topology.members(name).orElseThrow(() -> noPlace(name, at))));
  }

  private Mistake noPlace(String name, ParserRuleContext at) {
    var known = Stream.concat(topology.groups().keySet().stream(), topology.nodes().stream());
    String advice = Mistake.suggest(name, known.toList(), "add it to topology.json");
    return new Mistake(at, "no node or group is called '" + name + "'; " + advice);
  }

  static String spell(FieldType type) {
    return type.name().toLowerCase(Locale.ROOT);
  }

  private static int number(String name, Map<String, Integer> numbers) {
    return numbers.computeIfAbsent(name, _ -> numbers.size());
  }

  private String freshName(NameContext at) {
    String name = word(at);
    if (BEGIN_A_FORMULA.contains(name)) {
      throw new Mistake(
          at, "'" + name + "' begins a formula, so it cannot name an event or a state; rename it");
    }
    if (events.containsKey(name) || states.containsKey(name)) {
      throw new Mistake(at, "another event or state is called '" + name + "'; rename one of them");
    }
    return name;
  }

  private static FieldType type(NameContext at) {
    String name = word(at);
    if (!TYPES.contains(name)) {
      String advice = Mistake.suggest(name, TYPES, "choose another");
      throw new Mistake(at, "there is no type '" + name + "'; " + advice);
    }
    return FieldType.values()[TYPES.indexOf(name)];
  }
}
