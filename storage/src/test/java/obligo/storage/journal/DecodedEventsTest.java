package obligo.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.storage.Journals;
import obligo.storage.Settings;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecodedEventsTest {
  private static final BatchBytes CODEC = BatchBytes.stored(Journals.SCHEMA);
  private static final int EPOCHS = 250;
  private static final int EVENTS = 4000;

  /** An event and its array of one field. Stored, it takes two bytes. */
  private static final int EVENT_BYTES = 48;

  private final List<Pieces.Command> log = new ArrayList<>();
  private int commandsRead;

  @ParameterizedTest
  @ValueSource(longs = {20 << 20, 50 << 20})
  void theEventsKeptForAMonitorThatIsBehindTakeAPartOfTheBuffers(long buffers) throws IOException {
    assertThat(keptBytes(buffers)).isBetween(buffers / 20, buffers / 4);
  }

  /** The heap's account sets 20 MiB aside for a replica, however small its share is. */
  @Test
  void aTinyShareTakesNoMoreThanThat() throws IOException {
    assertThat(keptBytes(4 << 20)).isLessThanOrEqualTo((20 << 20) / 4);
  }

  private long keptBytes(long buffers) throws IOException {
    Settings settings = Settings.defaults("p", Path.of("")).withJournalBuffers(buffers);
    var machine =
        new JournalMachine(
            0, settings, CODEC, Snapshot.NONE, this::read, () -> {}, JournalMachine.Rows.NONE);
    List<Event> events = Collections.nCopies(EVENTS, new Event(0, new long[] {1}, Event.NO_TEXTS));
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      List<Batch> batches = List.of(Batch.sealed(epoch, events));
      machine.expect(1, batches);
      var span = new Pieces.Span(1, epoch, epoch);
      log.add(new Pieces.Command(span, JournalCommand.batches(0, batches, CODEC)));
      machine.apply(log.getLast());
    }

    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      assertThat(machine.batchesOf(epoch).getFirst().events()).hasSize(EVENTS);
    }

    return (long) (EPOCHS - commandsRead) * EVENTS * EVENT_BYTES;
  }

  private List<Pieces.Command> read(Pieces.Span span) {
    commandsRead++;
    return List.of(log.get((int) span.first()));
  }
}
