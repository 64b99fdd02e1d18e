package obligo.engine.durable.keeper;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import obligo.planner.Query;
import obligo.protocol.Answers;
import obligo.protocol.Lasting;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/** The keys of one index or state that one member feeds to the keeper of a share. */
final class Tap implements Peers.Listener {
  /** With more than this in hand it stops the member, and asks again when they are used up. */
  private static final int MOST_KEYS = 1 << 14;

  private final Peers peers;
  private final int member;
  private final boolean isOfTheSecondKeeper;
  private final obligo.protocol.Feed feed;
  private final Deque<Answers> answers = new ArrayDeque<>();
  private Peers.@Nullable Inquiry inquiry;
  private int keys;

  Tap(Peers peers, int member, Lasting.Share share, Query query, int filter) {
    this.peers = peers;
    this.member = member;
    isOfTheSecondKeeper = share.copy() > 0;
    feed = new obligo.protocol.Feed(List.of(query), share.part(), share.parts()).filteredBy(filter);
  }

  /** The last epoch of the answers that it has in hand, or -1. */
  long fedThrough() {
    return answers.isEmpty() ? -1 : answers.getLast().coverage().through();
  }

  Query query() {
    return feed.queries().getFirst();
  }

  /** The answer that covers the epoch after this one, if it has come. It forgets earlier ones. */
  @Nullable Answers after(long epoch) {
    while (!answers.isEmpty() && answers.getFirst().coverage().through() <= epoch) {
      keys -= 1 + answers.remove().matches().size();
    }
    if (answers.isEmpty() && inquiry == null) {
      // A state's feed begins with a reset, which would have every row told. So it begins earlier.
      long from = query() instanceof Query.States ? Math.max(0, epoch) : epoch + 1;
      Obligations batch = feed.toBatch(new int[] {member}, from);
      batch.setUrgent();
      if (isOfTheSecondKeeper) {
        batch.setSpare();
      }
      inquiry = peers.ask(member, batch, this);
    }
    return answers.peek();
  }

  /** Whether it has asked, and has no answer in hand. */
  boolean isWaiting() {
    return inquiry != null && answers.isEmpty();
  }

  void cancel() {
    if (inquiry != null) {
      inquiry.cancel();
      inquiry = null;
    }
  }

  @Override
  public void answered(Answers next) {
    answers.add(next);
    keys += 1 + next.matches().size();
    if (keys > MOST_KEYS && answers.size() > 1) {
      cancel();
    }
  }

  @Override
  public void voided() {
    throw new IllegalStateException("A node's answers stand");
  }
}
