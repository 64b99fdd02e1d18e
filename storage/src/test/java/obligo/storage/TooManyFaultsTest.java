package obligo.storage;

import static java.util.Objects.requireNonNull;
import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.feed;
import static obligo.storage.Journals.position;
import static obligo.storage.Journals.savedUpTo;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.storage.disk.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More goes wrong than the one disk of three that a replica set is built for. */
class TooManyFaultsTest {
  @TempDir Path root;

  @Test
  void aLeaderMendsItsSnapshotIfThereIsNobodyToHandOverTo() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      leaveSeatTwoInNeedOfADamagedSnapshot(cluster, 20);

      assertHolds(cluster, 2, 60, 151);
      feed(cluster, 151, 152);
    }
  }

  @Test
  void soDoesItALargeOne() throws IOException {
    try (var cluster = withALargeSnapshot()) {
      leaveSeatTwoInNeedOfADamagedSnapshot(cluster, 20);

      assertHolds(cluster, 2, 60, 151);
      feed(cluster, 151, 152);
    }
  }

  @Test
  @KnownBug(value = "H46-rest", fails = "it has caught up")
  void andOneThatIsDamagedInSeveralPlaces() throws IOException {
    try (var cluster = withALargeSnapshot()) {
      leaveSeatTwoInNeedOfADamagedSnapshot(cluster, 20, 299 << 10);

      assertSoon("it has caught up", () -> cluster.at(2).savedHere().wholeEpochs() == 151);
    }
  }

  private Cluster<Journal> withALargeSnapshot() {
    var cluster = Journals.cluster(root, 3).startAll();
    byte[] checkpoint = new byte[300 << 10];
    new Random(1).nextBytes(checkpoint);
    JournalTest.saveCheckpoint(cluster, checkpoint);
    return cluster;
  }

  private static void assertSoon(String what, BooleanSupplier condition) {
    Instant enough = Instant.now().plusSeconds(5);
    await("it has had time", () -> condition.getAsBoolean() || Instant.now().isAfter(enough));
    assertThat(condition.getAsBoolean()).as(what).isTrue();
  }

  private static void leaveSeatTwoInNeedOfADamagedSnapshot(Cluster<Journal> cluster, int... places)
      throws IOException {
    feed(cluster, 0, 1);
    await("seat 0 leads", () -> cluster.leader() == 0);
    assertHolds(cluster, 2, 0, 1);
    cluster.cutOff(2);
    feed(cluster, 1, 150);
    Journals.view(cluster, 0).releaseBefore(60);
    feed(cluster, 150, 151);
    await("the log is purged", () -> cluster.files(0, "log_0-.*").isEmpty());
    for (int place : places) {
      Cluster.flipByte(cluster.files(0, "snapshot").getFirst(), place);
    }

    cluster.revive(2);
    cluster.kill(1);
  }

  @Test
  @KnownBug(value = "H26-rest", fails = "the snapshots that it installed", race = true)
  void aReplicaNeedsOneSnapshotHoweverMuchIsWrittenWhileItInstallsThat() {
    var atStart = new AtomicReference<Runnable>(() -> {});
    try (var cluster =
        Partitions.startingWith(root, () -> requireNonNull(atStart.get()).run()).startAll()) {
      Partitions.logUpTo(cluster, 1);
      cluster.seats().forEach(seat -> Partitions.assertHolds(cluster.at(seat), 0, 1));
      cluster.cutOff(2);
      logWithASnapshotAfterEach(cluster, 2, 20, 8192);
      await("the log is purged", () -> cluster.files(cluster.leader(), "log_.*").size() < 7);
      var installed = new AtomicInteger();
      atStart.set(
          () -> {
            if (installed.incrementAndGet() == 1) {
              logWithASnapshotAfterEach(cluster, 21, 320, 250 << 10);
            }
          });

      cluster.revive(2);

      await("it has caught up", () -> cluster.at(2).end() == 320);
      assertThat(installed).as("the snapshots that it installed").hasValue(1);
    }
  }

  private static void logWithASnapshotAfterEach(
      Cluster<LogPartition> cluster, long first, long last, int commandBytes) {
    LongStream.rangeClosed(first, last)
        .forEach(to -> Partitions.logUpTo(cluster, to, commandBytes));
  }

  @Test
  void aListThatNoReplicaHasIsMadeAgainFromTheFilesBeneathIt() throws IOException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      logWithASnapshotAfterEach(cluster, 1, 20, 8192);
      for (int seat : cluster.seats()) {
        Partitions.assertHolds(cluster.at(seat), 0, 20);
        await("its log is purged", () -> cluster.files(seat, "log_.*").size() < 7);
      }
      cluster.killAll();
      for (int seat : cluster.seats()) {
        Files.delete(cluster.files(seat, "8.list2").getFirst());
        Cluster.flipByte(cluster.files(seat, "11.list1").getFirst(), 9);
      }

      cluster.startAll();

      cluster.seats().forEach(seat -> Partitions.assertHolds(cluster.at(seat), 0, 20));
    }
  }

  /** That disk may be lost, and the next build would then be free to read the entry otherwise. */
  @Test
  void aLeaderServesNothingThatOnlyItsOwnDiskConfirms() throws IOException {
    var asItIsLogged = new CompletableFuture<Long>();
    try (var cluster = Partitions.cluster(root, asItIsLogged::complete).startAll()) {
      await("seat 0 leads", () -> cluster.leader() == 0);
      var cut = asItIsLogged.thenApply(_ -> cutOffTheLeader(cluster));

      Partitions.logUpTo(cluster, 1);

      await("another leads", () -> cluster.leader() != cut.join());
      assertThat(cluster.at(cut.join()).read(0, 0)).isEmpty();
      cluster.revive(cut.join());
      cluster.seats().forEach(seat -> Partitions.assertHolds(cluster.at(seat), 0, 1));
    }
  }

  private static int cutOffTheLeader(Cluster<?> cluster) {
    int leader = cluster.leader();
    cluster.cutOff(leader);
    return leader;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  @KnownBug(value = "unnoticed-journal-loss", fails = "the position")
  void aJournalWhoseCopiesAreAllLostGivesNoEarlierPosition(int seats) throws IOException {
    try (var cluster = Journals.cluster(root, seats).startAll()) {
      feed(cluster, 0, 3);
      cluster.killAll();
      for (int seat : cluster.seats()) {
        cluster.wipe(seat);
      }

      assertThat(position(cluster.startAll())).as("the position").isNotEqualTo(savedUpTo(0));
    }
  }

  @Test
  void aFolderWithAFileOfAnotherHistoryIsRefused() throws IOException {
    try (var one = withOneEvent(1);
        var other = withOneEvent(2)) {
      Files.write(
          one.files(0, "log_0-.*").getFirst(),
          Files.readAllBytes(other.files(0, "log_0-.*").getFirst()));

      assertIsRefused(one);
    }
  }

  @Test
  void soIsOneWithTheSnapshotOfAnother() throws IOException {
    try (var one = trimmed(withOneEvent(1));
        var other = trimmed(withOneEvent(2))) {
      Files.write(
          one.files(0, "snapshot").getFirst(),
          Files.readAllBytes(other.files(0, "snapshot").getFirst()));

      assertIsRefused(one);
    }
  }

  @Test
  void aFollowerWithNothingButSuchASnapshotTakesNoEntries() throws IOException {
    try (var other = trimmed(withOneEvent(2, 3));
        var one = trimmed(withOneEvent(1, 3))) {
      Snapshot own = snapshotAt(one);
      Snapshot foreign = snapshotAt(other);
      one.wipe(2);
      // Terms and indexes can be the same in both.
      Files.write(
          Files.createDirectories(one.disk(2).resolve("journal-7")).resolve("snapshot"),
          new Snapshot(own.last(), own.catalog(), foreign.state(), own.shelf(), foreign.leader())
              .encode()
              .toByteArray());

      one.startAll();

      await("it is refused", () -> one.store(2).unreadable().isDone());
      assertThat(one.store(2).unreadable().join()).hasMessageContaining("laid over another");
    }
  }

  private static Snapshot snapshotAt(Cluster<Journal> cluster) throws IOException {
    return Snapshot.decode(Files.readAllBytes(cluster.files(0, "snapshot").getFirst()))
        .orElseThrow();
  }

  private static void assertIsRefused(Cluster<Journal> local) {
    local.start(0);
    await("it stops or leads", () -> local.store(0).unreadable().isDone() || local.termLed(0) > 0);
    assertThat(local.store(0).unreadable()).as("it is refused").isDone();
  }

  private static Cluster<Journal> trimmed(Cluster<Journal> local) {
    feed(local.startAll(), 2, 150);
    Journals.view(local, local.leader()).releaseBefore(60);
    feed(local, 150, 151);
    await("it has a snapshot", () -> !local.files(0, "snapshot").isEmpty());
    local.killAll();
    return local;
  }

  /**
   * A local journal that is stopped. Its first file has that event, and its second the next epoch.
   */
  private Cluster<Journal> withOneEvent(int number) {
    return withOneEvent(number, 1);
  }

  private Cluster<Journal> withOneEvent(int number, int seats) {
    var cluster = Journals.cluster(root.resolve("history-" + number), seats).startAll();
    var _ = Journals.send(cluster, List.of(Batch.sealed(0, Journals.events(number, 1))));
    cluster.killAll();
    feed(cluster.startAll(), 1, 2);
    cluster.killAll();
    return cluster;
  }
}
