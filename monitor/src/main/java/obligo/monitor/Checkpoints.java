package obligo.monitor;

import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import obligo.engine.Tuning;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.monitor.time.FlushPolicy;
import obligo.verdicts.VerdictProducer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a checkpoint now and then. One leaves out the instances that have been decided, so it may
 * be saved only once the log has their verdicts; and its low watermark may be announced only once
 * it is saved.
 */
final class Checkpoints {
  private static final int FREE_BYTES = 100_000;
  private static final int BYTES_AN_EVENT = 20;

  /** All that follows the last checkpoint is worked through again after a restart. */
  private static final int MOST_STRETCH = 4;

  /** A successor works through this many in a few tenths of a second. */
  private static final int MOST_EVENTS_TO_REPLAY = 250_000;

  private record Taken(byte[] bytes, long lowWatermark, long newsStamp) {}

  private final Tuning tuning;
  private final FlushPolicy policy;
  private final VerdictProducer producer;
  private @Nullable Taken taken;
  private long lastEpoch;
  private long lastMs;
  private long lastLowWatermark = -1;
  private boolean begun;
  private boolean preparing;
  private boolean isAwaited;
  private long stretch = 1;
  private long lastBytes;
  private double eventsAnEpoch;

  Checkpoints(Tuning tuning, FlushPolicy policy, VerdictProducer producer) {
    this.tuning = tuning;
    this.policy = policy;
    this.producer = producer;
  }

  /**
   * Does what is due.
   *
   * @param prepare does a slice of the work, and says whether that was the last
   * @param take writes a checkpoint and returns its low watermark
   * @param save saves one, and then runs what it is given
   * @return whether it has work left
   */
  boolean step(
      BooleanSupplier prepare,
      ToLongFunction<ByteWriter> take,
      BiConsumer<byte[], Runnable> save,
      LongConsumer announceLowWatermark) {
    if (!begun) {
      begun = true;
      lastEpoch = policy.epoch();
      lastMs = policy.nowMs();
    }
    if (taken == null && (preparing || isDue())) {
      preparing = !prepare.getAsBoolean();
      if (preparing) {
        return true;
      }
      ByteWriter out = new ByteWriter();
      Format.CHECKPOINT.writeHeader(out);
      long lowWatermark = take.applyAsLong(out);
      if (isAwaited || lowWatermark != lastLowWatermark || policy.epoch() != lastEpoch) {
        taken = new Taken(out.toByteArray(), lowWatermark, producer.newsStamp());
      }
      lastEpoch = policy.epoch();
      lastMs = policy.nowMs();
      lastLowWatermark = lowWatermark;
      isAwaited = false;
    }
    if (taken instanceof Taken(byte[] bytes, long lowWatermark, long newsStamp)
        && producer.logged(newsStamp)) {
      taken = null;
      save.accept(bytes, () -> announceLowWatermark.accept(lowWatermark));
    }
    return false;
  }

  /** Has the next one saved even if no epoch has passed. */
  void awaitNext() {
    isAwaited = true;
  }

  /** A checkpoint that outweighs the events since the last is not worth taking so often. */
  void weigh(long bytes, double events) {
    lastBytes = bytes;
    stretch = Math.clamp((long) (bytes / (FREE_BYTES + BYTES_AN_EVENT * events)), 1, MOST_STRETCH);
  }

  /** For a node whose successor would have to work through all its events since the last. */
  void noteRate(double rate) {
    eventsAnEpoch = rate;
  }

  /** At a busy node one comes early, as long as it costs less than a byte an event. */
  private boolean isWorthTakingEarly() {
    long epochs = policy.epoch() - lastEpoch;
    return epochs >= tuning.lagEpochs() / 2
        && epochs * eventsAnEpoch >= Math.max(MOST_EVENTS_TO_REPLAY, lastBytes);
  }

  private boolean isDue() {
    long epochs = stretch * tuning.checkpointEpochs();
    return isWorthTakingEarly()
        || policy.epoch() - lastEpoch >= epochs
        || policy.nowMs() - lastMs >= 2 * epochs * tuning.epochMs();
  }
}
