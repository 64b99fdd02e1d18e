package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import obligo.golden.Golden;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class FormatTest {
  @Test
  void theGoldenFoldersAreThoseOfThePresentVersions() throws IOException {
    Assumptions.assumeTrue(System.getProperty("golden.record") == null, "they are being recorded");
    try (Stream<Path> folders = Files.list(Golden.DATA)) {
      assertThat(folders.map(folder -> folder.getFileName().toString()))
          .as("record a new version's files, and delete the old version's")
          .containsExactlyInAnyOrderElementsOf(Stream.of(Format.values()).map(Format::id).toList());
    }
  }

  @Test
  void aHeaderIsReadOnlyAsItsOwnFormatAndVersion() {
    for (Format written : Format.values()) {
      var out = new ByteWriter();
      written.writeHeader(out);
      byte[] header = out.toByteArray();
      written.readHeader(new ByteReader(header));
      for (Format other : Format.values()) {
        if (other != written) {
          assertThatThrownBy(() -> other.readHeader(new ByteReader(header)))
              .isInstanceOf(UnreadableData.class);
        }
      }
      header[1]++;
      assertThatThrownBy(() -> written.readHeader(new ByteReader(header)))
          .isInstanceOf(UnreadableData.class)
          .hasMessageContaining("version " + (written.version() + 1));
    }
  }

  @Test
  void aManifestThatDiffersIsRefusedByNamingTheDifference() {
    String theirs = Format.manifest(Format.Scope.STORED).replace(Format.JOURNAL.id(), "journal.0");

    assertThatThrownBy(() -> Format.requireManifest(theirs, Format.Scope.STORED))
        .hasMessageContainingAll("[journal.0]", "[" + Format.JOURNAL.id() + "]");
  }
}
