package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console in a real browser, while rules break and processes fail. The process c serves it. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LiveConsoleTest {
  private static final String RULES =
      """
      event sale(id: int, amount: decimal(2), tip: decimal(2)?, note: text?)
      event paid(id: int, amount: decimal(2))
      rule sold on s: sale at a expect sum[0,0](amount of paid(id == s.id) at here) >= 100
      """;

  @AutoClose private Browser browser;
  @AutoClose private PausingProxy proxy;
  @AutoClose private LocalServers cluster;
  private long epoch;
  private int sales;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    browser = new Browser();
    epoch = System.currentTimeMillis() / 100;
    Settings settings = Settings.DEFAULT.withTimetable(new Timetable(epoch, 0, true));
    cluster = new LocalServers(folder, settings, RULES).startAll();
    proxy = new PausingProxy(cluster.deployment().process("c").url(settings));
    send(
        """
        {'type':'sale','id':0,'amount':7.50,'note':' padded '},
        {'type':'paid','id':0,'amount':3.25},{'type':'paid','id':0,'amount':4.75}""");
    browser.open(proxy.url().resolve("/#token=" + cluster.token));
    browser.sees("#role", "operator");
  }

  @Test
  void theCountsOfRulesAreTheLogsAfterAFailoverAndARestart() {
    cluster.stop("log-0");
    breakARule();
    seesTheLogsCount();
    cluster.start("log-0");
    cluster.awaitFirstSeats();
    breakARule();

    seesTheLogsCount();
  }

  @Test
  void theVersionsSayWhoMadeThemAndWhyInPlainText() {
    String change =
        "{'base':1,'by':'<i>Ana','why':'<img src=x>','topology':{'nodes':['a','b','c']},'files':[{'name':'r','text':'event unused() %s'}]}"
            .formatted(RULES.replace('\n', ' '))
            .replace('\'', '"');
    assertThat(changeRules(change.replace("Ana", "A\\nna")).body()).contains("one line");
    Await.until("it is applied", () -> changeRules(change).statusCode() == 200);

    browser.go("#/rules");
    browser.sees(".versions tbody tr:first-child", "<i>Ana<img src=x>");
  }

  private HttpResponse<String> changeRules(String body) {
    return cluster.send(
        cluster.request("c", "/v1/rules", cluster.token).POST(BodyPublishers.ofString(body)));
  }

  private void seesTheLogsCount() {
    String count = "\"broken\":" + (sales + 1);
    Await.until(
        count, () -> cluster.get("c", "/v1/counts").body().replace(" ", "").contains(count));
    browser.go("#/rule/sold");
    browser.sees(".figure", "Broken" + (sales + 1));
  }

  @Test
  void aChosenTimeThatWasClearShowsTheNextBreakSoon() {
    seesAnAllClearAndThenTheNextBreak();
  }

  /**
   * The event is of an earlier epoch, so only the time of its verdict's coming places it. A leader
   * that has just stalled cannot tell that time, and gets another try.
   */
  @Test
  void aPeriodHasAVerdictThatWasLoggedASecondAfterItsStart() {
    Await.until("the clock is ahead", () -> System.currentTimeMillis() > 100 * epoch + 2000);
    var period = new AtomicReference<>("");
    Await.until(
        "a verdict is dated",
        () -> {
          period.set("by=log&since=" + breakARuleASecondAfter());
          return cluster.get("c", "/v1/failures?" + period).body().contains("sold");
        });

    browser.go("#/broken/" + period);

    browser.sees(".feed li:first-child", "id" + sales);
  }

  /** Both are early in ten whole seconds, so a coarser clock could not tell them apart. */
  private Instant breakARuleASecondAfter() {
    Await.until("it is early", () -> (Instant.now().getEpochSecond() - 1) % 10 < 4);
    Instant since = Instant.now();
    Await.until("a second passes", () -> Instant.now().isAfter(since.plusSeconds(1)));
    breakARule();
    Await.until(
        "it is logged", () -> cluster.get("c", "/v1/verdicts").body().lines().count() > sales);
    return since;
  }

  private void seesAnAllClearAndThenTheNextBreak() {
    browser.go("#/broken/since=" + Instant.ofEpochMilli(100 * epoch));
    browser.sees(".banner", "No verdict is broken or undecidedread at ");

    breakARule();

    browser.sees(".banner h1", "1 broken");
  }

  /** The page's clock makes each search seem to take a minute, as if its process was paused. */
  @Test
  void aSlowAnswerDoesNotLeaveAnAllClearStanding() {
    browser.run(
        """
        const now = performance.now.bind(performance);
        let leaps = 0;
        performance.now = () => now() + 60000 * leaps++;
        """);
    try {
      seesAnAllClearAndThenTheNextBreak();
    } finally {
      browser.run("delete performance.now");
    }
  }

  @Test
  void findAndSignInComplainOfAPausedProcess() {
    proxy.pause();
    try {
      browser.go("#/find/0");
      browser.sees(".banner .complaint", "no answer for");
      browser.click("#sign-out");
      browser.enter("#token", cluster.token);
      browser.sees(".sign-in .complaint", "no answer for");
    } finally {
      proxy.resume();
      browser.click("#sign-out");
      browser.enter("#token", cluster.token);
      browser.sees("nav:not([hidden])", "operator");
    }
  }

  @Test
  void aListIsLetGoThoughAClickHasLeftTheFocusInIt() {
    browser.go("#/broken");
    browser.sees(".feed li:first-child", "id" + sales);
    browser.run("addEventListener('click', (event) => event.preventDefault(), { once: true })");
    browser.press(".feed li .explain a");
    browser.pointAt("#role");

    breakARule();

    browser.sees(".feed li:first-child", "id" + sales);
  }

  @Test
  void aListThatIsHeldUnderThePointerSaysSo() {
    for (String page : List.of("#/broken", "#/")) {
      browser.go(page);
      browser.sees(".feed li:first-child", "id" + sales);
      browser.pointAt(".feed li");
      breakARule();
      browser.sees(".held:not([hidden])", "newer ones wait");
      assertThat(browser.texts(".feed li").getFirst()).contains("id" + (sales - 1));

      browser.pointAt("#role");
      browser.sees(".feed li:first-child", "id" + sales);
      assertThat(browser.texts(".held:not([hidden])")).isEmpty();
    }
  }

  @Test
  void aPausedProcessIsNotCalledUpOrLive() {
    browser.go("#/");
    browser.sees(".state.live", "live");
    browser.sees(".banner", "processes up");

    proxy.pause();
    try {
      breakARule();
      browser.sees(".banner", "This process does not answer");
      browser.sees(".state", "reconnecting");
    } finally {
      proxy.resume();
    }

    browser.sees(".feed li:first-child", "id" + sales);
    browser.sees(".banner", "processes up");
    assertThat(browser.texts(".feed li")).hasSize(sales + 1);
  }

  @Test
  void findAndBrokenGoOnOnceTheirProcessIsBack() {
    browser.go("#/broken/last=1440");
    browser.sees(".banner h1", (sales + 1) + " broken");
    cluster.stop("c");
    breakARule();
    browser.sees(".banner h1", "The log was not read");
    cluster.start("c");
    browser.sees(".banner h1", (sales + 1) + " broken");

    cluster.stop("c");
    browser.go("#/find/" + sales);
    browser.sees(".banner", "Trying again");
    browser.sees(".banner .complaint", "this process cannot be reached");
    cluster.start("c");
    browser.sees(".blame li", "broken");
    cluster.awaitFirstSeats();
  }

  @Test
  void aStoryHasEachMatchOfAnEpochAndFitsAPhone() {
    browser.go("#/find/%20padded%20");
    browser.sees(".blame li", "broken");
    browser.click(".blame li a");

    browser.sees(".matched", "amount3.25");
    browser.sees(".matched", "amount4.75");
    assertThat(browser.texts(".track .match[data-count='2']")).hasSize(1);
    assertThat(browser.widthOnAScreenOf(390, "html")).isEqualTo(390);
  }

  @Test
  void findTakesAValueWithItsSpaces() {
    browser.enter("#key", " padded ");

    browser.sees(".blame li", "broken");
  }

  @Test
  void theFeedShowsFieldsAsTheyWereSent() {
    browser.go("#/node/a");

    browser.sees(".feed li:last-child", "id0");
    assertThat(browser.texts(".feed li:last-child .pair"))
        .containsExactly("id0", "amount7.50", "note padded ");
  }

  @Test
  void aNodeWithNoFailuresOfItsOwnIsNotClearedOfOthers() {
    browser.go("#/node/b");

    browser.sees(".card:has(.feed[data-empty*='may have broken'])", "of its own events");
  }

  @Test
  void openInstancesAreExactInAHealthyCluster() {
    browser.go("#/");

    browser.sees(".figure", "Open instances0");
  }

  @Test
  void aTokenWithAnUnseenCharacterIsExplained() {
    browser.click("#sign-out");
    browser.enter("#token", cluster.token + "\u200b");
    browser.sees(".complaint", "a character that no token has");

    browser.enter("#token", cluster.token);
    browser.sees("nav:not([hidden])", "operator");
  }

  private void breakARule() {
    send("{'type':'sale','id':%d,'amount':1}".formatted(++sales));
  }

  private void send(String events) {
    var answer =
        cluster.postToLeader("{'node':'a','epoch':%d,'events':[%s]}".formatted(epoch++, events));
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }
}
