package obligo.monitor.settler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.engine.Tuning;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.monitor.Budget;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.Matches;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import org.junit.jupiter.api.Test;

/** A settler that is asked about a state in epochs that it has not reached. */
class UpcomingWindowsTest {
  private static final int FREEZE = 0;
  private static final int THAW = 1;
  private static final long[] KEY = {7};

  private static final Plans PLANS =
      new Plans(
          Rulebook.of(
              Rules.compile(
                  """
                  event freeze(k: int)
                  event thaw(k: int)
                  state frozen(k) from freeze to thaw
                  rule r on t: thaw at a expect always[0,5] not frozen(k == t.k) at b
                  """,
                  new Topology(List.of("a", "b"), Map.of()))));
  private static final Index FROZEN = PLANS.version(1).indexes().getFirst();

  private final Settler settler =
      new Settler(
          0,
          new CountingJournal(epoch -> Batch.sealed(epoch, List.of())),
          PLANS,
          Tuning.DEFAULT,
          Budget.DEFAULT,
          _ -> {});

  @Test
  void saysNothingOfAKeyThatIsOffAgainWhenTheWindowBegins() {
    take(FREEZE, 4);
    IncomingObligation asked = askFrom(20);
    take(THAW, 9);
    take(FREEZE, 14);
    take(THAW, 30);

    assertThat(asked.hasAnswer()).isFalse();
  }

  @Test
  void tellsAKeysValueOnceItHasReachedTheWindow() {
    take(FREEZE, 4);
    IncomingObligation asked = askFrom(20);
    take(FREEZE, 19);
    assertThat(told(asked)).isEmpty();

    take(FREEZE, 22);
    take(THAW, 30);
    assertThat(told(asked)).containsExactly("20 on", "23 off");
  }

  @Test
  void feedsNoKeysBeforeItHasReachedTheFeedsFirstEpoch() {
    take(FREEZE, 4);
    Feed feed = settler.open(new Feed.Terms(1, FROZEN, 0, 1, 20));
    assertThat(feed.take().digests().size()).isZero();

    take(FREEZE, 20);
    assertThat(feed.take().digests().size()).isOne();
  }

  /** Has the settler take one event, and then empty epochs through this one. */
  private void take(int type, long through) {
    List<Event> events = List.of(new Event(type, KEY, Event.NO_TEXTS));
    settler.take(new Batch(settler.next(), 0, events, Batch.End.SEAL, through, false, false));
  }

  private IncomingObligation askFrom(long anchor) {
    var template = new Template(1, List.of(new Selector(FROZEN, 0, 5, 0, 0, true)), 0, false);
    var asked = new IncomingObligation(_ -> {}, 0, 1, template, anchor, 0, 0, NodeSet.of(0));
    asked.setKey(PLANS.digests().high(KEY, 1), PLANS.digests().low(KEY, 1));
    settler.admit(List.of(asked), 1);
    return asked;
  }

  private static List<String> told(IncomingObligation asked) {
    Matches matches = asked.takeMatches();
    return matches == null
        ? List.of()
        : IntStream.range(0, matches.size())
            .mapToObj(i -> matches.epoch(i) + (matches.amount(i) == Matches.ON ? " on" : " off"))
            .toList();
  }
}
