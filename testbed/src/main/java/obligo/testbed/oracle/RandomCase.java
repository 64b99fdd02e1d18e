package obligo.testbed.oracle;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Schema;
import obligo.model.Topology;

/**
 * A small random workload. That of a negative seed also has {@link Extremes}.
 *
 * @param rules the text of each rule, on one line
 * @param batches each node's; the last of them closes the node
 */
public record RandomCase(
    Topology topology, String declarations, List<String> rules, List<List<Batch>> batches) {
  static final String DECLARATIONS =
      """
      event open(id: uuid, key: int, size: int, tag: text, hard: bool, peer: node, far: node)
      event done(size: int, tag: text, id: uuid, key: int, hard: bool, peer: node)
      event fail(key: int, hard: bool, id: uuid, tag: text)
      event up(unit: int, tag: text, peer: node)
      event down(tag: text, size: int, peer: node, unit: int)
      event tick()
      state live(unit) from up to down
      state lane(tag, unit) from up to down
      state link(peer) from down to up
      state held(id) from open to done
      state alarm() from fail to tick
      """;

  static final String WHOLE_DECLARATIONS =
      DECLARATIONS.replace(
          "hard: bool, peer: node",
          "hard: bool, peer: node, price: decimal(2) >= 0, note: text?, via: node?, shop.rank: int?");

  public RandomCase(Topology topology, List<String> rules, List<List<Batch>> batches) {
    this(topology, DECLARATIONS, rules, batches);
  }

  public static RandomCase of(long seed) {
    return of(seed, DECLARATIONS);
  }

  /** A case that goes beyond the basic forms, with a trace of at least so many epochs. */
  public static RandomCase ofWholeLanguage(long seed, int leastEpochs) {
    // Each bound event multiplies the oracle's work by the length of the trace.
    RandomCase drawn =
        firstOfLength(leastEpochs, leastEpochs + 80, seed, other -> of(other, WHOLE_DECLARATIONS));
    return drawn.with(drawn.rules.stream().limit(8).toList(), drawn.batches);
  }

  static RandomRules writer(String declarations, Dice dice, RandomValues values, RuleSet declared) {
    return declarations.equals(DECLARATIONS)
        ? new RandomRules(dice, values, declared)
        : new WholeRules(dice, values, declared);
  }

  private static RandomCase of(long seed, String declarations) {
    Dice dice = new Dice(seed);
    return of(dice, seed < 0, seed < 0 ? Extremes.nodes(dice) : dice.between(3, 9), declarations);
  }

  private static RandomCase of(Dice dice, boolean extreme, int size, String declarations) {
    List<String> nodes = IntStream.range(0, size).mapToObj(i -> "n" + i).toList();
    var topology =
        new Topology(
            nodes,
            Map.of(
                "front", nodes.subList(0, nodes.size() - 2),
                "back", nodes.subList(nodes.size() - 3, nodes.size())));
    RuleSet declared = Rules.compile(declarations, topology);
    Extremes extremes = extreme ? Extremes.some(dice) : Extremes.NONE;
    var values = new RandomValues(dice, nodes, extremes);
    List<String> rules = new ArrayList<>(rules(dice, writer(declarations, dice, values, declared)));
    for (String body : extremes.rules(dice)) {
      rules.add("rule x" + rules.size() + " " + body);
    }
    return new RandomCase(
        topology,
        declarations,
        List.copyOf(rules),
        new RandomTrace(dice, values, declared, extremes).batches());
  }

  /**
   * A long case on a dozen nodes or more, in which only hubs read groups. Few nodes then write to
   * other hubs than their own, so hubs relay for each other.
   */
  public static RandomCase withThinFlows(long seed) {
    RandomCase drawn =
        firstOfLength(
            100,
            Integer.MAX_VALUE,
            seed,
            other -> of(new Dice(other), false, 12 + Math.floorMod(seed, 5), DECLARATIONS));
    Stream<String> thin =
        drawn.rules.stream()
            .filter(rule -> !rule.matches(".* on t: .* expect .* at (all|front|back)\\b.*"));
    Stream<String> relayed =
        Stream.of(
            "rule wide on epoch expect count[0,2](fail at all) < 9",
            "rule far on t: open at all expect eventually[0,9] done(key == t.key) at t.far");
    return drawn.with(Stream.concat(thin, relayed).toList(), drawn.batches);
  }

  /** One of all the kinds of case, by the seed. */
  public static RandomCase ofAnyKind(long seed) {
    return switch (Math.floorMod(seed, 7)) {
      case 0 -> enduring(seed);
      case 1 -> keyed(seed);
      case 2 -> atGroups(seed);
      case 3 -> lengthy(seed);
      case 4 -> nearest(seed);
      default -> of(seed);
    };
  }

  /**
   * A long case whose rules share keys but not windows, and mostly want only the nearest match. At
   * a hub that need not be the first to come.
   */
  private static RandomCase nearest(long seed) {
    RandomCase usual = lengthy(seed);
    Dice dice = new Dice(seed + 4);
    String group = dice.oneOf("all", "back");
    List<String> rules =
        IntStream.range(0, dice.oneOf(2, 8, 16))
            .mapToObj(number -> "rule n" + number + " " + RuleFamilies.nearest(dice, group))
            .toList();
    return new RandomCase(usual.topology, rules, usual.batches);
  }

  /** A case with few rules, most of which must remember their past through the whole trace. */
  public static RandomCase enduring(long seed) {
    RandomCase usual = of(seed);
    Dice dice = new Dice(seed + 1);
    List<String> rules = new ArrayList<>(usual.rules.stream().limit(dice.between(1, 3)).toList());
    for (int number = 0; number < 4; number++) {
      rules.add("rule e" + number + " " + RuleFamilies.enduring(dice));
    }
    return new RandomCase(usual.topology, List.copyOf(rules), usual.batches);
  }

  /** A long case whose rules all look for keys, at groups or at the nodes that triggers name. */
  public static RandomCase keyed(long seed) {
    RandomCase usual = lengthy(seed);
    Dice dice = new Dice(seed + 2);
    List<String> rules = new ArrayList<>();
    for (int strands = dice.between(1, 2); strands > 0; strands--) {
      KeyedRules writer = new KeyedRules(dice);
      for (int left = dice.oneOf(1, 2, 3, 6); left > 0; left--) {
        rules.add("rule k" + rules.size() + " " + writer.next());
      }
    }
    return new RandomCase(usual.topology, List.copyOf(rules), usual.batches);
  }

  /** A case of {@link GroupRules} on a few nodes. The group {@code back} leaves out the first. */
  public static RandomCase atGroups(long seed) {
    Dice dice = new Dice(seed);
    List<String> nodes = IntStream.range(0, dice.between(3, 5)).mapToObj(i -> "n" + i).toList();
    var topology =
        new Topology(
            nodes,
            Map.of(
                "front", nodes.subList(0, nodes.size() - 1),
                "back", nodes.subList(1, nodes.size())));
    List<String> rules = new ArrayList<>();
    for (String body : new GroupRules(dice).some()) {
      rules.add("rule g" + rules.size() + " " + body);
    }
    var trace =
        new RandomTrace(
            dice,
            new RandomValues(dice, nodes, Extremes.NONE),
            Rules.compile(DECLARATIONS, topology),
            Extremes.NONE,
            dice.between(50, 140));
    return new RandomCase(topology, List.copyOf(rules), trace.batchesWithBursts());
  }

  /** The epoch of one of its events {@code open}, or 0. So it is likely to be that of a burst. */
  public long epochOfSomeOpen(Dice dice) {
    int open = Rules.compile(DECLARATIONS, topology).schema().type("open").orElseThrow().id();
    List<Long> epochs = new ArrayList<>();
    for (Batch batch : batches.stream().flatMap(List::stream).toList()) {
      batch.events().stream()
          .filter(event -> event.type() == open)
          .forEach(_ -> epochs.add(batch.epoch()));
    }
    return epochs.isEmpty() ? 0 : dice.pick(epochs);
  }

  /** A case whose trace is long enough for a change of rules to come into force. */
  public static RandomCase lengthy(long seed) {
    return firstOfLength(
        100, Integer.MAX_VALUE, seed, other -> seed % 3 == 0 ? enduring(other) : of(other));
  }

  private static RandomCase firstOfLength(
      int least, int most, long seed, LongFunction<RandomCase> kind) {
    return LongStream.iterate(seed, other -> other + (seed < 0 ? -1L << 41 : 1L << 41))
        .mapToObj(kind)
        .filter(each -> new Trace(each.batches).length() >= least)
        .filter(each -> new Trace(each.batches).length() <= most)
        .findFirst()
        .orElseThrow();
  }

  /**
   * The same trace, with some rules kept, changed, removed, added and moved, and perhaps other
   * groups.
   */
  public RandomCase revised(Dice dice) {
    List<String> nodes = topology.nodes();
    Topology next =
        dice.chance(0.7)
            ? topology
            : new Topology(
                nodes,
                Map.of(
                    "front", nodes.subList(dice.below(2), nodes.size() - dice.below(2)),
                    "back", nodes.subList(dice.below(nodes.size() - 2), nodes.size())));
    var writer =
        writer(
            declarations,
            dice,
            new RandomValues(dice, nodes, Extremes.NONE),
            Rules.compile(declarations, next));
    double kept = dice.oneOf(0.0, 0.5, 0.9);
    Map<String, String> byName = new LinkedHashMap<>();
    for (String rule : rules(dice, writer).reversed()) {
      if (dice.chance(0.6)) {
        byName.put(rule.split(" ", 3)[1], rule);
      }
    }
    rules.stream()
        .filter(_ -> dice.chance(kept))
        .forEach(rule -> byName.put(rule.split(" ", 3)[1], rule));
    return new RandomCase(next, declarations, List.copyOf(byName.values()), batches);
  }

  /** The same, but every other {@code done} is a {@code late}, which is not declared. */
  public RandomCase withLateEvents() {
    Schema schema = Rules.compile(declarations, topology).schema();
    int done = schema.type("done").orElseThrow().id();
    UnaryOperator<Event> retype =
        event ->
            event.type() == done && event.hashCode() % 2 == 0
                ? new Event(schema.types().size(), event.words(), event.texts())
                : event;
    return new RandomCase(
        topology,
        declarations,
        rules,
        batches.stream().map(own -> own.stream().map(each -> map(each, retype)).toList()).toList());
  }

  /** The same, but it declares {@code late}, and the rules say that in place of {@code done}. */
  public RandomCase aboutLateEvents() {
    Stream<String> declaration = declarations.lines().filter(line -> line.startsWith("event done"));
    return new RandomCase(
        topology,
        declarations,
        Stream.concat(declaration, rules.stream())
            .map(line -> line.replaceAll("\\bdone\\b", "late"))
            .toList(),
        batches);
  }

  private static Batch map(Batch batch, UnaryOperator<Event> change) {
    return new Batch(
        batch.epoch(),
        batch.offset(),
        batch.events().stream().map(change).toList(),
        batch.end(),
        batch.through(),
        batch.restate(),
        batch.close());
  }

  /** Few rules let journals forget sooner, and many share more work, so both are common. */
  private static List<String> rules(Dice dice, RandomRules writer) {
    int count = dice.oneOf(1, 2, 4, 8, 16, 30);
    double families = dice.oneOf(0.0, 0.2, 1.0);
    List<String> bodies = new ArrayList<>();
    while (bodies.size() < count) {
      bodies.addAll(dice.chance(families) ? RuleFamilies.family(dice) : List.of(writer.next()));
    }
    return IntStream.range(0, bodies.size())
        .mapToObj(number -> "rule r" + number + " " + bodies.get(number))
        .toList();
  }

  public RandomCase with(List<String> otherRules, List<List<Batch>> otherBatches) {
    return new RandomCase(topology, declarations, otherRules, otherBatches);
  }

  /** The whole of {@code rules.obl}. */
  public String rulesText() {
    return declarations + String.join("\n", rules) + "\n";
  }

  public RuleSet compile() {
    return Rules.compile(rulesText(), topology);
  }
}
