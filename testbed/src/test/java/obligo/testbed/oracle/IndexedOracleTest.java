package obligo.testbed.oracle;

import static obligo.model.VerdictSink.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

class IndexedOracleTest {
  @Test
  void itAgreesWithTheOracleThatReadsEverything() {
    LongStream.range(0, 150).forEach(seed -> compare(RandomCase.of(seed), seed));
    LongStream.range(0, 10).forEach(seed -> compare(RandomCase.keyed(seed), seed));
  }

  /** The two numbers were worked out from the definition, by a program in another language. */
  @Test
  void aVerdictsHashIsThatOfItsText() {
    RuleSet rules =
        Rules.compile(
            "event e() rule held on x: e at all expect e at here",
            new Topology(List.of("paris"), Map.of()));
    var hasher = new Digest.Hasher(rules);

    assertThat(hasher.hash(0, 0, 170, 0, Verdict.BROKEN)).isEqualTo(0xBEC5A84DF4877721L);
    assertThat(hasher.hash(0, NONE, 9, NONE, Verdict.UNDECIDED)).isEqualTo(0x765C99E396211376L);
  }

  private static void compare(RandomCase random, long seed) {
    RuleSet rules = random.compile();
    var plain = new Oracle(rules, new Trace(random.batches()), Knowledge.BY_EPOCH);
    var indexed = new IndexedOracle(rules, random.batches().stream().map(List::iterator).toList());
    var hasher = new Digest.Hasher(rules);
    var digest = new Digest(rules.rules().size());
    for (Instance it : plain.instances()) {
      Oracle.Ruling right = plain.rule(it);
      Oracle.Ruling found = indexed.judgeOf(it.rule()).apply(it).orElseThrow();
      Verdict verdict = right.verdict();
      assertThat(verdict == Verdict.UNDECIDED ? found.verdict() : found)
          .as("seed %d, %s", seed, it.describe(rules))
          .isEqualTo(verdict == Verdict.UNDECIDED ? verdict : right);
      digest.add(
          it.rule(), verdict, hasher.hash(it.rule(), it.node(), it.epoch(), it.index(), verdict));
    }
    assertThat(indexed.digest()).as("seed %d", seed).hasToString(digest.toString());
  }
}
