package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;

class JitWarmupTest {
  @Test
  void theDeploymentsOwnRulesGetVerdictsFromRealServersThoughItSpansSitesAndWasRestored()
      throws Exception {
    RuleSet rules = WorkloadFolder.load(Path.of("../examples/response")).ruleSet();
    var size = new JitWarmup.Size(2, 1, 10, 60, 200);
    Settings real = Settings.DEFAULT.withJournal(Settings.JournalMode.SITES).withIncarnation("2nd");

    assertThat(new JitWarmup(rules, real, size, Duration.ofMinutes(5)).run()).isGreaterThan(1_000);
  }

  @Test
  void oneThatIsStuckDoesNotHoldUpTheStart() throws Exception {
    var never = new CompletableFuture<Long>();

    assertThat(JitWarmup.outcome(never::join, Duration.ofMillis(1))).startsWith("going on");
    never.complete(0L);
  }
}
