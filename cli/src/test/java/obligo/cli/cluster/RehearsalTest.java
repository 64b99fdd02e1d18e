package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void theDeploymentsOwnRulesGetVerdictsFromRealServers() throws Exception {
    RuleSet rules = WorkloadFolder.load(Path.of("../examples/response")).ruleSet();
    var size = new Rehearsal.Size(4, 60, 200);

    assertThat(new Rehearsal(rules, Settings.DEFAULT, size, Duration.ofMinutes(5)).run())
        .isGreaterThan(1_000);
  }
}
