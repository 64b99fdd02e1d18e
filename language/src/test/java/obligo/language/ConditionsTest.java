package obligo.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import obligo.language.Conditions.Missing;
import obligo.language.Conditions.Numeric;
import obligo.language.Conditions.Reading;
import obligo.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionsTest {
  private static final String EVENT =
      "event e(n: int, big: int, price: decimal(2), none: int?, shop.name: text, true: bool, not: int, has: int)\n";
  private static final String SCENARIO =
      """
      scenario "one event" through 0
        0: e(n = -7, big = 9223372036854775807, price = 0.3, shop.name = "Le Casino", true = true, not = 1) at r0
        expect r: met
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          n / 2 == -4 and n % 2 == 1                    | true
          10 - 3 - 2 == 5, 2 + 3 * 4 == 14              | true
          (n + 1) * 2 == -12                            | true
          big + 1 > big, big * big / 2 > big            | true
          price == 0.1 + 0.2, price * 10 == 3           | true
          price == 0.301                                | false
          price < 0.301, 0.299 < price                  | true
          price in [1, 0.305, 0.3]                      | true
          none == 0                                     | false
          none != 1                                     | false
          none * 0 == 0                                 | false
          none not in [1]                               | false
          not none in [1], not has none, has n          | true
          n not in [1, -7]                              | false
          shop.name like "*casino"                      | false
          shop.name like "?? casino*" ignoring case     | true
          n > 0 or n < 0 and price > 1                  | false
          (n > 0 or n < 0) and not (price > 1)          | true
          true == true, not not in [2], not not == 2    | true
          has has, has == 0                             | true
          """)
  void aTestHasItsMeaning(String tests, boolean expected) {
    // Under one "or", so that none of them is made a simple test.
    String joined = tests.replaceAll(", (?=[a-z0-9][^\\]]*(\\[|$))", " and ");
    RuleSet rules =
        Samples.compile(EVENT + "rule r on t: e(1 == 2 or " + joined + ") at r0 expect true");
    var trigger = (Trigger.OnEvent) rules.rules().getFirst().trigger();
    var test = (FieldTest.General) trigger.tests().getFirst();

    assertThat(Conditions.passes(test.condition(), event(rules))).isEqualTo(expected);
  }

  /** Each count is 2 or more, each min 5 or less, and each sum anything. The event s is hidden. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          COUNT >= 2.0              | TRUE
          COUNT > 2.0               | UNKNOWN
          1 == COUNT                | FALSE
          COUNT - COUNT == 0        | UNKNOWN
          COUNT * -1 < -1           | TRUE
          COUNT - MIN >= -3         | TRUE
          COUNT * MIN <= 10         | UNKNOWN
          COUNT / 2 >= 1            | TRUE
          MIN != 6                  | TRUE
          SUM * 0 == 0              | TRUE
          SUM % 3 < 3               | TRUE
          SUM % 3 < 2               | UNKNOWN
          SUM < t.none              | FALSE
          s.n * 0 == 0              | UNKNOWN
          s.n + t.none != 0         | FALSE
          has s.none                | UNKNOWN
          s.shop.name like "*"      | UNKNOWN
          """)
  void aConditionIsUnknownUnlessTheEndsOfItsRangesSettleIt(String condition, Truth expected) {
    String text =
        condition
            .replace("COUNT", "count[0,1](e at r0)")
            .replace("MIN", "min[0,1](n of e at r0)")
            .replace("SUM", "sum[0,1](n of e at r0)");
    RuleSet rules =
        Samples.compile(EVENT + "rule r on t: e at r0 expect some s: e at r1 then " + text);
    var holds = (Formula.Holds) ((Formula.Some) rules.rules().getFirst().formula()).body();
    Conditions.Facts facts =
        leaf ->
            switch (leaf) {
              case Value.BoundField(var event, var field) ->
                  event.isTrigger() ? Reading.of(event(rules), field) : Missing.HIDDEN;
              case Value.FieldSummary summary ->
                  new Numeric(
                      summary.summary() == Value.Summary.MIN
                          ? NumberRange.atMost(BigDecimal.valueOf(5))
                          : NumberRange.ANY);
              default -> new Numeric(NumberRange.atLeast(BigDecimal.TWO));
            };

    assertThat(Conditions.truth(holds.condition(), facts)).isEqualTo(expected);
  }

  @Test
  void aPatternFitsWhatItsRegularExpressionFits() {
    var random = new Random(1);
    List<String> letters = List.of("a", "A", "*", "*", "?", "é", "É", "💶", "\n");
    for (int i = 0; i < 50_000; i++) {
      String pattern =
          random
              .ints(random.nextInt(6), 0, letters.size())
              .mapToObj(letters::get)
              .collect(Collectors.joining());
      String text =
          random
              .ints(random.nextInt(6), 0, letters.size())
              .mapToObj(letters::get)
              .collect(Collectors.joining());
      boolean folding = random.nextBoolean();
      var regex =
          Pattern.compile(
              pattern.replace("?", ".").replace("*", ".*"),
              Pattern.DOTALL | (folding ? Pattern.CASE_INSENSITIVE : 0));

      assertThat(new TextPattern(pattern, folding).fits(text))
          .as("%s like %s", text, pattern)
          .isEqualTo(regex.matcher(text).matches());
    }
  }

  private static Event event(RuleSet rules) {
    Scenario scenario = Scenario.compile(new RuleFile("rules.test", SCENARIO), rules).getFirst();
    return scenario.batches().getFirst().getFirst().events().getFirst();
  }
}
