package obligo.testbed.oracle;

import static obligo.model.VerdictSink.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListedRulingsTest {
  @TempDir Path folder;

  @Test
  void itRulesOnTheListedInstancesAndOnNoOthers() throws IOException {
    Rulings rulings = read("paid n 3 7 broken 4\nalive - 5 - met 5\n");

    assertThat(rulings.judgeOf(0).apply(new Instance(0, 1, 3, 7)))
        .contains(new Oracle.Ruling(Verdict.BROKEN, 4));
    assertThat(rulings.judgeOf(1).apply(new Instance(1, NONE, 5, NONE)))
        .contains(new Oracle.Ruling(Verdict.MET, 5));
    assertThat(rulings.judgeOf(0).apply(new Instance(0, 0, 3, 7))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"paid n 3 7 met", "owed n 3 7 met 4", "paid x 3 7 met 4", "paid n 3 7 so 4"})
  void aLineThatIsNoRulingOnTheFolderIsRefused(String line) {
    assertThatThrownBy(() -> read(line)).isInstanceOf(BadInput.class);
  }

  private Rulings read(String lines) throws IOException {
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": [\"m\", \"n\"]}");
    Files.writeString(
        folder.resolve("rules.obl"),
        "event a() rule paid on e: a at n expect next a at n rule alive on epoch expect a at n");
    return ListedRulings.read(
        Files.writeString(folder.resolve("rulings"), lines), WorkloadFolder.load(folder).ruleSet());
  }
}
