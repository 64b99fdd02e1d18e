package obligo.storage.journal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import obligo.model.Batch;
import obligo.model.Batch.End;
import obligo.model.Event;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/** Judges the batches of one request against a journal, and keeps what is new in them. */
public final class Admission {
  /** The journal as it is before the request. */
  public interface Saved {
    long first() throws IOException;

    /** The saved batches that speak of an epoch, in order. */
    List<Batch> batchesOf(long epoch) throws IOException;
  }

  /** A batch is out of order, too old, or contradicts the journal. */
  public static final class Refusal extends Exception {
    Refusal(String reason) {
      super(reason, null, false, false);
    }
  }

  /** In units of {@link #workOf}: a few epochs of the largest size, or a fraction of a second. */
  private static final long MOST_WORK_DONE_AGAIN = 4_000_000;

  private static final int WORK_FOR_AN_EPOCH = 16;
  private static final int CHARS_FOR_A_UNIT = 64;

  private final Saved saved;
  private final List<Batch> admitted = new ArrayList<>();
  private Frontier frontier;

  /** The epoch that was last put together. A request may repeat it in thousands of batches. */
  private @Nullable Batch lastJoined;

  private long latestJoined = -1;
  private long workDoneAgain;

  public Admission(Frontier frontier, Saved saved) {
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

  public void admit(Batch batch) throws Refusal, IOException {
    Position at = frontier.next();
    if (batch.start().isAfter(at)) {
      throw new Refusal(
          frontier.closed()
              ? "the node has closed"
              : "the batch at " + batch.start() + " skips ahead");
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
    if (known > 0) {
      compareEvents(batch, epoch(at.epoch()));
    }
    if (known > batch.events().size() && (batch.end() != End.MORE || batch.close())) {
      throw contradiction(batch, "more events of that epoch are saved");
    }
    List<Event> fresh =
        batch.events().subList(Math.min(known, batch.events().size()), batch.events().size());
    boolean addsToEpoch =
        !fresh.isEmpty()
            || batch.end() != End.MORE
            || (batch.restate() && !epoch(at.epoch()).restate());
    if (addsToEpoch || (batch.close() && !frontier.closed())) {
      add(
          new Batch(
              at.epoch(),
              at.offset(),
              fresh,
              batch.end(),
              batch.through(),
              batch.restate(),
              batch.close()));
    }
  }

  /** The batch begins in an epoch that has ended. It may still reach further, or close the node. */
  private void admitEnded(Batch batch) throws Refusal, IOException {
    if (batch.epoch() < saved.first()) {
      throw new Refusal(
          "epoch "
              + batch.epoch()
              + " is "
              + Batch.EXPIRED
              + ", or than the deployment's first epoch");
    }
    Batch whole = epoch(batch.epoch());
    compareEvents(batch, whole);
    int reach = batch.offset() + batch.events().size();
    if (reach > whole.events().size()) {
      throw contradiction(batch, "that epoch ended after " + whole.events().size() + " events");
    }
    if (batch.restate() && !whole.restate()) {
      throw contradiction(batch, "that epoch ended without restate");
    }
    if (batch.end() != End.MORE) {
      if (reach < whole.events().size() || batch.end() != whole.end()) {
        throw contradiction(batch, "that epoch ended otherwise");
      }
      compareEmptyEpochs(batch, whole.through() + 1);
    }
    admitRest(batch);
  }

  private void admitRest(Batch batch) throws Refusal {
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
      if (!batch.events().get(i).equals(whole.events().get(batch.offset() + i))) {
        throw contradiction(batch, "event " + (batch.offset() + i) + " differs");
      }
    }
  }

  private void compareEmptyEpochs(Batch batch, long from) throws Refusal, IOException {
    for (long e = from; e <= batch.through() && e < frontier.next().epoch(); ) {
      Batch whole = epoch(e);
      if (!whole.events().isEmpty() || whole.end() != batch.end()) {
        throw contradiction(batch, "epoch " + e + " has events, or ended otherwise");
      }
      e = whole.through() + 1;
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

  private Batch epoch(long epoch) throws Refusal, IOException {
    if (lastJoined == null || lastJoined.epoch() != epoch) {
      lastJoined = join(epoch);
      if (epoch <= latestJoined) {
        countAgain(lastJoined);
      }
      latestJoined = Math.max(latestJoined, epoch);
    }
    return lastJoined;
  }

  /** It refuses before it counts, so that a request can always go back once, however far. */
  private void countAgain(Batch whole) throws Refusal {
    if (workDoneAgain > MOST_WORK_DONE_AGAIN) {
      throw new Refusal(
          "the request goes back too often to what is saved; send its batches in order, or fewer at a time");
    }
    workDoneAgain += workOf(whole);
  }

  private static long workOf(Batch whole) {
    long work = WORK_FOR_AN_EPOCH;
    for (Event event : whole.events()) {
      work++;
      for (String text : event.texts()) {
        work += text.length() / CHARS_FOR_A_UNIT;
      }
    }
    return work;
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
