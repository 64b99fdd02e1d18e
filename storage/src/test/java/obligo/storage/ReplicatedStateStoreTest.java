package obligo.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import obligo.formats.BatchBytes;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.state.Changes;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.StateStore;
import obligo.state.StoreClosed;
import obligo.state.Table;
import obligo.storage.journal.Frontier;
import obligo.storage.journal.SurvivorReader;
import obligo.storage.raft.Peers;
import obligo.storage.raft.RecoveryBarrier;
import obligo.storage.state.ScratchStore;
import obligo.storage.state.StoreFolder;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Commit N puts rows that begin with N, and deletes the first of them in commit N - 1. */
@Timeout(90)
class ReplicatedStateStoreTest {
  private static final int ROWS_A_COMMIT = 300;

  @TempDir Path root;

  @SuppressWarnings("NullAway.Init") // Each test starts it first.
  private Cluster<Journal> cluster;

  private BlockingQueue<Runnable> monitorThread = new LinkedBlockingQueue<>();
  private int commits;
  private long epochs;

  enum Mishap {
    EMPTY_DISK,
    OLD_DISK,
    LOST_STORE,
    OLD_STORE,
    LOST_FILE,
    CUT_MANIFEST,
    FLIPPED_BIT
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aSuccessorHasEverySavedRowAndTheDeposedLeaderCanReadNone() throws Exception {
    start(3);
    StateStore deposed = save(3);
    int first = cluster.leader();
    cluster.cutOff(first);

    deposed.commit(changes(77, 1), () -> {});

    save(1);
    cluster.revive(first);

    Cluster.await("the deposed leader has the commit", () -> commitsAt(first) == 4);
    assertThatThrownBy(() -> deposed.get(Table.INSTANCES, key(3, 0)))
        .isInstanceOf(StoreClosed.class);
  }

  /** It has started again by itself, so only its log has the last commits. */
  @Test
  void theOnlyReplicaThatIsLeftGivesAStandInEveryRow() throws Exception {
    start(3);
    saveAndTrim();
    save(3);
    int last = cluster.leader();
    cluster.killAll();
    cluster.start(last);

    Cluster.await("it answers", () -> survivingCommitsAt(last) >= 0);

    assertThat(survivingCommitsAt(last)).isEqualTo(commits);
  }

  @ParameterizedTest
  @EnumSource(Mishap.class)
  void aStoreThatTheTrimmedJournalCannotMendIsFetched(Mishap mishap) throws Exception {
    start(3);
    saveAndTrim();
    cluster.kill(0);
    cluster.backUp(0);
    cluster.start(0);
    awaitServing(0);
    saveAndTrim();
    cluster.kill(0);
    befall(mishap, 0);

    cluster.start(0);
    awaitServing(0);
    // Seat 0 gets the lead back, and only a reader can find a flipped bit.
    Cluster.await("seat 0 reads all rows", () -> cluster.leader() == 0 && readsAll());
    save(1);
    assertThat(commitsIn(open())).isEqualTo(commits);
  }

  @Test
  void onADiskThatIsShortAStoreThatIsTooOldGoesBeforeAnotherComes() throws Exception {
    start(3);
    saveAndTrim();
    cluster.kill(0);
    cluster.backUp(0);
    cluster.start(0);
    awaitServing(0);
    saveAndTrim();
    cluster.kill(0);
    befall(Mishap.OLD_STORE, 0);
    var hadBoth = new AtomicBoolean();
    cluster.beforeCall =
        (from, _, call) -> {
          if (from == 0 && call == Peers.Call.STORE && !fetchedFilesAt(0).isEmpty()) {
            hadBoth.compareAndSet(false, Files.exists(storeAt(0)));
          }
          return CompletableFuture.completedFuture(null);
        };
    cluster.tuning = settings -> settings.withReserveBytes(Long.MAX_VALUE);

    cluster.start(0);

    awaitAllCommitsAt(0);
    assertThat(hadBoth).isFalse();
  }

  @Test
  void aFetchGoesOnFromWhereALinkOrARestartBrokeItOff() throws Exception {
    start(3);
    saveAndTrim();
    cluster.kill(0);
    befall(Mishap.LOST_STORE, 0);
    var refused = new AtomicInteger();
    cluster.beforeCall =
        (from, _, call) ->
            from == 0
                    && call == Peers.Call.STORE
                    && !fetchedFilesAt(0).isEmpty()
                    && refused.incrementAndGet() > 0
                ? CompletableFuture.failedFuture(new IOException("the link is down"))
                : CompletableFuture.completedFuture(null);
    cluster.start(0);
    Cluster.await("it has tried again", () -> refused.get() > 3);
    cluster.kill(0);
    Path table = fetchedFilesAt(0).getFirst();
    Path secondLink = Files.createLink(root.resolve("fetched"), table);
    cluster.beforeCall = (_, _, _) -> CompletableFuture.completedFuture(null);

    cluster.start(0);

    awaitAllCommitsAt(0);
    assertThat(Files.isSameFile(secondLink, storeAt(0).resolve(table.getFileName()))).isTrue();
  }

  /** A start applies the sealed entries, and so wakes the store, before Ratis has its log. */
  @Test
  void commitsInSealedFilesAreAppliedAgainWithNoSecondStart() throws Exception {
    start(1);
    save(3);
    Journals.feed(cluster, 0, 300);
    Cluster.await(
        "they are sealed",
        () ->
            cluster.files(0, "log_0-.*").stream()
                .anyMatch(file -> file.toString().contains("sealed")));
    cluster.kill(0);
    befall(Mishap.LOST_STORE, 0);
    var starts = new AtomicInteger();
    cluster.barriers =
        others -> {
          starts.incrementAndGet();
          return new RecoveryBarrier(others);
        };

    cluster.start(0);

    assertThat(commitsIn(open())).isEqualTo(3);
    assertThat(starts).hasValue(1);
  }

  private void awaitAllCommitsAt(int seat) {
    Cluster.await(
        "seat " + seat + " has every commit",
        () -> {
          try {
            return cluster.at(seat).status().serving() && commitsAt(seat) == commits;
          } catch (UncheckedIOException notYet) {
            return false;
          }
        });
  }

  private List<Path> fetchedFilesAt(int seat) {
    return cluster.files(seat, ".*\\.sst").stream()
        .filter(file -> file.toString().contains("state-incoming"))
        .toList();
  }

  @ParameterizedTest
  @EnumSource(names = {"FLIPPED_BIT", "LOST_FILE"})
  void aFollowerMendsAStoreThatNobodyReads(Mishap mishap) throws Exception {
    start(3);
    saveAndTrim();
    int follower = (cluster.leader() + 2) % 3;
    Path ofTheOldCopy = Files.createFile(storeAt(follower).resolve("old"));

    befall(mishap, follower);

    Cluster.await("it has another's copy", () -> Files.notExists(ofTheOldCopy));
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST_STORE", "OLD_STORE", "LOST_FILE", "CUT_MANIFEST"})
  void aLocalStoreThatCannotBeMendedBeginsEmptyAndNeverMixesTwoHistories(Mishap mishap)
      throws Exception {
    start(1);
    saveAndTrim();
    cluster.kill(0);
    cluster.backUp(0);
    cluster.start(0);
    saveAndTrim();
    cluster.kill(0);
    befall(mishap, 0);
    cluster.start(0);

    assertThat(commitsIn(open())).isZero();
    commits = 0;
    save(2);
    cluster.kill(0);
    FileUtils.deleteFully(storeAt(0));
    cluster.start(0);
    assertThat(commitsIn(open())).isEqualTo(2);
  }

  @Test
  void aClosedJournalDropsItsCommitsOnceItsRetentionIsOver() throws Exception {
    start(3);
    Journals.feed(cluster, 0, 5);
    var _ = Journals.send(cluster, List.of(Batch.closing(new Position(5, 0))));
    Journals.view(cluster, cluster.leader()).releaseBefore(30);
    save(20);
    Journals.assertHolds(cluster, 1, 0, 5);
    int segments = cluster.files(1, "log_.*").size();
    assertThat(segments).isGreaterThan(10);
    cluster.kill(2);
    cluster.wipe(2);

    for (int round = 1; round <= 2; round++) {
      save(20);
      Journals.view(cluster, cluster.leader()).releaseBefore(100L * round);
      save(1);
      Cluster.await("it is trimmed", () -> cluster.files(1, "log_.*").size() < segments / 2);
    }

    cluster.start(2);
    awaitServing(2);
    cluster.killAll();
    cluster.startAll();
    save(1);
    assertThat(commitsIn(open())).isEqualTo(commits);
    assertThat(cluster.at(cluster.leader()).savedHere())
        .isEqualTo(new Frontier(new Position(5, 0), true));
  }

  @Test
  void aStoreThatIsAheadOfItsJournalIsNotUsed() throws Exception {
    start(1);
    save(2);
    cluster.kill(0);
    cluster.backUp(0);
    cluster.start(0);
    save(2);
    cluster.kill(0);
    Path ahead = Files.move(storeAt(0), root.resolve("ahead"));
    cluster.rollBack(0);
    FileUtils.deleteFully(storeAt(0));
    Files.move(ahead, storeAt(0));
    cluster.start(0);

    assertThat(commitsIn(open())).isIn(0, 2);
  }

  @Test
  void ifNoReplicaHasTheStoreNoMonitorStartsUntilTheLossIsAccepted() throws Exception {
    start(3);
    saveAndTrim();
    cluster.killAll();
    for (int seat : cluster.seats()) {
      befall(Mishap.LOST_STORE, seat);
    }
    cluster.startAll();

    assertThatThrownBy(() -> cluster.at(cluster.leader()).store().open(_ -> {}))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll("is lost", "accept-loss");
    Journals.feed(cluster, epochs, epochs + 1);
    cluster.seats().forEach(seat -> cluster.at(seat).store().acceptLoss());
    assertThat(commitsIn(open())).isZero();
    cluster.seats().forEach(this::awaitServing);
  }

  /** A commit has several parts, so the leader falls before, between and after them. */
  @Test
  void aLeaderThatFallsDuringACommitLeavesAllOfItOrNone() throws Exception {
    start(3);
    var random = new Random(1);
    for (int round = 0; round < 6; round++) {
      StateStore store = open();
      int found = commitsIn(store);
      assertThat(found).isBetween(commits, commits + 1);
      commits = found;
      int leader = cluster.leader();
      store.commit(changes(commits + 1, 4000), () -> {});
      LockSupport.parkNanos(random.nextLong(40_000_000));
      cluster.kill(leader);
      // What a crash leaves of a store that has flushed nothing.
      FileUtils.deleteFully(storeAt(leader));
      cluster.start(leader);
      awaitServing(leader);
    }
  }

  /** A file in the folder's place fails the store's writes, as a full disk would. */
  @Test
  void aFullDiskRefusesEventsAndACommitWaitsUntilItCanBeWritten() throws Exception {
    cluster = Journals.cluster(root, 1);
    cluster.tuning = settings -> settings.withReserveBytes(Long.MAX_VALUE);
    cluster.startAll();
    StateStore store = open();
    Files.createFile(storeAt(0));
    var isSaved = new AtomicBoolean();

    store.commit(changes(1, 8), () -> isSaved.set(true));

    Cluster.await("it says why", () -> cluster.at(0).store().whyLacking().isPresent());
    assertThat(monitorThread).isEmpty();
    assertThat(cluster.at(0).append(List.of(Journals.epoch(0))).join())
        .isInstanceOfSatisfying(
            Outcome.Unavailable.class,
            refusal -> assertThat(refusal.reason()).startsWith("the disk is nearly full"));

    Files.delete(storeAt(0));
    monitorThread.take().run();
    assertThat(isSaved).isTrue();
    assertThat(commitsIn(store)).isEqualTo(1);
  }

  private void start(int seats) {
    cluster = Journals.cluster(root, seats).startAll();
  }

  private StateStore open() {
    List<StateStore> opened = new ArrayList<>();
    monitorThread = new LinkedBlockingQueue<>();
    Cluster.await(
        "a leader has its store",
        () -> {
          try {
            return opened.add(cluster.at(cluster.leader()).store().open(monitorThread::add));
          } catch (StoreClosed | BadInput notYet) {
            return false;
          }
        });
    return opened.getFirst();
  }

  /** Goes on after an election, as a new monitor would. Returns the store that saved the last. */
  private StateStore save(int count) throws InterruptedException {
    int least = commits;
    for (int wanted = commits + count; ; ) {
      try {
        StateStore store = open();
        commits = commitsIn(store);
        assertThat(commits).isBetween(least, least + 1);
        for (; commits < wanted; least = ++commits) {
          var isSaved = new AtomicBoolean();
          store.commit(changes(commits + 1, 8), () -> isSaved.set(true));
          while (!isSaved.get()) {
            monitorThread.take().run();
          }
        }
        return store;
      } catch (StoreClosed deposed) {
        least = commits;
      }
    }
  }

  /** Afterwards no running replica's journal has those commits. */
  private void saveAndTrim() throws InterruptedException {
    save(3);
    long after = epochs + 5;
    Journals.feed(cluster, epochs, epochs + 70);
    epochs += 70;
    Cluster.await(
        "all are trimmed",
        () -> {
          Journals.view(cluster, cluster.leader()).releaseBefore(epochs);
          Journals.feed(cluster, epochs, ++epochs);
          return cluster.seats().stream()
              .allMatch(at -> Journals.view(cluster, at).first() > after);
        });
  }

  private void befall(Mishap mishap, int seat) throws IOException {
    switch (mishap) {
      case EMPTY_DISK -> cluster.wipe(seat);
      case OLD_DISK -> cluster.rollBack(seat);
      case LOST_STORE -> FileUtils.deleteFully(storeAt(seat));
      case OLD_STORE -> {
        FileUtils.deleteFully(storeAt(seat));
        Files.move(root.resolve("copy" + seat).resolve("journal-7/state"), storeAt(seat));
      }
      case LOST_FILE -> Files.delete(cluster.files(seat, ".*\\.sst").getLast());
      case CUT_MANIFEST -> {
        Path manifest = cluster.files(seat, "MANIFEST-.*").getLast();
        FileUtils.truncateFile(manifest.toFile(), Files.size(manifest) - 100);
      }
      case FLIPPED_BIT -> {
        for (Path file : cluster.files(seat, ".*\\.sst")) {
          if (Files.size(file) > 10_000) {
            Cluster.flipByte(file, Files.size(file) / 2);
          }
        }
      }
    }
  }

  private void awaitServing(int seat) {
    Cluster.await("seat " + seat + " serves", () -> cluster.at(seat).status().serving());
  }

  private Path storeAt(int seat) {
    return cluster.disk(seat).resolve("journal-7/state");
  }

  private boolean readsAll() {
    try {
      assertThat(commitsIn(open())).isEqualTo(commits);
      return cluster.leader() == 0;
    } catch (UncheckedIOException | StoreClosed notYet) {
      return false;
    }
  }

  private int survivingCommitsAt(int seat) {
    try (var copy = new ScratchStore(root.resolve("stand-in"))) {
      new SurvivorReader(cluster.at(seat)::answerAsSurvivor, BatchBytes.stored(Journals.SCHEMA))
          .copyRowsTo(copy);
      return commitsIn(copy.open(Runnable::run));
    } catch (IOException starting) {
      return -1;
    }
  }

  private int commitsAt(int seat) {
    try (var copy = new StoreFolder(Files.createTempDirectory(root, "pin").resolve("state"))) {
      assertThat(cluster.at(seat).store().pin(copy.path())).isTrue();
      copy.open();
      return commitsIn(copy.scan(Table.INSTANCES, Keys.first(), Keys.end(), Integer.MAX_VALUE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int commitsIn(StateStore store) {
    return commitsIn(store.scan(Table.INSTANCES, Keys.first(), Keys.end(), Integer.MAX_VALUE));
  }

  /** Checks that the rows are exactly those of some number of commits. */
  private static int commitsIn(List<Row> rows) {
    int count = rows.size() / (ROWS_A_COMMIT - 1);
    List<byte[]> expected = new ArrayList<>();
    for (int commit = 1; commit <= count; commit++) {
      for (int row = commit == count ? 0 : 1; row < ROWS_A_COMMIT; row++) {
        expected.add(key(commit, row));
      }
    }
    assertThat(rows.stream().map(Row::key).toArray()).isEqualTo(expected.toArray());
    return count;
  }

  private static Changes changes(int commit, int valueBytes) {
    var changes = new Changes();
    var random = new Random(commit);
    changes.set(Table.INSTANCES, key(commit - 1, 0), null);
    for (int row = 0; row < ROWS_A_COMMIT; row++) {
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      changes.set(Table.INSTANCES, key(commit, row), value);
    }
    return changes;
  }

  private static byte[] key(int commit, int row) {
    return Keys.ofDigest(commit, row);
  }
}
