package obligo.node.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import obligo.formats.Format;
import obligo.formats.UnreadableData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderClaimTest {
  private static final byte[] DIGEST = new byte[8];
  private static final String OWNER = "obligo 0000000000000000 a\n";

  private static final String LEVEL_1 =
      "snapshot.2 raft-log.1 journal.2 verdict-records.7 verdict-log.3 checkpoint.11";

  @TempDir Path folder;

  @Test
  void aFolderOfLevelOneIsOpenedAndRaised() throws IOException {
    Files.writeString(folder.resolve("owner"), label(LEVEL_1));
    FolderClaim.claim(folder, "a", DIGEST);
    assertThat(folder.resolve("owner"))
        .hasContent(label(Format.manifest(Format.Scope.STORED)))
        .content()
        .contains("level." + Format.LEVEL);
  }

  @Test
  void anotherProcessesFolderOfLevelOneIsNotRaised() throws IOException {
    Files.writeString(folder.resolve("owner"), label(LEVEL_1));
    assertThatThrownBy(() -> FolderClaim.claim(folder, "b", DIGEST))
        .hasMessageContaining("another process");
    assertThat(folder.resolve("owner")).hasContent(label(LEVEL_1));
  }

  @Test
  void aFolderOfALaterLevelIsRefusedAndLeftAlone() throws IOException {
    int later = Format.LEVEL + 1;
    assertRefused(label("level." + later + " " + LEVEL_1), "format level " + later);
  }

  @Test
  void aFolderWithAnUnknownFormatIsRefusedAndLeftAlone() throws IOException {
    assertRefused(label(Format.manifest(Format.Scope.STORED) + " novelty.1"), "[novelty.1]");
  }

  @Test
  void aFolderFromBeforeFormatsHadVersionsIsRefusedAndLeftAlone() throws IOException {
    assertRefused(OWNER, "formats had no versions");
  }

  @Test
  void aFolderWithAnotherVersionOfAFormatIsRefusedAndLeftAlone() throws IOException {
    assertRefused(
        label(Format.manifest(Format.Scope.STORED).replace(Format.JOURNAL.id(), "journal.0")),
        "[journal.0]");
  }

  @Test
  void aDamagedLabelIsNotTakenForAnotherFormat() throws IOException {
    String sound = label(Format.manifest(Format.Scope.STORED));
    Files.writeString(folder.resolve("owner"), sound.replace(Format.JOURNAL.id(), "journal.0"));

    FolderClaim.claim(folder, "a", DIGEST);

    assertThat(folder.resolve("owner")).hasContent(sound);
  }

  @Test
  void norIsOneThatIsTornJustAfterItsFirstLine() throws IOException {
    FolderClaim.claim(folder, "a", DIGEST);
    Files.writeString(folder.resolve("owner"), OWNER);

    assertThatCode(() -> FolderClaim.claim(folder, "a", DIGEST)).doesNotThrowAnyException();
  }

  @Test
  void norIsSuchALabelOfAnEarlierRelease() throws IOException {
    Files.writeString(folder.resolve("control-position"), "");
    Files.writeString(folder.resolve("owner"), OWNER);

    FolderClaim.claim(folder, "a", DIGEST);

    assertThat(folder.resolve("owner")).hasContent(label(Format.manifest(Format.Scope.STORED)));
  }

  @Test
  void aLabelThatIsTornAnywhereStillKeepsAnotherProcessOut() throws IOException {
    FolderClaim.claim(folder, "a", DIGEST);
    String sound = Files.readString(folder.resolve("owner"));

    for (int length = 0; length < sound.length(); length++) {
      Files.writeString(folder.resolve("owner"), sound.substring(0, length));
      assertThatThrownBy(() -> FolderClaim.claim(folder, "b", DIGEST))
          .hasMessageContaining("another process");
    }
  }

  private static String label(String manifest) {
    var checksum = new CRC32C();
    checksum.update((OWNER + manifest + "\n").getBytes(UTF_8));
    return OWNER + manifest + "\n" + Long.toHexString(checksum.getValue()) + "\n";
  }

  private void assertRefused(String label, String complaint) throws IOException {
    Files.writeString(folder.resolve("owner"), label);

    assertThatThrownBy(() -> FolderClaim.claim(folder, "a", DIGEST))
        .isInstanceOf(UnreadableData.class)
        .hasMessageContainingAll(folder.toString(), complaint, "Run the build that wrote");
    assertThat(folder.resolve("owner")).hasContent(label);
  }
}
