package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.epoch;
import static obligo.storage.Journals.events;
import static obligo.storage.Journals.feed;
import static obligo.storage.Journals.position;
import static obligo.storage.Journals.savedUpTo;
import static obligo.storage.Journals.send;
import static obligo.storage.Journals.view;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import obligo.formats.BatchBytes;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import obligo.model.SavedEpochs;
import obligo.storage.journal.Frontier;
import obligo.storage.journal.SurvivorReader;
import obligo.storage.raft.Peers;
import obligo.storage.raft.RatisClose;
import obligo.storage.raft.RecoveryBarrier;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalTest {
  private static final Duration STALL = Duration.ofSeconds(2);
  private static final List<Event> LARGE = events(0, 100_000);

  @TempDir Path root;

  @Test
  void batchesSentWithoutWaitingAreSavedInOrder() {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      Journal journal = cluster.at(cluster.leader());
      List<CompletableFuture<Outcome>> outcomes =
          LongStream.range(0, 100).mapToObj(e -> journal.append(List.of(epoch(e)))).toList();
      for (int i = 0; i < outcomes.size(); i++) {
        assertThat(outcomes.get(i).join()).isEqualTo(savedUpTo(i + 1));
      }
      assertHolds(cluster, 0, 0, 100);
    }
  }

  @Test
  void aSurvivorTellsOfItsCloseThoughAllItsEpochsAreLogged() throws IOException {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      var last = new Batch(0, 0, events(0, 3), Batch.End.SEAL, 0, false, true);
      assertThat(send(cluster, List.of(last))).isEqualTo(savedUpTo(1));

      var reader =
          new SurvivorReader(cluster.at(0)::answerAsSurvivor, BatchBytes.stored(Journals.SCHEMA));
      assertThat(reader.frontier()).isEqualTo(new Frontier(last.next(), true));
    }
  }

  @Test
  void aRequestWithOneBadBatchSavesNothing() {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      feed(cluster, 0, 2);
      Batch different = Batch.sealed(1, events(0, 3));
      assertThat(send(cluster, List.of(epoch(2), different)))
          .isInstanceOfSatisfying(
              Outcome.Refused.class, no -> assertThat(no.next()).isEqualTo(new Position(2, 0)));
      assertThat(send(cluster, List.of(epoch(0), epoch(1)))).isEqualTo(savedUpTo(2));
    }
  }

  @Test
  void followersPointToTheLeader() {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 3);
      await(
          "a follower names the leader",
          () -> {
            int leader = cluster.leader();
            Outcome outcome = cluster.at((leader + 1) % 3).position().join();
            return outcome.equals(new Outcome.Moved("p" + leader));
          });
    }
  }

  @Test
  void aLeaderThatIsCutOffAcknowledgesNotEvenWhatItHas() {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 3);
      int old = cluster.leader();
      cluster.cutOff(old);
      var answers = List.of(cluster.at(old).position(), cluster.at(old).append(List.of(epoch(1))));
      feed(cluster, 3, 6);
      answers.forEach(answer -> assertThat(answer.join()).isInstanceOf(Outcome.Unavailable.class));
      await("the old leader is told", () -> cluster.termLed(old) == 0);
    }
  }

  @Test
  void aBatchThatADeposedLeaderNeverAcknowledgedIsCountedOnce() throws Exception {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 1);
      int old = cluster.leader();
      for (int seat : cluster.seats()) {
        assertHolds(cluster, seat, 0, 1);
        SlowSyncs.install(cluster.store(seat), () -> cluster.delaySync(seat, Integer.MAX_VALUE));
      }
      cluster.slowSyncMs = 500;
      cluster.seats().stream().filter(seat -> seat != old).forEach(cluster.slowDisks::add);
      // It is cut off while its followers are writing the batch.
      var answer = cluster.at(old).append(List.of(epoch(1)));
      answer.copy().completeOnTimeout(savedUpTo(2), 100, TimeUnit.MILLISECONDS).join();
      cluster.cutOff(old);
      cluster.slowDisks.clear();
      feed(cluster, 1, 3);
      cluster.revive(old);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));

      assertThat(
              cluster.seats().stream()
                  .mapToLong(seat -> cluster.at(seat).savedAsLeader().events())
                  .sum())
          .isEqualTo(LongStream.range(0, 3).map(it -> epoch(it).events().size()).sum());
    }
  }

  @Test
  void aFollowerThatAloneMissesTheLeaderBeginsNoTerm() {
    try (var cluster = Journals.cluster(root, 3)) {
      cluster.tuning =
          settings ->
              new Settings(
                  settings.process(),
                  settings.directory(),
                  40,
                  Long.MAX_VALUE,
                  () -> Instant.MIN,
                  0,
                  Duration.ofSeconds(1),
                  4096);
      feed(cluster.startAll(), 0, 3);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));
      int leader = cluster.leader();
      long term = cluster.termLed(leader);
      int follower = (leader + 1) % 3;

      cluster.part(leader, follower);
      await(
          "it has given up on the leader",
          () -> cluster.at(follower).status().leaderSeat().isEmpty());

      assertThat(cluster.at(follower).status().term()).isEqualTo(term);
      assertThat(cluster.termLed(leader)).isEqualTo(term);
    }
  }

  @Test
  void seatZeroTakesTheLeadBackOnceItHasCaughtUp() {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 3);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));
      cluster.kill(0);
      feed(cluster, 3, 6);
      cluster.start(0);
      await("seat 0 leads", () -> cluster.termLed(0) > 0);
      assertThat(view(cluster, 0).next()).isEqualTo(6);
    }
  }

  @Test
  void batchesAndCheckpointsOfMegabytesSurviveARestartOfAll() {
    byte[] checkpoint = new byte[3 << 20];
    new Random(1).nextBytes(checkpoint);
    Batch large = Batch.sealed(0, LARGE);
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      send(cluster, List.of(large));
      saveCheckpoint(cluster, checkpoint);
      cluster.killAll();
      cluster.startAll();
      SavedEpochs saved = view(cluster, cluster.leader());
      assertThat(saved.checkpoint().orElseThrow()).isEqualTo(checkpoint);
      assertThat(saved.read(0).equals(large)).isTrue();
    }
  }

  @Test
  void onlyWhatIsBothReleasedAndOldIsPurgedAndAnEmptyReplicaGetsTheRest() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 5);
      saveCheckpoint(cluster, new byte[] {1, 2, 3});
      feed(cluster, 5, 150);
      assertHolds(cluster, 1, 0, 150);
      long next = 150;
      while (view(cluster, 0).first() < 60) {
        view(cluster, cluster.leader()).releaseBefore(60);
        feed(cluster, next, ++next);
      }
      for (int seat : cluster.seats()) {
        await("the log is purged", () -> cluster.files(seat, "log_0-.*").isEmpty());
      }
      cluster.kill(0);
      cluster.wipe(0);
      cluster.start(0);
      assertHolds(cluster, 0, 60, next);
      assertThat(view(cluster, 0).first()).isEqualTo(60);
      assertThat(view(cluster, 0).checkpoint().orElseThrow()).containsExactly(1, 2, 3);
      assertThat(send(cluster, List.of(epoch(59)))).isInstanceOf(Outcome.Refused.class);
      assertThat(send(cluster, List.of(epoch(60)))).isEqualTo(savedUpTo(next));

      while (view(cluster, 0).first() == 60) {
        view(cluster, cluster.leader()).releaseBefore(next);
        feed(cluster, next, ++next);
      }
      assertHolds(cluster, 0, next - 40, next);
    }
  }

  @Test
  void aNearlyFullDiskRefusesNewEventsButStillAnswersAndEndsEpochs() {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      feed(cluster, 0, 2);
      cluster.kill(0);
      cluster.tuning = settings -> settings.withReserveBytes(Long.MAX_VALUE);
      cluster.start(0);
      assertThat(send(cluster, List.of(epoch(1)))).isEqualTo(savedUpTo(2));
      assertThat(cluster.at(0).append(List.of(epoch(2))).join())
          .isInstanceOfSatisfying(
              Outcome.Unavailable.class,
              refusal ->
                  assertThat(refusal.reason())
                      .startsWith("the disk is nearly full")
                      .contains("min_free_disk_mib"));
      Batch gap = new Batch(2, 0, List.of(), Batch.End.GAP, 9, false, false);
      assertThat(send(cluster, List.of(gap))).isEqualTo(savedUpTo(10));
    }
  }

  @Test
  void aLeaderWhoseDiskIsNearlyFullHandsOverToOneWithRoom() {
    try (var cluster = Journals.cluster(root, 3)) {
      cluster.tuning =
          settings ->
              settings.withReserveBytes(settings.process().equals("p0") ? Long.MAX_VALUE : 0);
      feed(cluster.startAll(), 0, 5);
      assertHolds(cluster, 0, 0, 5);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aLeaderWhoseFollowersAreNearlyFullRefusesEventsButEndsEpochs(int roomy) {
    try (var cluster = Journals.cluster(root, 3)) {
      cluster.tuning =
          settings ->
              settings.withReserveBytes(
                  settings.process().equals("p" + roomy) ? 0 : Long.MAX_VALUE);
      cluster.startAll();
      await("the replica with room leads", () -> cluster.termLed(roomy) > 0);
      Batch gap = new Batch(0, 0, List.of(), Batch.End.GAP, 9, false, false);
      assertThat(send(cluster, List.of(gap))).isEqualTo(savedUpTo(10));
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 10, 10));

      await(
          "events are refused",
          () -> {
            Outcome outcome = cluster.at(cluster.leader()).append(List.of(epoch(10))).join();
            assertThat(outcome).isNotInstanceOf(Outcome.Saved.class);
            return outcome instanceof Outcome.Unavailable(String reason)
                && reason.contains("min_free_disk_mib");
          });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void answersThatSaveNothingWriteNothing(int seats) {
    try (var cluster = Journals.cluster(root, seats).startAll()) {
      feed(cluster, 0, 2);
      long before = cluster.at(cluster.leader()).status().applied();

      for (int i = 0; i < 100; i++) {
        assertThat(position(cluster)).isEqualTo(savedUpTo(2));
        assertThat(send(cluster, List.of(epoch(1)))).isEqualTo(savedUpTo(2));
        assertThat(send(cluster, List.of(epoch(5)))).isInstanceOf(Outcome.Refused.class);
      }

      // Each election writes an entry.
      assertThat(cluster.at(cluster.leader()).status().applied()).isLessThan(before + 100);
    }
  }

  @Test
  void aReplicaWhoseDiskFailsStartsAgainWhenItIsBack() throws IOException {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      feed(cluster, 0, 2);
      Path journal = cluster.disk(0).resolve("journal-7");
      Files.move(journal.resolve("raft"), root.resolve("away"));
      Files.createFile(journal.resolve("raft"));
      assertThat(cluster.at(0).append(List.of(epoch(2))).join())
          .isInstanceOf(Outcome.Unavailable.class);
      await("it is down", () -> cluster.at(0).status().phase() == ReplicaStatus.Phase.DOWN);
      Files.createSymbolicLink(root.resolve("back"), root.resolve("away"));
      Files.move(root.resolve("back"), journal.resolve("raft"), StandardCopyOption.ATOMIC_MOVE);
      feed(cluster, 2, 4);
      assertHolds(cluster, 0, 0, 4);
    }
  }

  /** Ratis never answers that append. To wait for it takes a minute, which is past our patience. */
  @Test
  void aFollowerWhoseLogFailsInTheMiddleOfAnAppendIsSoonBack() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 2);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 2));
      cluster.cutOff(2);
      feed(cluster, 2, 60);

      // Writes still succeed, until the file is full and must be renamed.
      Files.delete(cluster.files(2, "log_inprogress_.*").getFirst());
      cluster.revive(2);

      assertHolds(cluster, 2, 0, 60);
    }
  }

  @Test
  void aReplicaIsBackAfterRatisHasClosedItselfWhileItsCacheWasEvicted() {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      feed(cluster, 0, 2);

      assertTimeoutPreemptively(Cluster.PATIENCE, () -> RatisClose.whileEvicting(cluster.at(0)));

      feed(cluster, 2, 4);
      assertHolds(cluster, 0, 0, 4);
    }
  }

  @Test
  void andAfterItHasClosedOnlyItsLog() {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      feed(cluster, 0, 2);

      assertTimeoutPreemptively(
          Cluster.PATIENCE, () -> RatisClose.itsLogWhileEvicting(cluster.at(0)));

      feed(cluster, 2, 4);
      assertHolds(cluster, 0, 0, 4);
    }
  }

  @Test
  void andIfACommittedEntryWasThenYetToBeApplied() {
    assertTimeoutPreemptively(
        Cluster.PATIENCE,
        () -> {
          try (var cluster = Journals.cluster(root, 1).startAll()) {
            feed(cluster, 0, 2);

            RatisClose.itsLogWhileApplying(cluster.at(0));

            feed(cluster, 2, 4);
            assertHolds(cluster, 0, 0, 4);
          }
        });
  }

  @Test
  void aThreadOfRatisThatFailsEndsTheProcessUnlessItsLogWasClosed() throws Exception {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      feed(cluster, 0, 2);

      assertThat(RatisClose.failingThreadEndsTheProcess(cluster.at(0), false)).isTrue();
      assertThat(RatisClose.failingThreadEndsTheProcess(cluster.at(0), true)).isFalse();

      feed(cluster, 2, 4);
      assertHolds(cluster, 0, 0, 4);
    }
  }

  /** The election timeout is 150 ms here. */
  @Test
  void aLeaderIsElectedThoughAVoteTakesLongerToSaveThanTheElectionTimeout() throws Exception {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 2);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 2));
      cluster.voteSavingMs = 400;

      cluster.kill(cluster.leader());
      Thread.sleep(5_000);

      assertThat(cluster.seats()).anyMatch(seat -> cluster.termLed(seat) > 0);
    }
  }

  @Test
  void candidatesThatCouldNotSaveTheirTermElectALeaderOnceTheDisksAreBack() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 2);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 2));
      // Ratis writes a term to a draft first, and cannot if a directory is in its place.
      List<Path> drafts =
          cluster.seats().stream()
              .map(seat -> cluster.files(seat, "raft-meta").getFirst())
              .map(file -> file.resolveSibling("raft-meta.tmp"))
              .toList();
      for (Path draft : drafts) {
        Files.createDirectories(draft.resolve("obstacle"));
      }
      cluster.cutOff(cluster.leader());
      await(
          "a candidate stops",
          () ->
              cluster.seats().stream()
                  .anyMatch(seat -> cluster.at(seat).status().phase() == ReplicaStatus.Phase.DOWN));
      for (Path draft : drafts) {
        FileUtils.deleteFully(draft);
      }
      feed(cluster.startAll(), 2, 4);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 4));
    }
  }

  /** After a start seat 0 is the candidate, and seat 1 votes. A restart would need both others. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReplicaWhoseDiskIsSlowToSaveATermNeitherRestartsNorFollows(int slow) throws Exception {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 2);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 2));
      cluster.killAll();
      AtomicInteger starts = new AtomicInteger();
      cluster.barriers =
          others -> {
            starts.incrementAndGet();
            return new RecoveryBarrier(others);
          };
      cluster.start(slow);
      await("it waits", () -> cluster.at(slow).status().phase() == ReplicaStatus.Phase.AT_GATE);
      long term = cluster.at(slow).status().term();

      try (var _ = stallWritesOfTerms(cluster, slow)) {
        cluster.startAll();
        await("a term begins", () -> cluster.at(slow).status().term() > term);
        Thread.sleep(STALL);
        assertThat(starts).hasValue(3);
        assertThat(cluster.at(slow).status().leaderSeat()).isEmpty();
      }
      feed(cluster, 2, 4);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 4));
    }
  }

  @Test
  void aFollowerThatIsFarBehindCatchesUpThoughItsLeadersSnapshotIsDamaged() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 1);
      await("seat 0 leads", () -> cluster.leader() == 0);
      cluster.kill(2);
      feed(cluster, 1, 150);
      view(cluster, 0).releaseBefore(60);
      feed(cluster, 150, 151);
      await("the log is purged", () -> cluster.files(0, "log_0-.*").isEmpty());
      Cluster.flipByte(cluster.files(0, "snapshot").getFirst(), 20);

      cluster.start(2);

      assertHolds(cluster, 2, 60, 151);
      cluster.kill(1);
      feed(cluster, 151, 152);
    }
  }

  @Test
  void aLeaderWhoseDiskHangsWhileItSavesASnapshotStepsDown() throws Exception {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 150);
      int hung = cluster.leader();
      Path draft = cluster.files(hung, "raft").getFirst().resolveSibling("snapshot.next");
      var recovered = new CompletableFuture<Void>();
      try (var _ = stallWritesOf(draft)) {
        view(cluster, hung).releaseBefore(60);
        feed(cluster, 150, 151);
        await("the snapshot is due", () -> view(cluster, hung).first() == 60);

        // The next entry is never applied, as if it waited for the same disk.
        var _ = cluster.at(hung).epochs(Runnable::run, recovered::join);
        var _ = cluster.at(hung).append(List.of(Journals.epoch(151)));

        await("another seat leads", () -> cluster.leader() != hung);
        feed(cluster, 151, 153);
      } finally {
        recovered.complete(null);
      }
    }
  }

  @Test
  void soDoesOneThatHangsBeforeItsFirstEntryIsApplied() throws Exception {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 1);
      await("seat 0 leads", () -> cluster.leader() == 0);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 1));
      var recovered = new CompletableFuture<Void>();
      try {
        var _ = cluster.at(1).epochs(Runnable::run, recovered::join);
        // Only seat 1 has all the entries, so it wins the election.
        cluster.cutOff(2);
        feed(cluster, 1, 3);
        cluster.cutOff(0);
        cluster.revive(2);

        await("seat 1 is elected", () -> cluster.at(2).status().leaderSeat().orElse(0) == 1);

        try (var _ = stallWritesOfTerms(cluster, 1)) {
          cluster.revive(0);
          feed(cluster, 3, 4);
        }
      } finally {
        recovered.complete(null);
      }
    }
  }

  /** Puts a named pipe in the place of Ratis's draft. Opening that waits for a reader. */
  private static AutoCloseable stallWritesOfTerms(Cluster<?> cluster, int seat) throws Exception {
    return stallWritesOf(
        cluster.files(seat, "raft-meta").getFirst().resolveSibling("raft-meta.tmp"));
  }

  private static AutoCloseable stallWritesOf(Path draft) throws Exception {
    assertThat(new ProcessBuilder("mkfifo", draft.toString()).start().waitFor()).isZero();
    return () -> {
      try (var _ = new RandomAccessFile(draft.toFile(), "rw")) {
        Files.deleteIfExists(draft);
      }
    };
  }

  @Test
  void aLoneReplicaKeepsWhatComesBeforeADamagedEntry() throws IOException {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      feed(cluster, 0, 60);
      cluster.kill(0);
      Cluster.flipByte(cluster.files(0, "log_[1-9].*-.*").getFirst(), 2000);
      cluster.start(0);
      long kept = ((Outcome.Saved) position(cluster)).next().epoch();
      assertThat(kept).isBetween(10L, 50L);
      assertHolds(cluster, 0, 0, kept);
      feed(cluster, kept, 60);
    }
  }

  @Test
  void aLoneReplicaLosesNothingToDamageInEntriesThatItHasTrimmed() throws IOException {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      trimBefore60(cluster);
      cluster.kill(0);
      Cluster.flipByte(logFiles(cluster).getFirst(), 9);
      cluster.start(0);

      assertThat(position(cluster)).isEqualTo(savedUpTo(151));
      assertHolds(cluster, 0, 60, 151);
      assertThat(view(cluster, 0).checkpoint().orElseThrow()).containsExactly(2);
      assertThat(view(cluster, 0).mayCheckpointBeAhead()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aLoneReplicaKeepsTheCheckpointThatLetItTrimWhateverItLoses(int filesKept)
      throws IOException {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      trimBefore60(cluster);
      cluster.kill(0);
      Files.delete(logFiles(cluster).get(filesKept));
      cluster.start(0);

      feed(cluster, ((Outcome.Saved) position(cluster)).next().epoch(), 160);

      assertThat(view(cluster, 0).checkpoint().orElseThrow()).containsExactly(2);
      assertThat(view(cluster, 0).mayCheckpointBeAhead()).isTrue();
      saveCheckpoint(cluster, new byte[] {3});
      assertThat(view(cluster, 0).checkpoint().orElseThrow()).containsExactly(3);
      assertThat(view(cluster, 0).mayCheckpointBeAhead()).isFalse();
    }
  }

  @Test
  void aLoneReplicaGoesOnFromTheMiddleOfAnEpochThatItHasTrimmed() throws IOException {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      var _ = send(cluster, List.of(firstEventOf(0)));
      for (long epoch = 0; epoch < 151; epoch++) {
        if (epoch == 150) {
          saveCheckpoint(cluster, new byte[] {1});
          view(cluster, 0).releaseBefore(60);
        }
        var _ = send(cluster, List.of(restOf(epoch), firstEventOf(epoch + 1)));
      }
      await("the log is purged", () -> cluster.files(0, "log_0-.*").isEmpty());
      cluster.kill(0);
      Files.delete(logFiles(cluster).getFirst());
      cluster.start(0);
      Position at = ((Outcome.Saved) position(cluster)).next();
      assertThat(at).isEqualTo(new Position(59, 1));

      Journal journal = cluster.at(cluster.leader());
      assertThat(journal.append(List.of(Journals.epoch(59))).join())
          .isInstanceOfSatisfying(
              Outcome.Refused.class, it -> assertThat(it.reason()).contains(Batch.EXPIRED));
      var restate = new Batch(59, 1, List.of(), Batch.End.MORE, 59, true, false);
      assertThat(journal.append(List.of(restate)).join()).isEqualTo(new Outcome.Saved(at));
      assertThat(send(cluster, List.of(restOf(59)))).isEqualTo(savedUpTo(60));
      feed(cluster, 60, 160);
      assertHolds(cluster, 0, 60, 160);
    }
  }

  private static Batch firstEventOf(long epoch) {
    List<Event> events = Journals.epoch(epoch).events().subList(0, 1);
    return new Batch(epoch, 0, events, Batch.End.MORE, epoch, false, false);
  }

  private static Batch restOf(long epoch) {
    List<Event> events = Journals.epoch(epoch).events();
    return new Batch(
        epoch, 1, events.subList(1, events.size()), Batch.End.SEAL, epoch, false, false);
  }

  /** Only the second of its two checkpoints can do without those epochs. */
  private static void trimBefore60(Cluster<Journal> cluster) {
    feed(cluster, 0, 62);
    saveCheckpoint(cluster, new byte[] {1});
    feed(cluster, 62, 150);
    saveCheckpoint(cluster, new byte[] {2});
    view(cluster, 0).releaseBefore(60);
    feed(cluster, 150, 151);
    await("the log is purged", () -> cluster.files(0, "log_0-.*").isEmpty());
    cluster.kill(0);
    cluster.start(0);
    assertHolds(cluster, 0, 60, 151);
  }

  private static List<Path> logFiles(Cluster<Journal> cluster) {
    return cluster.files(0, "log_[0-9]+-.*").stream()
        .sorted(
            Comparator.comparingInt(
                file -> Integer.parseInt(file.toString().replaceAll(".*-", ""))))
        .toList();
  }

  @Test
  void aFloodIsTurnedAwayWhileTheDisksAreBehind() {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      int leader = cluster.leader();
      cluster.cutOff(leader);
      Journal journal = cluster.at(leader);
      var outcomes =
          LongStream.range(0, 4)
              .mapToObj(e -> journal.append(List.of(Batch.sealed(e, LARGE))))
              .toList();
      assertThat(outcomes.getLast().join()).isInstanceOf(Outcome.Busy.class);
    }
  }

  @Test
  void onlyTheOtherMembersAreHeardAndTheirNonsenseDoesNoHarm() {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 2);
      byte[] standing = {7, (byte) Peers.Call.STANDING.ordinal()};
      assertHolds(cluster, 0, 0, 2);
      assertThat(cluster.store(0).serve("p1", standing).join()).isNotEmpty();
      assertThat(cluster.store(0).serve("stranger", standing)).isCompletedExceptionally();
      assertThat(cluster.store(0).serve("p0", standing)).isCompletedExceptionally();
      for (byte[] nonsense : List.of(new byte[0], new byte[] {7, 99}, new byte[] {7, 0, 1, -1})) {
        assertThatThrownBy(() -> cluster.store(0).serve("p1", nonsense).join())
            .hasRootCauseInstanceOf(BadInput.class);
      }
      feed(cluster, 2, 4);
    }
  }

  @Test
  void twoProcessesCannotShareADirectory() {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("in use");
    }
  }

  static void saveCheckpoint(Cluster<Journal> cluster, byte[] checkpoint) {
    AtomicBoolean saved = new AtomicBoolean();
    while (!saved.get()) {
      int leader = cluster.leader();
      long term = cluster.termLed(leader);
      view(cluster, leader).saveCheckpoint(checkpoint, () -> saved.set(true));
      await("the checkpoint is saved", () -> saved.get() || cluster.termLed(leader) != term);
    }
  }
}
