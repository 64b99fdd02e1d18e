package obligo.monitor.settler;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import obligo.engine.explain.JournalAnswer;
import obligo.engine.explain.JournalAnswer.Span;
import obligo.engine.explain.JournalQuery;
import obligo.engine.explain.Lookup;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.language.Comparison;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.model.Topology;
import obligo.monitor.explain.OldStateReader;
import obligo.monitor.plan.Digests;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No share of the heap is kept for an inquiry, so one about a key must not hold all the others. */
class ExplainedStatesTest {
  private static final int EPOCHS = 100;
  private static final int KEYS_AN_EPOCH = 1_000;

  /** A key that is held takes over twice as much. */
  private static final long MOST_BYTES_AN_EVENT = 60;

  private static final RuleSet RULES =
      Rules.compile(
          "event up(id: int) event down(id: int) state busy(id) from up to down",
          new Topology(List.of("a"), Map.of()));

  private record Journal(List<Batch> epochs, Optional<byte[]> checkpoint) implements SavedEpochs {
    @Override
    public long first() {
      return 0;
    }

    @Override
    public long next() {
      return epochs.size();
    }

    @Override
    public boolean closed() {
      return false;
    }

    @Override
    public Batch read(long epoch) {
      return epochs.get((int) epoch);
    }

    @Override
    public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {}

    @Override
    public void releaseBefore(long epoch) {}
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, EPOCHS})
  void anInquiryFollowsOnlyTheKeysThatItAsksAbout(int checkpointedEpochs) {
    List<Batch> epochs = LongStream.range(0, EPOCHS).mapToObj(ExplainedStatesTest::epoch).toList();
    var journal = new Journal(epochs, checkpointAfter(epochs.subList(0, checkpointedEpochs)));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var _ = ask(journal); // It loads the classes.

    long before = threads.getCurrentThreadAllocatedBytes();
    JournalAnswer answer = ask(journal);
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;

    assertThat(answer.matches().getLast().epoch()).isEqualTo(42);
    assertThat(allocated).isLessThan(MOST_BYTES_AN_EVENT * EPOCHS * KEYS_AN_EPOCH);
  }

  private static JournalAnswer ask(Journal journal) {
    var key = new Lookup.Test("id", Comparison.EQUAL, List.of("42000"));
    var lookup = new Lookup(0, "busy", List.of(key), 0, EPOCHS - 1);
    return new JournalQuery(
            RULES, 0, List.of(lookup), journal, EpochOffset.NONE, OldStateReader::new, () -> true)
        .ask(new Span(0, EPOCHS - 1));
  }

  private static Optional<byte[]> checkpointAfter(List<Batch> epochs) {
    if (epochs.isEmpty()) {
      return Optional.empty();
    }
    var states = new States(RULES.states(), new Digests(7));
    epochs.forEach(states::follow);
    var out = new ByteWriter();
    Format.CHECKPOINT.writeHeader(out);
    SettlerCheckpoint.write(epochs.size(), epochs.size() - 1, states, null, out);
    return Optional.of(out.toByteArray());
  }

  private static Batch epoch(long epoch) {
    return Batch.sealed(
        epoch,
        LongStream.range(epoch * KEYS_AN_EPOCH, (epoch + 1) * KEYS_AN_EPOCH)
            .mapToObj(id -> new Event(0, new long[] {id}, Event.NO_TEXTS))
            .toList());
  }
}
