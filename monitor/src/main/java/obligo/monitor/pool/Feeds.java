package obligo.monitor.pool;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.monitor.letters.Conversations;
import org.jspecify.annotations.Nullable;

/** A member's side: sends the pools that it feeds each epoch, as soon as that is saved. */
final class Feeds {
  /**
   * A hub that has not taken this many notes is gone. If it comes back, it will subscribe again.
   */
  private static final int MOST_UNSENT = 128;

  /** So that a feed which begins in the past holds up nothing else for long. */
  private static final int EPOCHS_A_STEP = 16;

  private static final byte[] NO_EVENTS = {};

  private static final class Feed {
    final int hub;
    final long ticket;
    long next;

    Feed(int hub, long ticket, long next) {
      this.hub = hub;
      this.ticket = ticket;
      this.next = next;
    }
  }

  private final Layout layout;
  private final SavedEpochs journal;
  private final Conversations conversations;
  private final Map<Subject, List<Feed>> feeds = new LinkedHashMap<>();

  Feeds(Layout layout, SavedEpochs journal, Conversations conversations) {
    this.layout = layout;
    this.journal = journal;
    this.conversations = conversations;
  }

  boolean has(int hub, Subject subject) {
    return feeds.getOrDefault(subject, List.of()).stream().anyMatch(feed -> feed.hub == hub);
  }

  void subscribe(int hub, Note.Subscribe order, @Nullable Subject subject) {
    long from = Math.max(order.from(), order.withPast() ? journal.first() : journal.next());
    Feed feed = new Feed(hub, order.ticket(), from);
    if (subject == null) {
      tell(feed, new Note.End(feed.ticket));
    } else {
      feeds.computeIfAbsent(subject, _ -> new ArrayList<>()).add(feed);
      send(feed, from, false, NO_EVENTS);
      step();
    }
  }

  void end(int hub, long ticket) {
    feeds.values().forEach(each -> each.removeIf(feed -> feed.hub == hub && feed.ticket == ticket));
  }

  void restarted(int hub) {
    feeds.values().forEach(each -> each.removeIf(feed -> feed.hub == hub));
  }

  void step() {
    // In this order, since an epoch may be saved in between.
    boolean closed = journal.closed();
    long next = journal.next();
    feeds.values().removeIf(List::isEmpty);
    feeds.forEach(
        (subject, ofSubject) -> {
          ofSubject.removeIf(this::endIfStuck);
          ofSubject.stream()
              .map(feed -> feed.next)
              .distinct()
              .toList()
              .forEach(from -> sendFrom(from, next, subject, ofSubject));
          for (Feed feed : ofSubject) {
            if (closed && feed.next >= next && feed.next < FOREVER) {
              send(feed, FOREVER, true, NO_EVENTS);
            }
          }
        });
  }

  /** Each epoch is read and shared out once, for all the feeds that have come to it. */
  private void sendFrom(long from, long next, Subject subject, List<Feed> ofSubject) {
    long at = from;
    for (int left = EPOCHS_A_STEP; left > 0 && at < next; left--) {
      Batch epoch = journal.read(at);
      List<List<Event>> parts = subject.divide(epoch.events(), layout);
      for (Feed feed : ofSubject) {
        if (feed.next == at) {
          List<Event> part = parts.get(subject.isAtGroup() ? layout.partitionOf(feed.hub) : 0);
          send(feed, epoch.through() + 1, epoch.end() != Batch.End.SEAL, subject.write(part));
        }
      }
      at = epoch.through() + 1;
    }
  }

  private boolean endIfStuck(Feed feed) {
    boolean stuck =
        feed.next < journal.first() || conversations.with(feed.hub).unsentNotes() >= MOST_UNSENT;
    if (stuck) {
      tell(feed, new Note.End(feed.ticket));
    }
    return stuck;
  }

  private void send(Feed feed, long next, boolean gap, byte[] events) {
    tell(feed, new Note.Feed(feed.ticket, feed.next, next, gap, events));
    feed.next = next;
  }

  private void tell(Feed feed, Note note) {
    conversations.with(feed.hub).tell(note.encode());
  }
}
