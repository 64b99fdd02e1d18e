package obligo.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import obligo.golden.KnownBug;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(100)
class LeaderlessBackupTest {
  @Test
  @KnownBug(value = "backup", fails = "the backups, partial ones too")
  void theJournalsAreBackedUpWhileTheLogHasNoLeader(@TempDir Path folder) throws Exception {
    var command = new BackupCommand();
    command.path = folder.resolve("backups");
    command.data = folder.resolve("data");
    command.attempts = 0;
    try (Shop shop = Shop.create(command.data, Settings.DEFAULT.withJournal(JournalMode.LOCAL))) {
      List.of("log-0", "log-1", "log-2").forEach(shop::stop);

      assertThatThrownBy(command::call)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("control log");
    }

    assertThat(new BackupFolder(command.path).names())
        .as("the backups, partial ones too")
        .hasSize(1);
  }
}
