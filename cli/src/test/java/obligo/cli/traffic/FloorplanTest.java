package obligo.cli.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.AddedNodes;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FloorplanTest {
  @TempDir Path folder;

  @Test
  void aFolderFitsItsClusterAfterNodesWereAddedAndRetired() throws IOException {
    Deployment first = Placement.onThisMachine(".", List.of("a", "b"), Set.of(), Settings.DEFAULT);
    Deployment cluster = AddedNodes.place("c", first.process("a").machine(), first);

    Floorplan floorplan = Floorplan.of(cluster, folderOf("\"c\", \"b\""));

    assertThat(floorplan.deployment().nodes())
        .containsExactly(cluster.addedNodes().getFirst(), cluster.nodes().getLast());
    assertThat(floorplan.sites().ofParticipant()).hasSize(2 + cluster.partitions().size());
    assertThatThrownBy(() -> Floorplan.of(cluster, folderOf("\"d\"")))
        .hasMessageContaining("has no node d");
  }

  private WorkloadFolder folderOf(String nodes) throws IOException {
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": [" + nodes + "]}");
    Files.writeString(folder.resolve("rules.obl"), "event ask(id: int)");
    return WorkloadFolder.load(folder);
  }
}
