package obligo.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import obligo.model.Schema;
import org.junit.jupiter.api.Test;

class StoredBatchesTest {
  private static final BatchBytes CODEC = BatchBytes.stored(new Schema(List.of()));
  private static final List<Event> ONE = List.of(Event.UNDECLARED);

  @Test
  void anEpochHasTheSameBatchesWhateverWasReadBefore() {
    List<Batch> batches =
        List.of(
            new Batch(2, 5, ONE, Batch.End.SEAL, 2, false, false),
            new Batch(3, 0, ONE, Batch.End.MORE, 3, false, false),
            new Batch(3, 1, ONE, Batch.End.MORE, 3, false, false),
            new Batch(3, 2, ONE, Batch.End.SEAL, 6, false, false),
            new Batch(7, 0, ONE, Batch.End.MORE, 7, false, false),
            new Batch(7, 1, List.of(), Batch.End.GAP, 9, false, false),
            Batch.sealed(10, ONE),
            new Batch(11, 0, ONE, Batch.End.MORE, 11, false, false),
            Batch.closing(new Position(11, 1)));
    byte[] command = JournalCommand.batches(0, batches, CODEC);

    for (int seed = 0; seed < 500; seed++) {
      var stored = new StoredBatches(command, CODEC);
      for (long epoch : new Random(seed).longs(6, 0, 14).toArray()) {
        assertThat(stored.of(epoch)).as("seed %d", seed).isEqualTo(Batches.of(epoch, batches));
      }
    }
  }
}
