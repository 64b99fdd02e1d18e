package obligo.testbed.load;

import java.util.List;
import java.util.Map;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.Verdict;
import obligo.node.baseline.Baseline;

/** What a {@link LoadRun} runs: rules, ledgers, and something that checks the verdicts. */
interface Load {
  /** What one ledger sends at the end of one epoch, and what a collector would make of it. */
  record Sent(List<Batch> batches, Baseline baseline) {}

  RuleSet rules();

  Floorplan floorplan();

  long seed();

  /** The warm-up included. */
  int epochs();

  /** The kinds of node whose loads are worth telling apart, by name. */
  Map<String, List<Integer>> kinds();

  /** Each node's share of an epoch. Takes the epochs in order. */
  List<Sent> send(int epoch);

  /** Notes a verdict, with the time at which a subscriber holds it. */
  void note(int rule, int node, long epoch, int index, Verdict verdict, long atMs);

  /** A chance to check the verdicts so far, outside any timing. */
  void catchUp();

  /** Once all verdicts have been noted. */
  Marks marks();

  /** How the verdicts were found. */
  record Marks(long instances, long wrong, String summary) {}
}
