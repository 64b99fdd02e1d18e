package obligo.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import obligo.golden.KnownBug;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
  @TempDir Path root;

  @Test
  void aStateIsSavedWithNoCopyAndLoadedWithOne() throws IOException {
    byte[] state = new byte[16 << 20];
    new SplittableRandom(1).nextBytes(state);
    var disk = new Disk(root, RaftGroupId.randomId());
    disk.recover();

    long start = allocatedBytes();
    disk.save(new Snapshot(TermIndex.valueOf(1, 1), List.of(), state));
    long saved = allocatedBytes();
    Snapshot loaded = disk.recover();

    assertThat(allocatedBytes() - saved).isLessThan(3L * state.length / 2);
    assertThat(saved - start).isLessThan(state.length / 2);
    assertThat(loaded.state().toByteArray()).isEqualTo(state);
  }

  @Test
  @KnownBug("U9")
  void aSnapshotDoesNotGrowWithTheArchive() {
    List<Chunk> chunks =
        LongStream.range(0, 10_000).mapToObj(n -> new Chunk(n, n + 1, 16 << 20, n)).toList();
    var snapshot = new Snapshot(TermIndex.valueOf(1, 1), chunks, new byte[0]);

    assertThat(snapshot.encode().size()).isLessThan(10_000);
  }

  private static long allocatedBytes() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getCurrentThreadAllocatedBytes();
  }
}
