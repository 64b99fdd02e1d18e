package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import obligo.engine.rules.Plans;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetirementTest {
  private final Retirement retirement = new Retirement(Settings.DEFAULT, 100);

  @Test
  void everyBatchGivesTheLedgerTenMoreMinutes() {
    assertThat(isDue(true, 0, 0)).isFalse();
    assertThat(isDue(true, 1, 9)).isFalse();
    assertThat(isDue(true, 1, 18)).isFalse();
    assertThat(isDue(true, 1, 19)).isTrue();
  }

  @Test
  void silenceBeforeTheRetirementOrDuringAnOutageCountsForNothing() {
    assertThat(isDue(true, 0, 0)).isFalse();
    assertThat(isDue(false, 0, 20)).isFalse();
    assertThat(isDue(false, 0, 40)).isFalse();
    assertThat(isDue(true, 0, 60)).isFalse();
    assertThat(isDue(true, 0, 70)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      at a expect eventually[0,50] ask at a | -1
      at all expect eventually[0,50] ask at a | 99
      at a expect eventually[0,50] ask at all | 149
      at a expect eventually[0,50] ask at q.of | 149
      at a expect eventually ask at all | 99
      at a expect some[0,50] s: ask at a then eventually[0,7] ask at s.of | 156
      """)
  void aNodeIsNeededForAsLongAsEarlierInstancesCanReadIt(String rule, long lastEpoch) {
    var files = List.of(new RuleFile("rules.obl", "event ask(of: node) rule r on q: ask " + rule));
    var both = new Topology(List.of("a", "b"), Map.of());
    RuleSet first = Rules.compile(files, both);
    Topology onlyA = new Topology(List.of("a"), Map.of()).numberedAs(both.nodes());
    byte[] change = Amendment.of(first, files, onlyA, List.of()).bytes();

    assertThat(Plans.lastEpochNeededOf(1, Rulebook.of(first).extend(100, 100, change)))
        .isEqualTo(lastEpoch);
  }

  private boolean isDue(boolean silenceCounts, int savedEvents, int minute) {
    return retirement.isDue(
        silenceCounts, new Position(7, savedEvents), Duration.ofMinutes(minute).toNanos());
  }
}
