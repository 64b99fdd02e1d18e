package obligo.language;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the tables, a {@code ^} marks the column that the diagnostic must point at. */
class DiagnosticsTest {
  private static final String TRIGGERED = "rule r on h: hold at regions expect ";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ^hlod at r0                               | did you mean 'hold'?
          hold(^amuont > 3) at r0                   | did you mean 'amount'?
          a at ^region                              | did you mean 'regions'?
          a at ^h.amount                            | needs a field of type node
          a at ^g.settle                            | write h.settle
          hold(currency ^< "a") at r0               | only numbers are ordered
          hold(amount == ^h.id) at r0               | compare fields of one type
          hold(amount == ^"3") at r0                | write a number
          hold(currency == ^EUR) at r0              | in double quotes
          hold(wire == ^1) at r0                    | true or false
          hold(id == ^"1-1-1-1-1") at r0            | of type uuid
          hold(settle == ^"regions") at r0          | no node is called
          hold(amount in [1, ^h.amount]) at r0      | literals only
          hold(amount > ^9223372036854775808) at r0 | 64-bit
          hold(currency == ^"\\x") at r0            | escape
          hold(currency == ^"\\ud800") at r0        | surrogate
          hold(currency == ^"EUR) at r0             | add the closing
          hold(amount ^= 3) at r0                   | or '==' or
          ^primary(shard == 1) at r0                | add: zone == VALUE
          primary(^shard > 1, zone == "") at r0     | write: shard == VALUE
          primary(^shard in [1], zone == "") at r0  | write: shard == VALUE
          primary(shard == 1, ^shard == 2) at r0    | given twice
          primary(^term == 1) at r0                 | not in the key
          count[0,1](^primary at r0) < 2            | count takes events
          ^count(a at r0) < 2                       | needs a window
          ^once a at r0                             | write once[0,30]
          a at r0 ^since b at r0                    | needs a window
          a at r0 unless^[0,1] b at r0              | takes no window
          next^[0,1] a at r0                        | takes no window
          always^[3,2] a at r0                      | write [2,3]
          always[^-1,2] a at r0                     | only the window of count
          always[0,^1000000000001] a at r0          | at most 1000000000000
          always[0 ^2] a at r0                      | write a window as [0,30]
          nodes(a at here) ^<= 1                    | could never fail
          count[0,9](a at r0) ^< 0                  | could never hold
          a at r0 and ^)                            | expected a formula
          (a at r0^                                 | found the end of the file
          a ^and b at r0                            | expected 'at'
          a at r0 ^b at r0                          | join formulas
          always[0,^150ms] a at r0                  | not a whole number of epochs of 100ms
          always[0,^9223372036854775807d] a at r0   | too long
          always[0,^1.5s] a at r0                   | in whole numbers
          always[0,1^min] a at r0                   | ms, s, m, h or d
          always^[1m,1s] a at r0                    | write [1s,1m]
          h.amount > ^5s                            | write a number
          h.amount ^-1 > 0                          | put a space after the -
          h.^amount-1 > 0                           | put spaces around the -
          ^amount > 1                               | write h.amount
          h.amount > ^)                             | expected a value
          ^h.currency + 1 > 0                       | takes numbers
          h.amount * 0.5 ^/ 2 > 0                   | would round a decimal
          h.amount / ^0 > 0                         | above 0
          h.amount % ^h.amount > 0                  | above 0
          h.amount > ^0.1234567890123456789         | at most 18 digits
          ^h.id like "a*"                           | field of type text
          hold(before ^g) at r0                     | write h
          hold(amount > 1, ^) at r0                 | expected a test
          hold(amount > ^count[0,1](a at r0)) at r0 | a test cannot hold
          ^sum(amount of hold at r0) > 1            | needs a window
          ^sum[0,1](hold at r0) > 1                 | FIELD of ATOM
          sum[0,1](^id of hold at r0) > 1           | takes numbers
          some ^h: a at r0 then true                | already bound
          some x: ^primary at r0 then true          | some takes events
          some x: a at r0 ^b at r0                  | expected 'then'
          some x: hold at r0 then true and a at ^x.settle | no event here is called 'x'
          from ^g a at r0                           | write h
          a at ^$x                                  | for each x in
          """)
  void aBadFormulaIsLocatedAndExplained(String formula, String advice) {
    assertDiagnosed(TRIGGERED + formula, advice);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          event ^count()                                           | begins a formula
          event ^primary()                                         | rename one
          state ^hold() from a to b                                | rename one
          event e(^type: int)                                      | rename this field
          event e(x: int, ^x: int)                                 | already has a field
          event e(x: ^uid)                                         | did you mean 'uuid'?
          event e(^type.x: int)                                    | rename this field
          event e(^x.y: int, x: int)                               | inside the field 'x'
          event e(x: ^decimal)                                     | write decimal(2)
          event e(x: ^decimal(19))                                 | 0 to 18
          event e(x: text >= ^0)                                   | on an int or a decimal
          event e(x: int >= ^1)                                    | the only limit
          event e(zone: text?) state s(^zone) from e to demoted    | is optional
          event e(term: decimal(1)) state s(^term) from e to demoted | the same type in both
          epoch ^0s                                                | must last
          epoch ^100                                               | expected a duration
          epoch 1s ^epoch 1s                                       | keep one
          state s() from a to ^a                                   | two different events
          state s() from a to ^primary                             | is a state
          state s(^term) from promoted to demoted                  | promoted has no field
          state s(zone, ^zone) from promoted to demoted            | list it once
          event e(zone: int) state s(^zone) from e to demoted      | the same type in both
          rule r on ^hold expect a at r0                           | on e: hold at PLACE
          rule r on p: ^primary at r0 expect a at r0               | only an event can trigger
          rule r on h: hold at ^here expect a at r0                | a named place
          rule r on h: hold(id == ^h.id) at r0 expect a at r0      | use a literal
          rule r on epoch expect a at ^here                        | an event triggers
          rule r label x = "" label ^x = "" on start expect a at r0 | keep one
          rule r on start expect a at r0 rule ^r on start expect a at r0 | rules.obl:1:6 is also
          rule r for each n in ^2..1 on start expect a at r0       | write 1..2
          rule r ^for each n in -9223372036854775808..9223372036854775807 on start expect a at r0 | narrow it
          rule r for each n in 1..999 ^for each m in 1..999 on start expect a at r0 | narrow it
          rule ^r for each n in ["a b", "a_b"] on start expect a at r0 | also called 'r_a_b'
          rule r for each n in ["x"] on start expect always[0,^$n] a at r0 | list numbers
          """)
  void aBadDeclarationIsLocatedAndExplained(String text, String advice) {
    assertDiagnosed(text, advice);
  }

  @ParameterizedTest
  @EnumSource
  void aComparisonIsRefusedExactlyWhenItHasOneOutcome(Comparison comparison) {
    for (long bound : LongStream.rangeClosed(-2, 5).toArray()) {
      String limit = " " + comparison.symbol() + " " + bound;
      assertThat(compiles("nodes(a at regions)" + limit))
          .as("nodes" + limit)
          .isEqualTo(hasBothOutcomes(comparison, bound, 3));
      assertThat(compiles("count[0,0](a at r0)" + limit))
          .as("count" + limit)
          .isEqualTo(hasBothOutcomes(comparison, bound, 100));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(",
        "not ",
        "a at r0 implies ",
        "a at r0 until ",
        "a at r0 or (next ",
        "from h ",
        "1 < count[0,1](a("
      })
  void deepNestingIsAnErrorAndNotAnOverflow(String level) {
    assertThat(diagnostics(TRIGGERED + level.repeat(100_000) + "a at r0").getFirst().message())
        .contains("nested more than 200 deep");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "not ", "1 + (", "1 + ", "amount > 1 or ("})
  void aDeepTestIsAnErrorAndNotAnOverflow(String level) {
    String rule = TRIGGERED + "hold(" + level.repeat(100_000) + "amount > 1) at r0";
    assertThat(diagnostics(rule).getFirst().message()).contains("more than 200");
  }

  @Test
  void aFormulaThatIsTooWideOrTooDeepIsRefusedWithTheWayOut() {
    String wide =
        IntStream.range(0, 1_000).mapToObj("once[0,%d] a at r0 or "::formatted).collect(joining());
    for (String level : List.of(wide, "a at r0 unless ".repeat(70))) {
      assertThat(diagnostics(TRIGGERED + level + "a at r0").getFirst().message())
          .contains("the limit is 2000", "split it into several rules");
    }
  }

  @Test
  void rulesThatAreTooLargeTogetherAreRefused() {
    String family = "rule r for each n in 1..1000 on epoch expect eventually[0,$n] (";
    assertThat(diagnostics(family + "a at r0 until ".repeat(40) + "a at r0)").getFirst().message())
        .contains("over 500000 in all", "narrow the ranges");
  }

  @Test
  void everyBadRuleIsReportedInOrder() {
    assertThat(
            diagnostics(
                """
                rule one on start expect x at r0
                rule two on start expect a at r0
                rule three on start
                  expect a at y
                """))
        .extracting(each -> each.toString().split(" ", 2)[0])
        .containsExactly("rules.obl:1:26:", "rules.obl:4:15:");
  }

  @Test
  void parsingGoesOnAfterAMistakeWithoutBlamingWhatItHides() {
    assertThat(
            diagnostics(
                """
                event e(x int)
                rule one on start expect e at r0
                rule two on start a at r0
                """))
        .extracting(Diagnostic::line)
        .containsExactly(1, 3);
  }

  private static boolean hasBothOutcomes(Comparison comparison, long bound, int most) {
    return LongStream.rangeClosed(0, most)
            .mapToObj(n -> comparison.holds(n, bound))
            .distinct()
            .count()
        == 2;
  }

  private static boolean compiles(String formula) {
    try {
      Samples.formula(formula);
      return true;
    } catch (BadRules _) {
      return false;
    }
  }

  private static void assertDiagnosed(String marked, String advice) {
    assertThat(diagnostics(marked.replace("^", "")))
        .singleElement()
        .asString()
        .startsWith("rules.obl:1:" + (marked.indexOf('^') + 1) + ": ")
        .contains(advice);
  }

  private static List<Diagnostic> diagnostics(String text) {
    return assertThrows(BadRules.class, () -> Samples.compile(text)).diagnostics();
  }
}
