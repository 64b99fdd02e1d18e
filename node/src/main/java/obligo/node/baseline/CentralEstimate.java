package obligo.node.baseline;

import java.time.Duration;
import java.util.function.Supplier;
import obligo.language.RuleSet;
import obligo.model.BadInput;
import obligo.model.Batch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Estimates what one node would send to a {@link Collector}. Ingest only counts, and keeps hold of
 * its newest batch; whoever asks pays for weighing that, and it stands for all the events since the
 * last question. Payloads come only in JSON, so one such request stands for all until the next.
 */
public final class CentralEstimate {
  private static final Logger LOG = LoggerFactory.getLogger(CentralEstimate.class);

  /** JSON is dear to weigh, and payloads seldom change their size. */
  private static final Duration BETWEEN_PAYLOADS = Duration.ofSeconds(10);

  /**
   * Totals, which never fall.
   *
   * @param bareEvents those that were weighed without payload, because none had been seen yet
   */
  public record Totals(long centralBytes, long leanCentralBytes, long bareEvents) {}

  private record Unweighed(Batch sample, long events, long epochs) {}

  private final Supplier<RuleSet> rules;
  private @Nullable Unweighed unweighed;
  private volatile byte @Nullable [] request;

  private final Object weighing = new Object();
  private boolean hasWarned;
  private Totals totals = new Totals(0, 0, 0);
  private @Nullable RuleSet weighedUnder;
  private @Nullable Collector collector;
  private double bytesWithPayload = Double.NaN;
  private long payloadDueNanos = System.nanoTime();

  public CentralEstimate(Supplier<RuleSet> rules) {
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

  /** Takes the body of a request in JSON that was acknowledged, for the first time or again. */
  public void sample(byte[] json) {
    request = json;
  }

  public Totals totals() {
    synchronized (weighing) {
      try {
        weighPayload();
        Unweighed fresh = take();
        if (fresh != null) {
          totals = plus(fresh);
        }
      } catch (LinkageError noZstd) {
        // Reports and metrics include these totals, and matter far more than they do.
        if (!hasWarned) {
          hasWarned = true;
          LOG.warn(
              "The byte shares cannot be estimated, since zstd does not load. Set"
                  + " java.io.tmpdir to a folder that allows programs",
              noZstd);
        }
      }
      return totals;
    }
  }

  private synchronized @Nullable Unweighed take() {
    Unweighed taken = unweighed;
    unweighed = null;
    return taken;
  }

  private void weighPayload() {
    byte[] json = request;
    if (json != null && System.nanoTime() - payloadDueNanos >= 0) {
      request = null;
      payloadDueNanos = System.nanoTime() + BETWEEN_PAYLOADS.toNanos();
      try {
        Baseline sent = TraceBaseline.ofFirstEvents(rules.get(), json);
        bytesWithPayload =
            sent.events() > 0 ? perEvent(sent.centralBytes(), sent) : bytesWithPayload;
      } catch (BadInput _) {
        // It was acknowledged under other declarations than these. A later request is weighed.
      }
    }
  }

  private Totals plus(Unweighed fresh) {
    Collector scales = collector();
    fresh.sample.events().forEach(event -> scales.add(event, (_, _) -> {}));
    Baseline sent = scales.send(0, fresh.sample.epoch());
    boolean bare = Double.isNaN(bytesWithPayload);
    double whole = bare ? perEvent(sent.centralBytes(), sent) : bytesWithPayload;
    double lean = perEvent(sent.leanCentralBytes(), sent);
    long headers = fresh.epochs * Collector.HEADER_BYTES;
    return new Totals(
        totals.centralBytes + headers + Math.round(whole * fresh.events),
        totals.leanCentralBytes + headers + Math.round(lean * fresh.events),
        totals.bareEvents + (bare ? fresh.events : 0));
  }

  /** Making one reads every rule. */
  @SuppressWarnings("ReferenceEquality") // So would comparing them.
  private Collector collector() {
    RuleSet newest = rules.get();
    if (collector == null || weighedUnder != newest) {
      weighedUnder = newest;
      collector = new Collector(newest);
    }
    return collector;
  }

  private static double perEvent(long bytes, Baseline sent) {
    return (double) Math.max(0, bytes - Collector.HEADER_BYTES) / sent.events();
  }
}
