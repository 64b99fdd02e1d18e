package obligo.engine.durable.keeper;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.settler.Feed;
import obligo.engine.durable.settler.ObligationTable;
import obligo.engine.durable.settler.RecentKeys;
import obligo.engine.durable.settler.StoredQuestions;
import obligo.engine.rules.Plans;
import obligo.language.Place;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.protocol.Lasting;

/**
 * Answers for one share of a large group, from the keys that its members feed. Owners that keep up
 * share one stream from each member. One that is behind gets another, until that has caught up.
 */
public final class Keeper {
  /** A share's first question usually comes well within this time. */
  private static final int FIRST_QUESTION_MS = 10_000;

  private final DurableContext context;
  private final ObligationTable table;
  private final StoredQuestions questions;
  private final Lasting.Share share;

  /** A query of each index or state that a row may ask about. */
  private final Map<QueryName, Query> subjects = new LinkedHashMap<>();

  /** By member, in order of epochs. One that has had its turn goes to the back. */
  private final SequencedMap<Integer, List<MemberStream>> streams = new LinkedHashMap<>();

  /** The feeds that may lack a stream of some member. */
  private final Set<Feed> waiting = new LinkedHashSet<>();

  /** For each feed, the number of parts that its owner has been asked for. */
  private final Map<Feed, Integer> partsTold = new LinkedHashMap<>();

  private final RecentKeys recentKeys;
  private final ShareLoad load;
  private long unaskedSinceMs = Long.MAX_VALUE;

  Keeper(
      DurableContext context,
      ObligationTable table,
      StoredQuestions questions,
      Lasting.Share share) {
    this.context = context;
    this.table = table;
    this.questions = questions;
    this.share = share;
    recentKeys = new RecentKeys(context.durability());
    load = new ShareLoad(share, context.durability());
    share.members().forEach(member -> streams.put(member, new ArrayList<>(1)));
  }

  RecentKeys recentKeys() {
    return recentKeys;
  }

  public ShareLoad load() {
    return load;
  }

  public void add(Feed feed) {
    waiting.add(feed);
    partsTold.put(feed, share.parts());
  }

  public void remove(Feed feed) {
    waiting.remove(feed);
    partsTold.remove(feed);
    streams.values().forEach(all -> all.forEach(stream -> stream.feeds().remove(feed.account())));
  }

  /** Comes before a row with this query is searched for. */
  void follow(Query query) {
    subjects.putIfAbsent(ObligationTable.subjectOf(query), query);
  }

  /** Does about so much work, and returns how much. */
  int step(int budget, long nowMs) {
    unaskedSinceMs = Math.min(unaskedSinceMs, nowMs);
    if (subjects.isEmpty() && nowMs - unaskedSinceMs >= FIRST_QUESTION_MS) {
      unaskedSinceMs = nowMs;
      anyQueryOfTheGroup().ifPresent(this::follow);
    }
    for (Feed feed : List.copyOf(waiting)) {
      if (feed.takesEpochs()) {
        waiting.remove(feed);
        streams.forEach((member, all) -> join(feed, member, all));
      }
    }
    int work = 0;
    for (int left = streams.size(); left > 0 && work < budget; left--) {
      var next = streams.pollFirstEntry();
      streams.put(next.getKey(), next.getValue());
      for (int done = 1; done > 0 && work < budget; work += done) {
        tend(next.getValue());
        done = lookUp(next.getValue(), budget);
      }
    }
    if (load.wantedParts() > share.parts()) {
      partsTold.replaceAll(this::askToDivide);
    }
    return work;
  }

  private int askToDivide(Feed feed, int told) {
    if (told < load.wantedParts()) {
      feed.tell(new Lasting.Divide(load.wantedParts()));
    }
    return load.wantedParts();
  }

  /**
   * A share gets no question if its rows are decided before they are sent. Only a subject moves its
   * streams on, and with them the owners' cursors, which hold back all journals.
   */
  private Optional<Query> anyQueryOfTheGroup() {
    Plans plans = context.plans();
    return IntStream.iterate(plans.rulebook().version(), number -> number > 0, number -> number - 1)
        .mapToObj(plans::version)
        .flatMap(plan -> plan.rules().stream())
        .flatMap(Plans::allLookups)
        .filter(it -> it.place() instanceof Place.Named at && at.members().equals(share.members()))
        .map(Lookup::query)
        .findFirst();
  }

  private void join(Feed feed, int member, List<MemberStream> all) {
    if (all.stream().noneMatch(stream -> stream.feeds().containsKey(feed.account()))) {
      all.add(
          new MemberStream(
              context, table, questions, share, recentKeys, load, member, feed.through(member)));
      all.getLast().feeds().put(feed.account(), feed);
    }
  }

  /** Ends stretches, leaves behind the feeds that have no credit, and merges streams that meet. */
  private void tend(List<MemberStream> all) {
    all.sort(Comparator.comparingLong(MemberStream::lookedUp));
    MemberStream ahead = null;
    for (int at = all.size() - 1; at >= 0; at--) {
      MemberStream stream = all.get(at);
      boolean wasBetween = stream.isBetweenStretches();
      stream.deliver();
      if (stream.isBetweenStretches() && !wasBetween) {
        List<Feed> paused =
            stream.feeds().values().stream().filter(feed -> !feed.takesEpochs()).toList();
        waiting.addAll(paused);
        paused.forEach(feed -> stream.feeds().remove(feed.account()));
      }
      if (stream.isBetweenStretches() && ahead != null && ahead.lookedUp() == stream.lookedUp()) {
        ahead.feeds().putAll(stream.feeds());
        stream.feeds().clear();
      }
      if (stream.feeds().isEmpty()) {
        all.remove(at).cancel();
      } else if (stream.isBetweenStretches()) {
        ahead = stream;
      }
    }
  }

  private int lookUp(List<MemberStream> all, int budget) {
    int work = 0;
    long limit = Epochs.FOREVER;
    for (MemberStream stream : all.reversed()) {
      if (stream.canGoOn()) {
        waiting.addAll(Feed.leaveBehind(stream.feeds().values()));
      }
      work += stream.lookUp(subjects, limit, budget);
      limit = stream.hasRowsLeft() ? limit : stream.lookedUp(); // Its owner may be away.
    }
    return work;
  }
}
