package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Partitions.assertHolds;
import static obligo.storage.Partitions.logUpTo;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import obligo.storage.disk.Snapshot;
import obligo.storage.raft.Peers.Call;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seat 2 needs a snapshot. Each command is followed by one, and has one verdict in one chunk. */
class CatchingUpTest {
  private static final String CHUNKS = "\\d+\\.chunk";
  private static final int CHUNK_BYTES = 40;

  @TempDir Path root;

  @SuppressWarnings("NullAway.Init") // Each test starts it first.
  private Cluster<LogPartition> cluster;

  private long end;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void whatTheRetentionHasDroppedIsDeletedBeforeAnyChunkIsFetched() {
    start(Partitions.cluster(root), keeping(5));
    List<Path> own = cluster.files(2, CHUNKS);
    leaveBehind(20);
    List<Path> keptMeanwhile = new CopyOnWriteArrayList<>();
    var _ = before(Call.CHUNK, _ -> own.stream().filter(Files::exists).forEach(keptMeanwhile::add));

    cluster.revive(2);

    await("it has caught up", () -> cluster.at(2).end() == end);
    assertHolds(cluster.at(2), end - 3, end);
    assertThat(own).isNotEmpty();
    assertThat(keptMeanwhile).isEmpty();
  }

  @Test
  void aSmallerDiskFetchesOnlyWhatItsOwnRetentionKeeps() {
    start(
        Partitions.cluster(root),
        settings -> settings.process().equals("p2") ? keeping(3).apply(settings) : settings);
    leaveBehind(30);
    AtomicInteger fetched = before(Call.CHUNK, _ -> {});

    cluster.revive(2);

    await("it has caught up", () -> cluster.at(2).end() == end);
    assertHolds(cluster.at(2), end - 2, end);
    assertThat(fetched).hasValueLessThan(15);
  }

  @Test
  void theChunksOfADamagedSnapshotAreUsedAgain() throws IOException {
    start(Partitions.cluster(root), settings -> settings);
    cluster.kill(2);
    Cluster.flipByte(folderOf(2).resolve("snapshot"), 20);
    AtomicInteger fetched = before(Call.CHUNK, _ -> {});

    cluster.start(2);

    assertHolds(cluster.at(2), 0, end);
    assertThat(fetched).hasValueLessThan(3);
    assertThat(folderOf(2).resolve("damaged/archive")).doesNotExist();
  }

  @Test
  void aRestartInTheMidstOfAFetchLosesNeitherItsOwnVerdictsNorThoseThatCame() {
    start(Partitions.cluster(root), settings -> settings);
    List<Path> own = cluster.files(2, CHUNKS);
    leaveBehind(30);
    int lacking = cluster.files(0, "\\d+\\.(chunk|list.)").size() - own.size();
    var fetched = new AtomicInteger();
    cluster.beforeCall =
        (from, _, call) ->
            from == 2 && call == Call.CHUNK && fetched.incrementAndGet() > 30
                ? CompletableFuture.failedFuture(new IOException("the link is down"))
                : CompletableFuture.completedFuture(null);
    cluster.revive(2);
    await("the fetch has failed", () -> fetched.get() > 30);
    cluster.kill(2);
    assertThat(own).allMatch(Files::exists);
    AtomicInteger fetchedLater = before(Call.CHUNK, _ -> {});

    cluster.start(2);

    assertHolds(cluster.at(2), 0, end);
    assertThat(fetchedLater).hasValueLessThanOrEqualTo(lacking - 30);
    assertThat(folderOf(2).resolve("incoming")).isEmptyDirectory();
  }

  @Test
  void aSeatThatHasFailedToAnswerIsNotAskedFirstAgain() {
    start(Partitions.cluster(root), settings -> settings);
    leaveBehind(20);
    var unanswered = new AtomicInteger();
    cluster.beforeCall =
        (from, to, call) ->
            from == 2 && to == 0 && call == Call.CHUNK && unanswered.incrementAndGet() > 0
                ? CompletableFuture.failedFuture(new IOException("it is frozen"))
                : CompletableFuture.completedFuture(null);

    cluster.revive(2);

    assertHolds(cluster.at(2), 0, end);
    assertThat(unanswered).hasValueLessThan(10);
  }

  @Test
  void aSnapshotComesWholeThoughItIsReplacedBetweenItsParts() {
    start(Partitions.withStateOf(root, 3 << 19), settings -> settings);
    leaveBehind(10);
    long own = cluster.at(2).end();
    var _ =
        before(
            Call.SNAPSHOT,
            _ -> {
              if (cluster.at(2).end() == own) {
                logMore(1);
                await("it is replaced", () -> hasSavedSnapshot(0) && hasSavedSnapshot(1));
              }
            });

    cluster.revive(2);

    await("it has installed one", () -> cluster.at(2).end() > own);
    await(
        "the loan has ended", () -> Files.notExists(folderOf(cluster.leader()).resolve("lent/2")));
  }

  @Test
  void verdictsTravelInFewerBytesThanTheyAreStoredIn() {
    start(Partitions.cluster(root), settings -> settings);
    cluster.cutOff(2);
    end += 200_000;
    logMore(10);
    leaveBehind(1);
    long stored = cluster.files(0, CHUNKS).stream().mapToLong(file -> file.toFile().length()).sum();
    long before = cluster.bytes.get();

    cluster.revive(2);

    assertHolds(cluster.at(2), 0, end);
    assertThat(cluster.bytes.get() - before).isLessThan(stored / 2);
  }

  /** Ratis keeps each of its entries in the heap, and these files have one each. */
  @Test
  void theEntriesThatAreHeldForAFollowerAreTakenFromRatis() {
    start(Partitions.cluster(root), settings -> settings);
    leaveBehind(10);
    var fetching = new CompletableFuture<Void>();
    var goesOn = new CompletableFuture<Void>();
    cluster.beforeCall =
        (from, _, call) -> {
          if (from == 2 && call == Call.CHUNK) {
            fetching.complete(null);
            return goesOn;
          }
          return CompletableFuture.completedFuture(null);
        };
    cluster.revive(2);
    await("it is fetching", fetching::isDone);

    logMore(200);

    await(
        "Ratis has only some",
        () ->
            cluster.files(cluster.leader(), "log_.*").stream()
                    .filter(file -> !file.toString().contains("sealed"))
                    .count()
                < 160);
    goesOn.complete(null);
    assertHolds(cluster.at(2), 0, end);
  }

  @Test
  void aLowerRetentionFreesADiskThatIsShortThoughNothingIsLogged() {
    start(Partitions.cluster(root), settings -> settings);
    cluster.killAll();
    cluster.tuning = settings -> keeping(3).apply(settings).withReserveBytes(Long.MAX_VALUE);

    cluster.start(2);

    await("its disk is freed", () -> cluster.files(2, CHUNKS).size() <= 5);
    assertThat(cluster.at(2).first()).isPositive();
    cluster.kill(2);
    cluster.tuning = settings -> settings;
    cluster.startAll();
    assertHolds(cluster.at(2), end - 2, end);
    assertThat(cluster.at(2).whyTorn()).isEmpty();
  }

  @Test
  void verdictsThatAreNotYetSealedCountTowardsTheRetentionOfADiskThatIsShort() {
    start(Partitions.cluster(root), it -> keeping(5).apply(it).withReserveBytes(Long.MAX_VALUE));
    long sealed = end;
    assertThat(cluster.at(0).first()).isLessThan(sealed - 1);

    // These are too few for a cut, and more than the retention.
    logUpTo(cluster, sealed + 500);

    await("only the newest chunk stays", () -> cluster.at(0).first() == sealed - 1);
    assertHolds(cluster.at(0), sealed - 1, sealed + 500);
  }

  private static UnaryOperator<Settings> keeping(int chunks) {
    return settings -> settings.withRetention(0, (long) chunks * CHUNK_BYTES);
  }

  private void start(Cluster<LogPartition> made, UnaryOperator<Settings> tuning) {
    cluster = made;
    cluster.tuning = tuning;
    cluster.startAll();
    await("seat 0 leads", () -> cluster.leader() == 0);
    logMore(20);
    // The leader goes on without a follower that is slow, which may then need a snapshot already.
    await("all have it", () -> cluster.seats().stream().allMatch(this::hasSavedAll));
  }

  private boolean hasSavedAll(int seat) {
    return cluster.at(seat).end() == end
        && hasSavedSnapshot(seat)
        && cluster.files(seat, "log_.*").size() < 7;
  }

  private boolean hasSavedSnapshot(int seat) {
    try {
      return Snapshot.decode(Files.readAllBytes(folderOf(seat).resolve("snapshot")))
          .filter(saved -> saved.catalog().end().count() == end)
          .isPresent();
    } catch (IOException notYet) {
      return false;
    }
  }

  private Path folderOf(int seat) {
    return cluster.disk(seat).resolve("partition-7");
  }

  private void leaveBehind(int commands) {
    cluster.cutOff(2);
    logMore(commands);
    await("the log is purged", () -> hasSavedAll(0) && hasSavedAll(1));
  }

  private void logMore(int commands) {
    for (int left = commands; left > 0; left--) {
      logUpTo(cluster, ++end, 8192);
    }
  }

  /** Counts seat 2's calls of a kind, and tells the action the number of each before it is sent. */
  private AtomicInteger before(Call kind, IntConsumer action) {
    var count = new AtomicInteger();
    cluster.beforeCall =
        (from, _, call) -> {
          if (from == 2 && call == kind) {
            action.accept(count.incrementAndGet());
          }
          return CompletableFuture.completedFuture(null);
        };
    return count;
  }
}
