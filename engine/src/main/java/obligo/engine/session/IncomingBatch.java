package obligo.engine.session;

import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Frame;

/** A batch that a peer has asked of this monitor. */
final class IncomingBatch implements Answerer.Reply {
  private final Sessions sessions;
  private final int asker;
  private final long id;
  private final int waitMs;
  private Runnable whenCancelled = () -> {};
  private long answersSent;
  private boolean isCancelled;

  IncomingBatch(Sessions sessions, int asker, long id, int waitMs) {
    this.waitMs = waitMs;
    this.sessions = sessions;
    this.asker = asker;
    this.id = id;
  }

  @Override
  public void send(Answers answers) {
    if (isCancelled) {
      return;
    }
    sessions.send(asker, new Frame.Answer(id, answersSent++, answers), waitMs);
    if (answers.isLast()) {
      sessions.with(asker).incoming.remove(id);
    }
  }

  @Override
  public boolean hasCredit() {
    return sessions.hasCredit(asker);
  }

  @Override
  public boolean isCancelled() {
    return isCancelled;
  }

  @Override
  public void onCancel(Runnable action) {
    whenCancelled = action;
  }

  void cancel() {
    isCancelled = true;
    whenCancelled.run();
  }
}
