package obligo.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.formats.Json;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The console's lists against the log, in a real browser. Twenty minutes ago, a had 120 holds,
 * which broke 16 minutes later, and then 150 sales in one epoch. Then b had one sale.
 */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleListsTest {
  private static final String RULES =
      """
      event hold(id: int) event sale(id: int) event large(amount: decimal(2)) event paid()
      rule held on h: hold at a expect eventually[0,16m] paid at here
      rule sold on s: sale at a expect paid at here
      rule large on s: large at b expect paid at here
      """;

  @AutoClose private Browser browser;
  @AutoClose private LocalServers cluster;
  private long first;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    browser = new Browser();
    first = System.currentTimeMillis() / 100 - 12_000;
    cluster =
        new LocalServers(
                folder, Settings.DEFAULT.withTimetable(new Timetable(first, 0, true)), RULES)
            .startAll();
    send("a", first, first + 9, events("hold", 0, 120));
    send("a", first + 10, first + 11_000, events("sale", 120, 270));
    send("b", first, first + 19, "");
    send("b", first + 20, first + 11_000, "{'type':'large','amount':90071992547409.93}");
    Await.until("all have broken", () -> verdicts().size() == 271);
    // Its replicas forget that all this was really logged just now.
    cluster.whileTheLogIsStopped(_ -> {});
    Await.until("the log serves", () -> cluster.get("c", "/v1/verdicts").statusCode() == 200);
    URI home = cluster.deployment().process("c").url(cluster.deployment().settings());
    browser.open(home.resolve("/#token=" + cluster.token));
    browser.sees("#role", "operator");
  }

  @ParameterizedTest
  @ValueSource(strings = {"last=60", "last=all"})
  void earlierOnesLeadToEveryVerdictOnce(String view) {
    List<String> shown = new ArrayList<>();
    for (Object page = "#/broken/" + view;
        page != null;
        page = browser.run("return document.querySelector('.feed li > a.explain')?.hash")) {
      browser.go(page);
      browser.sees(".feed li", "broken");
      shown.addAll(browser.texts(".feed .event .pair a"));
    }

    assertThat(shown)
        .containsExactlyInAnyOrderElementsOf(
            verdicts().stream()
                .map(
                    it ->
                        it.get("trigger")
                            .find("id")
                            .map(id -> Long.toString(id.integer()))
                            .orElse("90071992547409.93"))
                .toList());
  }

  @Test
  void aLongDeadlineThatHasJustPassedIsAmongTheLastMinutes() {
    browser.go("#/broken/last=15");
    browser.sees(".banner h1", "120 broken and 0 undecided, in 1 rule");
  }

  @ParameterizedTest
  @ValueSource(strings = {"last=60", "last=all"})
  void aLongDeadlineComesFirstThoughItsEventsAreTheOldest(String view) {
    browser.go("#/broken/" + view);
    browser.sees(".feed li:first-child", "held");
    assertThat(browser.texts(".feed li.broken")).hasSize(100).allMatch(it -> it.contains("held"));
  }

  @Test
  void rulesHasTheCountsOfALogWhoseProcessesHaveAllRestarted() {
    browser.go("#/rules");
    browser.sees("tbody tr", "sold01500");
    browser.sees("tbody tr", "held01200");
  }

  @Test
  void rulesFitsAPhone() {
    browser.go("#/rules");
    browser.sees("tbody tr", "sold01500");
    browser.sees(".versions tbody tr", "1");
    browser.run("document.querySelector('.rules b a').append('_within_a_day_of_its_capture')");

    assertThat(browser.widthOnAScreenOf(390, ".card.wide")).isLessThan(390);
    assertThat(browser.widthOnAScreenOf(390, "html")).isEqualTo(390);
  }

  @Test
  void findCanGoOnInEarlierEpochs() {
    browser.go("#/find/130");
    browser.sees(".banner", "1 event");

    browser.enter("main input", String.valueOf(first + 9));
    browser.sees(".banner", "0 events");
    browser.enter("main input", String.valueOf(first + 10));
    browser.sees(".banner", "1 event");
  }

  @Test
  void theHeadlineCountsOnlyTheChosenRule() {
    browser.go("#/broken/rule=sold");
    browser.sees(".banner h1", "150 broken");
  }

  @Test
  void theOverviewBeginsWithTheNewestOfAnyPartition() {
    browser.go("#/");
    browser.sees(".feed li:first-child", "90071992547409.93");
  }

  @Test
  void theSameSearchIsMadeAgain() {
    browser.go("#/find/7");
    browser.sees(".blame li", "broken");
    browser.run("document.querySelector('main').replaceChildren()");
    browser.enter("#key", "7");
    browser.sees(".blame li", "broken");
  }

  @Test
  void aVerdictHasTheDescriptionOfItsOwnVersion() {
    assertThat(
            browser.run(
                """
                const rules = new Map([["r", { description: "new", earlier: { 1: "first", 3: "second" } }]]);
                return import("./console/feed.js").then(({ verdictRow }) => [1, 2, 3, 4]
                  .map((version) => verdictRow({ rule: "r", verdict: "broken", epoch: 0, version }, rules))
                  .map((row) => row.querySelector(".described").textContent));
                """))
        .isEqualTo(List.of("first", "second", "second", "new"));
  }

  @Test
  void aNestedFieldIsShownByItsPathAndAnAbsentOneNotAtAll() {
    assertThat(
            browser.run(
                """
                return import("./console/dom.js").then(({ event }) =>
                  [...event({ type: "sale", shop: { name: "Zed" }, tip: null }).querySelectorAll(".pair")]
                    .map((pair) => pair.textContent));
                """))
        .isEqualTo(List.of("shop.nameZed"));
  }

  private static String events(String type, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(id -> "{'type':'%s','id':%d}".formatted(type, id))
        .collect(joining(","));
  }

  private void send(String node, long epoch, long through, String events) {
    var answer =
        cluster.postToLeader(
            "{'node':'%s','epoch':%d,'through':%d,'events':[%s]}"
                .formatted(node, epoch, through, events));
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }

  private List<Json> verdicts() {
    return cluster.get("c", "/v1/verdicts").body().lines().map(Json::parse).toList();
  }
}
