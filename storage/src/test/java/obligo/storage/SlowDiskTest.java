package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.feed;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowDiskTest {
  private final SyncTimes times = new SyncTimes();
  private final AtomicLong epochs = new AtomicLong();

  @Test
  void aLeaderWithASlowDiskHandsOverUntilItIsQuickAgain(@TempDir Path root) throws Exception {
    try (var cluster = start(root)) {
      cluster.slowDisks.add(0);
      feedUntil(cluster, "another seat leads", () -> cluster.leader() != 0);
      feedUntil(cluster, "its disk counts as slow", () -> cluster.store(0).diskHealth().slow());

      cluster.slowDisks.clear();
      await("seat 0 leads again", () -> cluster.leader() == 0);
      assertHolds(cluster, 0, 0, epochs.get());
    }
  }

  @Test
  void soDoesOneThatIsQuickForAByteAndSlowForItsEntries(@TempDir Path root) throws Exception {
    try (var cluster = start(root)) {
      cluster.quickUpToBytes = 1;
      cluster.slowDisks.add(0);

      feedUntil(
          cluster,
          "it hands over",
          () -> cluster.store(0).diskHealth().slow() && cluster.leader() != 0);
    }
  }

  @Test
  void itDoesNotWaitForTheProbeToFindThat(@TempDir Path root) throws Exception {
    try (var cluster = start(root)) {
      cluster.quickUpToBytes = Integer.MAX_VALUE - 1;
      cluster.slowDisks.add(0);

      feedUntil(cluster, "another seat leads", () -> cluster.leader() != 0);

      assertHolds(cluster, cluster.leader(), 0, epochs.get());
    }
  }

  /** Each rests for 100 s once it has handed over, which is longer than the test waits. */
  @Test
  void soDoesOneThatRestsThoughBothItsFollowersRestToo(@TempDir Path root) throws Exception {
    try (var cluster = start(root, it -> withElectionTimeout(it, Duration.ofSeconds(1)))) {
      cluster.slowSyncMs = 400;
      Set<Integer> resting = new HashSet<>();
      for (boolean allRested = false; !allRested; ) {
        allRested = resting.size() == 3;
        int leader = cluster.leader();
        cluster.slowDisks.add(leader);
        feedUntil(cluster, "seat " + leader + " hands over", () -> cluster.leader() != leader);
        cluster.slowDisks.clear();
        resting.add(leader);
      }

      assertHolds(cluster, cluster.leader(), epochs.get() - 1, epochs.get());
    }
  }

  private static Settings withElectionTimeout(Settings usual, Duration timeout) {
    return new Settings(
        usual.process(),
        usual.directory(),
        usual.journalEpochs(),
        usual.verdictBytes(),
        usual.verdictExpiry(),
        usual.reserveBytes(),
        timeout,
        usual.segmentBytes());
  }

  /** A commit needs one of the slow disks, whoever leads. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void nobodyHandsOverWhileTwoOrAllDisksAreSlow(int slow, @TempDir Path root) throws Exception {
    try (var cluster = start(root)) {
      long term = cluster.termLed(0);
      cluster.slowDisks.addAll(cluster.seats().subList(0, slow));

      feedUntil(cluster, "that is found", () -> cluster.store(0).diskHealth().slow());
      long found = epochs.get();
      feedUntil(cluster, "some seconds are saved", () -> epochs.get() > found + 15);

      assertThat(cluster.termLed(0)).isEqualTo(term);
    }
  }

  private Cluster<Journal> start(Path root) throws Exception {
    return start(root, settings -> settings);
  }

  private Cluster<Journal> start(Path root, UnaryOperator<Settings> tuning) throws Exception {
    var cluster = Journals.cluster(root, 3);
    cluster.tuning = tuning;
    cluster.startAll();
    await("seat 0 leads", () -> cluster.termLed(0) > 0);
    feedUntil(
        cluster,
        "all follow",
        () -> cluster.seats().stream().allMatch(seat -> cluster.at(seat).status().serving()));
    for (int seat : cluster.seats()) {
      SlowSyncs.install(cluster.store(seat), () -> cluster.delaySync(seat, Integer.MAX_VALUE));
    }
    return cluster;
  }

  private void feedUntil(Cluster<Journal> cluster, String what, BooleanSupplier condition) {
    await(
        what,
        () -> {
          feed(cluster, epochs.get(), epochs.incrementAndGet());
          return condition.getAsBoolean();
        });
  }

  @Test
  void aFewLongSyncsDoNotMakeADiskSlow() {
    sync(3, 5000);

    assertThat(times.isSlow()).isFalse();
  }

  @Test
  void aSlowDiskMustStayQuickForAWhileToRecover() {
    sync(4, 200);
    sync(15, 1);
    assertThat(times.isSlow()).isTrue();

    sync(15, 1);
    assertThat(times.isSlow()).isFalse();
  }

  private void sync(int count, long millis) {
    IntStream.range(0, count).forEach(_ -> times.add(Duration.ofMillis(millis)));
  }
}
