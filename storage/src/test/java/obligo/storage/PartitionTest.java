package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Partitions.assertHolds;
import static obligo.storage.Partitions.bytes;
import static obligo.storage.Partitions.logUpTo;
import static obligo.storage.Partitions.number;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import obligo.formats.CursorRefused;
import obligo.formats.LogPosition;
import obligo.golden.KnownBug;
import obligo.storage.disk.Snapshot;
import obligo.verdicts.Partition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class PartitionTest {
  /** Enough verdicts to fill a chunk. */
  private static final long CHUNK = 15_000;

  @TempDir Path root;

  @Test
  void theVerdictsOfOneCommandAreArchivedAsTheyComeAndNotKeptInMemory() {
    long last = 99_999;
    var replicas = new CopyOnWriteArrayList<LogPartition>();
    var archivedBeforeTheLast = new CompletableFuture<Long>();
    LongConsumer watch =
        number -> {
          if (number == last) {
            archivedBeforeTheLast.complete(
                replicas.stream().mapToLong(LogPartition::end).max().orElse(0));
          }
        };
    try (var cluster = Partitions.cluster(root, watch).startAll()) {
      cluster.seats().forEach(seat -> replicas.add(cluster.at(seat)));
      Partitions.logUpTo(cluster, last + 1);

      assertThat(archivedBeforeTheLast.join()).isGreaterThan(last / 2);
    }
  }

  @Test
  void aLeaderThatHangsInTheMidstOfAnEntryStepsDown() {
    var disk = new CompletableFuture<Void>();
    try (var cluster = Partitions.cluster(root, _ -> disk.join()).startAll()) {
      try {
        int leader = cluster.leader();
        long term = cluster.termLed(leader);
        cluster.at(leader).proposer(term).propose(bytes(1), _ -> {});

        await("it steps down", () -> term == 0 || cluster.termLed(leader) != term);
      } finally {
        disk.complete(null);
      }
      logUpTo(cluster, 2);
    }
  }

  @Test
  void repliesComeInOrderWithNoneLeftOutAndEveryReplicaNumbersAlike() {
    try (var cluster = Partitions.cluster(root).startAll()) {
      logUpTo(cluster, 0);
      int leader = cluster.leader();
      long term = cluster.termLed(leader);
      Partition partition = cluster.at(leader).proposer(term);
      List<Long> replies = new CopyOnWriteArrayList<>();
      for (long n = 1; n <= 500; n++) {
        byte[] command = Arrays.copyOf(bytes(n), n % 100 == 0 ? 1 << 20 : Long.BYTES);
        partition.propose(command, reply -> replies.add(number(reply)));
      }
      await("all are answered", () -> replies.size() == 500 || cluster.termLed(leader) != term);
      List<Long> answered = List.copyOf(replies);
      assertThat(answered).isEqualTo(LongStream.rangeClosed(1, answered.size()).boxed().toList());
      logUpTo(cluster, 500);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 500));
    }
  }

  @Test
  void theCommittedEndCoversWhatWasShownElsewhereOrIsNotGiven() {
    try (var cluster = Partitions.cluster(root).startAll()) {
      logUpTo(cluster, 10);
      int old = cluster.leader();
      cluster.cutOff(old);
      var stale = cluster.at(old).committedEnd();
      for (long end = 20; end < 100; end += 10) {
        logUpTo(cluster, end);
        LogPartition follower = cluster.at(3 - old - cluster.leader());
        assertThat(follower.committedEnd().exceptionally(_ -> -1L).join()).isIn(end, -1L);
      }
      assertThat(stale.exceptionally(_ -> -1L).join()).isEqualTo(-1);
      cluster.revive(old);
      await(
          "it has an end",
          () -> cluster.at(old).committedEnd().exceptionally(_ -> -1L).join() == 90);
    }
  }

  @Test
  void theLogIsPurgedAndAnEmptyOrOldReplicaGetsTheWholeArchive() throws IOException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      fill(cluster, 0, 2);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 2 * CHUNK));
      // These few entries fill no file, and only one that a restart has closed can be purged.
      cluster.killAll();
      cluster.startAll().seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 2 * CHUNK));
      cluster.kill(1);
      fill(cluster, 2, 6);
      cluster.killAll();
      cluster.startAll();
      await("the log is purged", () -> cluster.files(0, "log_(inprogress_)?0(-.*)?").isEmpty());
      assertHolds(cluster.at(1), 0, 6 * CHUNK);

      cluster.kill(0);
      cluster.wipe(0);
      cluster.start(0);
      logUpTo(cluster, 6 * CHUNK + 5);
      assertHolds(cluster.at(0), 0, 6 * CHUNK + 5);
      assertHolds(cluster.at(0), 3 * CHUNK + 17, 6 * CHUNK + 5);
    }
  }

  /** The metrics count each verdict at the replica that says so. */
  @Test
  @KnownBug(value = "K58", fails = "the replicas that own it")
  void aVerdictStaysItsLeadersOwnThoughThatFallsFarBehind() {
    try (var cluster = Partitions.cluster(root).startAll()) {
      logUpTo(cluster, 1);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 1));
      int old = ownersOfTheFirstVerdict(cluster).getFirst();
      cluster.cutOff(old);
      // Each of these commands is large enough to be followed by a snapshot.
      var end = new AtomicLong(1);
      await(
          "the others have purged their logs",
          () -> {
            logUpTo(cluster, end.incrementAndGet(), 8192);
            return end.get() >= 40
                && cluster.seats().stream()
                    .allMatch(
                        it ->
                            it == old || cluster.files(it, "log_(inprogress_)?0(-.*)?").isEmpty());
          });
      cluster.revive(old);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, end.get()));

      assertThat(ownersOfTheFirstVerdict(cluster)).as("the replicas that own it").hasSize(1);
    }
  }

  private static List<Integer> ownersOfTheFirstVerdict(Cluster<LogPartition> cluster) {
    return cluster.seats().stream().filter(seat -> cluster.at(seat).wasProposedHere(0)).toList();
  }

  @Test
  void aReplicaCatchesUpThoughSeveralSnapshotsAreTakenWheneverItInstallsOne() {
    var atStart = new AtomicReference<Runnable>(() -> {});
    try (var cluster =
        Partitions.startingWith(root, () -> Objects.requireNonNull(atStart.get()).run())
            .startAll()) {
      logUpTo(cluster, 1);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 1));
      cluster.cutOff(2);
      AtomicLong end = new AtomicLong(1);
      Runnable load =
          () -> {
            // Each of these commands is large enough to be followed by a snapshot.
            long from = end.getAndAdd(20);
            LongStream.rangeClosed(from + 1, from + 20).forEach(to -> logUpTo(cluster, to, 8192));
          };
      load.run();
      await("the log is purged", () -> isPurged(cluster, 0) && isPurged(cluster, 1));
      atStart.set(load);

      cluster.revive(2);

      await("it has caught up", () -> cluster.at(2).end() == end.get());
      atStart.set(() -> {});
      assertThat(end.get()).as("it needed a snapshot").isGreaterThan(21);
    }
  }

  /** Each of twenty large commands took a file of its own. */
  private static boolean isPurged(Cluster<LogPartition> cluster, int seat) {
    return cluster.files(seat, "log_.*").size() < 15;
  }

  @Test
  void damageToTheArchiveIsNeverServedAndIsMended() throws IOException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      fill(cluster, 0, 3);
      long end = 3 * CHUNK + 100;
      logUpTo(cluster, end);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, end));
      Cluster.flipByte(cluster.files(1, "0.chunk").getFirst(), 30_000);
      Files.delete(cluster.files(1, CHUNK + ".chunk").getFirst());
      Cluster.flipByte(cluster.files(1, 3 * CHUNK + ".chunk").getFirst(), 50);
      assertThatThrownBy(() -> cluster.at(1).read(0, 1)).isInstanceOf(IOException.class);
      assertHolds(cluster.at(1), 0, end);
    }
  }

  @Test
  void theListsOfTheArchiveAreMendedLikeItsChunks() throws IOException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      fill(cluster, 0, 9);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 9 * CHUNK));
      // Until a snapshot has named a list, only the replica itself could write it again.
      Path archive = cluster.disk(1).resolve("partition-7/archive");
      await("they are saved", () -> savedEnd(archive.resolveSibling("snapshot")) == 9 * CHUNK);
      Cluster.flipByte(archive.resolve((9 * CHUNK - 1) + ".list2"), 9);
      Files.delete(archive.resolve((3 * CHUNK - 1) + ".list1"));
      Files.delete(archive.resolve("0.chunk"));

      assertHolds(cluster.at(1), 0, 9 * CHUNK);
    }
  }

  @Test
  void aGroupThatStartsOnATornCopyServesNothingUntilOneReplicaHasTheChunk() throws IOException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      List<Path> copies = firstChunkOnceSaved(cluster);
      cluster.killAll();
      byte[] whole = Files.readAllBytes(copies.getFirst());
      for (Path copy : copies) {
        Files.write(copy, Arrays.copyOf(whole, whole.length / 2));
      }

      cluster.startAll();
      await(
          "all say why they have halted",
          () -> {
            assertThat(cluster.seats()).noneMatch(seat -> cluster.at(seat).status().serving());
            return isTornEverywhere(cluster);
          });
      // A sound group that starts later shows that there has been time for an election.
      try (var sound = Partitions.cluster(root.resolve("sound")).startAll()) {
        logUpTo(sound, 1);
      }
      assertThat(cluster.seats()).noneMatch(seat -> cluster.at(seat).status().serving());

      Files.write(copies.getLast(), whole);
      assertGoesOnWhole(cluster);
    }
  }

  @Test
  void aRunningGroupHaltsOnceAReaderFindsAChunkThatNoReplicaHasIntact() throws IOException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      List<Path> copies = firstChunkOnceSaved(cluster);
      byte[] whole = Files.readAllBytes(copies.getFirst());
      LogPartition leader = cluster.at(cluster.leader());
      for (Path copy : copies) {
        Cluster.flipByte(copy, 50);
      }

      assertThatThrownBy(() -> leader.read(0, 1)).isInstanceOf(IOException.class);
      await("all say why they have halted", () -> isTornEverywhere(cluster));
      await(
          "none serves",
          () -> cluster.seats().stream().noneMatch(seat -> cluster.at(seat).status().serving()));

      Files.write(copies.getLast(), whole);
      assertGoesOnWhole(cluster);
    }
  }

  @Test
  void aChunkThatNobodyHasIsGivenUpOnlyOnceAllHaveSaidSo() throws Exception {
    try (var cluster = Partitions.cluster(root).startAll()) {
      List<Path> copies = firstChunkOnceSaved(cluster);
      cluster.seats().forEach(cluster::kill);
      for (Path copy : copies) {
        Files.delete(copy);
      }
      cluster.startAll();
      await("all say why they have halted", () -> isTornEverywhere(cluster));

      cluster.kill(2);
      cluster.at(0).acceptLoss(77);
      Thread.sleep(1000);
      assertThat(cluster.at(0).lossCut()).isZero();
      cluster.start(2);
      await(
          "all know of the loss",
          () -> {
            cluster.at(0).acceptLoss(77);
            return cluster.seats().stream().allMatch(seat -> cluster.at(seat).lossCut() == 77);
          });
      logUpTo(cluster, 2 * CHUNK + 1);
      for (int seat : cluster.seats()) {
        assertHolds(cluster.at(seat), CHUNK, 2 * CHUNK + 1);
        assertThat(cluster.at(seat).read(0, 1).getFirst().end()).isEqualTo(CHUNK);
      }
    }
  }

  private static List<Path> firstChunkOnceSaved(Cluster<LogPartition> cluster) {
    fill(cluster, 0, 2);
    List<Path> folders =
        cluster.seats().stream().map(seat -> cluster.disk(seat).resolve("partition-7")).toList();
    await(
        "it is saved",
        () -> folders.stream().allMatch(it -> savedEnd(it.resolve("snapshot")) >= CHUNK));
    return folders.stream().map(it -> it.resolve("archive/0.chunk")).toList();
  }

  private static boolean isTornEverywhere(Cluster<LogPartition> cluster) {
    return cluster.seats().stream()
        .allMatch(seat -> cluster.at(seat).whyHalted().orElse("").contains("archive/0.chunk"));
  }

  private static void assertGoesOnWhole(Cluster<LogPartition> cluster) {
    logUpTo(cluster, 2 * CHUNK + 1);
    for (int seat : cluster.seats()) {
      assertHolds(cluster.at(seat), 0, 2 * CHUNK + 1);
      assertThat(cluster.at(seat).whyHalted()).isEmpty();
    }
  }

  private static long savedEnd(Path snapshot) {
    try {
      return Snapshot.decode(Files.readAllBytes(snapshot)).orElseThrow().catalog().end().count();
    } catch (IOException e) {
      // There is none yet.
      return 0;
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aChunkThatCannotBeReadIsFetchedAgain() throws IOException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      fill(cluster, 0, 2);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 2 * CHUNK));
      Path chunk = cluster.files(1, "0.chunk").getFirst();
      Files.delete(chunk);
      // This opens, and then fails to be read, as a bad sector does.
      Files.createSymbolicLink(chunk, Path.of("/proc/self/mem"));

      assertHolds(cluster.at(1), 0, 2 * CHUNK);
    }
  }

  @Test
  void aLongLogOfFewVerdictsIsNotLeftForARestartToApplyAgain() {
    try (var cluster = Partitions.cluster(root).startAll()) {
      LongStream.rangeClosed(1, 20).forEach(end -> logUpTo(cluster, end));

      await("there is a snapshot", () -> !cluster.files(0, "snapshot").isEmpty());
      assertHolds(cluster.at(0), 0, 20);
    }
  }

  @Test
  void retentionDropsTheOldestChunks() {
    try (var cluster = Partitions.cluster(root)) {
      // A chunk and a half: these verdicts take eight bytes each.
      cluster.tuning = settings -> settings.withRetention(0, 12 * CHUNK);
      fill(cluster.startAll(), 0, 5);
      assertHolds(cluster.at(2), 3 * CHUNK, 5 * CHUNK);
      assertThat(cluster.at(2).first()).isEqualTo(3 * CHUNK);
      await("the files are gone", () -> cluster.files(2, ".*chunk").size() == 2);
      assertThatThrownBy(() -> cluster.at(2).read(0, 1)).isInstanceOf(CursorRefused.class);
      LogPosition oldest = cluster.at(2).beforeEnd(Long.MAX_VALUE);
      assertThat(oldest.count()).isEqualTo(3 * CHUNK);
      assertThat(contains(cluster, 2, oldest)).isTrue();
    }
  }

  @Test
  void retentionByAgeDropsChunksUpToTheFirstThatIsYoungEnough() throws IOException {
    try (var cluster = Partitions.cluster(root)) {
      cluster.tuning =
          settings -> settings.withVerdictExpiry(() -> Instant.now().minus(Duration.ofHours(2)));
      fill(cluster.startAll(), 0, 5);
      assertHolds(cluster.at(2), 0, 5 * CHUNK);
      awaitSaved(cluster, 2, 4 * CHUNK);
      int[] hoursOld = {4, 3, 1, 3};
      for (int chunk = 0; chunk < hoursOld.length; chunk++) {
        Files.setLastModifiedTime(
            cluster.files(2, chunk * CHUNK + "\\.chunk").getFirst(),
            FileTime.from(Instant.now().minus(Duration.ofHours(hoursOld[chunk]))));
      }

      fill(cluster, 5, 6);

      await("the files are gone", () -> cluster.files(2, ".*chunk").size() == 4);
      assertThat(cluster.at(2).first()).isEqualTo(2 * CHUNK);
      assertHolds(cluster.at(2), 2 * CHUNK, 6 * CHUNK);
      assertThatThrownBy(() -> cluster.at(2).read(0, 1)).isInstanceOf(CursorRefused.class);
      assertHolds(cluster.at(1), 0, 6 * CHUNK);
    }
  }

  /** The machine's clock is a week behind, so all that it dates has expired already. */
  @Test
  void noChunkExpiresByTheMachinesDate() throws IOException {
    Instant present = Instant.now().plus(Duration.ofDays(7));
    try (var cluster = Partitions.cluster(root)) {
      cluster.tuning =
          settings ->
              settings.withVerdictExpiry(
                  expiry(present.minus(Duration.ofDays(1)), () -> FileTime.from(present)));
      fill(cluster.startAll(), 0, 5);
      assertHolds(cluster.at(2), 0, 5 * CHUNK);

      fill(cluster, 5, 8);

      for (int seat : cluster.seats()) {
        assertHolds(cluster.at(seat), 0, 8 * CHUNK);
      }
    }
  }

  @Test
  void oneThatHasNoDateIsKeptUntilItHasGotOneAndThatHasExpired() throws IOException {
    var date = new AtomicReference<>(Expiry.UNDATED);
    try (var cluster = Partitions.cluster(root)) {
      cluster.tuning = settings -> settings.withVerdictExpiry(expiry(Instant.now(), date::get));
      fill(cluster.startAll(), 0, 5);
      assertHolds(cluster.at(2), 0, 5 * CHUNK);

      awaitSaved(cluster, 2, CHUNK);
      date.set(FileTime.fromMillis(1000));
      fill(cluster, 5, 8);

      await("the first is gone", () -> cluster.at(2).first() >= CHUNK);
    }
  }

  /** Only a chunk that a saved snapshot names can expire. */
  private static void awaitSaved(Cluster<LogPartition> cluster, int seat, long verdicts) {
    Path snapshot = cluster.disk(seat).resolve("partition-7/snapshot");
    await("it is saved", () -> savedEnd(snapshot) >= verdicts);
  }

  private static Expiry expiry(Instant through, Supplier<FileTime> date) {
    return new Expiry() {
      @Override
      public Instant instant() {
        return through;
      }

      @Override
      public void date(Path file) throws IOException {
        Files.setLastModifiedTime(file, date.get());
      }
    };
  }

  @Test
  void aPositionIsRefusedOnceARestoreHasUndoneItEvenIfTheLogRegrowsTheSame() throws IOException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      fill(cluster, 0, 1);
      LogPosition beforeCopy = endAt(cluster, CHUNK + 10);
      cluster.killAll();
      for (int seat : cluster.seats()) {
        cluster.backUp(seat);
      }
      LogPosition undone = endAt(cluster.startAll(), CHUNK + 20);
      cluster.killAll();
      for (int seat : cluster.seats()) {
        cluster.rollBack(seat);
      }

      assertThat(contains(cluster.startAll(), 0, undone)).isFalse();
      LogPosition regrown = endAt(cluster, CHUNK + 20);
      fill(cluster, 1, 3);
      cluster.kill(1);
      cluster.wipe(1);
      cluster.start(1);
      for (int seat : cluster.seats()) {
        assertThat(contains(cluster, seat, undone)).isFalse();
        assertThat(contains(cluster, seat, beforeCopy)).isTrue();
        assertThat(contains(cluster, seat, regrown)).isTrue();
        // As a reader would have, had the copy been taken while its leader went on logging.
        assertThat(contains(cluster, seat, new LogPosition(CHUNK + 11, beforeCopy.history())))
            .isFalse();
      }
    }
  }

  @Test
  void aReplicaThatIsBehindNeverRefusesAGoodPosition() {
    try (var cluster = Partitions.cluster(root).startAll()) {
      logUpTo(cluster, 10);
      int old = cluster.leader();
      cluster.cutOff(old);
      LogPosition ahead = endAt(cluster, 20);

      assertThat(cluster.at(old).contains(ahead)).failsWithin(Cluster.PATIENCE);
      cluster.revive(old);
      assertThat(contains(cluster, old, ahead)).isTrue();
    }
  }

  @Test
  void aBuildThatCannotReadWhatWasOnceAppliedStops() {
    AtomicLong unreadable = new AtomicLong(-1);
    try (var cluster = Partitions.rejecting(root, unreadable::get).startAll()) {
      logUpTo(cluster, 10);
      logUpTo(cluster, 20);
      assertHolds(cluster.at(cluster.leader()), 0, 20);
      cluster.killAll();

      unreadable.set(20);
      cluster.startAll();

      assertThat(
              CompletableFuture.anyOf(
                  cluster.store(0).unreadable(),
                  cluster.store(1).unreadable(),
                  cluster.store(2).unreadable()))
          .succeedsWithin(Cluster.PATIENCE)
          .asString()
          .contains("partition-7", "other verdicts");
      cluster.killAll();
      unreadable.set(-1);
      assertHolds(cluster.startAll().at(0), 0, 20);
    }
  }

  @Test
  void verdictsThatALeaderLeftUnconfirmedAreServedByTheNextThoughNothingIsProposed() {
    var cutOff = new AtomicReference<Runnable>(() -> {});
    LongConsumer whileApplying =
        number -> {
          if (number == 10) {
            cutOff.getAndSet(() -> {}).run();
          }
        };
    try (var cluster = Partitions.cluster(root, whileApplying).startAll()) {
      logUpTo(cluster, 10);
      int old = cluster.leader();
      cutOff.set(() -> cluster.cutOff(old));
      logUpTo(cluster, 20);

      assertHolds(cluster.at((old + 1) % 3), 0, 20);
    }
  }

  @Test
  void aCommandThatNoReplicaCouldEverReadStopsNone() {
    try (var cluster = Partitions.rejecting(root, () -> 15).startAll()) {
      logUpTo(cluster, 10);
      int leader = cluster.leader();
      cluster.at(leader).proposer(cluster.termLed(leader)).propose(bytes(15), _ -> {});
      logUpTo(cluster, 20);
      cluster.killAll();

      logUpTo(cluster.startAll(), 30);

      for (int seat : cluster.seats()) {
        assertHolds(cluster.at(seat), 0, 30);
        assertThat(cluster.store(seat).unreadable()).isNotDone();
      }
    }
  }

  private static LogPosition endAt(Cluster<LogPartition> cluster, long end) {
    logUpTo(cluster, end);
    LogPartition log = cluster.at(cluster.leader());
    assertHolds(log, end - 1, end);
    return log.beforeEnd(0);
  }

  /** Asks until the replica can say. */
  private static boolean contains(Cluster<LogPartition> cluster, int seat, LogPosition position) {
    List<Boolean> answer = new ArrayList<>();
    await(
        "it can say",
        () ->
            cluster
                .at(seat)
                .contains(position)
                .thenApply(answer::add)
                .exceptionally(_ -> false)
                .join());
    return answer.getFirst();
  }

  private static void fill(Cluster<LogPartition> cluster, int fromChunk, int toChunk) {
    for (int chunk = fromChunk + 1; chunk <= toChunk; chunk++) {
      logUpTo(cluster, chunk * CHUNK);
    }
  }
}
