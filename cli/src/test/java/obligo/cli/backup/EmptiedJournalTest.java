package obligo.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import obligo.client.Operator;
import obligo.formats.Folders;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(100)
class EmptiedJournalTest {
  @Test
  void noBackupIsWholeUntilALocalJournalHasItsLostEpochsAgain(@TempDir Path folder)
      throws Exception {
    var command = new BackupCommand();
    command.path = folder.resolve("backups");
    command.data = folder.resolve("data");
    command.keep = 1;
    var backups = new BackupFolder(command.path);
    try (Shop shop = Shop.create(command.data, Settings.DEFAULT.withJournal(JournalMode.LOCAL))) {
      shop.sendBefore(400, 50, () -> true);
      var _ = shop.awaitVerdictsBefore(400);
      assertThat(command.call()).isZero();
      List<String> good = backups.namesOfWholeOnes();
      shop.stop("till");
      Folders.delete(command.data.resolve("data/till"));
      shop.start("till");
      assertThat(shop.position("till")).isZero();

      command.attempts = 1;
      assertThatThrownBy(command::call).hasMessageContainingAll("partial", "till");
      assertThat(backups.namesOfWholeOnes()).isEqualTo(good);

      shop.sendBefore(400, 50, () -> true);
      var _ =
          new Operator(shop.connection.any())
              .post("/v1/batches", "{\"node\":\"idle\",\"epoch\":400,\"close\":true}");
      shop.stop("idle");
      shop.start("idle");
      command.attempts = Backup.ATTEMPTS;
      assertThat(command.call()).as("also with a node that has closed").isZero();
    }
  }
}
