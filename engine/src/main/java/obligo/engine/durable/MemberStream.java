package obligo.engine.durable;

import static java.util.Objects.requireNonNull;
import static obligo.protocol.Feed.RESET;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
  private record Match(int account, Feed.Found found) {}

  private record Check(StoredObligation obligation, AskedRows.Row asked) {}

  private final DurableContext context;
  private final ObligationTable table;
  private final StoredQuestions questions;
  private final Lasting.Share share;
  private final int member;
  private final Map<Integer, Feed> feeds = new TreeMap<>();
  private final Map<QueryName, Tap> taps = new LinkedHashMap<>();

  private final List<Match> matches = new ArrayList<>();
  private final Set<Gap> gaps = new LinkedHashSet<>();
  private final Map<ByteBuffer, Check> checks = new LinkedHashMap<>();

  /** Null unless a stretch has been looked up, and the feeds have yet to get it. */
  private @Nullable AskedRows stretch;

  private long lookedUp;

  MemberStream(
      DurableContext context,
      ObligationTable table,
      StoredQuestions questions,
      Lasting.Share share,
      int member,
      long through) {
    this.context = context;
    this.table = table;
    this.questions = questions;
    this.share = share;
    this.member = member;
    lookedUp = through;
  }

  long lookedUp() {
    return lookedUp;
  }

  /** By their accounts. One may be added only while this {@link #isBetweenStretches}. */
  Map<Integer, Feed> feeds() {
    return feeds;
  }

  boolean isBetweenStretches() {
    return stretch == null;
  }

  /**
   * Looks up the next stretch, up to an epoch at most. Returns the work done, or 0 if it cannot.
   */
  int lookUp(Map<QueryName, Query> subjects, long limit) {
    if (stretch != null || subjects.isEmpty() || lookedUp >= limit) {
      return 0;
    }
    subjects.forEach(
        (name, query) ->
            taps.computeIfAbsent(name, _ -> new Tap(context.peers(), member, share, query)));
    long last = limit;
    for (Tap tap : taps.values()) {
      Answers next = tap.after(lookedUp);
      last = Math.min(last, next == null ? lookedUp : next.coverage().through());
    }
    if (last == lookedUp) {
      return 0;
    }
    var asked = new AskedRows(context, new int[] {member});
    int work = 1;
    for (Tap tap : taps.values()) {
      work += lookUp(tap.query(), requireNonNull(tap.after(lookedUp)), last, asked);
    }
    asked.ask(/* isUrgent= */ true);
    stretch = asked;
    lookedUp = last;
    feeds.values().forEach(feed -> feed.noteLookedUp(member, lookedUp));
    return work;
  }

  private int lookUp(Query subject, Answers fed, long last, AskedRows asked) {
    Matches keys = fed.matches();
    int work = keys.size() / DurableSettler.EVENTS_A_UNIT;
    for (int at = 0; at < keys.size(); at++) {
      long epoch = keys.epoch(at);
      boolean isReset = subject instanceof Query.States && keys.value(at) >= RESET;
      long value = keys.value(at) - (isReset ? RESET : 0);
      if (lookedUp < epoch && epoch <= last) {
        ObligationTable.KeyVisitor visitor =
            (key, row, high, low) -> {
              if (!feeds.containsKey(row.owner()) || epoch > row.to()) {
                return;
              }
              if (!(questions.query(row.question()) instanceof Query.Events query)
                  || (row.from() <= epoch && !EventFiler.readsEvents(query))) {
                matches.add(
                    new Match(
                        row.owner(),
                        new Feed.Found(
                            row.tag(),
                            member,
                            epoch,
                            value,
                            Values.NONE,
                            questions.ifAny(row, key))));
              } else if (row.from() <= epoch) {
                checks.computeIfAbsent(
                    ByteBuffer.wrap(key), _ -> check(row, high, low, last, asked));
              }
            };
        work +=
            subject instanceof Query.States state && isReset
                ? table.visitAll(state, visitor)
                : table.visit(subject, keys.keyHigh(at), keys.keyLow(at), visitor);
      }
    }
    for (Gap gap : fed.gaps()) {
      if (gap.to() > lookedUp && gap.from() <= last) {
        gaps.add(new Gap(member, Math.max(gap.from(), lookedUp + 1), Math.min(gap.to(), last)));
      }
    }
    return work;
  }

  private Check check(StoredObligation row, long high, int low, long last, AskedRows asked) {
    return new Check(
        row,
        asked.add(
            questions.get(row.question()),
            high,
            low,
            table.argumentsOf(row),
            Math.max(row.from(), lookedUp + 1),
            Math.min(row.to(), last)));
  }

  /** Gives the feeds the stretch that has been looked up, if the member has answered about it. */
  @SuppressWarnings("ByteBufferBackingArray") // Each key wraps the whole of its array.
  void deliver() {
    if (stretch == null || !stretch.areAnsweredBy(member, lookedUp)) {
      return;
    }
    checks.forEach(
        (key, check) -> {
          StoredObligation row = check.obligation();
          Feed.Found.forEachIn(
              check.asked().matches(),
              row.tag(),
              questions.ifAny(row, key.array()),
              found -> matches.add(new Match(row.owner(), found)));
        });
    for (Match match : matches) {
      Feed feed = feeds.get(match.account());
      if (feed != null) {
        feed.offer(match.found());
      }
    }
    List<Gap> found = List.copyOf(gaps);
    feeds.values().forEach(feed -> feed.advance(member, lookedUp, found));
    matches.clear();
    gaps.clear();
    checks.clear();
    stretch = null;
  }

  void cancel() {
    taps.values().forEach(Tap::cancel);
    if (stretch != null) {
      stretch.cancel();
    }
  }
}
