package obligo.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.model.BadInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GoldenManifestTest {
  private static final String SHA = "0123456789abcdef".repeat(4);

  @Test
  void itIsWrittenAndReadAsItWas() {
    var entry = new Manifest.Entry(2, "journal-2/snapshot", 70, "5e0f", SHA);
    var manifest =
        new Manifest("2027-01-08T12:00:00.000Z", SHA, "level.3 journal.4", List.of(entry));

    Golden.of(Format.BACKUP.id()).pin("manifest.txt", manifest.text());
    assertThat(Manifest.parse(manifest.text())).isEqualTo(manifest);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/etc/x", "../x", "journal-0/../../x", ""})
  void noFileLiesOutsideItsFolder(String name) {
    assertThatThrownBy(() -> new Manifest.Entry(0, name, 1, "", SHA)).isInstanceOf(BadInput.class);
  }
}
