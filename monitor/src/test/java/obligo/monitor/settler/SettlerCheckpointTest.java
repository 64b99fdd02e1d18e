package obligo.monitor.settler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.engine.Tuning;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.model.Topology;
import obligo.model.TranslatedEpochs;
import obligo.monitor.Budget;
import obligo.monitor.plan.Plans;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A checkpoint of epoch 30 is all that is left of a journal that had been trimmed to epoch 10. */
class SettlerCheckpointTest {
  private static final int FIRST = 10;
  private static final RuleSet RULES =
      Rules.compile(
          "event up(id: int) event down(id: int) state busy(id) from up to down",
          new Topology(List.of("a"), Map.of()));

  private record Journal(long first, boolean mayCheckpointBeAhead) implements SavedEpochs {
    @Override
    public long next() {
      return first;
    }

    @Override
    public boolean closed() {
      return false;
    }

    @Override
    public Batch read(long epoch) {
      throw new AssertionError();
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

  @Test
  void theSettlerGoesBackToWhatItKnewBeforeTheLostEpochs() {
    Settler restarted = settler(new Journal(FIRST, true));

    restarted.load(RULES.states(), new ByteReader(save(after(30))));

    assertThat(restarted.next()).isEqualTo(FIRST);
    Settler unharmed = settler(new Journal(FIRST, false));
    unharmed.load(RULES.states(), new ByteReader(save(after(FIRST))));
    assertThat(save(restarted)).isEqualTo(save(unharmed));
  }

  /** The states had left the epochs up to 25 to the journal, with a snapshot at this one. */
  @ParameterizedTest
  @CsvSource({"9, 10", "15, 16"})
  void aPastThatHadOutgrownMemoryIsWoundBackToAnEpochThatIsKept(int released, int next) {
    SettlerCheckpoint whole = read(after(30));
    States old = whole.states().at(released);
    whole.states().dropBefore(25);
    var older = new SettlerCheckpoint(old.firstHeld() + 1, old.firstHeld(), old, null);
    var out = new ByteWriter();
    new SettlerCheckpoint(30, 29, whole.states(), older).write(out);
    Settler restarted = settler(new Journal(FIRST, true));

    restarted.load(RULES.states(), new ByteReader(out.toByteArray()));

    assertThat(restarted.next()).isEqualTo(next);
    assertThat(latestStates(restarted)).isEqualTo(latestStates(after(next)));
  }

  /** The snapshot has crossed a run of empty epochs to the end, and all before has been trimmed. */
  @Test
  void aSnapshotAtTheEndOfAJournalIsNotMovedBeyondIt() {
    States states = read(after(30)).states();
    var snapshot = new StateSnapshot(states, 29, 30);
    states.dropBefore(29);
    var out = new ByteWriter();
    SettlerCheckpoint.write(30, 29, states, snapshot, out);
    Settler successor = settler(new Journal(30, false));
    successor.load(RULES.states(), new ByteReader(out.toByteArray()));

    var _ = save(successor);
    successor.releaseBefore(30);

    assertThat(successor.readPast(100)).isFalse();
  }

  /** A method with a default is easily forgotten in a view, which then answers in its place. */
  @Test
  void everyViewOfAJournalPassesEveryQuestionOn() {
    var journal = new Journal(0, true);
    for (SavedEpochs view :
        List.of(translated(journal), new EpochOffset(7, false).internal(journal))) {
      assertThat(view.getClass().getMethods())
          .noneMatch(method -> method.getDeclaringClass() == SavedEpochs.class);
    }
  }

  private static SavedEpochs translated(SavedEpochs journal) {
    return new TranslatedEpochs(journal, batch -> batch);
  }

  private static SettlerCheckpoint read(Settler settler) {
    return SettlerCheckpoint.read(RULES.states(), new ByteReader(save(settler)));
  }

  private static byte[] latestStates(Settler settler) {
    var out = new ByteWriter();
    read(settler).states().at(settler.next() - 1).save(out);
    return out.toByteArray();
  }

  /** Each epoch turns a key on, and the one of three epochs before off. */
  private static Settler after(int epochs) {
    Settler settler = settler(new Journal(0, false));
    for (int epoch = 0; epoch < epochs; epoch++) {
      settler.take(
          epoch == 20
              ? new Batch(epoch, 0, List.of(), Batch.End.GAP, epoch, false, false)
              : Batch.sealed(epoch, List.of(event(0, epoch), event(1, epoch - 3))));
    }
    return settler;
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id}, Event.NO_TEXTS);
  }

  private static Settler settler(Journal journal) {
    return new Settler(
        0,
        translated(journal),
        new Plans(Rulebook.of(RULES)),
        Tuning.DEFAULT,
        Budget.DEFAULT,
        _ -> {});
  }

  private static byte[] save(Settler settler) {
    var out = new ByteWriter();
    settler.save(out);
    return out.toByteArray();
  }
}
