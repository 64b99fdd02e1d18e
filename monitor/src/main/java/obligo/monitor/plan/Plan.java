package obligo.monitor.plan;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.Rule;
import obligo.language.Rulebook.Version;
import obligo.language.Trigger;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Formulas;
import obligo.monitor.logic.Operands;
import obligo.monitor.logic.UnknownPast;

/** One version of the rules, compiled. Any thread may use it. */
public final class Plan {
  /** A value of two words: a uuid, or the digest of a text. */
  public record WideValue(long high, long low) {
    // A record's own are slow until the optimising compiler gets to them.
    @Override
    public boolean equals(Object other) {
      return other instanceof WideValue that && high == that.high && low == that.low;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(31 * high + low);
    }
  }

  private record Variant(RulePlan rule, int travelling) {}

  private final Version version;
  private final Digests digests;
  private final List<RulePlan> rules;
  private final Query[] queries;
  private final List<Index> indexes;

  /** By the id of an index, its place in {@link #indexes}, or -1. */
  private final int[] indexNumbers;

  private final int joins;
  private final List<Operands> operands;
  private final Map<Operands, Integer> operandIds;
  private final Requests requests;
  private final Map<Variant, RulePlan> variants = new ConcurrentHashMap<>();
  private final Map<Integer, IntSet> triggeringTypes = new ConcurrentHashMap<>();
  private final List<List<Field>> boundTexts = new ArrayList<>();
  private final Constants constants = new Constants();
  private final boolean bounded;

  Plan(
      Version version,
      Digests digests,
      List<RulePlan> rules,
      List<Query> queries,
      List<Index> indexes,
      int joins,
      Map<Operands, Integer> operandIds,
      Requests requests) {
    this.version = version;
    this.digests = digests;
    this.rules = List.copyOf(rules);
    this.queries = queries.toArray(Query[]::new);
    this.indexes = indexes;
    this.joins = joins;
    this.operands = List.copyOf(operandIds.keySet());
    this.operandIds = operandIds;
    this.requests = requests;
    this.bounded = rules.stream().allMatch(rule -> rule.reach().bounded());
    indexNumbers = new int[indexes.stream().mapToInt(Index::id).max().orElse(-1) + 1];
    Arrays.fill(indexNumbers, -1);
    for (int number = 0; number < indexes.size(); number++) {
      indexNumbers[indexes.get(number).id()] = number;
    }
    version.ruleSet().schema().types().forEach(_ -> boundTexts.add(new ArrayList<>()));
    version.ruleSet().rules().forEach(this::noteValues);
  }

  public Version version() {
    return version;
  }

  public List<RulePlan> rules() {
    return rules;
  }

  /** A rule as it was written. */
  public Rule written(int rule) {
    return version.ruleSet().rules().get(rule);
  }

  public int queries() {
    return queries.length;
  }

  public Query query(int number) {
    return queries[number];
  }

  public List<Index> indexes() {
    return indexes;
  }

  public int numberOf(Index index) {
    return Objects.checkIndex(indexNumbers[index.id()], indexes.size());
  }

  /** How many joins there are. */
  public int joins() {
    return joins;
  }

  public List<Operands> operands() {
    return operands;
  }

  public int numberOf(Operands sides) {
    return requireNonNull(operandIds.get(sides));
  }

  Constants constants() {
    return constants;
  }

  /** Whether every rule has a deadline. */
  public boolean bounded() {
    return bounded;
  }

  /** The ids of the event types that some rule is triggered by at this node. */
  public IntSet triggeringTypes(int node) {
    return triggeringTypes.computeIfAbsent(node, this::findTriggeringTypes);
  }

  public long[] bindingsOf(Event trigger) {
    EventType type = version.ruleSet().schema().types().get(trigger.type());
    return Bindings.of(trigger, type, boundTexts.get(trigger.type()), digests);
  }

  /**
   * An equal template, which is nearly always the same object for all who ask. Then sessions share
   * it in the processor's cache, and comparing it costs nothing.
   */
  public Template intern(Template template) {
    return requests.intern(template);
  }

  /**
   * Asks for all that these rules read of one {@linkplain Template#atom atom}. Each must read it.
   *
   * @param triggered false for rules of {@code on epoch} and {@code on start}
   */
  public Template templateOfAtom(AtomQuery atom, List<RulePlan> readers, boolean triggered) {
    return requests.ofAtom(atom, readers, triggered);
  }

  /** A rule in which those of these subformulas that it has travel whole. */
  public RulePlan variant(RulePlan rule, Collection<Subformula> parts) {
    int travelling = 0;
    for (int i = 0; i < rule.subformulas().length; i++) {
      travelling |= parts.contains(rule.subformulas()[i]) ? 1 << i : 0;
    }
    return travelling == 0
        ? rule
        : variants.computeIfAbsent(new Variant(rule, travelling), this::compile);
  }

  /** How many epochs before its own an instance can read. */
  long lookBack() {
    return rules.stream().mapToLong(RulePlan::lookBack).max().orElse(0);
  }

  private IntSet findTriggeringTypes(int node) {
    IntSet types = new IntOpenHashSet();
    for (Rule rule : version.ruleSet().rules()) {
      if (rule.trigger() instanceof Trigger.OnEvent event
          && event.place().members().contains(node)) {
        types.add(event.type().id());
      }
    }
    return types;
  }

  private RulePlan compile(Variant variant) {
    Subformula[] all = variant.rule.subformulas();
    List<Subformula> parts =
        IntStream.range(0, all.length)
            .filter(i -> (variant.travelling >> i & 1) == 1)
            .mapToObj(i -> all[i])
            .toList();
    return requests.compile(withPlaceholders(variant.rule.formula(), parts), true, parts);
  }

  private static CoreFormula withPlaceholders(CoreFormula formula, List<Subformula> parts) {
    for (Subformula part : parts) {
      if (part.body().formula().equals(formula)) {
        return part.placeholder();
      }
    }
    return switch (formula) {
      case CoreFormula.And(var all) ->
          Formulas.and(all.stream().map(it -> withPlaceholders(it, parts)).toList());
      case CoreFormula.Or(var any) ->
          Formulas.or(any.stream().map(it -> withPlaceholders(it, parts)).toList());
      default -> formula;
    };
  }

  private void noteValues(Rule rule) {
    Stream<FieldTest> tests = rule.formula().atoms().flatMap(atom -> atom.tests().stream());
    Trigger.OnEvent event = rule.trigger() instanceof Trigger.OnEvent it ? it : null;
    Stream.concat(tests, event == null ? Stream.empty() : event.tests().stream())
        .forEach(
            test -> {
              switch (test.simple()) {
                case FieldTest.Constant constant -> noteConstant(constant.value());
                case FieldTest.OneOf oneOf -> oneOf.values().forEach(this::noteConstant);
                case FieldTest.Bound(_, _, Field field) -> {
                  List<Field> texts = boundTexts.get(requireNonNull(event).type().id());
                  if (field.type() == FieldType.TEXT && !texts.contains(field)) {
                    texts.add(field);
                  }
                }
              }
            });
  }

  private void noteConstant(Literal literal) {
    long[] words = digests.wordsOf(literal);
    if (words.length == 2) {
      constants.add(new WideValue(words[0], words[1]));
    }
  }

  /** So many epochs before the first, as its formulas read them. */
  public UnknownPast unknownPast(long epochs) {
    return epochs == 0
        ? UnknownPast.NONE
        : new UnknownPast(
            epochs, id -> query(id) instanceof AtomQuery atom && atom.index().ofState());
  }
}
