package obligo.cli.author;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.Json;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BacktestTest {
  private static final String ASK = "{'node':'a','epoch':0,'events':[{'type':'ask','id':1}]}";

  @TempDir Path folder;

  @BeforeEach
  void writeRules() throws IOException {
    Files.createDirectories(folder.resolve("trace"));
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": [\"a\", \"b\"]}");
    Files.writeString(
        folder.resolve("rules.obl"),
        """
        event ask(id: int)
        event reply(id: int)
        rule answered on q: ask at a expect eventually reply(id == q.id) at b
        """);
  }

  @Test
  void aNodeWithNoFileIsClosedToo() throws IOException {
    write("a", ASK);
    assertThat(verdicts()).containsExactly("undecided");
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void sixtyNestedUnlessAreCompiledAndJudged() throws IOException {
    String formula = "not reply(id == 0) at b";
    for (int id = 1; id < 60; id++) {
      formula = "(%s) unless reply(id == %d) at b".formatted(formula, id);
    }
    Files.writeString(
        folder.resolve("rules.obl"),
        "event ask(id: int) event reply(id: int) rule deep on q: ask at a expect " + formula);
    write("a", ASK);
    write(
        "b",
        "{'node':'b','epoch':0,'through':4}",
        "{'node':'b','epoch':5,'events':[{'type':'reply','id':0}]}");
    assertThat(verdicts()).containsExactly("broken");
  }

  @Test
  void aBatchThatIsSentAgainCountsOnce() throws IOException {
    write("a", ASK, "{'node':'a','epoch':1}", ASK);
    write("b", "{'node':'b','epoch':0,'events':[{'type':'reply','id':1}]}");
    assertThat(verdicts()).containsExactly("met");
  }

  @Test
  void aReplyIsFoundAfterTheLongestQuietStretch() throws IOException {
    write("a", ASK);
    write(
        "b",
        "{'node':'b','epoch':0,'through':100000}",
        "{'node':'b','epoch':100001,'events':[{'type':'reply','id':1}]}");
    assertThat(verdicts()).containsExactly("met");
  }

  @Test
  void aKeyWithALoneSurrogateMatchesOnlyItselfAtAnotherNode() throws IOException {
    Path rules = folder.resolve("rules.obl");
    Files.writeString(rules, Files.readString(rules).replace("id: int", "id: text"));
    write("a", "{'node':'a','epoch':0,'events':[{'type':'ask','id':'\\ud800'}]}");
    write("b", "{'node':'b','epoch':0,'events':[{'type':'reply','id':'\\ud800'}]}");
    assertThat(verdicts()).containsExactly("met");

    write("b", "{'node':'b','epoch':0,'events':[{'type':'reply','id':'?'}]}");
    assertThat(verdicts()).containsExactly("undecided");
  }

  @Test
  void aBatchThatSkipsAheadIsBadInput() throws IOException {
    write("a", ASK, "{'node':'a','epoch':2}");
    assertThatThrownBy(this::verdicts)
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("its position is epoch 1");
  }

  @Test
  void aFileOfNoNodeIsBadInput() throws IOException {
    write("c", ASK);
    assertThatThrownBy(this::verdicts).isInstanceOf(BadInput.class).hasMessageContaining("c.jsonl");
  }

  private void write(String node, String... lines) throws IOException {
    Path file = folder.resolve("trace").resolve(node + ".jsonl");
    Files.writeString(file, String.join("\n", lines).replace('\'', '"'));
  }

  private List<String> verdicts() throws IOException {
    var out = new ByteArrayOutputStream();
    BacktestCommand.print(
        WorkloadFolder.load(folder), EpochOffset.NONE, /* allowUndeclared= */ false, out);
    return out.toString(StandardCharsets.UTF_8)
        .lines()
        .map(line -> Json.parse(line).get("verdict").text())
        .toList();
  }
}
