package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.node.deployment.Cluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster with a source at its first node resumes from a folder whose topology has moved on. */
class DataFolderTest {
  @TempDir Path own;
  @TempDir Path data;

  @BeforeEach
  void create() throws IOException {
    Files.writeString(own.resolve("rules.obl"), "event sale(id: int)");
    up("{'nodes': ['till', 'bank'], 'groups': {'shops': ['till']}}", "till");
  }

  @Test
  void aNodeMayHaveBeenAddedBeforeTheOneWithTheSource() throws IOException {
    up("{'nodes': ['web', 'till', 'bank']}", "till");

    assertThat(nodesWithSources()).containsExactly(0);
  }

  @Test
  void aFileThatProcessesWouldMisreadIsRefusedAndNotCopied() {
    assertThatThrownBy(
            () -> up("{'nodes': ['till', 'bank'], 'groups': {'late': ['till']}}", "late"))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("the cluster's first nodes");
    assertThatThrownBy(() -> up("{'nodes': ['bank', 'till']}", "bank"))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("other nodes have sources");

    assertThat(nodesWithSources()).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'time': 'arrival', 'retry': '20s'                | true
          'time': 'arrival', 'id': ['/uid']                | false
          'time': 'arrival', 'type': '/kind'               | false
          'time': '/ts', 'writers': ['w'], 'exact': true   | false
          """)
  void aSourceIsNotChangedInAWayThatApplyRefusesOrCoversWithAGap(String members, boolean isTaken)
      throws IOException {
    Path copy = data.resolve(DataFolder.WORKLOAD).resolve("sources.json");
    String before = Files.readString(copy);

    up("{'nodes': ['till', 'bank']}", "till", members);

    assertThat(copy).hasContent(isTaken ? Files.readString(own.resolve("sources.json")) : before);
  }

  @Test
  void commandsHaveTheTokenOfAClusterThatDoesNotServeYet() throws IOException {
    var folder = new DataFolder(data);
    String token = folder.operatorToken(folder.deployment());
    folder.withdraw();

    assertThat(folder.token()).isEqualTo(token);
  }

  @Test
  void kafkasSettingsThatABackupLacksAreTakenFromAnOlderFolder(@TempDir Path old)
      throws IOException {
    Path workload = data.resolve(DataFolder.WORKLOAD);
    Files.writeString(
        workload.resolve("sources.json"),
        "{'sources': [{'from': 'kafka', 'at': 'till', 'topic': 't', 'properties': 'k.properties', 'time': '/ts', 'lateness': '1s'}]}"
            .replace('\'', '"'));
    var kafka = new KafkaSetUp(new DataFolder(data).deployment());
    assertThat(kafka.takeMissingSettingsFrom(List.of(old)))
        .containsExactly(workload.resolve("k.properties"));

    Path kept = Files.createDirectory(old.resolve(DataFolder.WORKLOAD)).resolve("k.properties");
    Files.writeString(kept, "bootstrap.servers=broker:9092");

    assertThat(kafka.takeMissingSettingsFrom(List.of(own, old))).isEmpty();
    assertThat(workload.resolve("k.properties")).hasSameTextualContentAs(kept);
  }

  @Test
  void anEpochIsAsLongAsTheRulesSayAndOtherwiseAsTheSettingsDo(@TempDir Path other)
      throws IOException {
    Path file = new DataFolder(data).deploymentFile();
    Files.writeString(file, Files.readString(file).replaceFirst("(\"epoch_ms\"\\W+)100", "$150"));
    assertThat(epochMsOf(data)).as("a source fixes it").isEqualTo(100);

    Files.delete(data.resolve(DataFolder.WORKLOAD).resolve("sources.json"));
    assertThat(epochMsOf(data)).isEqualTo(50);

    Files.writeString(own.resolve("rules.obl"), "epoch 1s\nevent sale(id: int)");
    var folder = new DataFolder(other);
    var _ = folder.prepare(WorkloadFolder.load(own), folder.settingsOrDefault(), Set.of());
    assertThat(epochMsOf(other)).isEqualTo(1000);
  }

  private static long epochMsOf(Path folder) {
    return Cluster.of(new DataFolder(folder).deployment()).times().epochMs();
  }

  private void up(String topology, String place) throws IOException {
    up(topology, place, "'time': 'arrival'");
  }

  private void up(String topology, String place, String members) throws IOException {
    Files.writeString(own.resolve("topology.json"), topology.replace('\'', '"'));
    Files.writeString(
        own.resolve("sources.json"),
        "{'sources': [{'from': 'http', 'at': '%s', %s}]}"
            .formatted(place, members)
            .replace('\'', '"'));
    var folder = new DataFolder(data);
    var _ = folder.prepare(WorkloadFolder.load(own), folder.settingsOrDefault(), Set.of());
  }

  private List<Integer> nodesWithSources() {
    return Cluster.of(new DataFolder(data).deployment()).sources().nodes();
  }
}
