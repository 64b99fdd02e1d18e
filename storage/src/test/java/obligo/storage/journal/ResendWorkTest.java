package obligo.storage.journal;

import static obligo.storage.Journals.events;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.model.Batch.End;
import obligo.storage.Journals;
import obligo.storage.Settings;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.Snapshot;
import org.junit.jupiter.api.Test;

/** Counts how often the log's commands are read and decoded for one request that is sent again. */
class ResendWorkTest {
  private static final BatchBytes CODEC = BatchBytes.stored(Journals.SCHEMA);
  private static final int EPOCHS = 1000;

  private final List<Pieces.Command> log = new ArrayList<>();
  private final JournalMachine machine =
      new JournalMachine(
          0,
          Settings.defaults("p", Path.of("")),
          CODEC,
          Snapshot.NONE,
          this::read,
          () -> {},
          JournalMachine.Rows.NONE);
  private int commandsRead;
  private int epochsRead;
  private boolean isMonitorReading;

  @Test
  void aRequestThatAlternatesBetweenTinyEpochsOfTwoLargeCommandsReadsEachOnce() throws Exception {
    save(batches(EPOCHS, Journals::epoch));
    save(batches(EPOCHS, i -> Journals.epoch(EPOCHS + i)));

    resend(batches(2 * EPOCHS, i -> Journals.epoch(i % 2 * EPOCHS + i / 2)));

    assertThat(commandsRead).isEqualTo(2);
  }

  @Test
  void aRequestMayGoToAndFroBetweenLargeEpochsAndIsStillComparedInFull() throws Exception {
    save(List.of(Batch.sealed(0, events(0, 100_000))));
    save(List.of(Batch.sealed(1, events(0, 100_000))));
    var request =
        new ArrayList<>(
            batches(
                1000, i -> new Batch(i % 2, (int) i, events(i, 1), End.MORE, i % 2, false, false)));

    resend(request);

    assertThat(epochsRead).isEqualTo(2);
    request.add(500, new Batch(1, 7, events(8, 1), End.MORE, 1, false, false));
    assertThatThrownBy(() -> resend(request)).hasMessageContaining("event 7 differs");
  }

  @Test
  void emptyEpochsThatManyBatchesCoverAreReadOnceForAll() throws Exception {
    save(batches(EPOCHS, i -> Batch.sealed(i, List.of())));
    save(batches(EPOCHS, i -> Batch.sealed(EPOCHS + i, List.of())));

    resend(batches(EPOCHS, i -> new Batch(i, 0, List.of(), End.SEAL, EPOCHS + i, false, false)));

    assertThat(epochsRead).isLessThanOrEqualTo(3 * EPOCHS);
    assertThat(commandsRead).isEqualTo(2);
  }

  /** As after a failover, when a ledger sends again while the new monitor replays the journal. */
  @Test
  void aMonitorThatReadsElsewhereDoesNotMakeARequestDecodeItsCommandAgain() throws Exception {
    save(List.of(Journals.epoch(0)));
    List<Batch> request = batches(EPOCHS, i -> Journals.epoch(1 + i));
    save(request);
    isMonitorReading = true;

    resend(request);

    assertThat(commandsRead).isEqualTo(2);
  }

  private static List<Batch> batches(int count, LongFunction<Batch> batch) {
    return LongStream.range(0, count).mapToObj(batch).toList();
  }

  private void save(List<Batch> batches) {
    var span = new Pieces.Span(1, log.size(), log.size());
    log.add(new Pieces.Command(span, JournalCommand.batches(0, batches, CODEC)));
    machine.apply(log.getLast());
  }

  private List<Pieces.Command> read(Pieces.Span span) {
    commandsRead++;
    return List.of(log.get((int) span.first()));
  }

  private void resend(List<Batch> request) throws Admission.Refusal, IOException {
    JournalMachine.Reader reader = machine.reader();
    var admission =
        new Admission(
            machine.frontier(),
            new Admission.Saved() {
              @Override
              public long first() {
                return 0;
              }

              @Override
              public List<Batch> batchesOf(long epoch) throws IOException {
                if (isMonitorReading) {
                  machine.batchesOf(0);
                }
                epochsRead++;
                return reader.batchesOf(epoch);
              }
            });
    admission.admit(request);
    assertThat(admission.admitted()).isEmpty();
  }
}
