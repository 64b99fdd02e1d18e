package obligo.monitor;

import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.monitor.owner.EventOwner;
import obligo.verdicts.VerdictProducer;

/**
 * Keeps the instances of a node's checkpoint in the verdict log, if its journal has a single
 * replica. Other journals forget epochs on the strength of those instances, so they must outlive
 * that one disk.
 */
final class LoggedInstances {
  /**
   * What they may cost. When there are more, they are logged less often, and journals keep more.
   */
  private static final double BYTES_AN_EVENT = 0.5;

  private static final int MOST_SKIPPED = 120;

  private final VerdictProducer producer;
  private long lowWatermark;
  private long toSkip;

  LoggedInstances(VerdictProducer producer) {
    this.producer = producer;
  }

  void load(EventOwner owner) {
    producer.checkpoint().map(Format.CHECKPOINT::open).ifPresent(owner::load);
  }

  /** Whether the next checkpoint goes without them. */
  boolean skips() {
    return toSkip > 0;
  }

  /**
   * Returns the low watermark that holds once the producer's news is logged.
   *
   * @param events how many there are between two checkpoints
   */
  long save(EventOwner owner, boolean isClosed, double events) {
    if (toSkip > 0) {
      toSkip--;
      return lowWatermark;
    }
    var instances = new ByteWriter();
    Format.CHECKPOINT.writeHeader(instances);
    int header = instances.size();
    lowWatermark = owner.save(instances, isClosed);
    // An instance stays in every checkpoint until it is decided, so an empty one would say nothing
    // new.
    if (instances.size() > header + 1) {
      producer.saveCheckpoint(instances.toByteArray());
      toSkip = (long) Math.min(MOST_SKIPPED, instances.size() / (1_000 + BYTES_AN_EVENT * events));
    }
    return lowWatermark;
  }
}
