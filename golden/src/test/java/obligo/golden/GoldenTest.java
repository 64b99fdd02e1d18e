package obligo.golden;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GoldenTest {
  @TempDir Path folder;

  @Test
  void aMissingFileFailsUnlessItIsBeingRecorded() {
    assertThatThrownBy(() -> new Golden(folder, false).pin("a", "one"))
        .hasMessageContaining("is missing");

    new Golden(folder, true).pin("a", "one");
    new Golden(folder, false).pin("a", "one");
  }

  @Test
  void recordingAgainDoesNotAcceptOtherBytes() {
    new Golden(folder, true).pin("a", "one");

    assertThatThrownBy(() -> new Golden(folder, true).pin("a", "once"))
        .hasMessageContaining("at byte 2")
        .hasMessageContaining("raise the version");
  }
}
