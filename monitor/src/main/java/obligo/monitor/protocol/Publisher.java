package obligo.monitor.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.model.BadInput;
import obligo.monitor.metrics.TrafficListener.Content;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Fetch;
import obligo.monitor.obligation.ObligationHandler;

/** A node's end of its feeds to one router: it sends keys, and replies to fetches. */
final class Publisher {
  private static final class OpenFeed {
    final Feed feed;
    final Feed.Terms terms;
    int bits;

    OpenFeed(Feed feed, Feed.Terms terms) {
      this.feed = feed;
      this.terms = terms;
    }
  }

  private record Replies(Feed.Terms terms, List<Fetch> fetches) {}

  private final ObligationHandler handler;
  private final Runnable sendSoon;
  private final SortedMap<Integer, OpenFeed> feeds = new TreeMap<>();

  /** For each message that has fetched anything and has had no reply. */
  private final List<List<Replies>> unsent = new ArrayList<>();

  Publisher(ObligationHandler handler, Runnable sendSoon) {
    this.sendSoon = sendSoon;
    this.handler = handler;
  }

  int feeds() {
    return feeds.size();
  }

  /** False while any feed is still reading the epochs that it must send. */
  boolean isReady() {
    for (OpenFeed each : feeds.values()) {
      if (!each.feed.isReady()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Reads what {@link Subscriber#write} wrote. Returns whether the subscriber waits for a reply.
   */
  boolean read(MessageCodec in) {
    boolean isAwaited = false;
    for (FeedCodec.Change change : in.feeds.readChanges()) {
      apply(change);
      isAwaited |= change.terms() != null;
    }
    List<Replies> replies = new ArrayList<>(0);
    in.fetches.readRequests(
        (fetches, id) -> {
          OpenFeed from = feed(id);
          fetches.forEach(from.feed::complete);
          replies.add(new Replies(from.terms, fetches));
        });
    return replies.isEmpty() ? isAwaited : unsent.add(replies);
  }

  /** Returns its work. */
  int writeKeys(MessageCodec out, long now) {
    int work = 0;
    for (var entry : feeds.entrySet()) {
      OpenFeed each = entry.getValue();
      Feed.Keys keys = each.feed.take();
      out.model.charge(Content.FEED, each.terms.index());
      out.feeds.write(entry.getKey(), each.terms, keys, each.bits, now);
      work += keys.digests().size() * Work.SMALL_ITEM;
    }
    return work;
  }

  /** Returns its work. */
  int writeReplies(MessageCodec out) {
    int work = 0;
    for (List<Replies> ofMessage : unsent) {
      for (Replies replies : ofMessage) {
        out.model.charge(Content.FEED, replies.terms.index());
        out.fetches.codeReplies(replies.terms, replies.fetches);
        work += replies.fetches.size() * Work.SMALL_ITEM;
      }
      out.model.endCharge();
      out.fetches.codeCheck();
    }
    unsent.clear();
    return work;
  }

  void close() {
    feeds.values().forEach(each -> handler.close(each.feed));
  }

  private void apply(FeedCodec.Change change) {
    Feed.Terms terms = change.terms();
    if (terms != null) {
      Feed feed =
          terms.comesInSlices() ? handler.openInSlices(terms, sendSoon) : handler.open(terms);
      feeds.put(change.id(), new OpenFeed(feed, terms));
    }
    OpenFeed known = feed(change.id());
    known.bits = change.bits();
    if (change.bits() == 0) {
      feeds.remove(change.id());
      handler.close(known.feed);
    }
  }

  private OpenFeed feed(int id) {
    OpenFeed known = feeds.get(id);
    if (known == null) {
      throw new BadInput("In a message, a feed is unknown");
    }
    return known;
  }
}
