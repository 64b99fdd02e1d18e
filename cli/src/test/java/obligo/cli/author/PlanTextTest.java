package obligo.cli.author;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.language.Rules;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.monitor.explain.PlanSummary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanTextTest {
  private static final String DECLARATIONS =
      """
      event ask(id: uuid, size: int, tag: text, peer: node)
      event reply(id: uuid, size: int, tag: text)
      """;

  @Test
  void rulesThatDifferOnlyInTheirNumbersAreDescribedOnce() {
    assertThat(
            plan(
                """
                rule r for each d in 20..24 on q: ask(size > $d) at all
                  expect eventually[0,$d] reply(id == q.id) at q.peer
                """))
        .isEqualTo(
            """
            r_20, r_21, r_22 and 2 more
              such as  on q: ask(size > 20) at all expect eventually[0,20] reply(id == q.id) at q.peer
              judged   at the node of each ask, in all
              reads    20 to 24 epochs ahead
              asks     q.peer about reply, in an obligation that 5 rules share
              travels  a digest of the key q.id; back come matches
              or whole eventually[0,20] reply(id == q.id) at q.peer

            5 rules of 1 kind; all can stay cheap
            """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          q: ask at a | eventually[0,5] reply(id == q.id) at all                       | a rendezvous.*all 3 nodes
          q: ask at a | eventually[0,5] reply(size > q.size) at here                   | there is no key
          q: ask at a | eventually[0,5] reply(id == q.id, tag != q.tag) at b           | tag must travel
          q: ask at a | once[0,36000] reply(id == q.id) at here                        | looks back
          q: ask at a | always[0,36000] not reply(id == q.id) at b                     | cannot be met within
          q: ask at a | count[0,36000](reply(id == q.id) at b) <= 1                    | cannot be met within
          epoch       | eventually reply at b                                          | no deadline
          """)
  void aRuleThatCannotStayCheapIsToldWhyAndHowToMendIt(String on, String expect, String reason) {
    assertThat(plan("rule r on " + on + " expect " + expect))
        .containsPattern("COSTLY .*" + reason + ".*\n  to mend ")
        .endsWith("1 cannot stay cheap\n");
  }

  @Test
  void anUntilOverTwoNodesIsCheapSinceOneWatermarkServesAllItsInstances() {
    assertThat(
            plan(
                "rule r on q: ask at a expect not ask(id == q.id) at b until[0,9] reply(id == q.id) at c"))
        .endsWith("all can stay cheap\n");
  }

  @Test
  void aLongDeadlineIsCheapIfAnEventCanEndTheWait() {
    assertThat(
            plan(
                "rule r on q: ask at a expect not ask(id == q.id) at b until[0,36000] reply(id == q.id) at b"))
        .endsWith("all can stay cheap\n");
  }

  @Test
  void aLargeCountOfAKeyThatMayRepeatGetsANote() {
    assertThat(plan("rule r on q: ask at a expect count[0,90](reply(tag == q.tag) at b) <= 500"))
        .containsPattern("note .*square of its rate");
  }

  private static String plan(String rules) {
    Topology topology = new Topology(List.of("a", "b", "c"), Map.of());
    return PlanText.of(
        PlanSummary.of(
            Rules.compile(DECLARATIONS + rules, topology), new Layout(List.of(0, 1, 2), 3)));
  }
}
