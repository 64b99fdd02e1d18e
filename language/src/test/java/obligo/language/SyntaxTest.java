package obligo.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import obligo.language.compiler.ThousandsSeparators;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Durations, bound events, and words that are keywords only where they stand. */
class SyntaxTest {
  @Test
  void aDurationCountsEpochsOfTheDeclaredLengthWhereverThatIsDeclared() {
    String rule = "rule r for each d in [1d] on epoch expect count[-90m,$d](a at r0) < 2\n";

    assertThat(window(Samples.compile(rule))).isEqualTo(new Window(-54_000, 864_000));
    assertThat(window(Samples.compile(rule + "epoch 30m"))).isEqualTo(new Window(-3, 48));
    assertThat(window(Samples.compile("epoch 30m\n" + rule))).isEqualTo(new Window(-3, 48));
  }

  @Test
  void aChangeKeepsTheLengthOfAnEpoch() {
    RuleSet base = Rules.compile("epoch 1s event a()", Samples.TOPOLOGY);
    String next = "event a() rule r on epoch expect count[0,5s](a at r0) < 2";

    assertThat(window(change(base, next + " epoch 1s").next())).isEqualTo(new Window(0, 5));
    assertThatThrownBy(() -> change(base, next)).hasMessageContaining("declare: epoch 1000ms");
  }

  @Test
  void aWordMayStillFollowANumberWithNoSpace() {
    assertThat(Samples.formula("count[0,1](a at r0) < 2since[0,1] b at r0"))
        .isEqualTo(Samples.formula("count[0,1](a at r0) < 2 since[0,1] b at r0"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "some",
        "every",
        "from",
        "true",
        "false",
        "has",
        "sum",
        "min",
        "max",
        "distinct",
        "then",
        "of",
        "like",
        "ignoring",
        "case",
        "before",
        "after",
        "epoch",
        "decimal",
        "in",
        "at",
        "or",
        "on"
      })
  void aKeywordMayNameAnEventAFieldAndATrigger(String word) {
    RuleSet rules =
        Samples.compile(
            ("event W(W: int, n: int) rule W on W: W(W > 1) at r0 expect not W(n == W.W, W in [1]) at r0"
                    + " and always W at r0 and count[0,1](W(W == 2) at r0) < 2 and nodes(W at all) < 2")
                .replace("W", word));
    Rule rule = rules.rules().getFirst();

    assertThat(rule.formula().atoms())
        .hasSize(4)
        .allMatch(atom -> ((Formula.EventAtom) atom).type().name().equals(word));
    assertThat(BasicForms.otherFormIn(rule)).isEmpty();
  }

  @Test
  void aTestIsSimpleHoweverItIsWritten() {
    assertThat(Samples.formula("hold((5 < amount) and (h.id) == id, amount != 7.0) at r0"))
        .isEqualTo(Samples.formula("hold(amount > 5, id == h.id, amount != 7) at r0"));
  }

  @Test
  void aDecimalIsComparedAtTheScaleOfItsField() {
    RuleSet rules =
        Samples.compile(
            "event e(x: decimal(2), y: decimal(3), z: int?) rule r on t: e at r0 expect e(x > 1.5, x > 1.505, x > t.y, z == 0) at r0");
    List<FieldTest> tests = ((Formula.Atom) rules.rules().getFirst().formula()).tests();

    assertThat(((FieldTest.Constant) tests.getFirst()).value()).isEqualTo(new Literal.Word(150));
    assertThat(tests.subList(1, 4)).hasOnlyElementsOfType(FieldTest.General.class);
  }

  @Test
  void thenAndFromTakeOneUnaryAndEveryIsNotSome() {
    assertThat(Samples.formula("every[-1s,0] x: hold at r0 then from h a at x.settle and b at r0"))
        .isEqualTo(
            Samples.formula(
                "(not some[-10,0] x: hold at r0 then (not (from h a at x.settle))) and b at r0"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "true", "h.amount > 1", "hold(amount > 1 or wire == true) at r0",
            "always[0,1] hold(before h) at r0",
        "count[0,1](hold(amount + 1 > 2) at r0) < 2", "some x: a at r0 then b at r0",
            "from h a at r0", "a at h.via"
      })
  void aChangeMayUseAnyForm(String formula) {
    String events = Samples.DECLARATIONS.replace("wire: bool", "wire: bool, via: node?");
    RuleSet base = Rules.compile(events, Samples.TOPOLOGY);

    assertThat(change(base, events + "rule r on h: hold at r0 expect " + formula).next().rules())
        .extracting(Rule::name)
        .containsExactly("r");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,200, 2,500", "10,000", "5, 1,200.50"})
  void thousandsSeparatorsInAListAreRefusedButStoredRulesStillCompile(String list) {
    String text = "event e(x: int) rule r on start expect e(x in [" + list + "]) at r0";
    RuleSet stored = Rules.compile(text, Samples.TOPOLOGY);

    assertThatThrownBy(() -> change(stored, text))
        .hasMessageContaining("write thousands without one");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "in [100,200,300]",
        "in [100,200,\n300]",
        "in [1, 200]",
        "once[1,200]",
        "in [\"1,000\", 2]"
      })
  void otherCommasPass(String text) {
    assertThatCode(() -> ThousandsSeparators.refuse(new RuleFile("rules.obl", text)))
        .doesNotThrowAnyException();
  }

  @Test
  void theFormatterKnowsEveryForm() {
    String tidy =
        """
        epoch 1s
        event a.b(x.y: decimal(2)? >= 0, t: text)

        rule r
          on t: a.b(not (t like "a*" ignoring case or has x.y), (x.y - 1) * (2 + -3) > 0.5) at r0
          expect some[-1s,2m] c: a.b(not before t) at r0 then from t sum[0,1](x.y of a.b at r0) not in [1, 2]
        """;
    String untidy =
        tidy.replace("(", " ( ").replace("[", " [ ").replace("?", " ?").replace(", ", ",");

    assertThat(Rules.format(new RuleFile("rules.obl", untidy))).isEqualTo(tidy);
  }

  private static Amendment change(RuleSet base, String text) {
    return Amendment.of(base, List.of(new RuleFile("rules.obl", text)), Samples.TOPOLOGY);
  }

  private static Window window(RuleSet rules) {
    return ((Formula.Count) rules.rules().getFirst().formula()).window();
  }
}
