package obligo.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;

/** Replays its saved inputs in an ordinary build, and looks for new ones with JAZZER_FUZZ=1. */
class RulesFuzzTest {
  @FuzzTest(maxDuration = "60s")
  void anyTextCompilesOrIsDiagnosedAndFormattingKeepsItsMeaning(byte[] input) {
    String text = new String(input, UTF_8);
    RuleSet rules;
    try {
      rules = Samples.compile(text);
    } catch (BadRules refused) {
      assertThat(refused.diagnostics())
          .isNotEmpty()
          .allMatch(it -> it.line() > 0 && it.column() > 0);
      return;
    }
    String formatted = Rules.format(new RuleFile("rules.obl", text));
    assertThat(Samples.compile(formatted).rules()).isEqualTo(rules.rules());
    assertThat(Rules.format(new RuleFile("rules.obl", formatted))).isEqualTo(formatted);
  }
}
