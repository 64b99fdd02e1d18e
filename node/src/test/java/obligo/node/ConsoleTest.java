package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import obligo.node.security.Grant;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console in a real browser, served by a process that holds none of the verdict log. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleTest {
  @AutoClose private Browser browser;
  @AutoClose private LocalServers cluster;
  private URI home;
  private boolean revoked;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    browser = new Browser();
    cluster = Scene.start(folder);
    home = cluster.deployment().process("c").url(cluster.deployment().settings()).resolve("/");
  }

  @AfterEach
  void signOut() {
    try {
      // Revoking a token also cuts its feed short.
      assertThat(browser.errors())
          .allMatch(
              error ->
                  error.contains("status of 401")
                      || (revoked
                          && error.matches(".*/v1/verdicts.*ERR_INCOMPLETE_CHUNKED_ENCODING")));
    } finally {
      revoked = false;
      browser.click("#sign-out");
    }
  }

  @Test
  void onlyATokenThatMayReadSignsInAndOnlyUntilItIsRevoked() throws IOException {
    browser.open(home);
    browser.enter("#token", "guess");
    browser.sees(".complaint", "not known");
    browser.enter("#token", cluster.secrets.tokens().issue(new Grant.Ledger("a")));
    browser.sees(".complaint", "may not read");

    browser.enter("#token", cluster.secrets.tokens().issue(new Grant.Reader()));
    browser.sees("#role", "reader");
    browser.sees(".feed li", "answered");

    revoked = cluster.secrets.tokens().revoke(new Grant.Reader()) > 0;
    browser.sees(".complaint", "not known");
    assertThat(browser.texts(".feed")).isEmpty();
  }

  @Test
  void evenAnOperatorsConsoleOnlyReads() {
    signIn(home);
    browser.run(
        """
        const real = window.fetch;
        window.fetch = (path, options) => {
          window.methods?.push(new Request(path, options).method);
          return real(path, options);
        };
        """);
    for (String page : List.of("broken", "rules", "find/1", "")) {
      browser.run("window.methods = []; location.hash = '#/%s'".formatted(page));
      Await.until("it asks", () -> !List.of().equals(browser.run("return window.methods")));
      assertThat(browser.run("return [...new Set(window.methods)]")).isEqualTo(List.of("GET"));
    }
  }

  @Test
  void nothingIsAskedOfAnotherHostAndTheTokenIsInNoUrl() {
    signIn(home);
    browser.sees(".feed li", "answered");

    Object asked = browser.run("return performance.getEntriesByType('resource').map(e => e.name)");
    assertThat(asked)
        .asInstanceOf(InstanceOfAssertFactories.list(String.class))
        .isNotEmpty()
        .allMatch(url -> url.startsWith(home.toString()) && !url.contains(cluster.token));
    assertThat(browser.url()).doesNotContain(cluster.token);
  }

  @Test
  void aBrokenVerdictAppearsWithItsEvidenceAsItIsLogged() {
    signIn(home);
    browser.sees(".feed li .event", "askid2");
    browser.sees(".feed li .reason", "no reply");
    assertThat(browser.texts(".feed li")).hasSize(1);

    cluster.post("b", "{'node':'b','epoch':5,'through':6}");
    browser.sees(".feed li:first-child .event", "askid3");
  }

  @Test
  void theMapShowsWhoWaitsOnWhom() {
    signIn(home);
    browser.sees(".banner", "Behind: b");
    assertThat(browser.texts(".map .waits path")).isNotEmpty();

    browser.click(".blame a");
    browser.sees(".card", "Owners that wait on ita");
  }

  @Test
  void aClusterWhoseLedgersHaveAllStoppedIsNotCalledWell() {
    signIn(home);

    browser.sees(".banner", "No ledger is sending");
    assertThat(browser.texts(".map .node.well")).isEmpty();
    assertThat(cluster.status("c").nodes()).allMatch(node -> node.silent());
  }

  @Test
  void theBannerSaysAllIsWellOnlyOfLedgersThatSendOnTime() {
    signIn(home);
    browser.sees("#role", "operator");

    assertThat(banner("{}", "{}")).isEqualTo("well: 2 nodes, all keeping up");
    assertThat(banner("{silent: true}", "{silent: true}"))
        .isEqualTo("behind: No ledger is sending");
    assertThat(banner("{silent: true}", "{closed: true}"))
        .isEqualTo("behind: No ledger is sending");
    assertThat(banner("{silent: true}", "{}")).isEqualTo("behind: Ledger silent: n0");
    assertThat(banner("{closed: true}", "{closed: true}")).isEqualTo("closed: 2 nodes, all closed");
    assertThat(banner("{}", "{ahead_epochs: 99}")).isEqualTo("behind: Ledger ahead: n1");
    assertThat(banner("{source: {waiting: 'these writers are silent'}}", "{source: {}}"))
        .isEqualTo("behind: Waiting for writers: n0");
    assertThat(
            banner(
                "{source: {assumes: ['LATENESS'], waited_epochs: 60}}",
                "{source: {assumes: [], waited_epochs: 60}}"))
        .isEqualTo("behind: Waiting for writers: n1");
  }

  /** What the banner would say of nodes that differ from a healthy one in these ways. */
  private String banner(String... nodes) {
    return String.valueOf(
        browser.run(
            """
            const well = { served_by: "p", behind_epochs: 0, ahead_epochs: 0 };
            const nodes = [%s].map((node, n) => ({ name: "n" + n, ...well, ...node }));
            return import("./console/health.js")
              .then((health) => health.summary({ nodes, partitions: [], down: [] }))
              .then(({ level, text }) => level + ": " + text);
            """
                .formatted(String.join(",", nodes))));
  }

  @Test
  void aKeyLeadsToItsInstancesAndEachToItsTimeline() {
    signIn(home);
    browser.sees("#role", "operator");
    browser.enter("#key", "1");
    browser.sees(".blame li", "metanswered");

    browser.click(".blame li a");
    browser.sees(".lane", "reply(id == 1)");
    browser.sees(".steps tr:last-child", "true");
    assertThat(browser.texts(".lane .match")).hasSize(1);

    browser.click("nav a[href='#/']");
    browser.sees(".feed li", "askid2");
    browser.click(".feed li:last-child .explain a");
    browser.sees(".lane .decided", "broken");
    assertThat(browser.texts(".lane .match")).isEmpty();
  }

  @Test
  void aStorySaysNothingCameOnlyOfEpochsThatWereRead() {
    signIn(home);
    browser.sees("#role", "operator");
    browser.run(
        """
        const asked = { atom: "x", from: 0, to: 30, answered_through: 30, gaps: [], matches: [] };
        const story = {
          rule: "r", epoch: 0, version: 1, outcome: "unknown", decided_at: null,
          logged: { verdict: "broken", reason: "a capture came, but no payout" },
          notes: ["The journal's retention has passed at a."],
          obligations: [
            { ...asked, node: "a", unread: { from: 0, to: 9 } },
            { ...asked, node: "b", answered_through: 20 },
          ],
          steps: [0, 11, 21].map((from) => ({ from, epoch: from + 9, news: [], residual: "x" })),
        };
        const real = window.fetch;
        window.fetch = async () => {
          window.fetch = real;
          return Response.json(story);
        };
        """);
    browser.go("#/instance/rule=r");

    browser.sees(".steps", "what came back");
    assertThat(browser.texts(".steps td:nth-child(2)"))
        .containsExactly("not read at a", "nothing", "no answer from b");
    browser.sees(".banner + .complaint", "may lack events and steps");
  }

  @Test
  void anAlertsLinkOutlastsSigningInAndLeadsToWhatElseIsBroken() {
    browser.open(URI.create(home + "#/broken"));
    browser.enter("#token", cluster.token);
    browser.sees(".by-rule tbody tr", "answered");
    browser.sees(".health:not([hidden])", "Behind: b");
    browser.sees(".feed li:last-child", "askid2");
    browser.click(".feed li:last-child .explain a");
    browser.sees(".lane .decided", "broken");
    assertThat(browser.url()).contains("#/instance/rule%3Danswered%26node%3Da%26epoch%3D");

    browser.click("#sign-out");
    browser.enter("#token", cluster.token);
    browser.sees(".lane .decided", "broken");
    browser.click(".banner .explain a");
    browser.sees(".by-rule .chosen", "answered");
  }

  @Test
  void aMalformedAddressStillShowsAPage() {
    signIn(home);
    browser.sees("#role", "operator");

    browser.run("location.hash = '#/find/100%'");

    browser.sees(".banner", "100%0 events");
  }

  @Test
  void itDrawsLittleOfAFullSizeClusterAndFindsTheRest() throws IOException {
    try (var fake = new FullSizeFake()) {
      signIn(fake.url());
      browser.sees(".blame", "399,000 wait, at 399 owners");
      browser.sees(".feed li:first-child", "epoch 49,999");
      assertThat(browser.texts(".map .node")).hasSize(FullSizeFake.NODES);
      assertThat(browser.texts(".feed li"))
          .hasSize(100)
          .allMatch(
              row -> row.contains(FullSizeFake.MARKUP) && row.contains("id" + Long.MAX_VALUE));
      assertThat(browser.texts("*")).hasSizeLessThan(5000);

      browser.click("nav a[href='#/rules']");
      browser.sees("tbody tr:first-child", "rule_4999");
      assertThat(browser.texts("tbody tr")).hasSize(100);
      browser.enter("main input", "team=t17 rule_11");
      browser.sees(".banner", "3 of 5,000 rules");
      assertThat(browser.texts("tbody b")).containsExactly("rule_1167", "rule_1117", "rule_117");
      browser.click("#sign-out");
    }
  }

  @Test
  void aRulesPageSaysThatItIsRemovedAndThatItsCountsArePartial() throws IOException {
    try (var fake = new FullSizeFake()) {
      fake.missing = List.of("partition 3");
      signIn(fake.url());
      browser.sees("#role", "reader");
      browser.go("#/rule/rule_1");

      browser.sees(".banner .chip", "removed");
      browser.sees(".banner .complaint", "lack partition 3");
      assertThat(browser.texts(".figure b")).containsExactly("≥ 1,000,000", "≥ 1", "≥ 0", "–");
      browser.click("#sign-out");
    }
  }

  @Test
  void whenItsCursorIsRefusedTheFeedSaysSoAndBeginsAgain() throws IOException {
    try (var fake = new FullSizeFake()) {
      fake.refuses.set(true);
      signIn(fake.url());

      browser.sees("[role=alert]", "undone");
      browser.sees(".feed li:first-child", "epoch 49,999");
      browser.click("#sign-out");
    }
  }

  private void signIn(URI url) {
    browser.open(URI.create(url + "#token=" + cluster.token));
  }
}
