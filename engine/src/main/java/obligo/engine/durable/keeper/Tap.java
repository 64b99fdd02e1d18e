package obligo.engine.durable.keeper;

import static obligo.protocol.Feed.RESET;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import obligo.engine.durable.settler.Feed;
import obligo.model.Epochs;
import obligo.planner.Query;
import obligo.protocol.Answers;
import obligo.protocol.Gap;
import obligo.protocol.Lasting;
import obligo.protocol.Matches;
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

  /** The epochs of gaps in which no key of its state is known, in order. */
  private final Deque<Gap> blanks = new ArrayDeque<>();

  /** The epoch of its last row, if that made all keys unknown. */
  private long unknownSince = Epochs.FOREVER;

  /** The feeds whose rows have been told of the blank in which it stands. */
  private Set<Feed> toldOfTheBlank = Set.of();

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
      toldOfTheBlank = Set.of();
      inquiry = peers.ask(member, batch, this);
    }
    return answers.peek();
  }

  /** Whether an epoch is a gap, and no key is known in it. Calls must not go back in time. */
  boolean isBlankIn(long epoch) {
    while (!blanks.isEmpty() && blanks.getFirst().to() < epoch) {
      blanks.remove();
    }
    return !blanks.isEmpty() && blanks.getFirst().from() <= epoch;
  }

  /**
   * Notes that these feeds go on from one epoch through another. Returns whether some of them may
   * hold values that the member has lost since it told them. It tells only of changes, and so would
   * never say that those are unknown.
   */
  boolean mayHoldLostValues(Collection<Feed> feeds, long after, long through) {
    boolean may = isBlankIn(after) && !toldOfTheBlank.containsAll(feeds);
    toldOfTheBlank = isBlankIn(through) ? Set.copyOf(feeds) : Set.of();
    return may;
  }

  private void noteBlanks(Answers next) {
    Matches rows = next.matches();
    int at = 0;
    for (Gap gap : next.gaps()) {
      for (; at < rows.size() && rows.epoch(at) <= gap.to(); at++) {
        noteRow(rows, at);
      }
      if (unknownSince <= gap.to() && unknownSince < Epochs.FOREVER) {
        blanks.add(new Gap(member, Math.max(unknownSince, gap.from()), gap.to()));
      }
    }
    if (at < rows.size()) {
      noteRow(rows, rows.size() - 1);
    }
  }

  private void noteRow(Matches rows, int at) {
    unknownSince = rows.value(at) == RESET + Matches.UNKNOWN ? rows.epoch(at) : Epochs.FOREVER;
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
    if (query() instanceof Query.States) {
      noteBlanks(next);
    }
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
