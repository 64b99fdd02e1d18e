package obligo.testbed.oracle;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import obligo.language.RuleSet;
import obligo.model.Batch;

/**
 * An {@link Oracle} for traces of hundreds of millions of events. It has the same table of
 * meanings, but finds events through indexes, and counts time in epochs. Threads may share it.
 */
public final class IndexedOracle implements Rulings {
  /** A broad rule has millions of instances, so its epochs are shared out in this many runs. */
  private static final int RUNS_A_RULE = 16;

  private final RuleSet rules;
  private final IndexedTrace trace;

  /** Reads each node's batches to their end. */
  public IndexedOracle(RuleSet rules, List<? extends Iterator<Batch>> ledgers) {
    this.rules = rules;
    this.trace = new IndexedTrace(rules, ledgers);
  }

  @Override
  public boolean endsEpochsAhead() {
    return trace.endsEpochsAhead();
  }

  @Override
  public Function<Instance, Optional<Oracle.Ruling>> judgeOf(int rule) {
    return indexed(rule)::judge;
  }

  /** Judges every instance, on all cores. */
  public Digest digest() {
    var nextTask = new AtomicInteger();
    var total = new Digest(rules.rules().size());
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .mapToObj(_ -> digestWhatIsLeft(nextTask))
        .forEachOrdered(total::addAll);
    return total;
  }

  private Digest digestWhatIsLeft(AtomicInteger nextTask) {
    var hasher = new Digest.Hasher(rules);
    var digest = new Digest(rules.rules().size());
    long epochsARun = Math.ceilDiv(trace.epochs(), RUNS_A_RULE);
    int tasks = digest.rules() * RUNS_A_RULE;
    for (int task = nextTask.getAndIncrement(); task < tasks; task = nextTask.getAndIncrement()) {
      long first = task % RUNS_A_RULE * epochsARun;
      indexed(task / RUNS_A_RULE)
          .judgeAll(
              first,
              first + epochsARun - 1,
              (rule, node, epoch, index, verdict, _) ->
                  digest.add(rule, verdict, hasher.hash(rule, node, epoch, index, verdict)));
    }
    return digest;
  }

  private IndexedRule indexed(int rule) {
    return new IndexedRule(trace, rule, rules.rules().get(rule));
  }
}
