package obligo.cli.alert;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.client.Unavailable;
import obligo.formats.VerdictQuery;
import obligo.model.Verdict;
import obligo.node.report.ReportJson;
import obligo.node.watch.Catalog;
import obligo.node.watch.Overview;

/** Reads broken verdicts on one thread, and on another tells Alertmanager and keeps its place. */
final class Alerter {
  private static final Duration TURN = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /**
   * How alerts are timed.
   *
   * @param quiet how long a rule goes unbroken before its alert is resolved
   * @param look how often to look for stalls and to send all alerts again, since Alertmanager
   *     forgets them when it restarts
   */
  record Timing(Duration quiet, Duration look, long mostBehindEpochs) {}

  private final Endpoints cluster;
  private final Operator operator;
  private final Alertmanagers alertmanagers;
  private final Timing timing;
  private final Stalls stalls;
  private final Map<String, Catalog.Entry> rules = new HashMap<>();
  private int rulesVersion;
  private long nextLookNanos = System.nanoTime();
  private String trouble = "";

  Alerter(Endpoints cluster, Alertmanagers alertmanagers, Timing timing) {
    this.cluster = cluster;
    this.operator = new Operator(cluster.withPatience(PATIENCE));
    this.alertmanagers = alertmanagers;
    this.timing = timing;
    this.stalls = new Stalls(timing.mostBehindEpochs);
  }

  /** Waits out any outage. It ends only if the cluster refuses it, or the file cannot be saved. */
  void run(Bookmark from, Path file) throws IOException, InterruptedException {
    VerdictQuery broken = VerdictQuery.ALL.following().withOnly(Verdict.BROKEN);
    VerdictQuery query = from.after().map(broken::after).orElse(broken);
    Episodes episodes = new Episodes(from);
    try (var subscriber = new Subscriber(cluster.withPatience(Duration.ofDays(3650)), query)) {
      var reading =
          new FutureTask<>(
              () -> subscriber.forEach(each -> episodes.add(each, System.currentTimeMillis())), 0);
      Thread.startVirtualThread(reading);
      Bookmark saved = from;
      while (!reading.isDone()) {
        subscriber.cursor().ifPresent(episodes::readTo);
        deliver(episodes);
        Bookmark reached = episodes.bookmark(System.currentTimeMillis());
        if (!reached.equals(saved)) {
          reached.write(file);
          saved = reached;
        }
        Thread.sleep(TURN);
      }
      Throwable failure = reading.exceptionNow();
      throw failure instanceof RuntimeException known ? known : new IllegalStateException(failure);
    }
  }

  private void deliver(Episodes episodes) {
    boolean looking = System.nanoTime() - nextLookNanos >= 0;
    try {
      if (looking) {
        nextLookNanos = System.nanoTime() + timing.look.toNanos();
        alertmanagers.send(look());
      }
      long nowMs = System.currentTimeMillis();
      List<Episode> due =
          episodes.bookmark(nowMs).episodes().stream()
              .filter(episode -> looking || episode.unheard())
              .toList();
      if (!due.isEmpty()) {
        long endsMs = nowMs + timing.quiet.toMillis();
        alertmanagers.send(due.stream().map(each -> each.alert(ruleOf(each), endsMs)).toList());
        episodes.heard(due, endsMs);
        report("");
      }
    } catch (IOException | Unavailable e) {
      report(String.valueOf(e.getMessage()));
    }
  }

  private List<Alert> look() {
    try {
      Overview overview = ReportJson.read(operator.get("/v1/overview"), Overview.class);
      return stalls.look(overview, System.currentTimeMillis());
    } catch (Unavailable e) {
      return stalls.blind(String.valueOf(e.getMessage()), System.currentTimeMillis());
    }
  }

  private Catalog.Entry ruleOf(Episode episode) {
    if (rulesVersion < episode.version()) {
      Catalog catalog = ReportJson.read(operator.get("/v1/catalog"), Catalog.class);
      catalog.rules().forEach(rule -> rules.put(rule.name(), rule));
      rulesVersion = catalog.version();
    }
    Catalog.Entry rule = rules.get(episode.rule());
    return rule != null ? rule : new Catalog.Entry(episode.rule(), "", Map.of(), false);
  }

  /** Says when delivery stops and when it goes on, and not at every try. */
  private void report(String now) {
    if (!now.equals(trouble)) {
      System.err.println(now.isEmpty() ? "delivering again" : "will try again: " + now);
    }
    trouble = now;
  }
}
