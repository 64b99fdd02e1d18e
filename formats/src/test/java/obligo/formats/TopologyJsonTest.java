package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import obligo.model.BadInput;
import obligo.model.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyJsonTest {
  @Test
  void readsBackWhatItWrites() {
    Topology first =
        TopologyJson.fromText("{\"nodes\": [\"b\", \"a\"], \"groups\": {\"g\": [\"a\"]}}");
    Topology second = TopologyJson.fromText(TopologyJson.toText(first));

    assertThat(second.nodes()).containsExactly("b", "a");
    assertThat(second.groups()).containsOnlyKeys("all", "g").containsEntry("g", List.of(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {}                                             | lacks "nodes"
          {"nodes": []}                                  | nodes must not be empty
          {"nodes": ["a", "a"]}                          | lists "a" twice
          {"nodes": ["a", 1]}                            | nodes[1] must be a string
          {"nodes": ["9a"]}                              | names must match
          {"nodes": ["here"]}                            | is called "here"
          {"nodes": ["all"]}                             | no node may be called "all"
          {"nodes": ["a"], "groups": {"g": []}}          | groups.g must not be empty
          {"nodes": ["a"], "groups": {"a": ["a"]}}       | shares its name with a node
          {"nodes": ["a"], "groups": {"here": ["a"]}}    | is called "here"
          {"nodes": ["a"], "groups": {"g": ["b"]}}       | "b", which is not a node
          {"nodes": ["a","b"], "groups": {"all": ["a"]}} | is always every node
          {"nodes": ["a"], "nodes": ["b"]}               | nodes is given twice
          {"nodes": ["a"]                                | line 1: not JSON
          """)
  void saysWhatIsWrong(String text, String complaint) {
    assertThatThrownBy(() -> TopologyJson.fromText(text))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(complaint);
  }

  @Test
  void namesAFileThatIsMissing(@TempDir Path folder) {
    Path file = folder.resolve("topology.json");
    assertThatThrownBy(() -> TopologyJson.read(file)).hasMessage(file + ": no such file");
  }
}
