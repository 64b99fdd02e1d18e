package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Obligations;

/** Has the node's ordinary settler search the epochs that a lasting batch came too late for. */
final class PastSearch implements Answerer.Reply {
  private final IntArrayList rows = new IntArrayList();
  private final List<Answers> answers = new ArrayList<>();
  private Runnable whenCancelled = () -> {};
  private boolean isCancelled;

  PastSearch(Feed.Stored stored, long through, Answerer settler) {
    Obligations batch = stored.batch().obligations();
    var past = new Obligations(batch.nodes());
    batch.questions().forEach(past::number);
    for (int row = 0; row < batch.size(); row++) {
      long from = from(stored, row, through);
      if (from <= through) {
        rows.add(row);
        past.add(
            batch.question(row),
            batch.keyHigh(row),
            batch.keyLow(row),
            batch.arguments(row),
            from,
            Math.min(batch.to(row), through));
      }
    }
    if (!rows.isEmpty()) {
      settler.accept(past, -1, this);
    }
  }

  /** A row about a state needs the value as of now, since it will hear only of changes. */
  static long from(Feed.Stored stored, int row, long through) {
    long from = stored.batch().obligations().from(row);
    return stored.isAboutAState().test(row) ? Math.clamp(through, 0, from) : from;
  }

  boolean isOver() {
    return rows.isEmpty() || (!answers.isEmpty() && answers.getLast().isLast());
  }

  List<Answers> answers() {
    return answers;
  }

  /** The row of the lasting batch that an answer's obligation stands for. */
  int rowOf(int obligation) {
    return rows.getInt(obligation);
  }

  void cancel() {
    if (!isOver()) {
      isCancelled = true;
      whenCancelled.run();
    }
  }

  @Override
  public void send(Answers next) {
    answers.add(next);
  }

  @Override
  public boolean hasCredit() {
    return true;
  }

  @Override
  public boolean isCancelled() {
    return isCancelled;
  }

  @Override
  public void onCancel(Runnable action) {
    whenCancelled = action;
  }
}
