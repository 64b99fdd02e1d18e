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

  PastSearch(Obligations batch, long through, Answerer settler) {
    var past = new Obligations(batch.nodes());
    batch.questions().forEach(past::number);
    for (int row = 0; row < batch.size(); row++) {
      if (batch.from(row) <= through) {
        rows.add(row);
        past.add(
            batch.question(row),
            batch.keyHigh(row),
            batch.keyLow(row),
            batch.arguments(row),
            batch.from(row),
            Math.min(batch.to(row), through));
      }
    }
    if (!rows.isEmpty()) {
      settler.accept(past, -1, this);
    }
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
