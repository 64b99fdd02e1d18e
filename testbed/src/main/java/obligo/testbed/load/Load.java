package obligo.testbed.load;

import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import obligo.cli.traffic.Floorplan;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.VerdictSink;
import obligo.node.baseline.Baseline;
import obligo.testbed.bench.check.Assessment;
import obligo.testbed.bench.plan.Phases;

/** What a {@link LoadRun} runs: rules, ledgers, and something that checks the verdicts. */
interface Load {
  /** What one ledger sends at the end of one epoch, and what a collector would make of it. */
  record Sent(List<Batch> batches, Baseline baseline) {}

  RuleSet rules();

  Floorplan floorplan();

  long seed();

  Phases phases();

  /** The kinds of node whose loads are worth telling apart, by name. */
  Map<String, List<Integer>> kinds();

  /** Each node's share of an epoch. Takes the epochs in order. */
  List<Sent> send(int epoch);

  /** Where verdicts go. The clock gives their arrival, in milliseconds since epoch 0 began. */
  VerdictSink subscriber(LongSupplier clock);

  /** A chance to check the verdicts so far, outside any timing. */
  void catchUp();

  /** Once all verdicts have come. */
  Assessment assess();
}
