package obligo.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import obligo.formats.Vocabulary;
import obligo.model.BadInput;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder as people leave it reads as the clean one does, or the refusal names the file. */
class OrdinaryFoldersTest {
  private static final String TRACE = "{\"node\": \"london\", \"epoch\": 0, \"through\": 5}\n";
  private static final List<String> CLEAN = List.of("first", "other", "through 5");

  @TempDir Path folder = Path.of("");

  @BeforeEach
  void writeACleanFolder() throws IOException {
    write("topology.json", "{\"nodes\": [\"london\"]}");
    write("rules.obl", "event a()\nrule first on epoch expect a at london\n");
    write("rules/other.obl", "rule other on start expect a at london\n");
    write("trace/london.jsonl", TRACE);
  }

  @ParameterizedTest
  @CsvSource({
    "trace/london.jsonl, trace/london.ndjson",
    "trace/london.jsonl, trace/London.JSONL",
    "rules/other.obl, rules/other.OBL",
    "rules.obl, Rules.OBL",
    "topology.json, Topology.json",
    "rules, Rules",
    "trace, Trace"
  })
  void anotherSpellingIsRead(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to));
    assertThat(read()).isEqualTo(CLEAN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rules/._other.obl",
        "rules/.#other.obl",
        "rules/other.obl~",
        "rules/README.md",
        "rules/__MACOSX/other.obl",
        "trace/._london.jsonl",
        "trace/.DS_Store",
        "._rules.obl"
      })
  void whatToolsLeaveChangesNothing(String name) throws IOException {
    write(name, "\0\5 Mac OS X");
    assertThat(read()).isEqualTo(CLEAN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "trace/london.txt",
        "trace/london.jsonl.1",
        "trace/london.ndjson",
        "trace/paris.ndjson",
        "rules/more.obl.txt",
        "rules.obl.txt",
        "more.OBL"
      })
  void aFileThatWouldNotBeReadIsNamed(String name) throws IOException {
    write(name, "");
    assertIsRefusedFor(name);
  }

  @Test
  void aLinkToNothingIsNamed() throws IOException {
    Files.createSymbolicLink(folder.resolve("rules/gone.obl"), Path.of("nowhere"));
    assertIsRefusedFor("gone.obl");
  }

  @Test
  void aConfigMapIsReadOnce() throws IOException {
    Path hidden = Files.createDirectory(folder.resolve("rules/..2027_01_08"));
    Files.move(folder.resolve("rules/other.obl"), hidden.resolve("other.obl"));
    Files.createSymbolicLink(folder.resolve("rules/..data"), Path.of("..2027_01_08"));
    Files.createSymbolicLink(folder.resolve("rules/other.obl"), Path.of("..data/other.obl"));
    assertThat(read()).isEqualTo(CLEAN);
  }

  @Test
  void aPackedTraceIsReadUnlessItIsCutShortOrGoesOnAsPlainText() throws IOException {
    Files.delete(folder.resolve("trace/london.jsonl"));
    Path packed = folder.resolve("trace/london.jsonl.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      out.write(TRACE.getBytes(UTF_8));
    }
    assertThat(read()).isEqualTo(CLEAN);

    byte[] whole = Files.readAllBytes(packed);
    for (int length = 0; length < whole.length; length++) {
      Files.write(packed, Arrays.copyOf(whole, length));
      assertIsRefusedFor("london.jsonl.gz");
    }

    Files.write(packed, whole);
    Files.writeString(packed, TRACE, StandardOpenOption.APPEND);
    assertIsRefusedFor("london.jsonl.gz");
    assertIsRefusedFor("after a valid .gz stream");
  }

  private void assertIsRefusedFor(String name) {
    assertThatThrownBy(this::read).isInstanceOf(BadInput.class).hasMessageContaining(name);
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).resolveSibling(""));
    Files.writeString(folder.resolve(name), text);
  }

  private List<String> read() throws IOException {
    WorkloadFolder workload = WorkloadFolder.load(folder);
    RuleSet rules = workload.ruleSet();
    List<String> read = new ArrayList<>(rules.rules().stream().map(Rule::name).toList());
    try (var trace = new TraceFiles(workload, new Vocabulary(rules.schema(), rules.topology()))) {
      trace.ledgers().getFirst().forEachRemaining(batch -> read.add("through " + batch.through()));
    }
    return read;
  }
}
