package obligo.monitor;

import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import obligo.formats.ByteWriter;
import obligo.monitor.time.Pace;
import obligo.verdicts.Reporter;
import org.jspecify.annotations.Nullable;

/**
 * Takes a checkpoint now and then. One leaves out the instances that have been decided, so it may
 * be saved only once the log has their verdicts; and its floor may be announced only once it is
 * saved.
 */
final class Checkpoints {
  private record Taken(byte[] bytes, long floor, long newsStamp) {}

  private final Tuning tuning;
  private final Pace pace;
  private final Reporter reporter;
  private @Nullable Taken taken;
  private long lastEpoch;
  private long lastMs;
  private long lastFloor = -1;
  private boolean begun;

  Checkpoints(Tuning tuning, Pace pace, Reporter reporter) {
    this.tuning = tuning;
    this.pace = pace;
    this.reporter = reporter;
  }

  /**
   * Does what is due.
   *
   * @param take writes a checkpoint and returns its floor
   * @param save saves one, and then runs what it is given
   */
  void step(
      ToLongFunction<ByteWriter> take,
      BiConsumer<byte[], Runnable> save,
      LongConsumer announceFloor) {
    if (!begun) {
      begun = true;
      lastEpoch = pace.epoch();
      lastMs = pace.nowMs();
    }
    if (taken == null && isDue()) {
      ByteWriter out = new ByteWriter();
      long floor = take.applyAsLong(out);
      if (floor != lastFloor || pace.epoch() != lastEpoch) {
        taken = new Taken(out.toByteArray(), floor, reporter.newsStamp());
      }
      lastEpoch = pace.epoch();
      lastMs = pace.nowMs();
      lastFloor = floor;
    }
    if (taken instanceof Taken(byte[] bytes, long floor, long newsStamp)
        && reporter.logged(newsStamp)) {
      taken = null;
      save.accept(bytes, () -> announceFloor.accept(floor));
    }
  }

  private boolean isDue() {
    return pace.epoch() - lastEpoch >= tuning.checkpointEpochs()
        || pace.nowMs() - lastMs >= 2L * tuning.checkpointEpochs() * tuning.epochMs();
  }
}
