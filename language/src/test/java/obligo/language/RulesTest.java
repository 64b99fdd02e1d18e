package obligo.language;

import static obligo.language.Samples.compile;
import static obligo.language.Samples.formula;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.model.Field;
import obligo.model.FieldType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RulesTest {
  private static final Formula A = formula("a at r0");
  private static final Formula B = formula("b at r0");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          A or B and C             | A or (B and C)
          A and B or C             | (A and B) or C
          A implies B implies C    | A implies (B implies C)
          A or B implies C         | (A or B) implies C
          A and B until C          | A and (B until C)
          A until B unless C       | A until (B unless C)
          not A until B            | (not A) until B
          eventually A and B       | (eventually A) and B
          next A                   | eventually[1,1] A
          previous A since[0,2] B  | (once[1,1] A) since[0,2] B
          """)
  void operatorsBindAsTheGrammarSays(String bare, String bracketed) {
    assertThat(formula(spelled(bare))).isEqualTo(formula(spelled(bracketed)));
  }

  @Test
  void aRuleSetGivesBackItsSourcesExactly() {
    String odd = "# \0 \ud800 \ud83d\ude00 é\n".repeat(9_000);
    List<RuleFile> files = List.of(new RuleFile("odd.obl", odd), new RuleFile("empty.obl", ""));
    RuleSet some = compile("");

    assertThat(
            new RuleSet(some.topology(), 100, some.schema(), List.of(), List.of(), files).sources())
        .isEqualTo(files);
  }

  @Test
  void eachOperatorBecomesItsOwnFormula() {
    var window = new Window(2, 5);
    Map.of(
            "not A", new Formula.Not(A),
            "A and B and A", new Formula.And(List.of(A, B, A)),
            "A or B", new Formula.Or(List.of(A, B)),
            "A implies B", new Formula.Implies(A, B),
            "eventually A", new Formula.Eventually(Window.UNBOUNDED, A),
            "always[2,5] A", new Formula.Always(window, A),
            "historically[2,5] once[2,5] A",
                new Formula.Historically(window, new Formula.Once(window, A)),
            "A until[2,5] B", new Formula.Until(A, window, B),
            "A unless B", new Formula.Unless(A, B),
            "A since[2,5] B", new Formula.Since(A, window, B))
        .forEach((text, expected) -> assertThat(formula(spelled(text))).isEqualTo(expected));
    assertThat(formula("count[-3,2](a at r0) < 4"))
        .isEqualTo(new Formula.Count(new Window(-3, 2), (Formula.EventAtom) A, Comparison.LESS, 4));
  }

  @Test
  void literalsTakeTheFormThatEventsKeep() {
    var atom =
        (Formula.Atom)
            formula(
                """
                hold(id == "FFFFFFFF-ffff-ffff-0000-00000000000A", amount>=-9223372036854775808,
                     currency != "\\u00e9\\n\\"#", settle == "s0", wire == true) at h.settle
                """);
    assertThat(atom.tests())
        .extracting(test -> ((FieldTest.Constant) test).value())
        .containsExactly(
            new Literal.Uuid(-1, 10),
            new Literal.Word(Long.MIN_VALUE),
            new Literal.Text("é\n\"#"),
            new Literal.Word(3),
            new Literal.Word(1));
    assertThat(atom.place()).isEqualTo(new Place.Addressed(new Field("settle", FieldType.NODE, 3)));
  }

  @Test
  void aStateAtomListsItsKeyInTheDeclaredOrder() {
    var atom = (Formula.StateAtom) formula("primary(zone == h.currency, shard == 7) at here");
    assertThat(atom.tests())
        .extracting(test -> test.simple().field())
        .isEqualTo(atom.state().fromKey());
    assertThat(atom.state().toKey()).extracting(Field::slot).containsExactly(1, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "event",
        "state",
        "rule",
        "from",
        "to",
        "on",
        "expect",
        "at",
        "in",
        "label",
        "for",
        "each",
        "and",
        "or",
        "implies",
        "until",
        "unless",
        "since",
        "start",
        "epoch",
        "here",
        "true",
        "int",
        "scenario",
        "through",
        "a-b"
      })
  void aWordThatBeginsNoFormulaMayNameAnything(String word) {
    String text =
        """
        event W(W: node) rule W label W = "" on W: W(W in ["r0"]) at all
        expect W(W == W.W) at W.W and W at here until W at r0
        """;
    assertThat(compile(text.replace("W", word)).rules()).hasSize(1);
  }

  @Test
  void aWordThatBeginsAFormulaMayNameFieldsRulesAndVariables() {
    assertThat(
            compile(
                    "event e(count: int) rule not on next: e at all expect e(count < next.count) at r0")
                .rules())
        .hasSize(1);
  }

  @Test
  void declarationsMayComeInAnyOrderAndKeepTheirNumbers() {
    RuleSet rules =
        compile(
            """
            rule early on epoch expect lit at r0
            rule middle on start expect a at r0
            state lit() from up to down
            state busy() from a to b
            event up() event down()
            """);
    assertThat(rules.rules()).extracting(Rule::name).containsExactly("early", "middle");
    assertThat(rules.states()).extracting(State::name).containsExactly("primary", "lit", "busy");
    assertThat(rules.states()).extracting(State::id).containsExactly(0, 1, 2);
  }

  @Test
  void forEachMeansTheRulesWrittenOut() {
    String family =
        """
        rule r "$n in $place, $5" for each n in 1..2 for each place in ["r0", "regions"]
          label team = "t$n" on epoch expect count[0,$n](promoted(shard == $n) at $place) <= $n
        """;
    String one =
        """
        rule r_N_P "N in P, $5" label team = "tN" on epoch
          expect count[0,N](promoted(shard == N) at P) <= N
        """;
    var written = new StringBuilder();
    for (String n : List.of("1", "2")) {
      for (String place : List.of("r0", "regions")) {
        written.append(one.replace("N", n).replace("P", place));
      }
    }
    assertThat(compile(family).rules()).isEqualTo(compile(written.toString()).rules());
  }

  @Test
  void aLongFlatFormulaIsNotNesting() {
    assertThat(formula("a at r0" + " or (b at r0)".repeat(20_000))).isInstanceOf(Formula.Or.class);
  }

  private static String spelled(String text) {
    return text.replace("A", "a at r0").replace("B", "b at r0").replace("C", "c at r0");
  }
}
