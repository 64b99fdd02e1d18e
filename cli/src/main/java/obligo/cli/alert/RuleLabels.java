package obligo.cli.alert;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import obligo.client.Unavailable;
import obligo.node.watch.RuleCatalog;

/**
 * The rules' labels and descriptions. They are read again for each new version, and also once they
 * are old, since a restore can give a version's number to other rules.
 */
final class RuleLabels {
  private final Supplier<RuleCatalog> cluster;
  private final Duration lasts;
  private final Map<String, RuleCatalog.Entry> byName = new HashMap<>();
  private int version;
  private long askedMs;

  RuleLabels(Supplier<RuleCatalog> cluster, Duration lasts) {
    this.cluster = cluster;
    this.lasts = lasts;
  }

  /** Throws {@link Unavailable} only if it has never read the episode's version. */
  RuleCatalog.Entry of(Episode episode, long nowMs) {
    if (version < episode.version()) {
      read(nowMs);
    } else if (Math.abs(nowMs - askedMs) >= lasts.toMillis()) {
      try {
        read(nowMs);
      } catch (Unavailable _) {
        askedMs = nowMs; // An alert with old labels is better than none.
      }
    }
    RuleCatalog.Entry rule = byName.get(episode.rule());
    return rule != null ? rule : new RuleCatalog.Entry(episode.rule(), "", Map.of(), false);
  }

  private void read(long nowMs) {
    RuleCatalog catalog = cluster.get();
    catalog.rules().forEach(rule -> byName.put(rule.name(), rule));
    version = catalog.version();
    askedMs = nowMs;
  }
}
