package obligo.testbed.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import obligo.language.Decidability;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** The console's delay rests on knowing, from a rule alone, when some verdicts were decidable. */
class DecidabilityTest {
  @Test
  void aFurtherEventThatNeverCameWasMissedAtTheEndOfItsWindow() {
    RuleSet rules =
        Rules.compile(
            "event e(n: int) rule r on q: e at a expect some[0,9] x: e at a then x.n > q.n + 1",
            new Topology(List.of("a"), Map.of()));
    assertThat(Decidability.after(rules.rules().getFirst().formula(), Verdict.BROKEN)).hasValue(9);
    assertThat(Decidability.after(rules.rules().getFirst().formula(), Verdict.MET)).isEmpty();
  }

  @Test
  void whereTheFormulaIsSaidToFixTheDecidableEpochTheOracleAgrees() {
    int afterTheirOwnEpoch = 0;
    for (long seed = 0; seed < 300; seed++) {
      RandomCase random = RandomCase.of(seed);
      RuleSet rules = random.compile();
      Oracle oracle = new Oracle(rules, new Trace(random.batches()), Knowledge.BY_EPOCH);
      for (Instance instance : oracle.instances()) {
        Oracle.Ruling ruling = oracle.rule(instance);
        OptionalLong after =
            Decidability.after(rules.rules().get(instance.rule()).formula(), ruling.verdict());
        if (after.isPresent()) {
          assertThat(Math.max(ruling.knownAt(), instance.epoch()))
              .as("seed %d, %s", seed, instance.describe(rules))
              .isEqualTo(instance.epoch() + after.getAsLong());
          afterTheirOwnEpoch += after.getAsLong() > 0 ? 1 : 0;
        }
      }
    }
    assertThat(afterTheirOwnEpoch).isGreaterThan(1000);
  }
}
