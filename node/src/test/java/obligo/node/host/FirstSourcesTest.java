package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.language.Rulebook;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.sources.settings.SourceHistory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstSourcesTest {
  @TempDir Path workload;
  @TempDir Path data;

  @Test
  void aProcessStartsAfterAnEditOnlyIfThatNeedsNoGap() throws IOException {
    start("'id': ['/uid']");
    start("'id': ['/uid'], 'retry': '20s', 'lost_until': '2020-01-01T00:00:00Z'");

    assertThatThrownBy(() -> start("'id': ['/host', '/uid']"))
        .isInstanceOf(BadInput.class)
        .hasMessageStartingWith("\"id\" in the source of till has been edited");
    assertThatThrownBy(() -> start("'id': ['/uid'], 'type': '/kind'")).hasMessageContaining("type");
    assertThatCode(() -> start("'id': ['/uid']")).doesNotThrowAnyException();
  }

  @Test
  void aDamagedCopyKeepsNoProcessDown() throws IOException {
    start("'id': ['/uid']");
    Path copy = data.resolve(FirstSources.FILE);
    Files.writeString(copy, Files.readString(copy).replace("uid", "uie"));

    assertThatCode(() -> start("'id': ['/uid']")).doesNotThrowAnyException();
  }

  private void start(String members) throws IOException {
    Files.writeString(workload.resolve("rules.obl"), "event sale(id: int)");
    Files.writeString(workload.resolve("topology.json"), "{\"nodes\": [\"till\"]}");
    Files.writeString(
        workload.resolve("sources.json"),
        ("{'sources': [{'from': 'http', 'at': 'till', 'time': 'arrival', " + members + "}]}")
            .replace('\'', '"'));
    var folder = WorkloadFolder.load(workload);
    FirstSources.check(SourceHistory.of(folder, Rulebook.of(folder.ruleSet())), data);
  }
}
