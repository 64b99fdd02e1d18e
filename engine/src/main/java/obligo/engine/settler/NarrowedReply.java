package obligo.engine.settler;

import java.util.function.Supplier;
import obligo.protocol.Answerer.Reply;
import obligo.protocol.Answerer.Watermark;
import obligo.protocol.Answers;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/** The way back for some rows of a batch, which have been made a batch of their own. */
final class NarrowedReply implements Reply {
  private final Reply reply;
  private final int[] askedRows;

  /** {@code askedRows} has each row's number in the whole batch, in ascending order. */
  NarrowedReply(Reply ofTheWhole, int[] askedRows) {
    reply = ofTheWhole;
    this.askedRows = askedRows;
    reply.forgetRows();
  }

  @Override
  public void send(Answers answers) {
    reply.send(renumber(answers));
  }

  @Override
  public boolean handBack(Supplier<Answers> answers) {
    return reply.handBack(() -> renumber(answers.get()));
  }

  private Answers renumber(Answers answers) {
    Matches matches = answers.matches();
    for (int at = 0; at < matches.size(); at++) {
      matches.setObligation(at, askedRows[matches.obligation(at)]);
    }
    return answers;
  }

  @Override
  public @Nullable Watermark follow(boolean isWorthOne) {
    return reply.follow(isWorthOne);
  }

  @Override
  public void stopFollowing() {
    reply.stopFollowing();
  }

  @Override
  public boolean hasCredit() {
    return reply.hasCredit();
  }

  @Override
  public boolean isCancelled() {
    return reply.isCancelled();
  }

  @Override
  public void onCancel(Runnable action) {
    reply.onCancel(action);
  }
}
