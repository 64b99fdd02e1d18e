package obligo.language.compiler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import obligo.language.BadRules;
import obligo.language.RuleFile;
import obligo.language.Rules;
import org.junit.jupiter.api.Test;

class FormatterTest {
  @Test
  void eachClauseGetsALineAndCommentsStay() {
    String messy =
        """


        # Heading 🙂

        event   a ( x:int , p : node )# trailing
        event b()
        # About r
        rule r "#1" for each n in 1 .. 2 label team="x" on h :a( x in[1,2] )at all
             # Why
        expect count [ -1 , $n ] ( b at h . p )<=1 and not(b at r0  # first

        or b at r1)
        event c() # last""";
    String tidy =
        """
        # Heading 🙂

        event a(x: int, p: node)  # trailing
        event b()

        # About r
        rule r "#1"
          for each n in 1..2
          label team = "x"
          on h: a(x in [1, 2]) at all
          # Why
          expect count[-1,$n](b at h.p) <= 1 and not (b at r0  # first
              or b at r1)

        event c()  # last
        """;
    assertThat(Rules.format(new RuleFile("a.obl", messy))).isEqualTo(tidy);
    assertThat(Rules.format(new RuleFile("a.obl", tidy))).isEqualTo(tidy);
  }

  @Test
  void scenariosAreFormattedToo() {
    String messy =
        "scenario \"s\" through 9 1..2:a( x=1 )at r0 3:gap at r0 expect r in 1..2 :met,met";
    assertThat(Rules.format(new RuleFile("a.test", messy)))
        .isEqualTo(
            """
            scenario "s" through 9
              1..2: a(x = 1) at r0
              3: gap at r0
              expect r in 1..2: met, met
            """);
  }

  @Test
  void aListWithThousandsSeparatorsIsRefused() {
    String rule = "rule r on s: a(x in [1,000, 5,000]) at all expect b at here";
    assertThatThrownBy(() -> Rules.format(new RuleFile("a.obl", rule)))
        .isInstanceOf(BadRules.class)
        .hasMessageContaining("write thousands without one");
  }

  @Test
  void whatDoesNotParseIsRefused() {
    assertThatThrownBy(() -> Rules.format(new RuleFile("a.obl", "event a(")))
        .isInstanceOf(BadRules.class);
  }
}
