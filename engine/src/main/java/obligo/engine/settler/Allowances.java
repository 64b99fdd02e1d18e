package obligo.engine.settler;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import obligo.planner.Query;
import obligo.protocol.Matches;

/**
 * How many more events each query may test in this epoch. Many obligations about a hot key, each
 * with its own arguments, cost their number times its events. Those that go beyond the allowance
 * are {@linkplain Matches#DECLINED declined}, so that the rest of their batches stays on time.
 */
final class Allowances {
  /** The allowance grows by so many tests for each event of the epoch. */
  private static final int TESTS_AN_EVENT = 32;

  /** One search may always make this part of an allowance's tests, so a cold key is never late. */
  private static final int FREE_PART = 1 << 13;

  private static final int TESTS_A_UNIT = 32;

  /** Without those of the epoch's events, an allowance is at most this part of a step. */
  private static final int STEP_PART = 4;

  /** By half of the name of a query. */
  private final Long2LongOpenHashMap spent = new Long2LongOpenHashMap();

  private final long least;
  private long allowance;
  private long spentByAll;
  private long tests;

  Allowances(long testsAnEpoch) {
    least = testsAnEpoch;
    allowance = least;
  }

  /** Begins an epoch that has so many events, at a settler whose steps have this budget. */
  void renew(int events, int budget) {
    allowance =
        Math.min(least, (long) budget * TESTS_A_UNIT / STEP_PART)
            + Math.min(TESTS_AN_EVENT, least / TESTS_AN_EVENT) * events;
    spent.clear();
    spentByAll = 0;
  }

  /** Each query's allowance shrinks once all together have spent more than one. */
  long left(Query query) {
    long own = spentByAll <= allowance ? allowance : allowance * allowance / spentByAll;
    return own - spent.get(query.name().low());
  }

  /** To begin so many tests would only use up the allowance, for a few of their obligations. */
  boolean isFarBeyond(long testsOfAKey) {
    return testsOfAKey > 2 * allowance;
  }

  boolean areFree(int testsOfASearch) {
    return testsOfASearch <= least / FREE_PART;
  }

  /** Notes the tests of one search. They may be free. */
  void charge(Query query, long made, boolean isCharged) {
    tests += made;
    if (isCharged) {
      spent.addTo(query.name().low(), made);
      spentByAll += made;
    }
  }

  /** A running count. */
  long workDone() {
    return tests / TESTS_A_UNIT;
  }
}
