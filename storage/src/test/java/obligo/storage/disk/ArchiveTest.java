package obligo.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import obligo.formats.LogPosition;
import obligo.formats.VerdictBlock;
import obligo.model.Verdict;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveTest {
  private static final int LEADER = 7;
  private static final Archive.Repairs NONE =
      new Archive.Repairs() {
        @Override
        public void refetch(Chunk chunk) {}

        @Override
        public void rebuild(IOException cause) {}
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

  /** Has a block for each of these epochs, and a chunk for every two. */
  private Archive archive(String name, long... epochs) throws IOException {
    var disk = new Disk(root.resolve(name), RaftGroupId.emptyGroupId());
    var archive = new Archive(disk, disk.recover().chunks(), new Histories(), NONE);
    for (long epoch : epochs) {
      var block = new VerdictBlock.Builder();
      block.accept(0, 0, epoch, 0, Verdict.MET, null);
      archive.append(block.build(), LEADER);
      if (archive.end() % 2 == 0) {
        archive.seal(Long.MAX_VALUE);
      }
    }
    return archive;
  }
}
