package obligo.node.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.node.Allocation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceBaselineTest {
  private static final int DEPTH = 250;

  @Test
  void weighingARequestTakesNoMoreMemoryForMoreNestedPayload(@TempDir Path folder)
      throws IOException {
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": [\"a\"]}");
    Files.writeString(folder.resolve("rules.obl"), "event ping(id: int)");
    RuleSet rules = WorkloadFolder.load(folder).ruleSet();
    byte[] large = nested(100_000);
    byte[] larger = nested(400_000);

    long forLarge = Allocation.of(() -> TraceBaseline.ofFirstEvents(rules, large));
    long forLarger = Allocation.of(() -> TraceBaseline.ofFirstEvents(rules, larger));

    assertThat(forLarger - forLarge).isLessThan(10L * larger.length);
    assertThat(TraceBaseline.ofFirstEvents(rules, larger).events()).isEqualTo(1);
  }

  private static byte[] nested(int numbers) {
    String payload =
        "{'p':".repeat(DEPTH) + "[" + "1e0,".repeat(numbers) + "0]" + "}".repeat(DEPTH);
    return ("{'node':'a','epoch':0,'events':[{'type':'ping','id':1,'memo':" + payload + "}]}")
        .replace('\'', '"')
        .getBytes(UTF_8);
  }
}
