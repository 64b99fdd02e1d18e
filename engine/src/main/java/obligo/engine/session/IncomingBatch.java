package obligo.engine.session;

import java.util.function.Supplier;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Frame;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/** A batch that a peer has asked of this monitor. */
final class IncomingBatch implements Answerer.Reply {
  final long id;
  final int waitMs;

  /** At a settler, it may have come to hold {@linkplain Obligations#questionsAlone no keys}. */
  Obligations obligations;

  /** The coverage of an answer with no news, which waits to be stated together with others. */
  @Nullable Coverage silence;

  /** Whether its session lists it among those that may have such. */
  boolean isListed;

  /** Those of its last written answer, if the next may be {@linkplain Echoes an echo}. */
  @Nullable Matches lastMatches;

  private final Sessions sessions;
  private final Session session;

  private Runnable whenCancelled = () -> {};

  private @Nullable Coverage told;
  private boolean isCancelled;
  private boolean isFollowing;
  private boolean hasSentAhead;

  IncomingBatch(Sessions sessions, Session session, Frame.Ask ask, int waitMs) {
    this.sessions = sessions;
    this.session = session;
    id = ask.batch();
    obligations = ask.obligations();
    this.waitMs = waitMs;
  }

  @Override
  public void send(Answers answers) {
    if (isCancelled) {
      return;
    }
    answers.matches().shortenNodes(obligations);
    sessions.answer(session, this, answers, told);
    told = answers.coverage();
    hasSentAhead = waitMs == 0 && answers.isAhead();
    if (answers.isLast()) {
      var _ = leaveFollowers();
      session.incoming.remove(id);
    }
  }

  /** An asker that waits for each answer, or for the first, is answered by name. */
  @Override
  public Answerer.@Nullable Watermark follow(boolean isWorthOne) {
    if (isCancelled || told == null || waitMs == 0 || !(isWorthOne || session.following > 0)) {
      return null;
    }
    isFollowing = true;
    session.following++;
    sessions.setFollowing(session, this, true);
    return sessions.watermarkOf(session);
  }

  @Override
  public void stopFollowing() {
    if (leaveFollowers()) {
      sessions.setFollowing(session, this, false);
    }
  }

  int asker() {
    return session.peer;
  }

  boolean isFollowing() {
    return isFollowing;
  }

  private boolean leaveFollowers() {
    boolean wasFollowing = isFollowing;
    session.following -= wasFollowing ? 1 : 0;
    isFollowing = false;
    return wasFollowing;
  }

  @Override
  public boolean handBack(Supplier<Answers> answers) {
    if (told != null && sessions.isOfThisHub(session)) {
      return false;
    } else if (!isCancelled) {
      session.incoming.remove(id);
      sessions.handBack(session, this, answers.get());
    }
    return true;
  }

  @Override
  public void forgetRows() {
    obligations = obligations.questionsAlone();
  }

  @Override
  public boolean hasCredit() {
    return session.hasCredit();
  }

  @Override
  public boolean isCancelled() {
    return isCancelled;
  }

  @Override
  public void onCancel(Runnable action) {
    whenCancelled = action;
  }

  /** Whether it is urgent, and its last answer had matches that the next must cover. */
  boolean hasSentAhead() {
    return hasSentAhead;
  }

  boolean isOverdue() {
    return obligations.isOverdue();
  }

  void cancel() {
    isCancelled = true;
    var _ = leaveFollowers();
    silence = null;
    whenCancelled.run();
  }
}
