package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Partitions.assertHolds;
import static obligo.storage.Partitions.bytes;
import static obligo.storage.Partitions.number;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import obligo.formats.ByteRope;
import obligo.language.Rulebook;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.storage.disk.Snapshot;
import obligo.storage.partition.Clerk;
import obligo.verdicts.shelf.Cabinet;
import obligo.verdicts.shelf.HeapShelfFiles;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.Shelf;
import obligo.verdicts.shelf.ShelfFile;
import obligo.verdicts.shelf.ShelfFiles;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelfManifest;
import obligo.verdicts.shelf.ShelfReport;
import obligo.verdicts.shelf.ShelfSizes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A partition's shelf on real disks. Every verdict here needs a file that was written earlier. */
class ShelfTest {
  private static final int STEP = 100;
  private static final long AHEAD = 2_000;
  private static final String SHELF_FILES = ".*\\.shelf";

  @TempDir Path root;

  /**
   * Takes a number as its command. It gives the instance of each epoch before that a verdict, those
   * that have one too, and shelves one for each of the next {@link #AHEAD} epochs.
   */
  private static final class Shelver implements Clerk {
    private Cabinet cabinet = new Cabinet(new HeapShelfFiles(), ShelfSizes.TINY);
    private Shelf shelf = new Shelf(cabinet, 0);

    @Override
    public void keepShelvesIn(ShelfFiles files) {
      cabinet = new Cabinet(files, new ShelfSizes(50, 16, 400, 8, 1));
      shelf = new Shelf(cabinet, 0);
    }

    @Override
    public byte[] apply(byte[] command, VerdictSink sink, Consumer<String> onRejected) {
      long end = number(command);
      var instances = new InstanceList();
      LongStream.range(shelf.hasBeenUsed() ? shelf.end().epoch() + 1 : 0, end + AHEAD)
          .forEach(epoch -> instances.add(epoch, 0, 0, 0));
      var move = new ShelfReport.Move(IntList.of(0), instances);
      shelf.follow(
          new ShelfReport(
              instances.size() == 0 ? null : move,
              LongStream.range(Math.max(0, end - 2 * STEP), end)
                  .mapToObj(at -> new ShelfReport.Decision(ShelfKey.firstOf(at), Verdict.MET, null))
                  .toList()),
          sink);
      return bytes(end);
    }

    @Override
    public ByteRope save() {
      return new ByteRope().write(shelf::save);
    }

    @Override
    public ShelfManifest shelfManifest() {
      return new ShelfManifest(shelf.files().toList(), cabinet.next());
    }

    @Override
    public void load(ByteRope state) {
      shelf.load(state.reader());
    }
  }

  private long logged;

  @Test
  void itOutlivesARestartOfAllAndOldFilesAreDeleted() throws IOException {
    try (var cluster = start()) {
      logMore(cluster, 6_000);
      cluster.killAll();
      long written = manifest(cluster, 0).next();
      assertThat(cluster.files(0, SHELF_FILES)).hasSizeLessThan((int) written / 2);

      cluster.startAll();

      assertAllGoOn(cluster);
    }
  }

  @Test
  void oneSmallCommandThatShelvesMuchBringsASnapshot() {
    try (var cluster = start()) {
      Partitions.logUpTo(cluster, 50_000);

      await("there is one", () -> !cluster.files(cluster.leader(), "snapshot").isEmpty());
      assertThat(manifest(cluster, cluster.leader()).files()).hasSizeGreaterThan(100);
    }
  }

  @Test
  void aFollowerWithAnEmptyDiskFetchesIt() throws IOException {
    try (var cluster = start()) {
      logMore(cluster, 5_000);
      cluster.kill(2);
      cluster.wipe(2);

      cluster.revive(2);

      assertAllGoOn(cluster);
    }
  }

  @Test
  void replicasThatEachLackAnotherFileMendEachOther() throws IOException {
    try (var cluster = start()) {
      logMore(cluster, 5_000);
      await("all have the same snapshot", () -> haveOneManifest(cluster));
      cluster.killAll();
      Cluster.flipByte(fileOf(cluster, 0, 0), 40);
      Files.delete(fileOf(cluster, 1, 1));
      Files.write(fileOf(cluster, 2, 2), new byte[3]);

      cluster.startAll();

      assertAllGoOn(cluster);
    }
  }

  @Test
  void aReplicaWhoseBadFileTheOthersHaveOutlivedStartsAfresh() throws IOException {
    try (var cluster = start()) {
      logMore(cluster, 3_000);
      await("all have the same snapshot", () -> haveOneManifest(cluster));
      cluster.kill(2);
      Cluster.flipByte(fileOf(cluster, 2, 0), 40);
      logMore(cluster, 8_000);

      cluster.revive(2);

      assertAllGoOn(cluster);
    }
  }

  @Test
  void aFileThatGoesBadUnderARunningReplicaChangesNoVerdict() throws IOException {
    try (var cluster = start()) {
      logMore(cluster, 3_000);
      await("all have the same snapshot", () -> haveOneManifest(cluster));

      Cluster.flipByte(fileOf(cluster, cluster.leader(), 2), 40);

      assertAllGoOn(cluster);
    }
  }

  @Test
  void aBackupsImageKeepsItsShelfAndItsArchiveThoughThePartitionHasOutlivedThem() throws Exception {
    try (var cluster = start()) {
      logMore(cluster, 5_000);
      long cut = logged;
      List<PinnedFile> image = pin(cluster);
      assertThat(image)
          .anyMatch(file -> file.name().endsWith(".shelf"))
          .anyMatch(file -> file.name().endsWith(".chunk"));
      logMore(cluster, 8_000);
      cluster.killAll();

      for (int seat : cluster.seats()) {
        cluster.wipe(seat);
        for (PinnedFile file : image) {
          file.check().of(file.path());
          Path copy = cluster.disk(seat).resolve(file.name());
          Files.createDirectories(copy.resolveSibling(""));
          Files.copy(file.path(), copy);
        }
      }
      logged = cut;
      cluster.startAll();

      assertAllGoOn(cluster);
    }
  }

  /** Elections are quick here, so it may have to begin again, as a backup does. */
  private List<PinnedFile> pin(Cluster<LogPartition> cluster) throws InterruptedException {
    for (int attempt = 0; attempt < 10; attempt++) {
      Path pins = root.resolve("pins" + attempt);
      for (GroupPin pin : cluster.store(cluster.leader()).beginBackup(pins, List.of())) {
        try (pin) {
          pin.cut().get();
          return pin.pin();
        } catch (IOException | ExecutionException e) {
          System.err.println("beginning again: " + e);
        }
      }
    }
    throw new AssertionError("no leader could pin the partition");
  }

  private Cluster<LogPartition> start() {
    return new Cluster<LogPartition>(
            root,
            3,
            (store, group, host) ->
                store.openPartition(group, Shelver::new, () -> new Rulebook(List.of()), host))
        .startAll();
  }

  private void logMore(Cluster<LogPartition> cluster, long verdicts) {
    for (long end = logged + verdicts; logged < end; logged += STEP) {
      Partitions.logUpTo(cluster, logged);
    }
    Partitions.logUpTo(cluster, logged);
  }

  /** Each replica gives exactly one verdict to everything that it had shelved. */
  private void assertAllGoOn(Cluster<LogPartition> cluster) {
    cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, logged));
    logMore(cluster, AHEAD);
    cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, logged));
  }

  private static boolean haveOneManifest(Cluster<LogPartition> cluster) {
    return cluster.seats().stream().map(seat -> manifest(cluster, seat)).distinct().count() == 1;
  }

  private static ShelfManifest manifest(Cluster<LogPartition> cluster, int seat) {
    try {
      byte[] bytes = Files.readAllBytes(cluster.files(seat, "snapshot").getFirst());
      return Snapshot.decode(bytes).orElseThrow().shelf();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static Path fileOf(Cluster<LogPartition> cluster, int seat, int place) {
    ShelfFile file = manifest(cluster, seat).files().get(place);
    return cluster.files(seat, file.number() + "-" + SHELF_FILES).getFirst();
  }
}
