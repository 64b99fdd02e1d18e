package obligo.cli.alert;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorCompletionService;
import java.util.function.Consumer;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.client.Unavailable;
import obligo.formats.CursorRefused;
import obligo.formats.VerdictQuery;
import obligo.model.Verdict;
import obligo.node.report.ReportJson;
import obligo.node.watch.RuleCatalog;

/** Reads broken verdicts, delivers them and looks for stalls, none waiting for another. */
final class Alerter {
  private static final Duration TURN = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final Duration REFUSAL_LASTS = Duration.ofHours(1);

  /**
   * How alerts are timed.
   *
   * @param quiet how long a rule goes unbroken before its alert is resolved
   * @param look how often to look for stalls and to send all alerts again, since Alertmanager
   *     forgets them when it restarts
   */
  record Timing(Duration quiet, Duration look, long mostBehindEpochs) {}

  private final Endpoints cluster;
  private final Alertmanagers alertmanagers;
  private final Timing timing;
  private final RuleLabels labels;
  private String trouble = "";

  Alerter(Endpoints cluster, Alertmanagers alertmanagers, Timing timing) {
    this.cluster = cluster;
    var operator = new Operator(cluster.withPatience(PATIENCE));
    this.labels =
        new RuleLabels(
            () -> ReportJson.read(operator.get("/v1/catalog"), RuleCatalog.class), timing.look);
    this.alertmanagers = alertmanagers;
    this.timing = timing;
  }

  /** Waits out any outage. It ends only if the cluster refuses it, or the file cannot be saved. */
  void run(Bookmark from, Path file) throws IOException, InterruptedException {
    VerdictQuery broken = VerdictQuery.ALL.following().withOnly(Verdict.BROKEN);
    VerdictQuery query = from.after().map(broken::after).orElse(broken);
    Episodes episodes = new Episodes(from);
    Consumer<String> warnings = System.err::println;
    List<Thread> threads = new ArrayList<>();
    try (var subscriber =
        new Subscriber(cluster.withPatience(Duration.ofDays(3650)), query, warnings)) {
      var tasks =
          new ExecutorCompletionService<Void>(task -> threads.add(Thread.startVirtualThread(task)));
      tasks.submit(
          () -> subscriber.forEach(each -> episodes.add(each, System.currentTimeMillis())), null);
      tasks.submit(() -> deliver(subscriber, episodes, file));
      tasks.submit(this::lookForStalls);
      switch (tasks.take().exceptionNow()) {
        case IOException failure -> throw failure;
        case CursorRefused refused -> throw giveUp(refused, file);
        case RuntimeException failure -> throw failure;
        case Throwable failure -> throw new IllegalStateException(failure);
      }
    } finally {
      threads.forEach(Thread::interrupt);
    }
  }

  /** Nobody watches this program's output, so its last act is to page somebody. */
  private CursorRefused giveUp(CursorRefused refused, Path file) {
    String why =
        refused.getMessage()
            + ". To alert again, delete "
            + file
            + ", and give such a cursor as --after, or none";
    long nowMs = System.currentTimeMillis();
    send(
        List.of(
            new Alert(
                Map.of("alertname", "ObligoCursorRefused"),
                Map.of("summary", "Broken rules are no longer reported", "description", why),
                nowMs,
                nowMs + REFUSAL_LASTS.toMillis())));
    return new CursorRefused(why);
  }

  private Void deliver(Subscriber subscriber, Episodes episodes, Path file)
      throws IOException, InterruptedException {
    Bookmark saved = null;
    for (long turn = 0; ; turn++) {
      subscriber.cursor().ifPresent(episodes::readTo);
      send(episodes, /* all= */ turn % timing.look.dividedBy(TURN) == 0);
      Bookmark reached = episodes.bookmark(System.currentTimeMillis());
      if (!reached.equals(saved)) {
        reached.write(file);
        saved = reached;
      }
      Thread.sleep(TURN);
    }
  }

  private void send(Episodes episodes, boolean all) {
    long nowMs = System.currentTimeMillis();
    long endsMs = nowMs + timing.quiet.toMillis();
    List<Episode> due =
        episodes.bookmark(nowMs).episodes().stream().filter(each -> all || each.unheard()).toList();
    try {
      if (send(due.stream().map(each -> each.alert(labels.of(each, nowMs), endsMs)).toList())) {
        episodes.heard(due, endsMs);
      }
    } catch (Unavailable noCatalog) {
      // The episodes stay unheard, so the next turn sends them.
      report("no leader of the verdict log gives the rules' labels");
    }
  }

  private Void lookForStalls() throws InterruptedException {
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
      if (!alerts.isEmpty()) {
        alertmanagers.send(alerts);
        report("");
      }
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
