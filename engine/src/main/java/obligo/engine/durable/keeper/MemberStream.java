package obligo.engine.durable.keeper;

import static java.util.Objects.requireNonNull;
import static obligo.protocol.Feed.RESET;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.engine.durable.history.EventFiler;
import obligo.engine.durable.rows.AskedRows;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Weight;
import obligo.engine.durable.settler.Feed;
import obligo.engine.durable.settler.ObligationTable;
import obligo.engine.durable.settler.RecentKeys;
import obligo.engine.durable.settler.StoredObligation;
import obligo.engine.durable.settler.StoredQuestions;
import obligo.engine.durable.settler.Visits;
import obligo.engine.paths.WorkPath;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Gap;
import obligo.protocol.Lasting;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * One member's keys, for the feeds of a share that are equally far. Each stretch of epochs is
 * looked up in the table. Keys tell only how many events there were, so the member is then asked
 * about the rows that test or report their fields.
 */
final class MemberStream {
  /** The member is asked about rows that may have about so many matches at a time. */
  private static final int MOST_MATCHES_CHECKED = 1 << 16;

  private record Key(long high, int low) {}

  @SuppressWarnings("ArrayRecordComponent") // Checks are never compared.
  private record Check(
      StoredObligation obligation, byte[] key, long witness, AskedRows.Row asked) {}

  /** What all streams of a share have in common. */
  record Shared(
      Lasting.Share share,
      RecentKeys recentKeys,
      ShareLoad load,
      ShareFilter filter,
      FilterRollout rollout) {}

  private final DurableContext context;
  private final ObligationTable table;
  private final StoredQuestions questions;
  private final Lasting.Share share;
  private final RecentKeys recentKeys;
  private final ShareLoad load;
  private final ShareFilter filter;
  private final FilterRollout rollout;
  private final int member;
  private final Map<Integer, Feed> feeds = new TreeMap<>();
  private final Map<QueryName, Tap> taps = new LinkedHashMap<>();

  private final Visits visits;
  private final Set<Gap> gaps = new LinkedHashSet<>();
  private final List<Check> checks = new ArrayList<>();
  private AskedRows checked;
  private long mostMatchesOfChecks;
  private boolean awaitsChecks;

  /** One that had no answer when a stretch was last to begin. */
  private @Nullable Tap awaited;

  /** The feeds have all through this epoch. The stretch after it ends with {@link #lookedUp}. */
  private long delivered;

  private long lookedUp;

  MemberStream(
      DurableContext context,
      ObligationTable table,
      StoredQuestions questions,
      Shared shared,
      int member,
      long through) {
    this.context = context;
    visits = new Visits(context.tables());
    this.table = table;
    this.questions = questions;
    share = shared.share();
    recentKeys = shared.recentKeys();
    load = shared.load();
    filter = shared.filter();
    rollout = shared.rollout();
    this.member = member;
    lookedUp = through;
    delivered = through;
    checked = new AskedRows(context, new int[] {member});
  }

  long lookedUp() {
    return lookedUp;
  }

  /** Whether it has asked for any. */
  boolean isFedKeys() {
    return !taps.isEmpty();
  }

  /** The last epoch of which it has had any answer. */
  long fedThrough() {
    return taps.values().stream().mapToLong(Tap::fedThrough).reduce(lookedUp, Math::max);
  }

  /** Has them asked for again, from its next stretch on. */
  void forgetFedKeys() {
    taps.values().forEach(Tap::cancel);
    taps.clear();
  }

  /** By their accounts. One may be added only while this {@link #isBetweenStretches}. */
  Map<Integer, Feed> feeds() {
    return feeds;
  }

  /**
   * Takes the feeds of a stream that is equally far, and what that has asked if this has asked
   * nothing. Both must be {@linkplain #isBetweenStretches between stretches}.
   */
  void takeOver(MemberStream other) {
    feeds.putAll(other.feeds);
    other.feeds.clear();
    if (taps.isEmpty()) {
      taps.putAll(other.taps);
      other.taps.clear();
    }
  }

  boolean isBetweenStretches() {
    return delivered == lookedUp;
  }

  /** Whether nothing can be done for it until its member answers. */
  boolean awaitsItsMember(int subjects) {
    return awaited != null
        && awaited.isWaiting()
        && isBetweenStretches()
        && taps.size() == subjects
        && !feeds.isEmpty();
  }

  boolean hasRowsLeft() {
    return !visits.areOver();
  }

  /** Whether it is in the middle of a stretch, and waits for owners that may be away. */
  boolean isHeldUp() {
    return hasRowsLeft() && feeds.values().stream().noneMatch(Feed::hasCredit);
  }

  /** Whether it is in the middle of a stretch, and some feed can take more of that. */
  boolean canGoOn() {
    return hasRowsLeft() && !awaitsChecks && feeds.values().stream().anyMatch(Feed::hasCredit);
  }

  /**
   * Looks up more of its stretch, or begins the next, up to an epoch at most. Returns the work
   * done, or 0 if it cannot.
   */
  int lookUp(Map<QueryName, Query> subjects, long limit, int budget) {
    int work = isBetweenStretches() ? beginStretch(subjects, limit) : 0;
    if (canGoOn()) {
      work += visits.advance(budget);
      if (!checks.isEmpty() && (visits.areOver() || mostMatchesOfChecks >= MOST_MATCHES_CHECKED)) {
        checked.ask(/* isUrgent= */ true);
        awaitsChecks = true;
      }
    }
    return work;
  }

  private int beginStretch(Map<QueryName, Query> subjects, long limit) {
    if (subjects.isEmpty() || lookedUp >= limit || !rollout.mayAsk(member)) {
      return 0;
    }
    subjects.forEach(
        (name, query) ->
            taps.computeIfAbsent(
                name, _ -> new Tap(context.peers(), member, share, query, rollout.number())));
    context.paths().took(WorkPath.KEEPERS);
    long last = limit;
    for (Tap tap : taps.values()) {
      Answers next = tap.after(lookedUp);
      awaited = next == null ? tap : awaited;
      last = Math.min(last, next == null ? lookedUp : next.coverage().through());
    }
    if (last == lookedUp) {
      return 0;
    }
    lookedUp = last;
    feeds.values().forEach(feed -> feed.noteLookedUp(member, lookedUp));
    int work = 1;
    for (Tap tap : taps.values()) {
      Answers fed = requireNonNull(tap.after(delivered));
      work += fed.matches().size() / Weight.EVENTS_A_UNIT;
      fed.gaps().forEach(this::add);
      switch (tap.query()) {
        case Query.Events events -> {
          remember(events.index().name(), fed.matches());
          visit(events.index().name(), fed.matches());
        }
        case Query.States state -> {
          if (tap.mayHoldLostValues(feeds.values(), delivered, lookedUp)) {
            table.visitAll(state, visits, setting(delivered + 1, Matches.UNKNOWN));
          }
          visit(state, fed.matches());
        }
      }
    }
    if (!gaps.isEmpty() && knowsNoState()) {
      feeds.values().forEach(feed -> feed.noteUnknownStates(member));
    }
    return work;
  }

  private boolean knowsNoState() {
    List<Tap> ofStates =
        taps.values().stream().filter(tap -> tap.query() instanceof Query.States).toList();
    return !ofStates.isEmpty() && ofStates.stream().allMatch(tap -> tap.isBlankIn(lookedUp));
  }

  private void add(Gap gap) {
    if (gap.to() > delivered && gap.from() <= lookedUp) {
      gaps.add(new Gap(member, Math.max(gap.from(), delivered + 1), Math.min(gap.to(), lookedUp)));
    }
  }

  private void remember(QueryName index, Matches keys) {
    boolean areAll = rollout.withholdsNothing();
    if (areAll && !recentKeys.extend(index, member, delivered + 1, lookedUp)) {
      return;
    } else if (areAll) {
      gaps.forEach(recentKeys::add);
    }
    int[] rows = inTheStretch(keys);
    filter.noteFed(rows.length);
    for (int at : rows) {
      load.countKey(keys.epoch(at));
      if (areAll) {
        recentKeys.add(index, keys.keyHigh(at), keys.keyLow(at), keys.epoch(at));
      }
    }
  }

  private int[] inTheStretch(Matches keys) {
    return IntStream.range(0, keys.size())
        .filter(at -> delivered < keys.epoch(at) && keys.epoch(at) <= lookedUp)
        .toArray();
  }

  /**
   * A reset passes over the keys that its own epoch sets, so no row is told a value that it never
   * had. A feed may leave at any row, and a reset that only begins the answer of a member's
   * successor is not repeated on its next stream, nor are the values that follow that.
   */
  private void visit(Query.States state, Matches keys) {
    int[] rows = inTheStretch(keys);
    filter.noteFed(rows.length);
    Map<Long, Set<Key>> setAfterAReset = new HashMap<>();
    for (int at : rows) {
      boolean isReset = keys.value(at) >= RESET;
      long value = keys.value(at) - (isReset ? RESET : 0);
      ObligationTable.KeyVisitor visitor = setting(keys.epoch(at), value);
      if (isReset) {
        // It is complete before any row is visited.
        Set<Key> set = setAfterAReset.computeIfAbsent(keys.epoch(at), _ -> new HashSet<>());
        table.visitAll(state, visits, passingOver(set, visitor));
      } else {
        Set<Key> set = setAfterAReset.get(keys.epoch(at));
        if (set != null) {
          set.add(new Key(keys.keyHigh(at), keys.keyLow(at)));
        }
        table.visit(state, keys.keyHigh(at), keys.keyLow(at), visits, visitor);
      }
    }
  }

  private static ObligationTable.KeyVisitor passingOver(
      Set<Key> keys, ObligationTable.KeyVisitor visitor) {
    return (key, row, high, low) -> {
      if (!keys.contains(new Key(high, low))) {
        visitor.accept(key, row, high, low);
      }
    };
  }

  private ObligationTable.KeyVisitor setting(long epoch, long value) {
    return (key, row, _, _) -> {
      if (epoch <= row.to()) {
        offer(row, key, Matches.NO_WITNESS, epoch, value);
      }
    };
  }

  /** Each row is visited once, and is given its matches in order. */
  private void visit(QueryName subject, Matches keys) {
    Map<Key, NavigableMap<Long, Long>> countsByKey = new LinkedHashMap<>();
    for (int at : inTheStretch(keys)) {
      if (table.mayMatch(subject, keys.keyHigh(at))) {
        countsByKey
            .computeIfAbsent(new Key(keys.keyHigh(at), keys.keyLow(at)), _ -> new TreeMap<>())
            .merge(keys.epoch(at), keys.value(at), Long::sum);
      }
    }
    countsByKey.forEach(
        (digest, counts) ->
            table.visitMatches(
                subject,
                digest.high,
                digest.low,
                counts.size(),
                visits,
                (key, row, witness) ->
                    match(
                        row,
                        key,
                        witness,
                        digest,
                        counts.subMap(row.from(), true, row.to(), true))));
  }

  private void match(
      StoredObligation row, byte[] key, long witness, Key digest, NavigableMap<Long, Long> counts) {
    if (!EventFiler.readsEvents((Query.Events) questions.query(row.question()))) {
      counts.forEach((epoch, count) -> offer(row, key, witness, epoch, count));
    } else if (!counts.isEmpty() && feeds.containsKey(row.owner())) {
      AskedRows.Row asked =
          checked.add(
              questions.get(row.question()),
              digest.high,
              digest.low,
              table.argumentsOf(row),
              Math.max(row.from(), delivered + 1),
              Math.min(row.to(), lookedUp));
      checks.add(new Check(row, key, witness, asked));
      counts.values().forEach(count -> mostMatchesOfChecks += count);
    }
  }

  private void offer(StoredObligation row, byte[] key, long witness, long epoch, long value) {
    offer(
        row,
        new Feed.Found(
            row.tag(), member, epoch, value, Values.NONE, witness, questions.ifAny(row, key)));
  }

  private void offer(StoredObligation row, Feed.Found found) {
    Feed feed = feeds.get(row.owner());
    if (feed != null) {
      feed.offer(found);
    }
  }

  /** Gives the feeds what the member has answered, and ends the stretch if that was the last. */
  void deliver() {
    if (awaitsChecks && checked.areAnsweredBy(member, lookedUp)) {
      for (Check check : checks) {
        StoredObligation row = check.obligation();
        Feed.Found.forEachIn(
            check.asked().matches(),
            row.tag(),
            check.witness(),
            questions.ifAny(row, check.key()),
            found -> offer(row, found));
      }
      // The member may have lost its journal since it fed these keys.
      checked.gaps().forEach(this::add);
      checks.clear();
      checked = new AskedRows(context, new int[] {member});
      mostMatchesOfChecks = 0;
      awaitsChecks = false;
    }
    if (!isBetweenStretches() && visits.areOver() && !awaitsChecks) {
      List<Gap> found = List.copyOf(gaps);
      feeds.values().forEach(feed -> feed.advance(member, lookedUp, found));
      gaps.clear();
      delivered = lookedUp;
    }
  }

  void cancel() {
    taps.values().forEach(Tap::cancel);
    checked.cancel();
  }
}
