package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderOriginTest {
  private static final long NOW_MS = 1_900_000_000_000L;

  @Test
  void aCopyThatIsPutBackInPlaceIsNoticed(@TempDir Path folder) throws IOException {
    assertThat(new FolderOrigin(folder).copiedAtMs(NOW_MS)).isZero();
    byte[] copy = Files.readAllBytes(folder.resolve("origin"));
    assertThat(new FolderOrigin(folder).copiedAtMs(NOW_MS)).isZero();
    Files.write(folder.resolve("origin"), copy);
    assertThat(new FolderOrigin(folder).copiedAtMs(NOW_MS)).isPositive();
  }

  @Test
  void aCopyIsDatedByTheFirstStartWhoseClockIsChecked(@TempDir Path folder) throws IOException {
    FolderOrigin.markAsCopy(folder);
    var _ = new FolderOrigin(folder);
    long copiedAtMs = new FolderOrigin(folder).copiedAtMs(NOW_MS);
    assertThat(copiedAtMs).isBetween(NOW_MS - 600_000, NOW_MS);
    assertThat(new FolderOrigin(folder).copiedAtMs(2 * NOW_MS)).isEqualTo(copiedAtMs);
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
      assertThat(new FolderOrigin(folder).copiedAtMs(NOW_MS)).isZero();
    }
  }
}
