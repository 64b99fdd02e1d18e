package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.node.host.FolderOrigin.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderOriginTest {
  private static final long NOW_MS = 1_900_000_000_000L;

  @Test
  void aCopyThatIsPutBackInPlaceIsNoticed(@TempDir Path folder) throws IOException {
    assertThat(opened(folder, NOW_MS).kind()).isEqualTo(Kind.NEW);
    byte[] copy = Files.readAllBytes(folder.resolve("origin"));
    assertThat(opened(folder, NOW_MS).kind()).isEqualTo(Kind.NEW);
    Files.write(folder.resolve("origin"), copy);
    assertThat(opened(folder, NOW_MS).kind()).isEqualTo(Kind.COPY);
  }

  @Test
  void aCopyIsDatedByTheFirstStartWhoseClockIsChecked(@TempDir Path folder) throws IOException {
    FolderOrigin.markAsCopy(folder);
    var _ = new FolderOrigin(folder);
    long copiedAtMs = opened(folder, NOW_MS).beganMs();
    assertThat(copiedAtMs).isBetween(NOW_MS - 600_000, NOW_MS);
    assertThat(opened(folder, 2 * NOW_MS).beganMs()).isEqualTo(copiedAtMs);
  }

  @Test
  void aFolderOfLevelFourIsNoCopy(@TempDir Path folder) throws IOException {
    Path anchor = Files.createFile(folder.resolve("origin-anchor"));
    Files.writeString(
        folder.resolve("origin"),
        Files.getAttribute(anchor, "unix:ino")
            + " "
            + Files.getAttribute(anchor, "creationTime")
            + " 0");
    for (int start = 0; start < 2; start++) {
      assertThat(opened(folder, NOW_MS).kind()).isEqualTo(Kind.KEPT);
    }
  }

  @Test
  void aWriteThatFailsStopsNoStartAndIsTriedAgain(@TempDir Path folder) throws IOException {
    long beganMs = opened(folder, NOW_MS).beganMs();
    Path obstacle = Files.createDirectories(folder.resolve("origin-anchor/obstacle"));
    var origin = new FolderOrigin(folder);
    assertThat(origin.date(NOW_MS)).isFalse();
    Files.delete(obstacle);
    assertThat(origin.date(NOW_MS)).isTrue();
    assertThat(opened(folder, 2 * NOW_MS).beganMs()).isEqualTo(beganMs);
  }

  private static FolderOrigin opened(Path folder, long nowMs) {
    var origin = new FolderOrigin(folder);
    assertThat(origin.date(nowMs)).isTrue();
    return origin;
  }
}
