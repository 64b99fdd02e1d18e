package obligo.monitor.protocol;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.model.Prefetch;
import obligo.monitor.metrics.TrafficListener.Content;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Fetcher;
import obligo.monitor.obligation.Subscription;
import org.jspecify.annotations.Nullable;

/** A router's end of the feeds of one node: it subscribes, takes keys, and fetches events. */
public final class Subscriber {
  /** Something that was sent in a message, and takes effect once the peer has read that. */
  private record Sent<T>(long message, T what) {}

  /** A feed as the peer knows it. */
  private record Subscribed(int id, Subscription subscription, Feed.Terms terms, int bits) {}

  private final Asker asker;
  private final Map<Subscription, Integer> ids = new LinkedHashMap<>();
  private final List<FeedCodec.Change> unsentChanges = new ArrayList<>();
  private final Queue<Sent<Runnable>> changes = new ArrayDeque<>();
  private final SortedMap<Integer, Subscribed> feeds = new TreeMap<>();

  /** The same in an array, since every message goes through them all. */
  private Subscribed[] inOrder = {};

  private final Queue<Sent<List<Fetcher.Group>>> fetches = new ArrayDeque<>();
  private @Nullable Fetcher fetcher;
  private int nextId;

  Subscriber(Asker asker) {
    this.asker = asker;
  }

  /** Begins a feed, or passes on a new length of its fingerprints. */
  public void subscribe(Subscription subscription) {
    boolean isNew = !ids.containsKey(subscription);
    int id = ids.computeIfAbsent(subscription, _ -> nextId++);
    var subscribed = new Subscribed(id, subscription, subscription.terms(), subscription.bits());
    asker.needVersion(subscription.terms().version());
    change(
        new FeedCodec.Change(id, isNew ? subscription.terms() : null, subscribed.bits),
        () -> feeds.put(id, subscribed));
    if (isNew) {
      asker.hurry(); // What waits for its first keys has two more legs to go than usual.
    }
  }

  /** Keys that are on their way will still be given to it. Nothing more may be fetched from it. */
  public void unsubscribe(Subscription subscription) {
    Integer id = ids.remove(subscription);
    if (id != null) {
      change(new FeedCodec.Change(id, null, 0), () -> feeds.remove(id));
    }
  }

  /** Has the next message leave in time, with whatever the fetcher then wants. */
  public void fetchFor(Fetcher wanting) {
    fetcher = wanting;
    asker.scheduleForComingRound();
  }

  /** Returns its work. */
  int write(MessageCodec out) {
    out.feeds.writeChanges(unsentChanges);
    unsentChanges.clear();
    List<Fetcher.Group> groups = fetcher == null ? List.of() : fetcher.take();
    int work = 0;
    for (Fetcher.Group group : groups) {
      out.model.charge(Content.FEED, group.feed().terms().index());
      out.fetches.writeRequests(requireNonNull(ids.get(group.feed())), group.fetches());
      work += group.fetches().size() * Work.SMALL_ITEM;
    }
    out.model.endCharge();
    out.fetches.endRequests();
    if (!groups.isEmpty()) {
      fetches.add(new Sent<>(asker.nextMessage(), groups));
    }
    return work;
  }

  /** Reads what {@link Publisher#writeKeys} wrote, and acts on it. Returns its work. */
  int readKeys(MessageCodec in, long consumed, long now, long watermark) {
    while (!changes.isEmpty() && changes.element().message <= consumed) {
      changes.remove().what.run();
      inOrder = feeds.values().toArray(Subscribed[]::new);
    }
    long read = 0;
    for (Subscribed each : inOrder) {
      read += each.subscription.bits();
    }
    Prefetch.keep(read);
    int work = 0;
    for (Subscribed subscribed : inOrder) {
      Feed.Keys keys = in.feeds.read(subscribed.id, subscribed.terms, subscribed.bits, now);
      subscribed.subscription.accept(keys, subscribed.bits, watermark);
      work += keys.digests().size() * Work.SMALL_ITEM;
    }
    return work;
  }

  /** Reads what {@link Publisher#writeReplies} wrote, and acts on it. Returns its work. */
  int readReplies(MessageCodec in, long consumed) {
    int work = 0;
    while (!fetches.isEmpty() && fetches.element().message <= consumed) {
      for (Fetcher.Group group : fetches.remove().what) {
        in.fetches.codeReplies(group.feed().terms(), group.fetches());
        work += group.fetches().size() * Work.SMALL_ITEM;
      }
      requireNonNull(fetcher).replied(in.fetches.codeCheck());
    }
    return work;
  }

  /** The peer has forgotten every feed. */
  void restart() {
    List.of(unsentChanges, changes, fetches).forEach(Collection::clear);
    ids.clear();
    feeds.clear();
    inOrder = new Subscribed[0];
  }

  private void change(FeedCodec.Change change, Runnable whenRead) {
    unsentChanges.add(change);
    changes.add(new Sent<>(asker.nextMessage(), whenRead));
    asker.schedule();
  }
}
