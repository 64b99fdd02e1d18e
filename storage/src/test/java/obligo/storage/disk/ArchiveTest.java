package obligo.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import obligo.formats.LogPosition;
import obligo.formats.VerdictBlock;
import obligo.golden.KnownBug;
import obligo.model.Verdict;
import obligo.storage.Expiry;
import obligo.storage.StoredBlock;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveTest {
  private static final int LEADER = 7;
  private static final int FILES_IN_LIST = 3;

  private final List<Long> suspected = new ArrayList<>();
  private final Archive.Repairs repairs =
      new Archive.Repairs() {
        @Override
        public void refetch(long verdict) {
          suspected.add(verdict);
        }

        @Override
        public void rebuild(IOException cause) {
          throw new AssertionError(cause);
        }
      };

  @TempDir Path root;

  /** As when machines are put back with their memory, or a build misreads the last entries. */
  @Test
  void aPositionIsRefusedIfTheSameLeaderHasLoggedOtherVerdictsBeforeIt() throws IOException {
    try (Archive undone = archive("undone", 1, 2, 3, 4, 5);
        Archive regrown = archive("regrown", 1, 2, 9, 4, 5)) {
      assertThat(regrown.contains(undone.beforeEnd(3))).isTrue();
      for (int verdicts = 0; verdicts < 3; verdicts++) {
        LogPosition position = undone.beforeEnd(verdicts);
        assertThat(undone.contains(position)).isTrue();
        assertThat(regrown.contains(position)).isFalse();
      }
    }
  }

  /** Some snapshots are never saved, and a crash loses all since the last that was. */
  @Test
  void whatIsKeptCanBeReadAndNothingElseStaysWhateverTheRetentionAndTheCrashes()
      throws IOException {
    for (int seed = 0; seed < 5; seed++) {
      var random = new Random(seed);
      ReplicaFolder disk = disk("seed" + seed);
      for (int life = 0; life < 8; life++) {
        int keptChunks = 1 + random.nextInt(40);
        try (Archive archive = open(disk)) {
          assertIsWhole(archive, disk);
          for (int left = random.nextInt(30); left > 0; left--) {
            long first = archive.first();
            append(archive, 0);
            Catalog catalog = archive.seal(keptChunks * archive.unsealedBytes());
            assertThat(archive.first()).isEqualTo(Math.max(first, archive.end() - keptChunks));
            if (random.nextInt(8) == 0) {
              save(catalog, disk);
              assertIsWhole(archive, disk);
            }
          }
        }
      }
    }
    assertThat(suspected).isEmpty();
  }

  /** A folder in the draft's place fails the write, as a full disk would. */
  @Test
  void verdictsAreDroppedWithNoRoomAndACrashBeforeTheSnapshotSaysSoIsNoLoss() throws IOException {
    ReplicaFolder disk = disk("full");
    Path draft;
    try (Archive archive = open(disk)) {
      for (int chunk = 0; chunk < 8; chunk++) {
        append(archive, chunk);
        save(archive.seal(Long.MAX_VALUE), disk);
      }
      Catalog saved = disk.snapshot().catalog();
      Boundary kept = saved.boundaryAt(saved.offsetKeeping(1), disk::filesListedIn);
      draft = Files.createDirectory(disk.root().resolve("snapshot.next"));
      Path inIt = Files.createFile(draft.resolve("file"));

      assertThatThrownBy(() -> disk.dropBefore(kept)).isInstanceOf(IOException.class);

      assertThat(archive.first()).isEqualTo(7);
      assertThat(disk.chunkFile(6)).doesNotExist();
      Files.delete(inIt);
    }
    Files.delete(draft);
    ReplicaFolder restarted = disk("full");
    try (Archive archive = open(restarted)) {
      assertThat(archive.first()).isEqualTo(7);
      assertIsWhole(archive, restarted);
      assertThat(restarted.isSnapshotIntact()).isTrue();
    }
  }

  @Test
  void aDamagedListIsReportedAndHoldsRetentionUpOnlyUntilItIsMended() throws IOException {
    try (Archive archive = archive("damaged", LongStream.range(0, 20).toArray())) {
      Path list = root.resolve("damaged/archive/5.list1");
      byte[] intact = Files.readAllBytes(list);
      byte[] damaged = intact.clone();
      damaged[damaged.length - 1] ^= 1;
      Files.write(list, damaged);
      long allButOneChunk = 9 * Files.size(list.resolveSibling("2.chunk"));

      assertThatThrownBy(() -> archive.read(3, 0)).isInstanceOf(IOException.class);
      assertThat(archive.beforeEnd(17)).isEqualTo(LogPosition.START);
      assertThat(archive.read(6, 0)).hasSize(1);
      assertThat(archive.seal(allButOneChunk).first().count()).isZero();
      assertThat(suspected).hasSize(3).allMatch(verdict -> verdict < 6);

      Files.write(list, intact);
      assertThat(archive.seal(allButOneChunk).first().count()).isEqualTo(2);
    }
  }

  @Test
  void aReplicaLacksOnlyTheFilesThatItHasNotSealedOrHasDropped() throws IOException {
    ReplicaFolder disk = disk("behind");
    try (Archive behind = archive("behind", LongStream.range(0, 10).toArray());
        Archive ahead = archive("ahead", LongStream.range(0, 18).toArray())) {
      Catalog own = behind.seal(4 * Files.size(disk.chunkFile(2)));
      Catalog wanted = ahead.seal(Long.MAX_VALUE);
      List<String> lacking = new ArrayList<>();

      wanted.walk(
          file -> {
            if (own.includes(file, wanted, disk)) {
              return List.of();
            }
            lacking.add(disk.pathOf(file).getFileName().toString());
            return disk("ahead").filesListedIn(file);
          });

      assertThat(String.join(" ", lacking))
          .isEqualTo(
              "17.list2 5.list1 0.chunk 11.list1 10.chunk 17.list1 12.chunk 14.chunk 16.chunk");
    }
  }

  @Test
  void aListThatIsGivenUpIsAHoleThatReadersAndRetentionPass() throws IOException {
    ReplicaFolder disk = disk("torn");
    try (Archive archive = archive("torn", LongStream.range(0, 20).toArray())) {
      LogPosition before = archive.beforeEnd(14);
      LogPosition within = archive.beforeEnd(12);
      LogPosition after = archive.beforeEnd(8);
      disk.giveUp(disk.filesListedIn(archive.seal(Long.MAX_VALUE).roots().getFirst()).get(1), 20);

      var hole = archive.read(6, 0).getFirst();
      assertThat(new LogPosition(hole.end(), hole.history())).isEqualTo(after);
      assertThat(new VerdictBlock(hole.bytes()).span()).isEqualTo(6);
      assertThat(archive.contains(before) && archive.contains(after)).isTrue();
      assertThat(archive.contains(within)).isFalse();
      assertThat(root.resolve("torn/lost/11.list1")).exists();

      long chunkBytes = Files.size(disk.chunkFile(2));
      assertThat(archive.seal(5 * chunkBytes).first().count()).isEqualTo(6);
      assertThat(archive.seal(4 * chunkBytes).first().count()).isEqualTo(12);
    }
  }

  @Test
  @KnownBug(value = "W57-rest", fails = "the verdicts of a sound chunk")
  void theSoundChunksBeneathItCanStillBeRead() throws IOException {
    ReplicaFolder disk = disk("torn");
    try (Archive archive = archive("torn", LongStream.range(0, 20).toArray())) {
      disk.giveUp(disk.filesListedIn(archive.seal(Long.MAX_VALUE).roots().getFirst()).get(1), 20);

      List<Long> epochs = new ArrayList<>();
      new VerdictBlock(archive.read(6, 0).getFirst().bytes())
          .replay((_, _, epoch, _, _, _) -> epochs.add(epoch));
      assertThat(epochs).as("the verdicts of a sound chunk").containsExactly(6L);
    }
  }

  @ParameterizedTest(name = "byte {0} of {1}")
  @CsvSource({"20, ours, 1 2 3", "-1, ours, 0 1 2", "5, ours, ''", "9, ours, ''", "20, undone, ''"})
  void theSoundBlocksOfAChunkThatWasGivenUpAreReadIfTheyAreOfThisHistory(
      int damagedByte, String history, String left) throws IOException {
    ReplicaFolder disk = disk("ours");
    try (Archive ours = open(disk);
        Archive undone = open(disk("undone"))) {
      for (int epoch = 0; epoch < 4; epoch++) {
        append(ours, epoch);
        append(undone, epoch == 2 ? 9 : epoch);
      }
      ArchiveFile chunk = ours.seal(Long.MAX_VALUE).roots().getFirst();
      byte[] copy = Files.readAllBytes(disk(history).chunkFile(0));
      copy[Math.floorMod(damagedByte, copy.length)] ^= 1;
      Files.write(disk.chunkFile(0), copy);
      disk.giveUp(chunk, 20);

      List<String> epochs = new ArrayList<>();
      for (long next = 0; next < 4; ) {
        StoredBlock block = ours.read(next, 0).getFirst();
        assertThat(block.first()).isEqualTo(next);
        assertThat(ours.contains(new LogPosition(block.end(), block.history()))).isTrue();
        new VerdictBlock(block.bytes()).replay((_, _, epoch, _, _, _) -> epochs.add("" + epoch));
        next = block.end();
      }
      assertThat(String.join(" ", epochs)).isEqualTo(left);
    }
  }

  @Test
  void aFetchedChunkHasItsDateBeforeItIsPartOfTheArchive() throws IOException {
    var date = FileTime.fromMillis(4_000_000);
    Path place = root.resolve("behind/archive/0.chunk");
    var expiry =
        new Expiry() {
          @Override
          public Instant instant() {
            return Instant.MIN;
          }

          @Override
          public void date(Path file) throws IOException {
            assertThat(place).doesNotExist();
            Files.setLastModifiedTime(file, date);
          }
        };
    var behind = new ReplicaFolder(root.resolve("behind"), RaftGroupId.emptyGroupId(), expiry);
    var _ = behind.recover();
    try (Archive ahead = archive("ahead", 0, 1)) {
      ArchiveFile chunk = ahead.seal(Long.MAX_VALUE).roots().getFirst();
      Files.createDirectories(behind.root().resolve("incoming"));
      Files.copy(disk("ahead").pathOf(chunk), behind.incomingPathOf(chunk));

      behind.adopt(chunk);
    }

    assertThat(Files.getLastModifiedTime(place)).isEqualTo(date);
  }

  private static void assertIsWhole(Archive archive, ReplicaFolder disk) throws IOException {
    for (long verdict = archive.first(); verdict < archive.end(); verdict++) {
      assertThat(archive.read(verdict, 0).getFirst().first()).isEqualTo(verdict);
      assertThat(archive.contains(archive.beforeEnd(archive.end() - verdict))).isTrue();
    }
    List<Path> named = new ArrayList<>(List.of(disk.chunkFile(archive.end())));
    disk.snapshot()
        .catalog()
        .walk(
            file -> {
              named.add(disk.pathOf(file));
              return disk.filesListedIn(file);
            });
    assertThat(ReplicaFolder.list(disk.root().resolve("archive")))
        .containsExactlyInAnyOrderElementsOf(named);
  }

  private static void save(Catalog catalog, ReplicaFolder disk) throws IOException {
    disk.save(new Snapshot(TermIndex.valueOf(1, catalog.end().count()), catalog, new byte[0]));
  }

  private ReplicaFolder disk(String name) {
    return new ReplicaFolder(root.resolve(name), RaftGroupId.emptyGroupId());
  }

  private Archive open(ReplicaFolder disk) throws IOException {
    return new Archive(disk, disk.recover().catalog(), FILES_IN_LIST, repairs);
  }

  private static void append(Archive archive, long epoch) throws IOException {
    var block = new VerdictBlock.Builder();
    block.accept(0, 0, epoch, 0, Verdict.MET, null);
    archive.append(block.build(), LEADER);
  }

  /** Has a block for each of these epochs, and a chunk for every two. */
  private Archive archive(String name, long... epochs) throws IOException {
    Archive archive = open(disk(name));
    for (long epoch : epochs) {
      append(archive, epoch);
      if (archive.end() % 2 == 0) {
        archive.seal(Long.MAX_VALUE);
      }
    }
    return archive;
  }
}
