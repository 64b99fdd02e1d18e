package obligo.cli.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.language.WorkloadFolder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SampleSearchesTest {
  @TempDir Path folder;

  @BeforeEach
  void writeTheRules() throws IOException {
    Files.writeString(
        folder.resolve("topology.json"),
        """
        {"nodes": ["a", "b"], "groups": {"both": ["a", "b"]}}
        """);
    Files.writeString(
        folder.resolve("rules.obl"),
        """
        event ask(id: int, size: int)
        event done(id: int)
        rule named on t: ask at a expect eventually[0,5] done(id == t.id) at b
        rule searching on t: ask(size > 100) at a expect eventually[0,5] done(id == t.id) at both
        """);
  }

  @Test
  void onlyEventsThatMeetTheTriggerOfASearchCount() throws IOException {
    Files.writeString(
        Files.createDirectory(folder.resolve("trace")).resolve("a.jsonl"),
        """
        {"node": "a", "epoch": 0, "events": [{"type": "ask", "id": 1, "size": 500}, {"type": "done", "id": 1}]}
        {"node": "a", "epoch": 1, "events": [{"type": "ask", "id": 2, "size": 5}, {"type": "done", "id": 2}]}
        """);

    assertThat(SampleSearches.shareIn(WorkloadFolder.load(folder))).isEqualTo(0.25);
  }

  @Test
  void aFolderWithNoTraceHasNoSearches() throws IOException {
    assertThat(SampleSearches.shareIn(WorkloadFolder.load(folder))).isZero();
  }
}
