package obligo.engine.durable.keeper;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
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

  private record Orphan(Feed feed, long untilMs) {}

  private final DurableContext context;
  private final ObligationTable table;
  private final StoredQuestions questions;
  private final Lasting.Share share;

  /** A query of each index or state that a row may ask about. */
  private final Map<QueryName, Query> subjects = new LinkedHashMap<>();

  /** By member, in order of epochs. */
  private final Map<Integer, List<MemberStream>> streams = new LinkedHashMap<>();

  /** The same lists, which take turns. */
  private final List<List<MemberStream>> inTurn;

  private int nextTurn;

  /** The feeds that may lack a stream of some member. */
  private final Set<Feed> waiting = new LinkedHashSet<>();

  /** For each feed, the number of parts that its owner has been asked for. */
  private final Map<Feed, Integer> partsTold = new LinkedHashMap<>();

  /**
   * By account, oldest first: the feeds whose owners have just gone. They stay in their streams, so
   * that a successor need not have every member feed those seconds again.
   */
  private final SequencedMap<Integer, Orphan> orphans = new LinkedHashMap<>();

  private long stepMs;
  private final RecentKeys recentKeys;
  private final ShareLoad load;
  private final FilterRollout rollout;
  private final ShareFilter filter;
  private final MemberStream.Shared shared;
  private long unaskedSinceMs = Long.MAX_VALUE;

  Keeper(
      DurableContext context,
      ObligationTable table,
      StoredQuestions questions,
      Lasting.Share share,
      int number,
      IntPredicate hasAccount) {
    this.context = context;
    this.table = table;
    this.questions = questions;
    this.share = share;
    recentKeys = new RecentKeys(context.durability());
    load = new ShareLoad(share, context.durability());
    share.members().forEach(member -> streams.put(member, new ArrayList<>(1)));
    inTurn = List.copyOf(streams.values());
    rollout = new FilterRollout(context, number);
    streams.forEach(rollout::addMember);
    filter = new ShareFilter(context, table, share, hasAccount, rollout, recentKeys, load);
    shared = new MemberStream.Shared(share, recentKeys, load, filter, rollout);
  }

  ShareFilter filter() {
    return filter;
  }

  FilterRollout rollout() {
    return rollout;
  }

  /** Takes a batch that has just been saved, and gives it to its feed once members are ready. */
  public void addBatch(Feed feed, Feed.Stored saved) {
    filter.add(saved.batch().obligations(), () -> feed.addBatch(saved));
  }

  /** Whether it is worth beginning a new feed early, for the keys that its first rows missed. */
  public boolean remembersKeys() {
    return !filter.isOn();
  }

  /**
   * How far it has looked up each member, if a new feed can join there. It cannot if the others are
   * far behind, or have stopped in the middle of a stretch.
   */
  public Optional<IntToLongFunction> reached() {
    IntToLongFunction reached =
        member ->
            requireNonNull(streams.get(member)).stream()
                .filter(stream -> !stream.hasRowsLeft())
                .mapToLong(MemberStream::lookedUp)
                .reduce(Long.MIN_VALUE, Math::max);
    long recent = context.journal().next() - context.durability().recentEpochs();
    return reached.applyAsLong(context.node()) >= recent
            && share.members().stream().allMatch(it -> reached.applyAsLong(it) > Long.MIN_VALUE)
        ? Optional.of(reached)
        : Optional.empty();
  }

  RecentKeys recentKeys() {
    return recentKeys;
  }

  public ShareLoad load() {
    return load;
  }

  /** Takes a new feed. If it is {@code kept}, it goes on from its owner's cursor. */
  public void add(Feed feed, boolean kept) {
    Orphan last = orphans.remove(feed.account());
    if (last != null) {
      leaveTheStreams(last.feed());
      if (kept) {
        feed.skipSilence(last.feed());
      }
    }
    waiting.add(feed);
    partsTold.put(feed, share.parts());
  }

  /** Takes a feed that has been cancelled. */
  public void remove(Feed feed, boolean mayResume) {
    partsTold.remove(feed);
    if (mayResume && feed.takesEpochs()) {
      long keptMs = context.durability().recentEpochs() * context.epochMs();
      orphans.put(feed.account(), new Orphan(feed, stepMs + keptMs));
    } else {
      leaveTheStreams(feed);
    }
  }

  private void leaveTheStreams(Feed feed) {
    waiting.remove(feed);
    streams.values().forEach(all -> all.forEach(stream -> stream.feeds().remove(feed.account())));
  }

  /** Comes before a row with this query is searched for. */
  void follow(Query query) {
    subjects.putIfAbsent(ObligationTable.subjectOf(query), query);
  }

  /** Does about so much work, and returns how much. */
  int step(int budget, long nowMs) {
    stepMs = nowMs;
    while (!orphans.isEmpty() && orphans.firstEntry().getValue().untilMs() <= nowMs) {
      leaveTheStreams(orphans.pollFirstEntry().getValue().feed());
    }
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
    int work = partsTold.isEmpty() ? 0 : filter.step(budget, nowMs);
    for (int left = streams.size(); left > 0 && work < budget; left--) {
      List<MemberStream> next = inTurn.get(nextTurn);
      nextTurn = (nextTurn + 1) % inTurn.size();
      // Most steps bring an answer from only a few members.
      if (next.size() == 1 && next.getFirst().awaitsItsMember(subjects.size())) {
        continue;
      }
      for (int done = 1; done > 0 && work < budget; work += done) {
        tend(next);
        done = lookUp(next, budget);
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
    if (all.stream().anyMatch(stream -> stream.feeds().containsKey(feed.account()))) {
      return;
    }
    long through = feed.through(member);
    for (MemberStream stream : all) {
      if (stream.isBetweenStretches() && stream.lookedUp() == through) {
        stream.feeds().put(feed.account(), feed);
        return;
      }
    }
    all.add(new MemberStream(context, table, questions, shared, member, through));
    all.getLast().feeds().put(feed.account(), feed);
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
        ahead.takeOver(stream);
      }
      if (stream.feeds().isEmpty()) {
        all.remove(at).cancel();
      } else if (stream.isBetweenStretches()) {
        ahead = stream;
      }
    }
  }

  /**
   * The member reads its journal once for each stream. So only the two foremost and the last ask
   * it, and the others wait until they are among those, or the last has come by.
   */
  private int lookUp(List<MemberStream> all, int budget) {
    int work = 0;
    long limit = Epochs.FOREVER;
    int ahead = 0;
    MemberStream last = all.stream().filter(stream -> !stream.isHeldUp()).findFirst().orElse(null);
    for (MemberStream stream : all.reversed()) {
      if (stream.canGoOn()) {
        waiting.addAll(Feed.leaveBehind(stream.feeds().values()));
      }
      if (ahead < 2 || stream.equals(last) || stream.isFedKeys() || !stream.isBetweenStretches()) {
        work += stream.lookUp(subjects, limit, budget);
      }
      ahead += stream.isHeldUp() ? 0 : 1;
      limit = stream.hasRowsLeft() ? limit : stream.lookedUp(); // Its owner may be away.
    }
    return work;
  }
}
