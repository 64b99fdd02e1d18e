package obligo.monitor.pool;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.settler.Matcher;

/**
 * A pool's feeds. It hands their events to the matcher, and keeps the roll true: a member is in
 * only for epochs that it has fed without a break, and that the matcher still remembers.
 */
final class Members {
  static final long NO_TICKET = -1;

  /** A member's whole line goes to every owner whenever it has a new gap. */
  private static final int MOST_GAPS = 32;

  private static final int EPOCHS_IN_RATE = 8;

  private static final class Member {
    long ticket = NO_TICKET;

    /** Whether anything has come with that ticket. */
    boolean feeding;

    /** Since when its feeds have had no break. */
    long wholeFrom = FOREVER;

    double eventsAnEpoch;
    int epochsInRate;
  }

  final Roll roll;
  final Matcher matcher;
  private final Share share;
  private final Spans spans;
  private final List<Member> members;
  private long news = Long.MAX_VALUE;
  private long groupMark = -1;

  /**
   * The furthest that any member has come, not counting epochs that it ended ahead of their time.
   */
  private long latestPresent;

  private double eventsAnEpoch = -1;

  Members(Share share, Spans spans) {
    this.share = share;
    this.spans = spans;
    members = Stream.generate(Member::new).limit(share.members().size()).toList();
    roll = new Roll(members.size());
    matcher = new Matcher(share.lanes(), member -> roll.line(member).isIn());
  }

  long ticketOf(int member) {
    return members.get(member).ticket;
  }

  /** The member's feed goes on with this ticket, or with {@link #NO_TICKET} not at all. */
  void setTicket(int member, long ticket) {
    members.get(member).ticket = ticket;
    members.get(member).feeding = false;
    if (ticket == NO_TICKET) {
      leaveOut(member);
    }
  }

  int countIn() {
    int count = 0;
    for (int member = 0; member < members.size(); member++) {
      count += roll.line(member).isIn() ? 1 : 0;
    }
    return count;
  }

  /** The oldest epoch that watches may ask about. */
  long oldest() {
    return Math.max(0, roll.level() - share.subject().lookBack - spans.kept());
  }

  /** Those of the busiest lane; negative until the members have fed for a while. */
  double eventsAnEpoch() {
    return eventsAnEpoch;
  }

  /** The earliest epoch of which owners have been owed a mark since the last call. */
  long takeNews() {
    long earliest = news;
    news = Long.MAX_VALUE;
    return earliest;
  }

  boolean hasNews() {
    return news != Long.MAX_VALUE;
  }

  void take(int index, Note.Feed feed) {
    Member member = members.get(index);
    Roll.Line line = roll.line(index);
    List<Event> events = share.subject().read(feed.events());
    if (feed.epoch() < line.next || (feed.next() == feed.epoch() && !events.isEmpty())) {
      throw new BadInput("A member fed an epoch twice");
    }
    if (feed.epoch() > line.next || member.wholeFrom == FOREVER) {
      leaveOut(index);
      member.wholeFrom = feed.epoch();
    }
    member.feeding = true;
    line.next = feed.next();
    if (feed.next() < FOREVER) {
      latestPresent = Math.max(latestPresent, Math.min(feed.epoch() + 1, feed.next()));
    }
    long[] hashes = new long[events.size()];
    Arrays.setAll(hashes, i -> share.subject().keyHash(events.get(i)));
    matcher.take(share.laneOf(index), index, feed.epoch(), events, hashes);
    if (feed.gap()) {
      addGap(index, EpochSet.of(feed.epoch(), feed.next()));
    } else if (feed.next() > feed.epoch()) {
      member.epochsInRate = Math.min(member.epochsInRate + 1, EPOCHS_IN_RATE);
      // It rises at once, as a fingerprint that is too short costs far more than a long one.
      double step = events.size() - member.eventsAnEpoch;
      member.eventsAnEpoch += step / (step > 0 ? 2 : EPOCHS_IN_RATE / 2.0);
    }
    if (line.isIn() && !share.subject().isAtGroup()) {
      matcher.finishThrough(index, line.mark());
      news = Math.min(news, feed.epoch());
    }
  }

  /**
   * Follows the feeds that have come: moves the level on, and takes members in or leaves them out.
   */
  void review() {
    raiseLevel();
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      long behind = roll.level() - roll.line(index).next;
      if (behind > spans.lag()) {
        leaveOut(index);
      } else if (member.feeding && behind <= spans.lag() / 2 && !roll.line(index).isIn()) {
        renew(index, member.wholeFrom);
      }
    }
    long mark = roll.mark();
    if (share.subject().isAtGroup() && mark != groupMark) {
      matcher.finishThrough(0, mark);
      news = Math.min(news, Math.min(mark, groupMark + 1));
      groupMark = mark;
    }
  }

  private void raiseLevel() {
    long[] open = new long[members.size()];
    int count = 0;
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).ticket != NO_TICKET
          && members.get(index).wholeFrom < FOREVER
          && roll.line(index).next < FOREVER) {
        open[count++] = Math.min(roll.line(index).next, latestPresent);
      }
    }
    Arrays.sort(open, 0, count);
    if (count > 0 && open[count / 2] > roll.level()) {
      roll.raiseLevel(open[count / 2]);
      matcher.forgetBefore(oldest());
      var rates =
          members.stream()
              .filter(member -> member.epochsInRate == EPOCHS_IN_RATE)
              .mapToDouble(member -> member.eventsAnEpoch)
              .summaryStatistics();
      if (rates.getCount() > count / 2) {
        eventsAnEpoch = share.subject().isAtGroup() ? rates.getSum() : rates.getMax();
      }
    }
  }

  private void addGap(int index, EpochSet gap) {
    EpochSet gaps = roll.line(index).gaps.union(gap);
    // Owners may not have heard of the old ones yet, so those go only with the epochs around them.
    if (gaps.runs() > MOST_GAPS) {
      leaveOut(index);
      Member member = members.get(index);
      member.wholeFrom = Math.max(member.wholeFrom, gaps.end(MOST_GAPS / 2));
      gaps = gaps.intersection(EpochSet.of(member.wholeFrom, FOREVER));
    }
    roll.setGaps(index, gaps);
  }

  private void leaveOut(int index) {
    if (roll.line(index).isIn()) {
      renew(index, FOREVER);
    }
  }

  private void renew(int index, long from) {
    roll.renew(index, from);
    matcher.finishThrough(share.laneOf(index), FOREVER);
    news = 0;
  }
}
