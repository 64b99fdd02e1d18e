package obligo.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.storage.Journals;
import obligo.storage.Settings;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.Snapshot;
import org.junit.jupiter.api.Test;

class EpochIndexTest {
  private static final Settings SETTINGS =
      new Settings("p", Path.of(""), 40, Long.MAX_VALUE, () -> Instant.MIN, 0, Duration.ZERO, 4096);
  private static final BatchBytes CODEC = BatchBytes.stored(Journals.SCHEMA);
  private static final int COMMANDS = 5000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Pieces.Command> log = new ArrayList<>();
  private final List<Batch> saved = new ArrayList<>();
  private final JournalMachine machine = machineAt(Snapshot.NONE);

  @Test
  void oldCommandsShareEntriesAndEveryEpochIsStillFound() throws IOException {
    grow(COMMANDS, 0);

    assertThat(machine.indexSize()).isLessThan(COMMANDS / 8);
    assertFindsAll(machine);
  }

  @Test
  void aCutAmongSharedEntriesKeepsEveryEpochThatIsNotReleased() throws IOException {
    for (int round = 0; round < 10; round++) {
      grow(COMMANDS / 10, 0);
      long released = machine.frontier().next().epoch() / 2;
      grow(10, released);

      Snapshot snapshot = machine.dueCut().orElseThrow().snapshot();
      JournalMachine restored = machineAt(snapshot);
      log.stream().skip(snapshot.last().getIndex() + 1).forEach(restored::apply);

      assertThat(restored.first()).isEqualTo(released);
      assertFindsAll(machine);
      assertFindsAll(restored);
    }
  }

  private JournalMachine machineAt(Snapshot snapshot) {
    return new JournalMachine(
        0,
        SETTINGS,
        CODEC,
        snapshot,
        span -> log.subList((int) span.first(), (int) span.last() + 1),
        () -> {},
        JournalMachine.Rows.NONE);
  }

  /** Epochs in several parts, gaps of many epochs, checkpoints and changes of term. */
  private void grow(int commands, long released) {
    for (int i = 0; i < commands; i++) {
      byte[] command =
          random.nextInt(20) == 0
              ? JournalCommand.checkpointPart(released, new byte[9], 0, 9)
              : JournalCommand.batches(released, List.of(nextBatch()), CODEC);
      var span = new Pieces.Span(1 + log.size() / 70, log.size(), log.size());
      log.add(new Pieces.Command(span, command));
      machine.apply(log.getLast());
    }
  }

  private Batch nextBatch() {
    Position at = machine.frontier().next();
    Batch.End end = Batch.End.values()[random.nextInt(Batch.End.values().length)];
    long through = at.epoch() + (end == Batch.End.GAP ? random.nextInt(5) : 0);
    var events = Journals.events(log.size(), 1 + random.nextInt(3));
    saved.add(new Batch(at.epoch(), at.offset(), events, end, through, false, false));
    return saved.getLast();
  }

  private void assertFindsAll(JournalMachine reader) throws IOException {
    for (long epoch = reader.first(); epoch <= reader.frontier().next().epoch(); epoch++) {
      assertThat(reader.batchesOf(epoch)).isEqualTo(Batches.of(epoch, saved));
    }
  }
}
