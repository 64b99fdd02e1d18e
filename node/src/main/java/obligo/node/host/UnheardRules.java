package obligo.node.host;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import obligo.model.Batch;
import obligo.node.deployment.IngestLimits;
import obligo.storage.Outcome;

/**
 * A journal's new leader saves batches before its monitor has heard the rules, and until then can
 * count their instances only by those that its process has last heard of.
 */
final class UnheardRules {
  static final String WHY =
      "it is asking the verdict log for the rules, to count the instances of so large an epoch";

  /** Ledgers must be served while the log is away. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final long MANY_RULES = 5000;

  private final IngestLimits limits;
  private OptionalLong firstWaitNanos = OptionalLong.empty();

  UnheardRules(IngestLimits limits) {
    this.limits = limits;
  }

  synchronized void heard() {
    firstWaitNanos = OptionalLong.empty();
  }

  /** Whether these should wait for the rules, since those may put them over the limit. */
  synchronized boolean putsOff(List<Batch> batches, long nowNanos) {
    long fewEvents = limits.maxEpochInstances() / MANY_RULES;
    if (batches.stream()
        .allMatch(it -> it.events().isEmpty() || it.offset() + it.events().size() <= fewEvents)) {
      return false;
    }
    firstWaitNanos = OptionalLong.of(firstWaitNanos.orElse(nowNanos));
    return nowNanos - firstWaitNanos.getAsLong() < PATIENCE.toNanos();
  }

  static boolean restsOnThem(Outcome outcome) {
    return outcome instanceof Outcome.OverLimit over
        && over.limit().equals(IngestLimits.Limit.MAX_EPOCH_INSTANCES.setting());
  }
}
