package obligo.node.deployment;

import java.util.Arrays;
import java.util.Locale;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.verdicts.pending.EpochInstances;

/**
 * What a node refuses to save, because it could not be monitored. A monitor takes in an epoch all
 * at once, so one epoch must fit in its heap, and its verdicts in the log's. The defaults fit the
 * smallest heap that a process is given.
 *
 * @param maxEpochEvents of one node in one epoch
 * @param maxEpochMib of their declared fields
 * @param maxEpochInstances that they trigger
 * @param maxLeadEpochs how far a ledger may be ahead of the {@link Timetable}
 * @param minFreeDiskMib with less than this free, a journal takes no events
 */
public record IngestLimits(
    long maxEpochEvents,
    long maxEpochMib,
    long maxEpochInstances,
    long maxLeadEpochs,
    long minFreeDiskMib) {
  public static final IngestLimits DEFAULT =
      new IngestLimits(500_000, 64, 4_000_000, 1_000_000, 256);

  /** A limit, with the largest value that the program's own data structures allow. */
  public enum Limit {
    MAX_EPOCH_EVENTS(EpochInstances.MAX_ENTRIES),
    MAX_EPOCH_MIB(1024),
    MAX_EPOCH_INSTANCES(1 << 26),
    MAX_LEAD_EPOCHS(Epochs.MAX),
    MIN_FREE_DISK_MIB(1L << 40);

    private final long largest;

    Limit(long largest) {
      this.largest = largest;
    }

    /** Its name in the deployment file, and in a refusal. */
    public String setting() {
      return name().toLowerCase(Locale.ROOT);
    }

    public static Limit named(String setting) {
      return Arrays.stream(values())
          .filter(limit -> limit.setting().equals(setting))
          .findAny()
          .orElseThrow(
              () ->
                  new BadInput(
                      "no limit is called %s; there are %s"
                          .formatted(
                              setting, Arrays.stream(values()).map(Limit::setting).toList())));
    }
  }

  public long get(Limit limit) {
    return switch (limit) {
      case MAX_EPOCH_EVENTS -> maxEpochEvents;
      case MAX_EPOCH_MIB -> maxEpochMib;
      case MAX_EPOCH_INSTANCES -> maxEpochInstances;
      case MAX_LEAD_EPOCHS -> maxLeadEpochs;
      case MIN_FREE_DISK_MIB -> minFreeDiskMib;
    };
  }

  public IngestLimits with(Limit limit, long value) {
    return new IngestLimits(
        limit == Limit.MAX_EPOCH_EVENTS ? value : maxEpochEvents,
        limit == Limit.MAX_EPOCH_MIB ? value : maxEpochMib,
        limit == Limit.MAX_EPOCH_INSTANCES ? value : maxEpochInstances,
        limit == Limit.MAX_LEAD_EPOCHS ? value : maxLeadEpochs,
        limit == Limit.MIN_FREE_DISK_MIB ? value : minFreeDiskMib);
  }

  /** Returns these limits if each is possible. */
  public IngestLimits check() {
    for (Limit limit : Limit.values()) {
      if (get(limit) < 1 || get(limit) > limit.largest) {
        throw new BadInput("the limit " + limit.setting() + " must be from 1 to " + limit.largest);
      }
    }
    return this;
  }
}
