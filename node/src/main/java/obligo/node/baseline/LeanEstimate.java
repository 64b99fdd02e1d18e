package obligo.node.baseline;

import obligo.language.RuleSet;
import obligo.model.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Estimates one node's lean central bytes. Ingest only counts; whoever asks pays for weighing the
 * newest batch, whose bytes per event stand for all the events since the last question.
 */
public final class LeanEstimate {
  private record Unweighed(Batch sample, long events, long epochs) {}

  private final RuleSet rules;
  private final Object weighing = new Object();
  private @Nullable Unweighed unweighed;
  private double bytes;

  public LeanEstimate(RuleSet rules) {
    this.rules = rules;
  }

  /** Takes each saved batch once. */
  public synchronized void saved(Batch batch) {
    if (!batch.events().isEmpty()) {
      Unweighed before = unweighed != null ? unweighed : new Unweighed(batch, 0, 0);
      unweighed =
          new Unweighed(
              batch,
              before.events + batch.events().size(),
              before.epochs + (batch.offset() == 0 ? 1 : 0));
    }
  }

  /** The total so far. It never falls. */
  public long bytes() {
    synchronized (weighing) {
      Unweighed fresh = take();
      if (fresh != null) {
        bytes += weigh(fresh);
      }
      return (long) bytes;
    }
  }

  private synchronized @Nullable Unweighed take() {
    Unweighed taken = unweighed;
    unweighed = null;
    return taken;
  }

  private double weigh(Unweighed fresh) {
    Collector collector = new Collector(rules);
    fresh.sample.events().forEach(event -> collector.add(event, (_, _) -> {}));
    Baseline sent = collector.send(0, fresh.sample.epoch());
    double body = (double) Math.max(0, sent.leanCentralBytes() - Collector.HEADER_BYTES);
    return body / sent.events() * fresh.events + (double) (fresh.epochs * Collector.HEADER_BYTES);
  }
}
