package obligo.language.compiler;

import static java.util.Comparator.comparingInt;
import static obligo.language.compiler.Tokens.word;

import java.util.ArrayList;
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
import obligo.language.syntax.OblParser.EpochDeclarationContext;
import obligo.language.syntax.OblParser.EventDeclarationContext;
import obligo.language.syntax.OblParser.FieldContext;
import obligo.language.syntax.OblParser.PathContext;
import obligo.language.syntax.OblParser.StateDeclarationContext;
import obligo.model.DeclaredType;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.model.Schema;
import obligo.model.Topology;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** What the names in a rule can stand for: events, states, nodes and groups. */
public final class Declarations {
  static final Set<String> BEGIN_A_FORMULA =
      Set.of("not next previous eventually always once historically nodes count".split(" "));
  private static final List<String> TYPES =
      List.of("int", "decimal", "text", "bool", "uuid", "node");
  private static final int MAX_PATH_NAMES = 32;

  private final Topology topology;
  private final Map<String, EventType> events = new LinkedHashMap<>();
  private final Map<String, State> states = new LinkedHashMap<>();
  private final Map<String, Place.Named> places = new HashMap<>();

  private final Map<String, Integer> eventNumbers = new HashMap<>();
  private final Map<String, EventType> earlier = new HashMap<>();
  private final Map<String, Integer> stateNumbers = new HashMap<>();

  /** Zero until it is declared, or all the files have been read. */
  private long epochMillis;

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
    base.schema().types().forEach(event -> declared.earlier.put(event.name(), event));
    base.states().forEach(state -> declared.stateNumbers.put(state.name(), state.id()));
    return declared;
  }

  Topology topology() {
    return topology;
  }

  RuleSet with(List<Rule> rules, List<RuleFile> sources) {
    return new RuleSet(
        topology,
        epochMillis,
        new Schema(events.values().stream().sorted(comparingInt(EventType::id)).toList()),
        states.values().stream().sorted(comparingInt(State::id)).toList(),
        rules,
        List.copyOf(sources));
  }

  void declare(EpochDeclarationContext epoch) {
    if (epochMillis != 0) {
      throw new Mistake(epoch, "the length of an epoch is already declared; keep one of them");
    }
    long millis = Tokens.millis(epoch.getStop());
    if (millis <= 0) {
      throw new Mistake(epoch.getStop(), "an epoch must last some time; write one such as 100ms");
    }
    epochMillis = millis;
  }

  /** Says that no {@code epoch} will be declared from now on. */
  void settleEpoch() {
    epochMillis = epochMillis == 0 ? RuleSet.DEFAULT_EPOCH_MILLIS : epochMillis;
  }

  /** Until it is settled, this fails as any name does that may be declared later. */
  long epochMillis(Token duration) {
    if (epochMillis == 0) {
      throw new Mistake(duration, "the length of an epoch is not known yet");
    }
    return epochMillis;
  }

  void declare(EventDeclarationContext event) {
    String name = freshName(event.path());
    SequencedMap<String, DeclaredType> fields = new LinkedHashMap<>();
    for (FieldContext field : event.field()) {
      String fieldName = field.path().getText();
      if (word(field).equals("type")) {
        throw new Mistake(field, "'type' names the event itself in a batch; rename this field");
      }
      if (field.path().name().size() > MAX_PATH_NAMES) {
        throw new Mistake(
            field, "a field's path has at most " + MAX_PATH_NAMES + " names; shorten it");
      }
      if (fields.put(fieldName, type(field)) != null) {
        throw new Mistake(field, name + " already has a field '" + fieldName + "'; rename one");
      }
    }
    event.field().forEach(field -> requireOutside(fields.keySet(), field));
    // Fields keep their places, wherever a new one is written.
    EventType before = earlier.get(name);
    for (Field kept : before == null ? List.<Field>of() : before.fields().reversed()) {
      DeclaredType type = fields.get(kept.name());
      if (type != null) {
        fields.putFirst(kept.name(), type);
      }
    }
    int first = before == null ? fields.size() : Math.min(before.firstFields(), fields.size());
    events.put(
        name, EventType.declare(number(name, eventNumbers), name, fields).firstDeclaredWith(first));
  }

  void declare(StateDeclarationContext state) {
    String name = freshName(state.name());
    EventType from = event(state.turnsOn, "a state is turned on by an event");
    EventType to = event(state.turnsOff, "a state is turned off by an event");
    if (from.id() == to.id()) {
      throw new Mistake(state.turnsOff, "a state needs two different events; name another here");
    }
    List<Field> fromKey = new ArrayList<>();
    List<Field> toKey = new ArrayList<>();
    for (PathContext key : state.keys().path()) {
      Field on = field(from, key);
      Field off = field(to, key);
      if (fromKey.contains(on)) {
        throw new Mistake(key, "the key already has '" + on.name() + "'; list it once");
      }
      if (on.isOptional() || off.isOptional()) {
        throw new Mistake(
            key, "'" + on.name() + "' is optional, so it cannot be in a key; remove its ?");
      }
      if (on.type() != off.type()
          || on.declared().decimal() != off.declared().decimal()
          || on.declared().scale() != off.declared().scale()) {
        throw new Mistake(
            key,
            "'%s' is of type %s in %s but %s in %s; give it the same type in both"
                .formatted(on.name(), on.declared(), from.name(), off.declared(), to.name()));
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
    return states.get(name.getText());
  }

  /** The event of that name. {@code why} is the reason that a state will not do. */
  EventType event(ParserRuleContext at, String why) {
    String name = at.getText();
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

  static Field field(EventType event, ParserRuleContext path) {
    return field(event, path.getText(), path);
  }

  static Field field(EventType event, String name, ParserRuleContext at) {
    for (Field field : event.fields()) {
      if (field.name().equals(name)) {
        return field;
      }
    }
    var known = event.fields().stream().map(Field::name).toList();
    int minus = name.lastIndexOf('-');
    String advice =
        minus > 0 && known.contains(name.substring(0, minus))
            ? "to subtract, put spaces around the -"
            : Mistake.suggest(name, known, "add it to the event's declaration");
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

  private static int number(String name, Map<String, Integer> numbers) {
    return numbers.computeIfAbsent(name, _ -> numbers.size());
  }

  private String freshName(ParserRuleContext at) {
    String name = at.getText();
    if (BEGIN_A_FORMULA.contains(name)) {
      throw new Mistake(
          at, "'" + name + "' begins a formula, so it cannot name an event or a state; rename it");
    }
    if (events.containsKey(name) || states.containsKey(name)) {
      throw new Mistake(at, "another event or state is called '" + name + "'; rename one of them");
    }
    return name;
  }

  private static void requireOutside(Set<String> fields, FieldContext field) {
    String path = field.path().getText();
    for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
      String outer = path.substring(0, dot);
      if (fields.contains(outer)) {
        throw new Mistake(
            field,
            "'%s' would lie inside the field '%s'; declare only one of them"
                .formatted(path, outer));
      }
    }
  }

  private static DeclaredType type(FieldContext field) {
    String name = word(field.type);
    if (!TYPES.contains(name)) {
      String advice = Mistake.suggest(name, TYPES, "choose another");
      throw new Mistake(field.type, "there is no type '" + name + "'; " + advice);
    }
    boolean decimal = name.equals("decimal");
    long scale = field.scale == null ? 0 : Tokens.integer(field.scale);
    if (decimal == (field.scale == null) || scale < 0 || scale > DeclaredType.MAX_SCALE) {
      throw new Mistake(
          field.type,
          "a decimal, and no other type, gives its 0 to 18 digits after the point; write decimal(2)");
    }
    FieldType stored = decimal ? FieldType.INT : FieldType.valueOf(name.toUpperCase(Locale.ROOT));
    if (field.least != null && (stored != FieldType.INT || Tokens.integer(field.least) != 0)) {
      throw new Mistake(
          field.least, "the only limit is '>= 0', on an int or a decimal; test others in a rule");
    }
    return new DeclaredType(
        stored, decimal, (int) scale, field.optional != null, field.least != null);
  }
}
