package obligo.storage.journal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import obligo.formats.EventForms;
import obligo.model.Batch;
import obligo.model.Batch.End;
import obligo.model.Event;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * Judges the batches of one request against a journal, and keeps what is new in them.
 *
 * <p>What is new follows from positions alone, so it is taken first. What is repeated is compared
 * afterwards, in the order of its epochs. That gives the same answer, since what is saved never
 * changes, and reads the journal forwards in whatever order the batches come.
 */
public final class Admission {
  /** The journal as it is before the request. */
  public interface Saved {
    long first() throws IOException;

    /** After damage to a lone replica, even the open epoch may be one that was trimmed. */
    default boolean keeps(long epoch) throws IOException {
      return epoch >= first();
    }

    /** The saved batches that speak of an epoch, in order. */
    List<Batch> batchesOf(long epoch) throws IOException;
  }

  /** The added fields that the journal is sure to hold, epoch by epoch. */
  @FunctionalInterface
  public interface AddedFields {
    AddedFields NONE = (_, _, _) -> false;

    /** Whether two stored events differ in one of those that are held in an epoch. */
    boolean tellApart(long epoch, Event one, Event other);
  }

  /** A batch is out of order, too old, or contradicts the journal. */
  public static final class Refusal extends Exception {
    Refusal(String reason) {
      super(reason, null, false, false);
    }
  }

  /** A batch that repeats something, and whether its epoch had ended when it came. */
  private record Repeat(Batch batch, boolean hadEnded) {}

  private final Saved saved;
  private final AddedFields fields;
  private final List<Batch> admitted = new ArrayList<>();
  private Frontier frontier;

  /** The epoch that was last put together. A request may repeat it in thousands of batches. */
  private @Nullable Batch lastJoined;

  /** The last open epoch that a batch has marked with restate. */
  private long restated = -1;

  public Admission(Frontier frontier, Saved saved) {
    this(frontier, saved, AddedFields.NONE);
  }

  Admission(Frontier frontier, Saved saved, AddedFields fields) {
    this.fields = fields;
    this.frontier = frontier;
    this.saved = saved;
  }

  /** What is new, as batches that each begin where the one before ends. */
  public List<Batch> admitted() {
    return admitted;
  }

  public Frontier frontier() {
    return frontier;
  }

  public void admit(List<Batch> batches) throws Refusal, IOException {
    List<Repeat> repeats = new ArrayList<>();
    for (Batch batch : batches) {
      Position at = frontier.next();
      takeWhatIsNew(batch);
      if (at.isAfter(batch.start())) {
        repeats.add(new Repeat(batch, batch.epoch() < at.epoch()));
      }
    }
    repeats.sort(Comparator.comparingLong(repeat -> repeat.batch.epoch()));
    for (Repeat repeat : repeats) {
      Batch whole = epoch(repeat.batch.epoch());
      compareEvents(repeat.batch, whole);
      if (repeat.hadEnded) {
        compareEnd(repeat.batch, whole);
      }
    }
    compareEmptyEpochs(repeats);
  }

  private void takeWhatIsNew(Batch batch) throws Refusal, IOException {
    Position at = frontier.next();
    if (batch.start().isAfter(at)) {
      throw new Refusal(
          frontier.closed()
              ? "the node has closed"
              : "the batch at " + batch.start() + " skips ahead");
    }
    if (at.isAfter(batch.start()) && !saved.keeps(batch.epoch())) {
      throw new Refusal(
          "epoch %d is %s, or than the deployment's first epoch"
              .formatted(batch.epoch(), Batch.EXPIRED));
    }
    if (batch.epoch() < at.epoch()) {
      admitEnded(batch);
    } else {
      admitOpen(batch);
    }
  }

  /** The batch begins in the epoch that is open. */
  private void admitOpen(Batch batch) throws Refusal, IOException {
    Position at = frontier.next();
    int known = at.offset() - batch.offset();
    if (known > batch.events().size() && (batch.end() != End.MORE || batch.close())) {
      throw contradiction(batch, "more events of that epoch are saved");
    }
    List<Event> fresh =
        batch.events().subList(Math.min(known, batch.events().size()), batch.events().size());
    boolean addsToEpoch =
        !fresh.isEmpty() || batch.end() != End.MORE || (batch.restate() && !isRestated(at.epoch()));
    if (batch.restate()) {
      restated = at.epoch();
    }
    if (addsToEpoch || (batch.close() && !frontier.closed())) {
      add(
          new Batch(
              at.epoch(),
              at.offset(),
              fresh,
              batch.end(),
              batch.through(),
              batch.restate(),
              batch.close(),
              batch.marks()));
    }
  }

  private boolean isRestated(long epoch) throws IOException {
    return restated == epoch || (saved.keeps(epoch) && epoch(epoch).restate());
  }

  /** The batch begins in an epoch that has ended. It may still reach further, or close the node. */
  private void admitEnded(Batch batch) throws Refusal, IOException {
    Position at = frontier.next();
    if (batch.through() >= at.epoch()) {
      if (at.offset() > 0) {
        throw contradiction(batch, "epoch " + at.epoch() + " has events");
      }
      add(new Batch(at.epoch(), 0, List.of(), batch.end(), batch.through(), false, batch.close()));
    } else if (batch.close() && !batch.next().equals(at)) {
      throw contradiction(batch, "the node did not close there");
    } else if (batch.close() && !frontier.closed()) {
      add(Batch.closing(at));
    }
  }

  private void compareEvents(Batch batch, Batch whole) throws Refusal {
    int overlap = Math.min(batch.events().size(), whole.events().size() - batch.offset());
    for (int i = 0; i < overlap; i++) {
      Event sent = batch.events().get(i);
      Event held = whole.events().get(batch.offset() + i);
      if (!sent.equals(held)
          && (!EventForms.agree(sent, held) || fields.tellApart(batch.epoch(), sent, held))) {
        throw contradiction(batch, "event " + (batch.offset() + i) + " differs");
      }
    }
  }

  private static void compareEnd(Batch batch, Batch whole) throws Refusal {
    int reach = batch.offset() + batch.events().size();
    if (reach > whole.events().size()) {
      throw contradiction(batch, "that epoch ended after " + whole.events().size() + " events");
    }
    if (batch.restate() && !whole.restate()) {
      throw contradiction(batch, "that epoch ended without restate");
    }
    if (batch.end() != End.MORE && (reach < whole.events().size() || batch.end() != whole.end())) {
      throw contradiction(batch, "that epoch ended otherwise");
    }
  }

  /** The epochs that follow each batch's own. Those that several batches share are read once. */
  private void compareEmptyEpochs(List<Repeat> inOrder) throws Refusal, IOException {
    long next = 0;
    End end = End.MORE;
    for (Repeat repeat : inOrder) {
      Batch batch = repeat.batch;
      if (!repeat.hadEnded || batch.end() == End.MORE) {
        continue;
      }
      next = batch.end() == end ? Math.max(next, batch.epoch() + 1) : batch.epoch() + 1;
      end = batch.end();
      while (next <= batch.through()) {
        Batch whole = epoch(next);
        if (!whole.events().isEmpty() || whole.end() != end) {
          throw contradiction(batch, "epoch " + next + " has events, or ended otherwise");
        }
        next = whole.through() + 1;
      }
    }
  }

  private void add(Batch batch) throws Refusal {
    if (frontier.closed()) {
      throw new Refusal("the node has closed");
    }
    admitted.add(batch);
    lastJoined = null;
    frontier = Frontier.after(batch);
  }

  private Batch epoch(long epoch) throws IOException {
    if (lastJoined == null || lastJoined.epoch() != epoch) {
      lastJoined = join(epoch);
    }
    return lastJoined;
  }

  private Batch join(long epoch) throws IOException {
    List<Batch> batches = new ArrayList<>();
    if (admitted.isEmpty() || epoch <= admitted.getFirst().epoch()) {
      batches.addAll(saved.batchesOf(epoch));
    }
    batches.addAll(Batches.of(epoch, admitted));
    return Batches.join(epoch, batches);
  }

  private static Refusal contradiction(Batch batch, String how) {
    return new Refusal("the batch at " + batch.start() + " contradicts what is saved: " + how);
  }
}
