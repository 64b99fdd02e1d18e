package obligo.engine;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import obligo.engine.global.GlobalOwner;
import obligo.engine.late.LateMatches;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.model.PerNode;
import obligo.verdicts.VerdictProducer;
import org.jspecify.annotations.Nullable;

/**
 * Logs a hub's residuals and facts now and then. Its low watermark is announced only once the log
 * has them, and every verdict that was given before them: until then a successor could need older
 * epochs.
 */
final class HubCheckpoints {
  /** A large checkpoint is logged less often. */
  private static final int MOST_BYTES_AN_EPOCH = 1024;

  /** A low watermark that is no more checkpoints behind than this will do for all journals. */
  private static final int CHECKPOINTS_OF_SLACK = 4;

  private record Saving(long newsStamp, long lowWatermark, PerNode claims) {}

  private final MonitorContext context;
  private final VerdictProducer producer;
  private final Membership membership;
  private @Nullable LateMatches late;
  private @Nullable Saving saving;
  private byte[] last = new byte[0];
  private long dueEpoch;
  private long dueMs;
  private long announced;

  HubCheckpoints(MonitorContext context, VerdictProducer producer, Membership membership) {
    this.context = context;
    this.producer = producer;
    this.membership = membership;
  }

  long lowWatermark() {
    return announced;
  }

  void restore(GlobalOwner owner, LateMatches ofTheOwner) {
    late = ofTheOwner;
    byte[] saved = producer.checkpoint().orElse(null);
    if (saved != null && Format.CHECKPOINT.isFormatOf(saved)) {
      owner.inherit(late.openHubCheckpoint(saved));
    } else if (saved != null) {
      owner.resume(late.openHubCheckpoint(saved));
    }
  }

  void step(GlobalOwner owner, long nowMs) {
    long epoch = producer.pending().next();
    if (saving == null && (epoch >= dueEpoch || nowMs >= dueMs)) {
      saving = save(owner);
      long epochs = Math.max(context.checkpointEpochs(), last.length / MOST_BYTES_AN_EPOCH);
      dueEpoch = epoch + epochs;
      dueMs = nowMs + 2 * epochs * context.epochMs();
    }
    if (saving != null && producer.logged(saving.newsStamp())) {
      announced = saving.lowWatermark();
      membership.setLowWatermark(context.self().participant(), announced);
      membership.claim(saving.claims(), CHECKPOINTS_OF_SLACK * context.checkpointEpochs());
      saving = null;
    }
  }

  private Saving save(GlobalOwner owner) {
    ByteWriter out = new ByteWriter();
    Format.HUB_CHECKPOINT.writeHeader(out);
    var residuals = new ByteWriter();
    long lowWatermark = owner.save(residuals, context.checkpointEpochs());
    requireNonNull(late).writeHubCheckpoint(residuals, out);
    if (!Arrays.equals(last, out.toByteArray())) {
      last = out.toByteArray();
      producer.saveCheckpoint(last);
    }
    return new Saving(producer.newsStamp(), lowWatermark, owner.claims());
  }
}
