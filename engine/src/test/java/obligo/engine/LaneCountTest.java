package obligo.engine;

import static obligo.engine.LaneHost.USUAL_ROWS_A_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Layout;
import obligo.protocol.Notice;
import obligo.transport.Wire;
import org.junit.jupiter.api.Test;

class LaneCountTest {
  private static final int NODE = 0;
  private static final int HUB = 2;
  private static final int OTHER_HUB = 3;

  private final Map<Integer, Integer> told = new HashMap<>();
  private final LaneCount count =
      new LaneCount(
          new Layout(List.of(0, 1), 2),
          HUB,
          new Machine(),
          (peer, notice) -> told.put(peer, ((Notice.Lanes) notice).count()));
  private int cores = 24;
  private boolean hasRoom = true;
  private int set = LaneHost.AS_NEEDED;
  private boolean areLanesAsked;
  private long nowMs;
  private long rows;

  LaneCountTest() {
    count.admit(NODE);
  }

  @Test
  void aHubThatKeepsUpSaysNothing() {
    run(600, 0.15);
    run(1, 10);
    run(10, 0.15);

    assertThat(told).isEmpty();
  }

  @Test
  void theFirstLaneComesAtOnceAndOthersOnlyForALastingLoad() {
    run(2, 3);
    assertThat(told).isEqualTo(Map.of(NODE, 1, OTHER_HUB, 1));
    run(4, 9);
    run(30, 0.9);
    assertThat(told).containsEntry(NODE, 1);

    run(100, 3);
    assertThat(told).isEqualTo(Map.of(NODE, 4, OTHER_HUB, 4));
  }

  @Test
  void aLaneThatIsTooBusyToReportOftenIsStillRelieved() {
    run(2, 3);
    for (int report = 0; report < 4; report++) {
      run(4, 0);
      run(1, 8);
    }

    assertThat(told).containsEntry(NODE, 2);
  }

  @Test
  void aHubTakesNoMoreThanItsMachineHasCoresFor() {
    cores = 8;
    run(100, 30);

    assertThat(told).containsEntry(NODE, 2);
  }

  @Test
  void aFullMachineTakesOnlyTheFirstLaneSinceMoreWouldCostEveryNode() {
    hasRoom = false;
    run(100, 30);
    assertThat(told).containsEntry(NODE, 1);

    hasRoom = true;
    run(10, 30);
    assertThat(told).containsEntry(NODE, 2);
  }

  @Test
  void lanesGoOnlyAfterMinutesOfCalm() {
    run(20, 1.5);
    run(600, 0.6);
    run(290, 0.01);
    assertThat(told).containsEntry(NODE, 2);

    run(20, 0.01);
    assertThat(told).containsEntry(NODE, 1);
    run(300, 0.01);
    assertThat(told).containsEntry(NODE, 0);
  }

  @Test
  void theBusiestHubDecidesAndNodesDoNot() {
    count.take(OTHER_HUB, new Notice.Lanes(4));
    count.take(NODE, new Notice.Lanes(8));
    run(2, 0.5);

    assertThat(told).isEqualTo(Map.of(NODE, 4, OTHER_HUB, 1));
  }

  @Test
  void anOperatorsNumberHoldsUntilItIsTakenBack() {
    set = 2;
    run(100, 7);
    assertThat(told).containsEntry(NODE, 2);

    set = LaneHost.AS_NEEDED;
    run(1, 7);
    assertThat(told).containsEntry(NODE, 8);
  }

  @Test
  void aNewHubLeavesItsNodesTheirLanesUntilItKnowsThatNoneIsNeeded() {
    areLanesAsked = true;
    run(290, 0.1);
    assertThat(told).isEmpty();

    run(20, 0.1);
    assertThat(told).containsEntry(NODE, 0);
  }

  @Test
  void aRestartedPeerIsToldAgain() {
    run(2, 3);
    told.clear();

    count.brief(NODE);
    count.brief(OTHER_HUB);
    count.brief(NODE + 1);

    assertThat(told).isEqualTo(Map.of(NODE, 1, OTHER_HUB, 1));
  }

  /** The load is in what one lane should take. */
  private void run(int seconds, double load) {
    for (long endMs = nowMs + 1_000L * seconds; nowMs < endMs; nowMs += 100) {
      count.step(nowMs, rows, areLanesAsked);
      rows += (long) (load * USUAL_ROWS_A_SECOND / 10);
    }
  }

  private final class Machine implements LaneHost {
    @Override
    public Wire wireOf(LaneThread thread) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void start(LaneThread thread, Monitor monitor) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void post(LaneThread from, LaneThread to, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int cores() {
      return cores;
    }

    @Override
    public boolean hasRoom() {
      return hasRoom;
    }

    @Override
    public int lanesSet() {
      return set;
    }
  }
}
