package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import obligo.language.Comparison;
import obligo.language.Conditions;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.model.Event;
import obligo.model.Field;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.triggers.Triggers;
import org.junit.jupiter.api.Test;

class TriggersTest {
  @Test
  void findsTheRulesThatTryingEachOneFinds() {
    for (int seed = 0; seed < 40; seed++) {
      var random = new Random(seed);
      RuleSet rules = Samples.rules(random, 1 + random.nextInt(400));
      int node = random.nextInt(3);
      Triggers triggers =
          new PendingInstances(Samples.LAYOUT, node, Rulebook.of(rules)).triggersAt(0);
      for (Event event : Samples.events(random, 300)) {
        assertFinds(triggers, event, tryEach(rules, node, event), "seed " + seed);
      }
    }
  }

  @Test
  void findsARuleWithTooManyCombinationsToIndex() {
    // The first rule puts the values in order, so that no two of the second's are neighbours.
    String all = IntStream.range(0, 70).boxed().toList().toString();
    String even = IntStream.range(0, 35).map(n -> 2 * n).boxed().toList().toString();
    String rule =
        "rule %s on h: hold(amount in %s, shop in %2$s, urgent == true) at all expect ping at a\n";
    RuleSet rules = Samples.compile(rule.formatted("all", all) + rule.formatted("even", even));
    Triggers triggers = new PendingInstances(Samples.LAYOUT, 0, Rulebook.of(rules)).triggersAt(0);
    for (Event event : Samples.events(new Random(1), 500)) {
      assertFinds(triggers, event, tryEach(rules, 0, event), "");
    }
  }

  @Test
  void findsRulesWhoseTestsNoIndexServes() {
    RuleSet rules =
        Samples.compile(
            """
            rule odd on h: hold(amount % 2 == 1) at all expect ping at a
            rule mixed on h: hold(amount % 2 == 1, shop > 3, urgent == true or amount < shop) at all expect ping at a
            rule plain on h: hold(shop > 3) at all expect ping at a
            """);
    Triggers triggers = new PendingInstances(Samples.LAYOUT, 0, Rulebook.of(rules)).triggersAt(0);
    var events = Samples.events(new Random(1), 500);
    events.forEach(event -> assertFinds(triggers, event, tryEach(rules, 0, event), ""));
    assertThat(events).anyMatch(event -> tryEach(rules, 0, event).length == 3);
  }

  @Test
  void aRuleOfOnStartBeginsAgainOnlyIfANewVersionChangesIt() {
    String rules =
        """
        rule kept on start expect always ping at a
        rule changed on start expect always ping at %s
        rule each on epoch expect ping at a
        """;
    var first = Rulebook.of(Samples.compile(rules.formatted("a")));
    var book = first.extend(1, 1, Samples.change(first, Samples.compile(rules.formatted("b"))));
    var pending = new PendingInstances(Samples.LAYOUT, Samples.HUB, book);
    for (int epoch = 0; epoch < 3; epoch++) {
      pending.declareGlobal(epoch);
      pending.declareStart();
    }
    assertThat(pending.pendingEpochs())
        .map(EpochInstances::epoch)
        .containsExactly(1L, 0L, 0L, 1L, 2L);
    assertThat(
            pending.pendingEpochs().stream()
                .map(epochInstances -> epochInstances.rules(0))
                .toArray(int[][]::new))
        .isDeepEqualTo(new int[][] {{1}, {0, 1}, {2}, {2}, {2}});
  }

  /**
   * The lowest classes that stand for the event must find the same: they are what a record holds.
   */
  private static void assertFinds(Triggers triggers, Event event, int[] expected, String where) {
    assertThat(triggers.rulesOf(event)).as("%s %s", where, event).isEqualTo(expected);
    if (expected.length > 0) {
      int dimensions = triggers.dimensions(event.type()).length;
      int[] floors = IntStream.range(0, dimensions).map(triggers::floor).toArray();
      int count = triggers.find(event.type(), floors, 0);
      assertThat(Arrays.copyOf(triggers.found(), count)).as(where).isEqualTo(expected);
    }
  }

  private static int[] tryEach(RuleSet rules, int node, Event event) {
    return IntStream.range(0, rules.rules().size())
        .filter(
            rule ->
                rules.rules().get(rule).trigger() instanceof Trigger.OnEvent trigger
                    && trigger.type().id() == event.type()
                    && trigger.place().members().contains(node)
                    && trigger.tests().stream().allMatch(test -> passes(test, event)))
        .toArray();
  }

  private static boolean passes(FieldTest test, Event event) {
    if (test instanceof FieldTest.General(var condition)) {
      return Conditions.passes(condition, event);
    }
    Literal value = valueOf(test.simple().field(), event);
    return switch (test.simple()) {
      case FieldTest.OneOf(_, List<Literal> values) -> values.contains(value);
      case FieldTest.Constant(_, var comparison, Literal.Word(long constant)) ->
          comparison.holds(((Literal.Word) value).value(), constant);
      case FieldTest.Constant(_, var comparison, var constant) ->
          constant.equals(value) == (comparison == Comparison.EQUAL);
      case FieldTest.Bound _ -> throw new AssertionError();
    };
  }

  private static Literal valueOf(Field field, Event event) {
    int slot = field.slot();
    return switch (field.type()) {
      case TEXT -> new Literal.Text(event.texts()[slot]);
      case UUID -> new Literal.Uuid(event.words()[slot], event.words()[slot + 1]);
      case INT, BOOL, NODE -> new Literal.Word(event.words()[slot]);
    };
  }
}
