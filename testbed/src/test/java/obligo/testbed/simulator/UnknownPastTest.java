package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.backtest.Backtest;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Verdict;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Knowledge;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.RandomCase;
import obligo.testbed.oracle.Trace;
import org.junit.jupiter.api.Test;

/** Clusters with a later first epoch, against an oracle that is given the time before as a gap. */
class UnknownPastTest {
  private static final int SEEDS = Integer.getInteger("seeds", 60);

  @Test
  void theEpochsBeforeTheFirstAreAGapThatStartsNoInstances() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomCase given = RandomCase.of(seed);
      RuleSet rules = given.compile();
      long first = seed % 2 == 0 ? 3 : 200;
      List<List<Batch>> later =
          given.batches().stream()
              .map(batches -> batches.stream().map(batch -> moved(batch, first)).toList())
              .toList();

      Map<Instance, Verdict> got = new HashMap<>();
      Backtest.run(
          rules,
          new EpochOffset(first, /* hasPast= */ true),
          later.stream().map(List::iterator).toList(),
          (rule, node, epoch, index, verdict, _) ->
              got.put(new Instance(rule, node, epoch, index), verdict));

      var gap = new Batch(0, 0, List.of(), Batch.End.GAP, first - 1, false, false);
      var whole =
          new Trace(
              later.stream()
                  .map(each -> Stream.concat(Stream.of(gap), each.stream()).toList())
                  .toList());
      var oracle = new Oracle(rules, whole, Knowledge.BY_EPOCH);
      String name = "seed " + seed;
      assertThat(got.keySet())
          .as(name)
          .hasSameSizeAs(
              new Oracle(rules, new Trace(given.batches()), Knowledge.BY_EPOCH).instances());
      got.forEach(
          (instance, verdict) ->
              assertThat(verdict)
                  .as("%s, %s, %s", name, instance, given.rules().get(instance.rule()))
                  .isEqualTo(oracle.rule(instance).verdict()));
    }
  }

  private static Batch moved(Batch batch, long epochs) {
    return new Batch(
        batch.epoch() + epochs,
        batch.offset(),
        batch.events(),
        batch.end(),
        batch.through() + epochs,
        batch.restate(),
        batch.close());
  }
}
