package obligo.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GoldenAppliedRulesTest {
  private static final Golden GOLDEN = Golden.of(Format.APPLIED_RULES.id());
  private static final Topology NODES = new Topology(List.of("a"), Map.of());
  private static final Rulebook FIRST = Rulebook.of(Rules.compile("event ask()", NODES));

  @Test
  void aCopyIsWrittenAndReadAsItWasAndADamagedOneIsLeftAside(@TempDir Path folder)
      throws IOException {
    var next = List.of(new RuleFile("r", "event ask() rule r on epoch expect ask at a"));
    byte[] change =
        GOLDEN.sample("change", () -> Amendment.of(FIRST.newest(), next, NODES).bytes());
    new AppliedRules(77, FIRST.extend(5, 6, change)).saveIn(folder);
    byte[] bytes = Files.readAllBytes(folder.resolve(AppliedRules.FILE));

    GOLDEN.pin("file", bytes);
    AppliedRules read = AppliedRules.in(folder, FIRST).orElseThrow();
    assertThat(read.incarnation()).isEqualTo(77);
    assertThat(read.rulebook().inForceAt(6).ruleNames()).containsExactly("r");

    bytes[bytes.length - 1]++;
    Files.write(folder.resolve(AppliedRules.FILE), bytes);
    assertThat(AppliedRules.in(folder, FIRST)).isEmpty();
  }
}
