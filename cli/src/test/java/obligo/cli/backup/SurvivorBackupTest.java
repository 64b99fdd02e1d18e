package obligo.cli.backup;

import static obligo.cli.backup.BackupTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The site with two replicas of the till's journal is lost, and the third replica is elsewhere. */
@Timeout(150)
class SurvivorBackupTest {
  private static final int ORDERS = 60;
  private static final List<Machine> MACHINES =
      Stream.of("w1,west", "w2,west", "e,east", "n,north")
          .map(it -> Machine.parse(it + ",127.0.0.1"))
          .toList();

  @TempDir Path folder;

  @Test
  void aBackupIsWholeOnlyWithTheSurvivingCopyWhoseInstancesARestoreThenJudges() throws Exception {
    var command = new BackupCommand();
    command.path = folder.resolve("backups");
    command.data = folder.resolve("old");
    command.attempts = 0;
    Settings settings = Settings.DEFAULT.withJournal(JournalMode.REPLICATED);
    try (var old = Shop.create(command.data, settings, MACHINES)) {
      Deployment deployment = old.connection.deployment();
      List<String> outside =
          Cluster.of(deployment).seats().of(0).stream()
              .filter(it -> !isWest(deployment.process(it)))
              .toList();
      assertThat(outside).hasSize(1);
      old.sendBefore(ORDERS - 1, 20, () -> true);
      deployment.processesOn("w2").forEach(it -> old.stop(it.name()));
      old.sendBefore(ORDERS, 1, () -> true);
      deployment.processesOn("w1").forEach(it -> old.stop(it.name()));
      assertThat(run("lose-site", "west", "--data", command.data, "--yes")).isEmpty();

      assertThat(run("backup", command.path, "--data", command.data)).isEmpty();

      old.stop(outside.getFirst());
      assertThatThrownBy(command::call).as("without its process").hasMessageContaining("till");
    }
    assertThat(run("restore", command.path, "--data", folder.resolve("new"))).isEmpty();

    try (var restored = new Shop(folder.resolve("new"), it -> !isWest(it))) {
      restored.sendBefore(List.of("bank", "idle"), ORDERS + 400, 50, () -> true);
      while (restored.verdicts("rule=filled").size() < ORDERS / 3) {
        Thread.sleep(50);
      }
      assertThat(restored.verdicts("rule=filled").stream().map(Shop::outcome))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, ORDERS / 3).mapToObj(it -> "filled " + 3 * it + " met").toList());
    }
  }

  private static boolean isWest(ProcessSpec process) {
    return process.site().equals("west");
  }
}
