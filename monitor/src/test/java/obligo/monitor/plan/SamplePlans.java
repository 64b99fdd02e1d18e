package obligo.monitor.plan;

import java.util.List;
import java.util.Map;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Event;
import obligo.model.Topology;

/** A compiled rule for tests that need a real index, and the events that go into that index. */
public final class SamplePlans {
  private static final Rulebook RULES =
      Rulebook.of(
          Rules.compile(
              """
              event hold(id: int, amount: int, channel: text)
              event capture(id: int, amount: int)

              event refund(id: int, amount: int)
              rule captured "A wire is captured for less than was held"
                on h: hold(channel == "wire") at a
                expect eventually[0,30] capture(id == h.id, amount < h.amount) at b
              rule refunded
                on h: hold at a
                expect eventually[0,30] refund(id == h.id, amount < h.amount) at b
              """,
              new Topology(List.of("a", "b"), Map.of())));

  public static final Plans PLANS = new Plans(RULES);

  /** Captures, with the id as their key and the amount as their row. */
  public static final Index CAPTURES = PLANS.version(1).indexes().getFirst();

  /** The same for refunds. */
  public static final Index REFUNDS = PLANS.version(1).indexes().getLast();

  private SamplePlans() {}

  public static Event capture(long id, long amount) {
    return event(CAPTURES, id, amount);
  }

  public static Event event(Index index, long id, long amount) {
    return new Event(index.type().id(), new long[] {id, amount}, Event.NO_TEXTS);
  }

  public static long keyHigh(long id) {
    return PLANS.digests().high(new long[] {id}, 1);
  }

  public static int keyLow(long id) {
    return PLANS.digests().low(new long[] {id}, 1);
  }

  /** Asks for every capture in a window around its anchor, each with its node. */
  public static Template captures(long first, long last, long due, boolean filterable) {
    return captures(first, last, due, filterable, false);
  }

  /** The same, and if asked with its amount. */
  public static Template captures(
      long first, long last, long due, boolean filterable, boolean withAmount) {
    return new Template(
        1,
        List.of(new Selector(CAPTURES, first, last, 0, withAmount ? 1 : 0, true)),
        due,
        filterable);
  }
}
