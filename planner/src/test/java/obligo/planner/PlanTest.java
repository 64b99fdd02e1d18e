package obligo.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.golden.KnownBug;
import obligo.language.Rules;
import obligo.model.Field;
import obligo.model.Topology;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanTest {
  @Test
  void rulesThatDifferInWindowsPlacesAndConstantKeysShareAQuery() {
    Plan plan =
        Plans.of(
            """
            rule one on h: hold at all expect eventually[0,5] capture(id == h.id) at h.settle
            rule two on r: release at a expect once[0,90] capture(id == r.id) at pair
            rule three on epoch expect not capture(id == 7) at c
            rule four on h: hold at a expect not capture(id == h.id, amount > h.amount) at b
            """);
    assertThat(plan.queries()).hasSize(2);
    assertThat(plan.indexes()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      eventually[2,5] release at b                      | 2  | 5 | ANY
      always[0,3] once[0,4] release at b                | -4 | 3 | EPOCHS
      count[-2,2](release at b) <= 3                    | -2 | 2 | COUNTS
      next nodes(release at all) >= 2                   | 1  | 1 | NODES
      sum[0,9](amount of capture at b) <= h.amount      | 0  | 9 | EVENTS
      """)
  void aLookupSaysWhatIsRead(String formula, long first, long last, Need need) {
    assertThat(Plans.expecting(formula).rule(0).lookups())
        .singleElement()
        .extracting(Lookup::first, Lookup::last, Lookup::need)
        .containsExactly(first, last, need);
  }

  @Test
  void aLargeGroupHasNoIndexByAQuantity() {
    String rules =
        """
    event bid(id: int, price: int, lot: int)
    rule r on b: bid at all expect not bid(id == b.id, price > b.price) at all
      and bid(id == b.id) at all and bid(id == b.id, %1$s == b.%1$s) at all
    """;
    assertThat(indexesAmong(9, rules.formatted("price"))).hasSize(1);
    assertThat(indexesAmong(9, rules.formatted("lot"))).hasSize(2);
    assertThat(indexesAmong(8, rules.formatted("price"))).as("as stores have them").hasSize(2);
  }

  @Test
  void aLargeGroupIsNotSearchedByAFieldThatOnlyConstantsName() {
    String rules =
        """
    event bid(id: int, shop: int, a: int, b: int)
    rule g on epoch expect bid(shop == 1) at all or bid(shop == 2) at all
    rule r on t: bid at all expect bid(id == t.id) at all and bid(a == t.a) at all
    rule s on t: bid at all expect bid(id == t.id, shop == t.shop) at all
        rule u on t: bid at all expect not bid(id == t.id) at all
    """;
    var query = (Query.Events) planAmong(9, rules).rule(2).lookups().getFirst().query();
    assertThat(query.index().key()).extracting(Field::name).containsExactly("id");
  }

  private static List<Index> indexesAmong(int nodes, String rules) {
    return planAmong(nodes, rules).indexes();
  }

  private static Plan planAmong(int nodes, String rules) {
    var names = IntStream.range(0, nodes).mapToObj(node -> "n" + node).toList();
    return Plan.of(Rules.compile(rules, new Topology(names, Map.of())));
  }

  @Test
  void manyCombinationsOfKeyFieldsShareTheIndexOfTheCommonest() {
    String byId = "not hold(id == h.id) at a and not hold(id == h.id) at b";
    String longer = " and not hold(id == h.id, %1$s == h.%1$s) at a";
    String few = byId + longer.formatted("amount") + longer.formatted("settle");
    assertThat(Plans.expecting(few).indexes()).hasSize(3);
    assertThat(Plans.expecting(few + longer.formatted("currency")).indexes()).hasSize(1);
  }

  @Test
  void butOtherRulesNeverShortenTheKeyOfALongOne() {
    Plan plan = planWithOtherKeysBesideAWindowOf("7d");
    assertThat(keyOfTheFirstRule(plan)).containsExactly("currency", "id");
  }

  @Test
  @KnownBug(value = "K134", fails = "the key")
  void norThatOfAShortOneToAFieldWhichManyShare() {
    Plan plan = planWithOtherKeysBesideAWindowOf("9");
    assertThat(keyOfTheFirstRule(plan)).as("the key").contains("id");
  }

  private static List<String> keyOfTheFirstRule(Plan plan) {
    var query = (Query.Events) plan.rule(0).lookups().getFirst().query();
    return query.index().key().stream().map(Field::name).toList();
  }

  private static Plan planWithOtherKeysBesideAWindowOf(String window) {
    return Plans.of(
        """
        rule first on h: hold at a expect eventually[0,%s] hold(id == h.id, currency == h.currency) at b
        rule one on r: release at a expect hold(currency == "EUR") at b or hold(currency == "USD") at b
        rule two on r: release at a expect hold(id == r.id) at b or hold(amount == r.id) at b
        """
            .formatted(window));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      sum[0,9](amount of capture at b) < 5                                 | 4 | 7
      max[0,9](amount of capture at b) < 5                                 | 4 | 4
      min[0,9](amount of capture at b) < 5                                 | 4 | 3
      distinct[0,9](amount of capture at b) < 5                            | 3 | 3
      distinct[0,9](amount of capture at b) < 5                            | 4 |
      sum[0,9](amount of capture at b) < 5                                 | 9223372036854775805 |
      sum[0,9](amount of capture at b) < 5 * count[0,9](capture at b)      | 4 |
      sum[0,9](amount of capture at b) < max[0,9](amount of capture at b)  | 4 |
      """)
  void reportsMergeOnlyIfTheRuleCannotTell(
      String formula, long besidesThree, @Nullable Long merged) {
    var query = (Query.Events) Plans.expecting(formula).queries().getFirst();
    assertThat(query.merge(word(3), word(besidesThree)))
        .isEqualTo(merged == null ? null : word(merged));
  }

  private static Values word(long word) {
    return new Values(new long[] {word}, new String[0]);
  }
}
