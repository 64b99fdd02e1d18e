package obligo.cli.author;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.cli.plan.Outlines;
import obligo.language.Rules;
import obligo.model.Layout;
import obligo.model.Topology;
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
          q: ask at a | once[0,36000] reply(id == q.id) at here                        | looks back.*nodes that it reads
          epoch       | eventually reply at b                                          | no deadline.*journals that it reads
          """)
  void aRuleThatCannotStayCheapIsToldWhyAndHowToMendIt(String on, String expect, String reason) {
    assertThat(plan("rule r on " + on + " expect " + expect))
        .containsPattern("COSTLY .*" + reason + ".*\n  to mend ")
        .endsWith("1 cannot stay cheap\n");
  }

  @Test
  void aLongAbsenceOrCountTakesDiskOrIsCostly() {
    for (String expect :
        List.of(
            "always[0,36000] not reply(id == q.id) at b",
            "count[0,36000](reply(id == q.id) at b) <= 1")) {
      assertThat(plan("rule r on q: ask at a expect " + expect))
          .containsPattern(
              "disk +about 85 bytes for each open instance.* 306.0 MB by their deadline");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    sum[0,5](size of reply(id == q.id) at b) <= q.size          | back come the sum of size at each node
    distinct[0,5](tag of reply(id == q.id) at b) <= 2           | COSTLY +tag must travel whole with every match
    eventually[0,5] reply(id == q.id, size * 2 > q.size) at b   | the key q.id, with q.size
    some[0,5] x: ask(id == q.id) at b then eventually[0,5] reply(tag == x.tag) at x.peer     | asks +for each event found, its peer about reply
    some[0,36000] x: ask(id == q.id) at b then eventually[0,5] reply(tag == x.tag) at x.peer | reads +36005 epochs ahead
    once[0,1d] reply(id == q.id) at b                           | disk +each journal that it reads keeps its last 1d
    always not reply(id == q.id) at b                           | disk .* 7.3 GB a day
    """)
  void everyFormOfTheLanguageIsPriced(String expect, String price) {
    assertThat(plan("rule r on q: ask at a expect " + expect)).containsPattern(price);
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

  private String plan(String rules) {
    Topology topology = new Topology(List.of("a", "b", "c"), Map.of());
    return PlanText.of(
        Outlines.of(
            Rules.compile(DECLARATIONS + rules, topology), new Layout(List.of(0, 1, 2), 3)));
  }
}
