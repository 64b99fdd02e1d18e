package obligo.monitor.pool;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.monitor.Seating;
import obligo.monitor.Tuning.Pooling;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.letters.Conversation;
import obligo.monitor.letters.Conversations;

/** A member's side: says when it would rather feed a pool than be asked, and then feeds it. */
final class Feeds {
  private static final int WANT_EVERY_EPOCHS = 8;

  /** A hub that has not taken this many notes is gone, or soon will close the pool anyway. */
  private static final int MOST_UNSENT = 64;

  private static final class Feed {
    final int hub;
    final long ticket;
    final Subject subject;
    long next;

    Feed(int hub, long ticket, Subject subject, long next) {
      this.hub = hub;
      this.ticket = ticket;
      this.subject = subject;
      this.next = next;
    }
  }

  private final Layout layout;
  private final Pooling pooling;
  private final SavedEpochs journal;
  private final Conversations conversations;
  private final List<Feed> feeds = new ArrayList<>();
  private final Map<Subject, Long> asked = new LinkedHashMap<>();
  private long countedFrom;

  Feeds(Seating seating, SavedEpochs journal, Conversations conversations) {
    this.layout = seating.layout();
    this.pooling = seating.tuning().pooling();
    this.journal = journal;
    this.conversations = conversations;
  }

  void countAsks(Subject subject, int obligations) {
    asked.merge(subject, (long) obligations, Long::sum);
  }

  void subscribe(int hub, long ticket, Subject subject, long from) {
    feeds.add(new Feed(hub, ticket, subject, from));
  }

  void end(int hub, long ticket) {
    feeds.removeIf(feed -> feed.hub == hub && feed.ticket == ticket);
  }

  void restarted(int hub) {
    feeds.removeIf(feed -> feed.hub == hub);
  }

  /** Feeds the epochs before {@code next}. */
  void step(long next, boolean closed) {
    feeds.removeIf(feed -> !send(feed, next, closed));
    if (next - countedFrom >= WANT_EVERY_EPOCHS) {
      double epochs = (double) (next - countedFrom);
      asked.forEach((subject, obligations) -> wantIfCheaper(subject, obligations / epochs, next));
      asked.clear();
      countedFrom = next;
    }
  }

  /** False if the feed has ended. */
  private boolean send(Feed feed, long next, boolean closed) {
    Conversation conversation = conversations.with(feed.hub);
    int partition = layout.partitionOf(feed.hub);
    while (feed.next < next
        && feed.next >= journal.first()
        && conversation.unsentNotes() < MOST_UNSENT) {
      Batch epoch = journal.read(feed.next);
      if (epoch.end() == Batch.End.MORE) {
        break;
      }
      feed.next = epoch.through() + 1;
      conversation.tell(
          Note.FEED.write(
              feed.ticket,
              out -> {
                out.writeSmall(epoch.through() - epoch.epoch());
                out.write(epoch.end() == Batch.End.GAP);
                feed.subject.write(shareOf(epoch, feed.subject, partition), out);
              }));
    }
    if (closed || feed.next < next) {
      conversation.tell(Note.end(feed.ticket));
      return false;
    }
    return true;
  }

  /** Supposes that the other members have as much to feed as this one. The hub will know better. */
  private void wantIfCheaper(Subject subject, double asksAnEpoch, long next) {
    if (journal.first() >= next) {
      return; // No epoch is left to take a sample of.
    }
    BitWriter sample = new BitWriter();
    subject.write(shareOf(journal.read(next - 1), subject, 0), sample);
    int members = subject.members.size();
    double gain =
        Costs.gain(
            members, asksAnEpoch / layout.partitions(), (double) members * sample.finish().length);
    if (pooling == Pooling.WHEN_CHEAPER && gain < Costs.GAIN_TO_OPEN) {
      return;
    }
    for (int partition = 0; partition < layout.partitions(); partition++) {
      int hub = layout.hub(partition);
      boolean fed =
          feeds.stream().anyMatch(feed -> feed.hub == hub && feed.subject.equals(subject));
      if (!fed && conversations.with(hub).unsentNotes() == 0) {
        conversations
            .with(hub)
            .tell(
                Note.WANT.write(
                    0,
                    out -> {
                      subject.writeName(out);
                      out.writeSmall(next);
                      out.writeSmall((long) Math.ceil(asksAnEpoch));
                    }));
      }
    }
  }

  private List<Event> shareOf(Batch epoch, Subject subject, int partition) {
    return epoch.events().stream()
        .filter(event -> subject.partitionOf(event, layout.partitions()) == partition)
        .toList();
  }
}
