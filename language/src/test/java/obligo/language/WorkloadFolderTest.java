package obligo.language;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.model.BadInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadFolderTest {
  @Test
  void aFileOfRulesThatWouldNotBeReadIsRefused(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("rules.obl"), "");
    Files.writeString(folder.resolve("refunds.obl"), "");

    assertThatThrownBy(() -> WorkloadFolder.ruleFiles(folder))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("refunds.obl would not be read");
  }
}
