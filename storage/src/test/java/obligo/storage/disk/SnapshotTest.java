package obligo.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import obligo.formats.LogPosition;
import obligo.storage.Settings;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
  @TempDir Path root;

  @Test
  void anOlderFileInThePlaceOfTheLastOneIsNotIntact() throws IOException {
    var disk = new ReplicaFolder(root, RaftGroupId.randomId());
    disk.recover();
    disk.save(new Snapshot(TermIndex.valueOf(1, 10), Catalog.EMPTY, new byte[100]));
    byte[] older = Files.readAllBytes(disk.snapshotFile());
    disk.save(new Snapshot(TermIndex.valueOf(1, 20), Catalog.EMPTY, new byte[100]));
    assertThat(disk.isSnapshotIntact()).isTrue();

    Files.write(disk.snapshotFile(), older);

    assertThat(disk.isSnapshotIntact()).isFalse();
  }

  @Test
  void oneFlippedBitIsMendedWhereverItIs() throws IOException {
    byte[] state = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(state);
    var disk = new ReplicaFolder(root, RaftGroupId.randomId());
    disk.recover();
    disk.save(new Snapshot(TermIndex.valueOf(1, 1), Catalog.EMPTY, state));
    byte[] whole = Files.readAllBytes(disk.snapshotFile());

    for (int place : new int[] {0, whole.length / 2, whole.length - 1}) {
      byte[] damaged = whole.clone();
      damaged[place] ^= 1;
      Files.write(disk.snapshotFile(), damaged);

      assertThat(disk.mendSnapshot()).isTrue();
      assertThat(disk.snapshotFile()).hasBinaryContent(whole);
    }
  }

  @Test
  void aStateIsSavedWithNoCopyAndLoadedWithOne() throws IOException {
    byte[] state = new byte[16 << 20];
    new SplittableRandom(1).nextBytes(state);
    var disk = new ReplicaFolder(root, RaftGroupId.randomId());
    disk.recover();

    long start = allocatedBytes();
    disk.save(new Snapshot(TermIndex.valueOf(1, 1), Catalog.EMPTY, state));
    long saved = allocatedBytes();
    Snapshot loaded = disk.recover();

    assertThat(allocatedBytes() - saved).isLessThan(3L * state.length / 2);
    assertThat(saved - start).isLessThan(state.length / 2);
    assertThat(loaded.state().toByteArray()).isEqualTo(state);
  }

  @Test
  void aSnapshotDoesNotGrowWithTheArchive() throws IOException {
    var disk = new ReplicaFolder(root, RaftGroupId.randomId());
    int filesInList = Settings.defaults("p", root).filesInList();
    Catalog catalog = disk.recover().catalog();
    for (long n = 0; n < 10_000; n++) {
      var chunk = new ArchiveFile(0, catalog.end(), n + 1, 16 << 20, n);
      catalog = catalog.with(chunk, new LogPosition(n + 1, (int) n), filesInList, disk);
    }
    var snapshot = new Snapshot(TermIndex.valueOf(1, 1), catalog, new byte[0]);

    assertThat(catalog.chunkWith(1234, disk).checksum()).isEqualTo(1234);
    assertThat(snapshot.encode().size()).isLessThan(10_000);
  }

  private static long allocatedBytes() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getCurrentThreadAllocatedBytes();
  }
}
