package obligo.cli.alert;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.client.Unavailable;
import obligo.formats.CursorRefused;
import obligo.formats.VerdictQuery;
import obligo.model.BadInput;
import obligo.model.Verdict;
import obligo.node.report.ReportJson;
import obligo.node.watch.RuleCatalog;

/** Reads broken verdicts, delivers them and looks for stalls, none waiting for another. */
final class Alerter {
  private static final Duration TURN = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final Duration CURSOR_REFUSAL_LASTS = Duration.ofHours(1);

  /**
   * Alertmanager tells nobody of an alert that ends within its group_wait, or between two of its
   * looks, which are a group_interval apart. ops/alertmanager.yml keeps both shorter than this.
   */
  static final Duration LEAST_LIFE = Duration.ofMinutes(1);

  /**
   * How alerts are timed.
   *
   * @param quiet how long a rule goes unbroken before its alert is resolved
   * @param look how often to look for stalls and to send all alerts again, since Alertmanager
   *     forgets them when it restarts
   */
  record Timing(Duration quiet, Duration look, long mostBehindEpochs) {}

  /** Gives the cluster with the token that its file holds now. */
  @FunctionalInterface
  interface Access {
    Endpoints endpoints() throws IOException;
  }

  private final Access access;
  private final Alertmanagers alertmanagers;
  private final Timing timing;
  private final String consoleUrl;
  private volatile Optional<Alert> cursorRefused = Optional.empty();
  private String trouble = "";

  Alerter(Access access, Alertmanagers alertmanagers, Timing timing, String consoleUrl) {
    this.consoleUrl = consoleUrl;
    this.access = access;
    this.alertmanagers = alertmanagers;
    this.timing = timing;
  }

  /** Nobody would notice this program's end, so it pages about a refusal, and goes on. */
  void run(Bookmark from, Path file) throws InterruptedException {
    Episodes episodes = new Episodes(from);
    while (true) {
      try {
        throw runUntilRefused(access.endpoints(), episodes, file);
      } catch (CursorRefused refused) {
        String summary =
            "Alerting has begun again at the start of the log, so old breaks page again";
        cursorRefused =
            Optional.of(raise("ObligoCursorRefused", summary, refused, CURSOR_REFUSAL_LASTS));
        episodes.rewind();
      } catch (BadInput | IOException refused) {
        String summary =
            "Broken rules are not reported until the token file holds a reader's token";
        var _ = raise("ObligoAlerterRefused", summary, refused, LEAST_LIFE.plus(timing.look));
      }
      Thread.sleep(timing.look);
    }
  }

  private RuntimeException runUntilRefused(Endpoints cluster, Episodes episodes, Path file)
      throws InterruptedException {
    VerdictQuery broken = VerdictQuery.ALL.following().withOnly(Verdict.BROKEN);
    VerdictQuery query =
        episodes.bookmark(System.currentTimeMillis()).after().map(broken::after).orElse(broken);
    var operator = new Operator(cluster.withPatience(PATIENCE));
    var labels =
        new RuleLabels(
            () -> ReportJson.read(operator.get("/v1/catalog"), RuleCatalog.class), timing.look);
    var heartbeat = new Heartbeat(cluster);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var subscriber =
            new Subscriber(cluster.withPatience(Duration.ofDays(3650)), query, heartbeat::heldUp)) {
      var tasks = new ExecutorCompletionService<Void>(threads);
      tasks.submit(
          () -> subscriber.forEach(each -> episodes.add(each, System.currentTimeMillis())), null);
      tasks.submit(() -> deliver(subscriber, episodes, labels, heartbeat, file));
      tasks.submit(() -> lookForStalls(cluster));
      tasks.submit(heartbeat::run);
      try {
        Throwable failure = tasks.take().exceptionNow();
        return failure instanceof RuntimeException unchecked
            ? unchecked
            : new IllegalStateException(failure);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private Alert raise(String name, String summary, Exception why, Duration lasts) {
    System.err.println(summary + ": " + why.getMessage());
    long nowMs = System.currentTimeMillis();
    var alert =
        new Alert(
            Map.of("alertname", name),
            Map.of("summary", summary, "description", String.valueOf(why.getMessage())),
            nowMs,
            nowMs + lasts.toMillis());
    send(List.of(alert));
    return alert;
  }

  private Void deliver(
      Subscriber subscriber, Episodes episodes, RuleLabels labels, Heartbeat heartbeat, Path file)
      throws InterruptedException {
    Bookmark saved = null;
    for (long turn = 0; ; turn++) {
      boolean all = turn % timing.look.dividedBy(TURN) == 0;
      subscriber.cursor().ifPresent(episodes::readTo);
      boolean taken = send(episodes, labels, all);
      Bookmark reached = episodes.bookmark(System.currentTimeMillis());
      try {
        if (!reached.equals(saved)) {
          reached.write(file);
          saved = reached;
        }
        if (taken) {
          heartbeat.delivered();
        }
      } catch (IOException e) {
        // An interruption closes the file. The next turn's sleep ends this, and the next run saves.
        if (all && !Thread.currentThread().isInterrupted()) {
          System.err.println("cannot save " + file + ", so a restart will repeat alerts: " + e);
        }
      }
      Thread.sleep(TURN);
    }
  }

  /**
   * Returns whether Alertmanager took them. It is called even for none, to see that it is there.
   */
  private boolean send(Episodes episodes, RuleLabels labels, boolean all) {
    long nowMs = System.currentTimeMillis();
    long endsMs = nowMs + Math.max(timing.quiet.toMillis(), LEAST_LIFE.toMillis());
    List<Episode> due =
        episodes.bookmark(nowMs).episodes().stream().filter(each -> all || each.unheard()).toList();
    try {
      boolean taken =
          send(
              Stream.concat(
                      due.stream()
                          .map(each -> each.alert(labels.of(each, nowMs), endsMs, consoleUrl)),
                      cursorRefused.filter(alert -> all && alert.endsMs() > nowMs).stream())
                  .toList());
      if (taken) {
        episodes.answered(System.currentTimeMillis());
        episodes.heard(due, endsMs);
      } else {
        episodes.lostContact();
      }
      return taken;
    } catch (Unavailable noCatalog) {
      // The episodes stay unheard, so the next turn sends them.
      report("no leader of the verdict log gives the rules' labels");
      return false;
    }
  }

  private Void lookForStalls(Endpoints cluster) throws InterruptedException {
    Lookout lookout = new Lookout(cluster);
    Stalls stalls = new Stalls(timing.mostBehindEpochs);
    while (true) {
      try {
        send(stalls.look(lookout.overview(), System.currentTimeMillis()));
      } catch (Unavailable e) {
        send(stalls.blind(String.valueOf(e.getMessage()), System.currentTimeMillis()));
      }
      Thread.sleep(timing.look);
    }
  }

  /** Returns whether Alertmanager has them. */
  private boolean send(List<Alert> alerts) {
    try {
      alertmanagers.send(alerts);
      report("");
      return true;
    } catch (IOException e) {
      report(String.valueOf(e.getMessage()));
      return false;
    }
  }

  /** Says when delivery stops and when it goes on, and not at every try. */
  private synchronized void report(String now) {
    if (!now.equals(trouble)) {
      System.err.println(now.isEmpty() ? "delivering again" : "will try again: " + now);
    }
    trouble = now;
  }
}
