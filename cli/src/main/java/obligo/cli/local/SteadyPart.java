package obligo.cli.local;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import obligo.cli.cluster.Feed;
import obligo.cli.report.Report;
import obligo.cli.report.Traffic;
import obligo.client.Unavailable;
import obligo.node.baseline.Baseline;
import obligo.node.deployment.Settings.JournalMode;

/**
 * Measures a paced replay between its warm-up and its close. Over a short trace, the handshakes and
 * the instances that the close leaves undecided can outweigh all the monitoring in between.
 */
final class SteadyPart {
  private static final int WARMUP_EPOCHS = 40;

  private static final int EPOCHS_A_READING = 20;

  /** How late the last batch may be saved, and how far from the close a reading must be. */
  private static final int SLACK_EPOCHS = 5;

  /** By the epoch that had just ended. */
  private final NavigableMap<Long, Traffic> readings = new ConcurrentSkipListMap<>();

  private Runnable whenSaved = () -> {};
  private long savedByEpoch;

  void start(Feed.Clock clock, Supplier<Traffic> counters) {
    Thread reader = Thread.startVirtualThread(() -> read(clock, counters));
    whenSaved =
        () -> {
          savedByEpoch = clock.epoch();
          reader.interrupt();
        };
  }

  /** The whole trace has just been saved. */
  void stop() {
    whenSaved.run();
  }

  /**
   * Empty if the trace was short, or the ledgers fell behind and so sent less in the time than the
   * trace says. Its instances are not counted.
   *
   * @param baselines of each node's epochs
   */
  Optional<Report> report(JournalMode journal, List<Map<Long, Baseline>> baselines) {
    return between(readings, savedByEpoch, journal, baselines);
  }

  static Optional<Report> between(
      NavigableMap<Long, Traffic> readings,
      long savedByEpoch,
      JournalMode journal,
      List<Map<Long, Baseline>> baselines) {
    long end =
        baselines.stream().flatMap(epochs -> epochs.keySet().stream()).reduce(0L, Math::max) - 1;
    NavigableMap<Long, Traffic> usable = readings.headMap(end - SLACK_EPOCHS, true);
    if (usable.size() < 2 || savedByEpoch > end + SLACK_EPOCHS) {
      return Optional.empty();
    }
    Baseline baseline =
        baselines.stream()
            .flatMap(epochs -> epochs.entrySet().stream())
            .filter(
                epoch -> epoch.getKey() > usable.firstKey() && epoch.getKey() <= usable.lastKey())
            .map(Map.Entry::getValue)
            .reduce(Baseline.ZERO, Baseline::plus);
    Traffic traffic = usable.lastEntry().getValue().minus(usable.firstEntry().getValue());
    return Optional.of(new Report(journal, 0, baseline, traffic));
  }

  private void read(Feed.Clock clock, Supplier<Traffic> counters) {
    try {
      // The first reading opens connections, and so takes longer than the others.
      for (long epoch = clock.firstEpoch() - 1; ; epoch += EPOCHS_A_READING) {
        clock.awaitEndOf(epoch);
        Traffic reading = counters.get();
        if (epoch - clock.firstEpoch() >= WARMUP_EPOCHS - 1 && clock.epoch() <= epoch + 1) {
          readings.put(epoch, reading);
        }
      }
    } catch (InterruptedException | Unavailable _) {
      // The feed is over; or a process has died, which the feed will report.
    }
  }
}
