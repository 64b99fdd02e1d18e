package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.LONGEST_NEAR_WINDOW;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Instances with a deadline fill most of a node's room, and those with none take turns. If it is
 * near they keep that room, and otherwise they take turns too.
 */
@ParameterizedClass
@ValueSource(ints = {LONGEST_NEAR_WINDOW, 864_000})
class LargeTurnTest {
  private static final String RULES =
      """
      rule small on r: req(n == 1) at a expect eventually ack(k == r.k) at here
      rule far on r: req(n == 3) at a expect eventually ack(k == r.k) at b
      rule older on r: req(n == 4) at a expect eventually ack(k == r.k) at here
      rule large on r: req(n == 2) at a
        expect always count[-36000,0](ack(k == r.k, n > r.n) at here) <= 5000000
      """;
  private static final long SMALL_KEY = -1;
  private static final long HOT_KEY = -2;
  private static final long FIRST_OLDER_KEY = 10_000;
  private static final int OLDER = 1_200;

  private final boolean isNear;
  private final SmallCluster cluster;

  LargeTurnTest(int window) {
    isNear = window <= LONGEST_NEAR_WINDOW;
    String filler =
        "rule filler on r: req(n == 0) at a expect eventually[0,%d] ack(k == r.k) at here\n"
            .formatted(window);
    cluster = new SmallCluster(List.of("a", "b"), filler + RULES, Budget.forHeap(16 << 20));
  }

  @Test
  void aLargeInstanceThatHasLeftDoesNotStopTheTurnsOfSmallOnes() {
    openASmallAndALargeOne();

    save(List.of(event(ACK, SMALL_KEY, 0)));
    waitWithinTheDeadline(600);

    assertThat(cluster.verdictsOf("small")).containsExactly(Verdict.MET);
  }

  /** The settler has said that it must first read its journal, so that turn never ends. */
  @Test
  void norDoesItBesideATurnThatWaitsForADeadSettler() {
    openOlderOnes();
    save(List.of(event(REQ, SMALL_KEY, 3)));
    for (int epoch = 0; epoch < 300; epoch++) {
      cluster.seal(1, List.of());
    }
    int held = fillTheRoom();
    save(events(REQ, held / 5, i -> held + i));
    for (int epoch = 0; epoch < 300; epoch++) {
      cluster.seal(1, events(ACK, 1_000, i -> i));
    }
    cluster.failOver(1, Capacity.ONE_CORE);
    cluster.idle(50, 0);
    save(events(ACK, held / 2, i -> i));

    cluster.virtual.leader(1).orElseThrow().stop();
    save(events(ACK, 2 * held, i -> i));
    cluster.idle(50, 0);
    openASmallAndALargeOne();

    save(List.of(event(ACK, SMALL_KEY, 0)));
    waitWithinTheDeadline(3_000);

    assertThat(cluster.verdictsOf("small")).containsExactly(Verdict.MET);
  }

  private void openASmallAndALargeOne() {
    int held = fillTheRoom();
    save(events(ACK, held / 4 + OLDER, i -> i));
    cluster.idle(30, 0);
    openOlderOnes();
    save(List.of(event(REQ, SMALL_KEY, 1)));
    save(List.of(event(REQ, HOT_KEY, 2)));
    for (int epoch = 0; epoch < 120; epoch++) {
      save(Collections.nCopies(320, event(ACK, HOT_KEY, 5)));
    }
    List<Event> swap = new ArrayList<>(events(ACK, OLDER, i -> FIRST_OLDER_KEY + i));
    swap.addAll(events(REQ, OLDER, i -> 2 * FIRST_OLDER_KEY + i));
    save(swap);
    cluster.idle(50, 0);
  }

  /** The oldest stay in memory, so these make the next ones leave. */
  private void openOlderOnes() {
    save(LongStream.range(0, OLDER).mapToObj(i -> event(REQ, FIRST_OLDER_KEY + i, 4)).toList());
  }

  private void waitWithinTheDeadline(int epochs) {
    cluster.idle(epochs, isNear ? new int[0] : new int[] {0});
  }

  private int fillTheRoom() {
    for (int held = 0; ; held += 100) {
      long first = held;
      if (held == 7_500 || !cluster.offer(0, events(REQ, 100, i -> first + i))) {

        return held;
      }
      cluster.tick();
    }
  }

  private void save(List<Event> events) {
    cluster.seal(0, events);
    cluster.tick();
  }

  private static Event event(int type, long key, long n) {
    return new Event(type, new long[] {key, n}, Event.NO_TEXTS);
  }
}
