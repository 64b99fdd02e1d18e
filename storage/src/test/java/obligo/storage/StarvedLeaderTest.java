package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.feed;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who leads when processes are short of processor time, cold or about to stop. */
class StarvedLeaderTest {
  /** Eight election timeouts, and a third of what a slowdown of 25 allows if pulses still come. */
  private static final Duration LONG_SILENCE = Duration.ofMillis(1200);

  /** Twice the time for which seat 0 must have kept up. */
  private static final Duration TIME_TO_HAND_BACK = Duration.ofMillis(2400);

  /** Four times as long as a leader must have been behind. */
  private static final Duration TIME_TO_GIVE_UP = Duration.ofMillis(9600);

  private static final Duration FIRST_REST = Duration.ofSeconds(15);

  private Cluster<Journal> cluster;

  @BeforeEach
  void start(@TempDir Path root) {
    cluster = Journals.cluster(root, 3).startAll();
    await("seat 0 leads", () -> cluster.termLed(0) > 0);
    feed(cluster, 0, 2);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aStarvedLeaderKeepsItsLeadThroughALongSilence() throws InterruptedException {
    starveSeatZero();
    long term = cluster.termLed(0);

    var stall = cluster.stall(0, /* hasPulse= */ true);
    Thread.sleep(LONG_SILENCE);
    var known = cluster.at(1).status().leaderSeat();
    stall.complete(null);

    assertThat(known).hasValue(0);
    feed(cluster, 2, 4);
    assertThat(cluster.termLed(0)).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatHangsForGoodIsStillReplaced(boolean hasPulse) {
    cluster.slowdowns.put(0, 4);

    var _ = cluster.stall(0, hasPulse);

    await("another seat leads", () -> cluster.termLed(1) + cluster.termLed(2) > 0);
  }

  @Test
  void aStarvedLeaderThatIsCutOffStepsDownAndIsReplaced() throws InterruptedException {
    starveSeatZero();

    cluster.cutOff(0);

    await("it steps down", () -> cluster.termLed(0) == 0);
    feed(cluster, 2, 4);
    assertHolds(cluster, cluster.leader(), 0, 4);
  }

  @Test
  void theLeadGoesBackOnlyToAProcessThatIsWarmAndHasRoom() throws InterruptedException {
    cluster.kill(0);
    feed(cluster, 2, 4);

    cluster.cold.add(0);
    cluster.start(0);
    await("seat 0 has caught up", () -> cluster.at(0).status().serving());
    Thread.sleep(TIME_TO_HAND_BACK);
    assertThat(cluster.leader()).isNotZero();

    cluster.slowdowns.put(0, 4);
    cluster.cold.clear();
    Thread.sleep(TIME_TO_HAND_BACK.dividedBy(4));
    assertThat(cluster.leader()).isNotZero();

    cluster.slowdowns.clear();
    await("seat 0 leads again", () -> cluster.leader() == 0);
  }

  @Test
  void aStarvedLeaderThatIsBehindHandsOverToTheSeatThatHasRoom() {
    cluster.slowdowns.put(0, 11);
    cluster.slowdowns.put(1, 11);
    cluster.timesInStep.put(0, Duration.ofMillis(1));

    await("seat 2 leads", () -> cluster.termLed(2) > 0);

    assertHolds(cluster, 2, 0, 2);
  }

  @Test
  void itTakesTheLeadBackSoonOnlyIfItsStandInIsBehindToo() throws InterruptedException {
    cluster.slowdowns.put(0, 11);
    cluster.timesInStep.put(0, Duration.ofMillis(1));
    await("another seat leads", () -> cluster.termLed(1) + cluster.termLed(2) > 0);

    cluster.slowdowns.clear();
    cluster.timesInStep.clear();
    Thread.sleep(FIRST_REST.plus(TIME_TO_HAND_BACK));

    assertThat(cluster.leader()).isNotZero();
    cluster.timesInStep.put(cluster.leader(), Duration.ofMillis(1));
    await("seat 0 leads again", () -> cluster.termLed(0) > 0);
  }

  @Test
  void whileItRestsItStillRelievesALeaderThatMustStop() {
    cluster.kill(2);
    cluster.slowdowns.put(0, 11);
    cluster.timesInStep.put(0, Duration.ofMillis(1));
    await("seat 1 leads", () -> cluster.termLed(1) > 0);
    cluster.timesInStep.clear();
    long restingNanos = System.nanoTime();

    await(
        "it has handed over",
        () -> {
          retire(1);
          return cluster.termLed(0) > 0;
        });

    // Its rest lasts for 15 s.
    assertThat(Duration.ofNanos(System.nanoTime() - restingNanos))
        .isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void anOverloadOfAllMachinesChangesNoLeader() throws InterruptedException {
    cluster.slowdowns.putAll(Map.of(0, 25, 1, 4, 2, 4));
    cluster.timesInStep.put(0, Duration.ofHours(1));
    long term = cluster.termLed(0);

    Thread.sleep(TIME_TO_GIVE_UP);

    assertThat(cluster.termLed(0)).isEqualTo(term);
  }

  @Test
  void norDoesAStarvedLeaderBurdenMachinesThatAreNearlyFull() throws InterruptedException {
    cluster.slowdowns.putAll(Map.of(0, 11, 1, 3, 2, 3));
    cluster.timesInStep.put(0, Duration.ofMillis(1));
    long term = cluster.termLed(0);

    Thread.sleep(TIME_TO_GIVE_UP);

    assertThat(cluster.termLed(0)).isEqualTo(term);
  }

  @Test
  void unlessItIsFarMoreStarvedThanThey() {
    cluster.slowdowns.putAll(Map.of(0, 12, 1, 3, 2, 3));
    cluster.timesInStep.put(0, Duration.ofMillis(1));

    await("another seat leads", () -> cluster.termLed(1) + cluster.termLed(2) > 0);
  }

  @Test
  void aLeaderWhoseHostHangsHandsOverThoughItHasRoom() {
    cluster.slowdowns.putAll(Map.of(1, 3, 2, 3));
    cluster.timesInStep.put(0, Duration.ofHours(1));

    await("another seat leads", () -> cluster.termLed(1) + cluster.termLed(2) > 0);
  }

  @Test
  void aProcessThatIsAboutToStopHandsOverToAWarmOneFirst() throws InterruptedException {
    cluster.cold.add(1);
    await(
        "it has handed over",
        () -> {
          retire(0);
          return cluster.termLed(0) == 0;
        });

    assertThat(cluster.leader()).isEqualTo(2);
    assertHolds(cluster, 2, 0, 2);
  }

  /** It loses the lead while it waits for the answer of a warm heir. */
  @Test
  void aProcessThatIsAboutToStopTakesNoLeadBackThatItHasLostMeanwhile()
      throws InterruptedException {
    cluster.busy.addAll(List.of(1, 2));
    var retiring = CompletableFuture.runAsync(() -> retire(0));
    var stall = cluster.stall(0, /* hasPulse= */ false);
    await("it is replaced", () -> cluster.termLed(0) == 0 && cluster.leader() != 0);
    retiring.join();
    cluster.busy.clear();
    stall.complete(null);

    feed(cluster, 2, 4);
    await("seat 0 has caught up", () -> cluster.at(0).status().serving());
    Thread.sleep(TIME_TO_HAND_BACK);

    assertThat(cluster.leader()).isNotZero();
  }

  private void retire(int seat) {
    try {
      cluster.store(seat).retire(Cluster.PATIENCE);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private void starveSeatZero() throws InterruptedException {
    cluster.slowdowns.put(0, 25);
    // It tells the others in its next round, and each allows for that in its own.
    Thread.sleep(LONG_SILENCE.dividedBy(2));
    await("seat 0 leads", () -> cluster.termLed(0) > 0);
  }
}
