package obligo.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import obligo.language.Comparison;
import obligo.model.Event;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TriggersTest {
  private static final long[] EXTREMES = {Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE - 1};

  /** The sizes give trees of one, two and three levels. Each is its own seed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 64, 65, 4_200})
  void anEventTriggersExactlyTheRulesWhoseTestsItPasses(int rules) {
    Random random = new Random(rules);
    StringBuilder text = new StringBuilder();
    List<BiPredicate<Event, Integer>> meanings = new ArrayList<>();
    while (meanings.size() < rules) {
      text.append("rule r").append(meanings.size());
      meanings.add(writeTrigger(text, random));
      text.append(" expect release at a\n");
    }
    Plan plan = Plans.of(text.toString());
    int[] found = new int[rules];
    for (int node : new int[] {0, 1, 2}) {
      Triggers triggers = plan.triggersAt(node);
      assertThat(triggers.match(Event.UNDECLARED, found)).isZero();
      for (int i = 0; i < 200; i++) {
        long[] words = {number(random), number(random), 0};
        Event hold = new Event(0, words, new String[] {"c" + random.nextInt(8)});
        int[] expected =
            IntStream.range(0, rules).filter(rule -> meanings.get(rule).test(hold, node)).toArray();
        assertThat(Arrays.copyOf(found, triggers.match(hold, found))).isEqualTo(expected);
      }
    }
  }

  private static BiPredicate<Event, Integer> writeTrigger(StringBuilder text, Random random) {
    int nodes = random.nextInt(3) + 1;
    BiPredicate<Event, Integer> meaning = (_, node) -> node < nodes;
    List<String> tests = new ArrayList<>();
    for (int left = random.nextInt(5); left > 0; left--) {
      Comparison comparison = Comparison.values()[random.nextInt(Comparison.values().length)];
      long bound = number(random);
      int kind = random.nextInt(4);
      String currency = "c" + random.nextInt(6);
      if (kind < 2) {
        tests.add((kind == 0 ? "id " : "amount ") + comparison.symbol() + " " + bound);
        meaning = meaning.and((event, _) -> comparison.holds(event.words()[kind], bound));
      } else if (kind == 2) {
        tests.add("currency in [\"c0\", \"" + currency + "\"]");
        meaning = meaning.and((event, _) -> List.of("c0", currency).contains(event.texts()[0]));
      } else {
        tests.add("id < amount");
        meaning = meaning.and((event, _) -> event.words()[0] < event.words()[1]);
      }
    }
    text.append(" on h: hold(").append(String.join(", ", tests)).append(") at ");
    text.append(List.of("a", "pair", "all").get(nodes - 1));
    return meaning;
  }

  private static long number(Random random) {
    return random.nextInt(10) == 0 ? EXTREMES[random.nextInt(3)] : random.nextInt(-20, 20);
  }
}
