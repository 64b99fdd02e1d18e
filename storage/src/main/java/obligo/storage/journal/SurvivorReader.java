package obligo.storage.journal;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DelayedEvents;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.state.Keys;
import obligo.state.Table;
import obligo.storage.journal.SurvivingCopy.Question;
import obligo.storage.state.CommitId;
import obligo.storage.state.ScratchStore;

/**
 * Reads a journal from the {@link SurvivingCopy} at another process, as that copy's next leader
 * will have it. One thread at a time may use it.
 */
public final class SurvivorReader {
  /** Each part of a monitor reads at a place of its own. */
  private static final int CACHED_PAGES = 4;

  /** Waits for the answer of {@link obligo.storage.Journal#answerAsSurvivor}. */
  @FunctionalInterface
  public interface Calls {
    byte[] ask(byte[] question) throws IOException;
  }

  private record Page(long from, long through, List<Batch> batches) {}

  private final Calls calls;
  private final BatchBytes codec;
  private final long first;
  private final Frontier frontier;
  private final Optional<byte[]> checkpoint;
  private final boolean mayCheckpointBeAhead;
  private final DelayedEvents delayed = new DelayedEvents();
  private final CommitId stored;
  private final CommitId latest;
  private final Deque<Page> pages = new ArrayDeque<>();

  public SurvivorReader(Calls calls, BatchBytes codec) throws IOException {
    this.calls = calls;
    this.codec = codec;
    ByteReader in = ask(Question.SUMMARY, _ -> {});
    first = in.readVarint();
    frontier = Frontier.read(in);
    checkpoint = in.readBool() ? Optional.of(in.readBytes()) : Optional.empty();
    mayCheckpointBeAhead = in.readBool();
    delayed.addAll(DelayedEvents.read(in));
    stored = CommitId.read(in);
    latest = CommitId.read(in);
  }

  public long first() {
    return first;
  }

  public Frontier frontier() {
    return frontier;
  }

  public Optional<byte[]> checkpoint() {
    return checkpoint;
  }

  public boolean mayCheckpointBeAhead() {
    return mayCheckpointBeAhead;
  }

  public List<DelayedEvent> delayedAfter(long epoch) {
    return delayed.savedAfter(epoch);
  }

  /** Those that speak of an epoch. None if the copy does not have it, or no longer does. */
  public List<Batch> batchesOf(long epoch) throws IOException {
    Optional<Page> cached =
        pages.stream().filter(it -> it.from <= epoch && epoch <= it.through).findFirst();
    Page page = cached.isPresent() ? cached.get() : fetch(epoch);
    pages.removeIf(other -> other.from == page.from);
    pages.addFirst(page);
    if (pages.size() > CACHED_PAGES) {
      pages.removeLast();
    }
    return Batches.of(epoch, page.batches);
  }

  /** Fills an empty store with its rows, and with the commits that only its log has. */
  public void copyRowsTo(ScratchStore store) throws IOException {
    for (Table table : stored.equals(CommitId.NONE) ? new Table[0] : Table.values()) {
      copy(table, store);
    }
    for (CommitId reached = stored; !reached.equals(latest); ) {
      ByteReader in = ask(Question.COMMIT, reached::write);
      reached = CommitId.read(in);
      store.apply(in.readBytes());
    }
  }

  private void copy(Table table, ScratchStore store) throws IOException {
    byte[] next = Keys.first();
    do {
      byte[] from = next;
      ByteReader in =
          ask(
              Question.ROWS,
              out -> {
                stored.write(out);
                out.writeText(table.name());
                out.writeBytes(from);
              });
      store.apply(in.readBytes());
      next = in.readBytes();
    } while (next.length > 0);
  }

  private Page fetch(long from) throws IOException {
    List<Batch> batches = new ArrayList<>();
    for (ByteReader in = ask(Question.EPOCHS, out -> out.writeVarint(from)); in.hasMore(); ) {
      batches.add(codec.read(in));
    }
    return new Page(from, batches.isEmpty() ? from : batches.getLast().through(), batches);
  }

  private ByteReader ask(Question question, Consumer<ByteWriter> rest) throws IOException {
    var out = new ByteWriter();
    out.writeVarint(question.ordinal());
    rest.accept(out);
    return new ByteReader(calls.ask(out.toByteArray()));
  }
}
