package obligo.monitor.settler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Batch;
import obligo.model.SavedEpochs;
import org.junit.jupiter.api.Test;

class PastLowWatermarksTest {
  private static final int RETENTION = 6_000;
  private static final int CHECKPOINT_EPOCHS = 300;

  private long end;

  @Test
  void aFastHistoryIsReleasedThoughItsEndAndItsLowWatermarkAreHeardInTurn() {
    var past = new PastLowWatermarks(new Journal(), 100);
    long released = 0;

    for (long nowMs = 0; end < 2 * RETENTION; nowMs += 1_500) {
      end += CHECKPOINT_EPOCHS;
      past.noteCluster(end - CHECKPOINT_EPOCHS, end - 1, nowMs);
      past.noteCluster(end - 20, end - 1, nowMs + 300);
      released = past.delay(end - 20, nowMs + 300);
    }

    assertThat(released).isBetween(RETENTION / 2L, (long) RETENTION);
  }

  @Test
  void aLeapGainsNothingFromTheHopsOfALowWatermarkThatIsOnTime() {
    var past = new PastLowWatermarks(new Journal(), 100);
    past.noteCluster(0, 0, 0);
    end = 10 * RETENTION;

    for (long epoch = CHECKPOINT_EPOCHS; epoch < 2 * RETENTION; epoch += CHECKPOINT_EPOCHS) {
      long nowMs = epoch * 100;
      past.noteCluster(epoch - CHECKPOINT_EPOCHS, end - 1, nowMs - 300);
      past.noteCluster(epoch - 20, end - 1, nowMs);
      end += RETENTION;

      assertThat(past.delay(epoch - 20, nowMs)).isLessThanOrEqualTo(Math.max(0, epoch - RETENTION));
    }
  }

  @Test
  void theFirstCheckpointAfterARestoreHasForgottenTheHigherOnes() {
    var before = new PastLowWatermarks(new Journal(), 100);
    end = 1_000;
    var _ = before.delay(900, 0);
    PastLowWatermarks restored = successorOf(before);
    restored.noteCluster(0, -1, 0);
    var _ = restored.delay(-1, 0);
    PastLowWatermarks restarted = successorOf(restored);

    var _ = restarted.delay(-1, 0);
    end += RETENTION;

    assertThat(restarted.delay(end, RETENTION * 100L)).isZero();
  }

  private PastLowWatermarks successorOf(PastLowWatermarks past) {
    var checkpoint = new ByteWriter();
    past.save(checkpoint);
    var successor = new PastLowWatermarks(new Journal(), 100);
    successor.load(new ByteReader(checkpoint.toByteArray()), end);
    return successor;
  }

  private final class Journal implements SavedEpochs {
    @Override
    public long retention() {
      return RETENTION;
    }

    @Override
    public long first() {
      return 0;
    }

    @Override
    public long next() {
      return end;
    }

    @Override
    public boolean closed() {
      return false;
    }

    @Override
    public Batch read(long epoch) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Optional<byte[]> checkpoint() {
      return Optional.empty();
    }

    @Override
    public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {}

    @Override
    public void releaseBefore(long epoch) {}
  }
}
