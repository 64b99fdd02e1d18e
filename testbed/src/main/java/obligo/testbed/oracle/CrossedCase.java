package obligo.testbed.oracle;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Topology;

/**
 * A random workload whose nodes, rules and trace are each drawn with dice of their own, so that any
 * kind of one can meet any kind of another.
 *
 * @param focus what all its rules have in common, if anything
 */
public record CrossedCase(RandomCase workload, Optional<Focus> focus) {
  private static final int MOST_RULES = 8;

  /** A form of rule, at a group or at a single node. */
  public record Focus(RuleForm form, boolean isAtAGroup) {
    public static Stream<Focus> all() {
      return Stream.of(RuleForm.values())
          .flatMap(form -> Stream.of(new Focus(form, false), new Focus(form, true)));
    }

    /** Only a second part can have totals, and a key that is hot enough soon decides the first. */
    private boolean seldomMeetsTotals() {
      return !isAtAGroup && (form == RuleForm.MATCH || form == RuleForm.ENDLESS);
    }
  }

  /** With {@code isLengthy}, the trace lasts long enough for a change of rules to take effect. */
  public static CrossedCase of(Dice dice, boolean isLengthy) {
    Topology topology = topology(new Dice(dice.nextLong()));
    var ofRules = new Dice(dice.nextLong());
    var ofTrace = new Dice(dice.nextLong());
    String declarations =
        dice.chance(0.7) ? RandomCase.WHOLE_DECLARATIONS : RandomCase.DECLARATIONS;
    RuleSet declared = Rules.compile(declarations, topology);
    var values = new RandomValues(dice, topology.nodes(), Extremes.NONE);
    Optional<Focus> focus =
        ofRules.chance(0.7)
            ? Optional.of(new Focus(ofRules.oneOf(RuleForm.values()), ofRules.chance(0.6)))
            : Optional.empty();
    List<String> rules =
        focus.isPresent()
            ? focused(ofRules, focus.get())
            : mixed(ofRules, RandomCase.writer(declarations, ofRules, values, declared));
    boolean isDense = focus.filter(Focus::seldomMeetsTotals).isPresent() && ofRules.chance(0.2);
    if (isDense) {
      RuleForm form = focus.orElseThrow().form();
      rules = several(ofRules, () -> FormRules.besideALongTotal(ofRules, form));
    }
    int epochs = ofTrace.between(isLengthy ? 100 : 20, 130);
    var trace = new RandomTrace(ofTrace, values, declared, Extremes.NONE, epochs);
    return new CrossedCase(
        new RandomCase(
            topology,
            declarations,
            rules,
            isDense
                ? trace.batchesOfStories(1, epochs, 1)
                : batches(ofTrace, trace, topology.nodes().size(), epochs)),
        focus);
  }

  /** Only a dozen nodes or more make hubs relay. */
  private static Topology topology(Dice dice) {
    int size = dice.oneOf(3, 4, 5, dice.between(5, 9), dice.between(12, 16));
    List<String> nodes = IntStream.range(0, size).mapToObj(i -> "n" + i).toList();
    return new Topology(
        nodes,
        Map.of(
            "front", nodes.subList(0, size - 1),
            "back", nodes.subList(dice.oneOf(Math.min(1, size - 3), size - 3), size)));
  }

  private static List<String> focused(Dice dice, Focus focus) {
    return several(dice, new FormRules(dice, focus.form(), focus.isAtAGroup())::next);
  }

  private static List<String> mixed(Dice dice, RandomRules writer) {
    String group = dice.oneOf("all", "back");
    return switch (dice.below(8)) {
      case 0 -> named(new GroupRules(dice).some());
      case 1 -> several(dice, new KeyedRules(dice)::next);
      case 2 -> several(dice, () -> RuleFamilies.nearest(dice, group));
      case 3 ->
          several(
              dice, () -> dice.chance(0.5) ? RuleFamilies.enduring(dice) : withFewBinders(writer));
      case 4 -> named(RuleFamilies.family(dice));
      default -> several(dice, () -> withFewBinders(writer));
    };
  }

  /**
   * Some of a changed case's rules, which the oracle can judge quickly on any of these traces. If
   * the change has left one node in {@code front}, a count of its nodes might be refused.
   */
  public static RandomCase pruned(RandomCase all) {
    boolean hasOneInFront = all.topology().groups().getOrDefault("front", List.of()).size() == 1;
    return all.with(
        all.rules().stream()
            .filter(CrossedCase::hasFewBinders)
            .filter(rule -> !(hasOneInFront && rule.matches(".*nodes\\(.* at front\\).*")))
            .limit(MOST_RULES)
            .toList(),
        all.batches());
  }

  /**
   * Each bound event multiplies the oracle's work by the length of the trace. The modes for the
   * whole language have more of them, on sparse traces.
   */
  private static boolean hasFewBinders(String rule) {
    return rule.indexOf(" then ") == rule.lastIndexOf(" then ");
  }

  private static String withFewBinders(RandomRules writer) {
    return Stream.generate(writer::next)
        .filter(CrossedCase::hasFewBinders)
        .findFirst()
        .orElseThrow();
  }

  private static List<String> several(Dice dice, Supplier<String> body) {
    return named(Stream.generate(body).limit(dice.oneOf(1, 2, 3, 5)).toList());
  }

  private static List<String> named(List<String> bodies) {
    return IntStream.range(0, bodies.size())
        .mapToObj(number -> "rule r" + number + " " + bodies.get(number))
        .toList();
  }

  private static List<List<Batch>> batches(Dice dice, RandomTrace trace, int nodes, int epochs) {
    return switch (dice.below(7)) {
      case 0, 1 -> trace.batches(240 / nodes);
      case 2 -> trace.batchesWithBursts();
      case 3, 4 -> trace.batchesOfStories(dice.oneOf(1, 1, 2), epochs, dice.between(1, 2));
      default -> trace.batchesOfStories(dice.oneOf(20, 2 * epochs), epochs, Integer.MAX_VALUE);
    };
  }
}
