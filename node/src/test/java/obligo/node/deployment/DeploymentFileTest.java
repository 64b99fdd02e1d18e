package obligo.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.engine.Tuning;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.model.BadInput;
import obligo.model.EpochTimes;
import obligo.node.Unreadable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeploymentFileTest {
  private static final String TEXT =
      """
      {"rules": "rules", "secrets": "secrets", "digest_secret": "00112233445566ff",
       "settings": {"journal": "local", "tuning": {"checkpoint_epochs": 7}},
       "processes": [
        {"name": "a", "role": "node", "machine": "m1", "site": "s", "host": "h1", "data": "a",
         "ports": {"http": 1, "monitoring": 2, "copy": 3}},
        {"name": "x", "role": "log", "machine": "m1", "site": "s", "host": "h1", "data": "x",
         "ports": {"http": 4, "monitoring": 5, "copy": 6}},
        {"name": "y", "role": "log", "machine": "m2", "site": "s", "host": "h2", "data": "y",
         "ports": {"http": 4, "monitoring": 5, "copy": 6}}],
       "nodes": [{"name": "a", "partition": 0, "seats": ["a"]}],
       "partitions": [{"seats": ["x", "y", "a"]}]}
      """;

  private Path file;

  @BeforeEach
  void write(@TempDir Path folder) throws IOException {
    file = Files.writeString(folder.resolve("deployment.json"), TEXT);
  }

  @Test
  void whatIsLeftOutHasItsDefaultAndPathsStartAtTheFile() throws IOException {
    Deployment deployment = DeploymentFile.read(file);

    assertThat(deployment.settings().tuning().checkpointEpochs()).isEqualTo(7);
    assertThat(deployment.settings().tuning().epochMs()).isEqualTo(100);
    assertThat(deployment.process("x").data()).isEqualTo(file.resolveSibling("x").toString());
    DeploymentFile.write(deployment, file);
    assertThat(DeploymentFile.read(file)).isEqualTo(deployment);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "70, false"})
  void itKeepsWhetherSourcesWereGivenAFirstEpoch(long given, boolean noHistory) throws IOException {
    Deployment deployment = DeploymentFile.read(file);
    Timetable born = new Timetable(given, 0, true).forSources(9_000, new EpochTimes(0, 100));
    DeploymentFile.write(
        deployment.withSettings(deployment.settings().withTimetable(born.with(born.offset()))),
        file);
    assertThat(DeploymentFile.read(file).settings().timetable().noHistory()).isEqualTo(noHistory);
  }

  @Test
  void aFileThatSetsNoRetentionKeepsEveryVerdict() {
    assertThat(DeploymentFile.read(file).verdictBytesAt("x", 1000)).isEqualTo(Long.MAX_VALUE);
    assertThat(DeploymentFile.read(file).settings().verdictRetentionDays()).isZero();
  }

  @Test
  void soDoesANewCluster() {
    assertThat(DeploymentFile.read(file).withSettings(Settings.DEFAULT).verdictBytesAt("x", 1000))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void onRequestTheLogsReplicasOnAMachineShareHalfItsDisk() throws IOException {
    Settings settings =
        Settings.DEFAULT
            .withJournal(Settings.JournalMode.LOCAL)
            .withVerdictRetentionMib(Settings.HALF_THE_DISK);
    DeploymentFile.write(DeploymentFile.read(file).withSettings(settings), file);
    Deployment deployment = DeploymentFile.read(file);

    assertThat(deployment.verdictBytesAt("x", 1000)).isEqualTo(250);
    assertThat(deployment.verdictBytesAt("y", 1000)).isEqualTo(500);
    assertThat(deployment.verdictBytesAt("y", 0)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aFileOfVersionThreeLosesOnlyTheSettingsOfTheOldCore() throws IOException {
    Path stored = Golden.DATA.resolve("deployment-file.3/deployment.json");
    Deployment withDefaults = DeploymentFile.readAsWritten(file);
    Files.writeString(
        file,
        Files.readString(stored).replace("\"journal\" :", "\"core\": \"old\", \"journal\" :"));
    assertThat(file).content().contains("core", "router_threads");

    Deployment deployment = DeploymentFile.readAsWritten(file);

    assertThat(deployment.settings().tuning()).isEqualTo(Tuning.DEFAULT);
    assertThat(deployment.settings().journal()).isEqualTo(Settings.JournalMode.LOCAL);
    assertThat(deployment.processes()).isEqualTo(withDefaults.processes());
  }

  /** A new field with a default needs no new version: older builds refuse it by its name. */
  @Test
  void aStoredFileKeepsItsMeaning() throws IOException {
    DeploymentFile.write(DeploymentFile.readAsWritten(file), file);
    String fresh = Files.readString(file);
    String stored = Golden.of(Format.DEPLOYMENT_FILE.id()).text("deployment.json", () -> fresh);

    Files.writeString(file, stored);
    DeploymentFile.write(DeploymentFile.readAsWritten(file), file);

    assertThat(Files.readString(file).replace(",", "").lines())
        .containsSubsequence(stored.replace(",", "").lines().toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "local"          | "fast"           | settings.journal must be one of [replicated, sites, local]
          "local"          | "replicated"     | the journal of node a needs 3 seats
          "checkpoint_e    | "check_e         | settings.tuning.check_epochs is not a known field
          "host": "h2",    | ''               | processes[2].host is missing
          "http": 1        | "http": "many"   | processes[0].ports.http is missing, or is of the wrong type
          "http": 1        | "http": 4        | port 4 of h1 is used twice, by a and by x
          "http": 1        | "http": 70000    | must be from 1 to 65535
          "data": "x"      | "data": "a"      | the folder a on m1 is used twice
          "name": "y"      | "name": "x"      | two processes are named x
          "name": "y"      | "name": "../y"   | cannot be the name of a process
          "x", "y", "a"    | "x", "y", "z"    | has a seat on z, which is no process
          "x", "y", "a"    | "x", "y", null   | partitions[0].seats[2] is missing
          "seats": ["a"]   | "seats": ["x"]   | the first seat of node a must be
          "partition": 0   | "partition": 1   | partition 1, which does not exist
          "rules": "rules" | "format": 99     | version 99 of the deployment-file format
          "nodes": [       | "nodes": [[      | not valid JSON at line 11
          """)
  void aMistakeIsNamed(String right, String wrong, String complaint) throws IOException {
    Files.writeString(file, TEXT.replace(right, wrong));

    assertThatThrownBy(() -> DeploymentFile.read(file))
        .isInstanceOf(BadInput.class)
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(complaint);
  }

  @Test
  void aRunningProcessFollowsAddressesButNotSeats() throws IOException {
    Directory directory = new Directory(file);
    assertThat(directory.refresh()).isEmpty();

    DeploymentFile.write(DeploymentFile.readAsWritten(file).replacing("m2", "m3", "h3"), file);
    assertThat(directory.refresh()).containsExactly("y");
    assertThat(directory.url("y")).hasToString("http://h3:4");

    Files.writeString(file, TEXT.replace("\"x\", \"y\", \"a\"", "\"y\", \"x\", \"a\""));
    assertThatThrownBy(directory::refresh).isInstanceOf(BadInput.class);
    assertThat(directory.url("y")).hasToString("http://h3:4");
  }

  @Test
  void aFileThatCouldNotBeReadIsTriedAgain() throws IOException {
    Directory directory = new Directory(file);
    DeploymentFile.write(DeploymentFile.readAsWritten(file).replacing("m2", "m3", "h3"), file);

    Unreadable.during(
        file, () -> assertThatThrownBy(directory::refresh).isInstanceOf(BadInput.class));

    assertThat(directory.refresh()).containsExactly("y");
  }
}
