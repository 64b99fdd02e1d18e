package obligo.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.formats.BatchBytes;
import obligo.formats.BookmarkBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.formats.UnreadableData;
import obligo.formats.Vocabulary;
import obligo.golden.Golden;
import obligo.language.Rules;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.model.Event;
import obligo.model.Position;
import obligo.model.Schema;
import obligo.model.Topology;
import obligo.storage.ChangePromise;
import obligo.storage.KnownFields;
import obligo.storage.Recovery;
import obligo.storage.Settings;
import obligo.storage.SourceJournal;
import obligo.storage.disk.Catalog;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.Snapshot;
import obligo.storage.state.CommitId;
import obligo.storage.state.CommitPart;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GoldenJournalTest {
  private static final Golden GOLDEN = Golden.of(Format.JOURNAL.id());
  private static final Topology NODES = new Topology(List.of("a", "b"), Map.of());
  private static final Schema SCHEMA =
      Rules.compile("event e(u: uuid, n: int, b: bool, to: node, t: text)", NODES).schema();
  private static final BatchBytes CODEC = new BatchBytes(new Vocabulary(SCHEMA, NODES));
  private static final Event EVENT =
      new Event(0, new long[] {-1, 2, -300, 1, 1}, new String[] {"\u20ac 5"});
  private static final byte[] CHECKPOINT = {1, 2, 3};
  private static final List<Batch> EARLY =
      List.of(
          new Batch(0, 0, List.of(EVENT, Event.UNDECLARED), Batch.End.MORE, 0, true, false),
          new Batch(0, 2, List.of(EVENT), Batch.End.GAP, 40, false, false));
  private static final List<Batch> LATE =
      List.of(Batch.sealed(41, List.of(EVENT, EVENT)), Batch.closing(new Position(42, 0)));

  private List<byte[]> commands =
      List.of(
          JournalCommand.checkpointPart(0, CHECKPOINT, 0, 2),
          JournalCommand.checkpointPart(0, CHECKPOINT, 2, 1),
          JournalCommand.batches(0, EARLY, CODEC),
          JournalCommand.batches(7, LATE, CODEC),
          JournalCommand.release(41));

  @Test
  void commandsAndTheSnapshotAreWrittenAndReadAsTheyWere() throws IOException {
    var all = new ByteWriter();
    commands.forEach(all::writeBytes);
    GOLDEN.pin("commands", all.toByteArray());

    JournalMachine machine = replay(Snapshot.NONE);
    assertThat(machine.batchesOf(0))
        .map(Batch::events)
        .isEqualTo(EARLY.stream().map(Batch::events).toList());
    Snapshot snapshot = machine.dueCut().orElseThrow().snapshot();
    GOLDEN.pin("snapshot", snapshot.state().toByteArray());

    JournalMachine restored = replay(snapshot);
    assertThat(restored.first()).isEqualTo(41);
    assertThat(restored.frontier()).isEqualTo(machine.frontier());
    assertThat(restored.checkpoint().orElseThrow()).isEqualTo(CHECKPOINT);
    assertThat(restored.batchesOf(41)).containsExactly(LATE.getFirst());
  }

  @Test
  void aRecoveryOutlastsTheCommandThatSavedIt() {
    commands = new ArrayList<>(commands);
    commands.addFirst(JournalCommand.recovery(0, new Recovery(9, 0)));
    commands.addFirst(JournalCommand.recovery(0, new Recovery(5, 300)));
    GOLDEN.pin("recovery", commands.getFirst());

    Snapshot snapshot = replay(Snapshot.NONE).dueCut().orElseThrow().snapshot();
    assertThat(replay(snapshot).recovery()).isEqualTo(new Recovery(9, 300));
  }

  @Test
  void soDoesEveryNoteOfAddedFields() {
    var steps = List.of(new KnownFields.Step(77, 5), new KnownFields.Step(99, 41));
    commands = new ArrayList<>(commands);
    commands.addFirst(JournalCommand.fields(0, steps.getFirst()));
    commands.addLast(JournalCommand.fields(41, steps.getLast()));

    Snapshot snapshot = replay(Snapshot.NONE).dueCut().orElseThrow().snapshot();
    GOLDEN.pin("snapshot-with-fields", snapshot.state().toByteArray());
    assertThat(replay(snapshot).knownFields().steps()).isEqualTo(steps);
  }

  @Test
  void soDoesAPromiseUntilItsOwnEnd() {
    var first = new ChangePromise(-5, ChangePromise.Holds.THE_SOURCE);
    var second = new ChangePromise(7, ChangePromise.Holds.RESTATEMENTS);
    commands = new ArrayList<>(commands);
    commands.addAll(
        0,
        Stream.of(first, second, first.ended()).map(it -> JournalCommand.promise(0, it)).toList());
    GOLDEN.pin("promise", commands.getFirst());

    Snapshot snapshot = replay(Snapshot.NONE).dueCut().orElseThrow().snapshot();
    GOLDEN.pin("snapshot-with-a-promise", snapshot.state().toByteArray());
    assertThat(replay(snapshot).promise()).isEqualTo(new ChangePromise(7, first.holds()));

    commands.add(JournalCommand.promise(41, second.ended()));
    assertThat(replay(snapshot).promise()).isEqualTo(ChangePromise.NONE);
  }

  @Test
  void aRestatementKeepsWhatItKnows() throws IOException {
    List<Batch> batches = List.of(EARLY.getFirst().knowing(1), EARLY.getLast());
    commands = List.of(JournalCommand.batches(0, batches, CODEC));
    GOLDEN.pin("restatement", commands.getFirst());

    assertThat(replay(Snapshot.NONE).batchesOf(0)).isEqualTo(batches);
  }

  @Test
  void aSnapshotOfVersion13HasItsFieldsAndNoPromise() throws IOException {
    Snapshot ours = replay(Snapshot.NONE).dueCut().orElseThrow().snapshot();
    byte[] state = Files.readAllBytes(Golden.DATA.resolve("journal.13/snapshot-with-fields"));
    JournalMachine restored = replay(new Snapshot(ours.last(), Catalog.EMPTY, state));
    assertThat(restored.promise()).isEqualTo(ChangePromise.NONE);
    assertThat(restored.knownFields().steps())
        .containsExactly(new KnownFields.Step(77, 5), new KnownFields.Step(99, 41));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"journal.2", "journal.3", "journal.4", "journal.5", "journal.6", "journal.7"})
  void theCommandsAndTheSnapshotsOfEarlierVersionsAreStillRead(String id) throws IOException {
    Snapshot ours = replay(Snapshot.NONE).dueCut().orElseThrow().snapshot();
    var stored = new ByteReader(Files.readAllBytes(Golden.DATA.resolve(id + "/commands")));
    commands = commands.stream().map(_ -> stored.readBytes()).toList();
    assertThat(replay(Snapshot.NONE).batchesOf(0)).isEqualTo(EARLY);

    byte[] state = Files.readAllBytes(Golden.DATA.resolve(id + "/snapshot"));
    JournalMachine restored = replay(new Snapshot(ours.last(), Catalog.EMPTY, state));
    assertThat(restored.checkpoint().orElseThrow()).isEqualTo(CHECKPOINT);
    assertThat(restored.batchesOf(41)).containsExactly(LATE.getFirst());
  }

  @Test
  void aSourcesCommandsAreWrittenAndReadAsTheyWere() throws IOException {
    commands =
        List.of(
            JournalCommand.post(0, new SourceJournal.Extent(3, 50, 7), new byte[] {4}, List.of()),
            JournalCommand.seal(0, 8, new byte[] {5}, EARLY, CODEC));
    GOLDEN.pin("post", commands.getFirst());
    GOLDEN.pin("seal", commands.getLast());

    JournalMachine machine = replay(Snapshot.NONE);
    List<byte[]> posts = new ArrayList<>();
    machine.readPosts(_ -> true, posts::add);
    assertThat(posts).containsExactly(new byte[] {4});
    assertThat(machine.sourcePosition().orElseThrow()).containsExactly(5);
    assertThat(machine.batchesOf(0)).isEqualTo(EARLY);
  }

  @Test
  void aPostsLateEventsAreKnownBeforeTheirSeal() {
    var late = List.of(new DelayedEvent(-5, 0, EVENT));
    var extent = new SourceJournal.Extent(0, 0, 7);
    commands = List.of(JournalCommand.post(0, extent, new byte[] {4}, late));
    GOLDEN.pin("post-with-late-events", commands.getFirst());
    assertThat(replay(Snapshot.NONE).unsealed().after(0)).isEqualTo(late);
  }

  @Test
  void lateEventsOutlastTheirEpochs() {
    var marks = new Batch.Marks(List.of(new Batch.Delay(5, 5)), 0, false);
    var batch = new Batch(0, 0, List.of(EVENT, EVENT), Batch.End.SEAL, 40, false, false, marks);
    commands = new ArrayList<>(commands);
    commands.set(2, JournalCommand.seal(0, 0, new byte[0], List.of(batch), CODEC));
    commands.set(3, JournalCommand.seal(7, 0, new byte[0], LATE, CODEC));

    Snapshot snapshot = replay(Snapshot.NONE).dueCut().orElseThrow().snapshot();
    GOLDEN.pin("snapshot-with-late-events", snapshot.state().toByteArray());
    assertThat(replay(snapshot).first()).isEqualTo(41);
    assertThat(replay(snapshot).delayed().savedAfter(-1))
        .containsExactly(new DelayedEvent(-5, 0, EVENT, /* isExact= */ true));
  }

  @Test
  void soDoesTheMarkOfOneThatMayBeARepeat() throws IOException {
    var delays = List.of(new Batch.Delay(5, 5, /* mayRepeat= */ true), new Batch.Delay(2, 2));
    var marks = new Batch.Marks(delays, 0, false);
    var batch = new Batch(0, 0, List.of(EVENT, EVENT), Batch.End.SEAL, 40, false, false, marks);
    commands = new ArrayList<>(commands);
    commands.set(2, JournalCommand.seal(0, 0, new byte[0], List.of(batch), CODEC));
    commands.set(3, JournalCommand.seal(7, 0, new byte[0], LATE, CODEC));
    GOLDEN.pin("seal-with-a-repeat", commands.get(2));
    assertThat(replay(Snapshot.NONE).batchesOf(0)).containsExactly(batch);

    Snapshot snapshot = replay(Snapshot.NONE).dueCut().orElseThrow().snapshot();
    GOLDEN.pin("snapshot-with-a-repeat", snapshot.state().toByteArray());
    assertThat(replay(snapshot).delayed().savedAfter(-1))
        .map(DelayedEvent::mayRepeat)
        .containsExactly(true, false);
  }

  @Test
  void andThatOfATwin() throws IOException {
    var marks = new Batch.Marks(List.of(Batch.Delay.NONE, Batch.Delay.OF_A_TWIN), 0, false);
    var batch = new Batch(0, 0, List.of(EVENT, EVENT), Batch.End.SEAL, 40, false, false, marks);
    commands = new ArrayList<>(commands);
    commands.set(2, JournalCommand.seal(0, 0, new byte[0], List.of(batch), CODEC));
    commands.set(3, JournalCommand.seal(7, 0, new byte[0], LATE, CODEC));
    GOLDEN.pin("seal-with-a-twin", commands.get(2));
    assertThat(replay(Snapshot.NONE).batchesOf(0)).containsExactly(batch);

    Snapshot snapshot = replay(Snapshot.NONE).dueCut().orElseThrow().snapshot();
    GOLDEN.pin("snapshot-with-a-twin", snapshot.state().toByteArray());
    assertThat(replay(snapshot).delayed().savedAfter(-1))
        .map(DelayedEvent::mayBeATwin)
        .containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "journal.8",
        "journal.9",
        "journal.10",
        "journal.11",
        "journal.12",
        "journal.13",
        "journal.14"
      })
  void inTheListsOfAnEarlierVersionEveryLateEventMayBeARepeat(String id) throws IOException {
    boolean isEarlier = List.of("journal.8", "journal.9", "journal.10").contains(id);
    Snapshot ours = replay(Snapshot.NONE).dueCut().orElseThrow().snapshot();
    byte[] state = Files.readAllBytes(Golden.DATA.resolve(id + "/snapshot-with-late-events"));
    assertThat(replay(new Snapshot(ours.last(), Catalog.EMPTY, state)).delayed().savedAfter(-1))
        .map(DelayedEvent::mayRepeat)
        .containsExactly(isEarlier);

    commands = List.of(Files.readAllBytes(Golden.DATA.resolve(id + "/post-with-late-events")));
    JournalMachine machine = replay(Snapshot.NONE);
    assertThat(machine.unsealed().after(0)).map(DelayedEvent::mayRepeat).containsExactly(isEarlier);
    assertThat(machine.marksRepeats()).isEqualTo(!isEarlier);
  }

  @Test
  void soMayOneOfItsSeals() throws IOException {
    byte[] bytes = Files.readAllBytes(Golden.DATA.resolve("journal.10/batch-with-late-events"));
    BatchBytes codec = BatchBytes.stored(SCHEMA);
    byte[] seal = JournalCommand.seal(0, 0, new byte[0], List.of(codec.decode(bytes)), codec);
    assertThat(seal).endsWith(bytes);
    seal[1] = Files.readAllBytes(Golden.DATA.resolve("journal.10/seal"))[1];
    commands = List.of(seal);

    JournalMachine machine = replay(Snapshot.NONE);
    var marked = new Batch.Delay(1, 2, /* mayRepeat= */ true);
    assertThat(machine.batchesOf(3).getFirst().marks().delays()).containsExactly(marked);
    assertThat(machine.delayed().savedAfter(-1)).map(DelayedEvent::mayRepeat).containsExactly(true);
    assertThat(machine.marksRepeats()).isFalse();
    var ofASurvivor = new ByteWriter();
    JournalCommand.copyBatches(seal, codec, ofASurvivor);
    assertThat(codec.decode(ofASurvivor.toByteArray()).marks().delays()).containsExactly(marked);
  }

  @Test
  void versionSixDoesNotSayHowLateAnEventIs() throws IOException {
    byte[] bytes = Files.readAllBytes(Golden.DATA.resolve("journal.6/batch-with-late-events"));
    assertThat(BatchBytes.stored(new Schema(List.of())).decode(bytes).marks().delays())
        .containsExactly(Batch.Delay.UNKNOWN);
  }

  @Test
  void onlyAStoredBatchMayHaveLateEvents() {
    var marks = new Batch.Marks(List.of(new Batch.Delay(1, 2)), 1, true);
    var batch = new Batch(3, 0, List.of(Event.UNDECLARED), Batch.End.SEAL, 3, false, false, marks);
    byte[] bytes = CODEC.encode(batch);
    GOLDEN.pin("batch-with-late-events", bytes);
    assertThat(BatchBytes.stored(new Schema(List.of())).decode(bytes)).isEqualTo(batch);
    assertThatThrownBy(() -> CODEC.decode(bytes)).isInstanceOf(BadInput.class);
  }

  @Test
  void aBookmarkIsWrittenAndReadAsItWas() {
    List<Long> bookmark = List.of(4_000_000_000L, 0L, 70_000L);
    Batch batch = Batch.sealed(3, List.of(Event.UNDECLARED)).withBookmark(bookmark);
    byte[] bytes = CODEC.encode(batch);
    GOLDEN.pin("batch-with-bookmark", bytes);
    assertThat(BatchBytes.stored(new Schema(List.of())).decode(bytes)).isEqualTo(batch);

    byte[] checkpoint = BookmarkBytes.toCheckpoint(bookmark);
    Golden.of(Format.BOOKMARK.id()).pin("checkpoint", checkpoint);
    assertThat(BookmarkBytes.inCheckpoint(Optional.of(checkpoint))).isEqualTo(bookmark);
  }

  @Test
  void aCommitOfTheStateStoreIsWrittenAndReadAsItWas() {
    var id = new CommitId(5, -77);
    var part = new CommitPart(id, new CommitId(4, 9), CHECKPOINT.length, 1, 2);
    commands = List.of(JournalCommand.changes(0, part, CHECKPOINT));
    GOLDEN.pin("changes", commands.getFirst());

    assertThat(JournalCommand.changesOf(commands.getFirst())).containsExactly(2, 3);
    assertThat(replay(Snapshot.NONE).commits().latest()).isEqualTo(id);
  }

  @Test
  void aCommandOfAnotherVersionIsNotApplied() {
    commands.getLast()[1]++;

    assertThatThrownBy(() -> replay(Snapshot.NONE)).isInstanceOf(UnreadableData.class);
  }

  private JournalMachine replay(Snapshot from) {
    var machine =
        new JournalMachine(
            0,
            Settings.defaults("p", Path.of("")).withRetention(1, 0),
            BatchBytes.stored(SCHEMA),
            from,
            span -> List.of(new Pieces.Command(span, commands.get((int) span.first()))),
            () -> {},
            JournalMachine.Rows.NONE);
    for (int index = (int) from.last().getIndex() + 1; index < commands.size(); index++) {
      machine.apply(new Pieces.Command(new Pieces.Span(1, index, index), commands.get(index)));
    }
    return machine;
  }
}
