package obligo.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.cli.deploy.PackCommand;
import obligo.golden.KnownBug;
import obligo.node.deployment.Settings;
import obligo.node.security.Secrets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A cluster has been restored to another address. */
@Timeout(200)
class TwoClustersTest {
  @TempDir Path folder;

  @BeforeEach
  void backUpAndRestore() throws IOException {
    try (var _ = Shop.create(folder.resolve("old"), Settings.DEFAULT)) {
      assertThat(new CommandLine(new BackupCommand()).execute(at("backups"), "--data", at("old")))
          .isZero();
    }
    assertThat(restore("first", "127.0.0.2")).isZero();
  }

  @Test
  void aSecondRestoreIsRefusedWhileTheFirstRuns() throws IOException {
    try (var _ = new Shop(folder.resolve("first"))) {
      assertThat(restore("second", "127.0.0.3")).isNotZero();
    }
    assertThat(restore("second", "127.0.0.3")).isZero();
  }

  @Test
  void theOldOneDoesNotStartFromAFolderThatTheRestoreHasSeen() {
    assertThatThrownBy(() -> new Shop(folder.resolve("old")).close())
        .hasMessageContaining("restored in this cluster's place");
  }

  @Test
  @KnownBug(value = "two-clusters", fails = "what the old one has acknowledged")
  void norDoesItTakeEventsOnMachinesThatWereOutOfReach() throws IOException {
    Files.delete(new Secrets(folder.resolve("old/secrets")).successorNote());
    try (var old = new Shop(folder.resolve("old"))) {
      old.sendBefore(1, 1, () -> true);

      assertThat(old.position("till")).as("what the old one has acknowledged").isZero();
    }
  }

  @Test
  void itsMachineIsPackedAgainThoughOnlySomeOfItsProcessesAnswer() throws IOException {
    assertThat(pack("packed")).isZero();
    Files.copy(folder.resolve("first/token"), folder.resolve("packed/token"));

    try (var _ = new Shop(folder.resolve("packed"), it -> it.name().startsWith("log"))) {
      assertThat(pack("again")).isZero();
    }
  }

  private int pack(String target) {
    return new CommandLine(new PackCommand()).execute(at("first/deployment.json"), "m", at(target));
  }

  private int restore(String target, String host) {
    return new CommandLine(new RestoreCommand())
        .execute(at("backups"), "--data", at(target), "--move", "local=m," + host);
  }

  private String at(String name) {
    return folder.resolve(name).toString();
  }
}
