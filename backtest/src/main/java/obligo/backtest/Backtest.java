package obligo.backtest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import obligo.engine.Tuning;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.model.VerdictSink;
import obligo.storage.Quota;
import obligo.storage.journal.Admission;

/** Runs a trace through a {@link VirtualCluster} in which nothing goes wrong. */
public final class Backtest {
  private static final int PARTITIONS = 2;

  /** With fewer nodes than this, handing turns to other cores costs more than it saves. */
  private static final int PARALLEL_FROM_NODES = 16;

  /** Virtual time with no progress at all after which the monitors are taken to be stuck. */
  private static final long PATIENCE_MS = 600_000;

  /** The trace is in this one heap anyway, so the log has room for any number of instances. */
  private static final Conditions ROOMY =
      new Conditions() {
        @Override
        public Budget budget() {
          return Budget.forHeap(Long.MAX_VALUE / 4);
        }
      };

  /**
   * A round of all monitors costs as much as dozens of events. So they are given the epochs of a
   * long, sparse trace together, until they have so many events and batches.
   */
  private static final int EVENTS_A_ROUND = 1024;

  /**
   * A round takes at most this part of what came before it, so a short trace goes epoch by epoch.
   */
  private static final int LEAST_ROUNDS = 256;

  /** A round lasts as long as its epochs, up to so many, so that stores commit once in each. */
  private static final long MOST_EPOCHS_OF_TIME = 10;

  private record Head(int node, Batch batch) {}

  private final List<? extends Iterator<Batch>> ledgers;
  private final VirtualCluster cluster;
  private final List<MemoryJournal> wholeJournals = new ArrayList<>();
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(
          Comparator.comparingLong((Head head) -> head.batch().epoch())
              .thenComparingInt(Head::node));

  private long fed;

  /** {@code ledgers} has each node's batches, in the order of the topology. */
  public Backtest(
      RuleSet rules,
      EpochOffset offset,
      List<? extends Iterator<Batch>> ledgers,
      VerdictSink sink) {
    int nodes = rules.topology().nodes().size();
    var layout =
        new Layout(
            IntStream.range(0, nodes).mapToObj(node -> node % PARTITIONS).toList(), PARTITIONS);
    var plan =
        new VirtualCluster.Plan(rules, layout, Tuning.DEFAULT, 0, nodes >= PARALLEL_FROM_NODES);
    this.ledgers = ledgers;
    this.cluster = new VirtualCluster(plan, offset, new VirtualTime(), ROOMY, sink);
  }

  /**
   * Gives the sink the verdict of every instance, on this thread. A node is closed where its
   * batches end. Batches are taken an epoch at a time, so a trace need not fit in memory.
   *
   * @param ledgers each node's batches, in the order of the topology
   * @throws obligo.model.BadInput if a journal refuses a batch
   */
  public static void run(
      RuleSet rules,
      EpochOffset offset,
      List<? extends Iterator<Batch>> ledgers,
      VerdictSink sink) {
    new Backtest(rules, offset, ledgers, sink).runUntil(() -> false);
  }

  /** Runs to the end of the trace, or to the first epoch after which it is told to stop. */
  public void runUntil(BooleanSupplier stop) {
    feed(stop);
    if (!stop.getAsBoolean()) {
      awaitCompletion();
    }
  }

  /** Says, before the start, that every batch is kept for {@link #wholeJournal}. */
  public void keepWholeJournals() {
    ledgers.forEach(_ -> wholeJournals.add(new MemoryJournal(cluster.offset().firstEpoch())));
  }

  /** All that a node has saved so far, to be read only. */
  public SavedEpochs wholeJournal(int node) {
    return wholeJournals.get(node).epochs((_, _) -> {});
  }

  public Layout layout() {
    return cluster.plan().layout();
  }

  private void feed(BooleanSupplier stop) {

    cluster.start();
    IntStream.range(0, ledgers.size()).forEach(this::takeNext);
    while (!heads.isEmpty() && !stop.getAsBoolean()) {
      long enough = fed + Math.min(EVENTS_A_ROUND, fed / LEAST_ROUNDS);
      int epochs = 0;
      do {
        feedAnEpoch();
        epochs++;
      } while (fed < enough && !heads.isEmpty());
      cluster.runFor(Math.min(epochs, MOST_EPOCHS_OF_TIME) * Tuning.DEFAULT.epochMs());
    }
  }

  private void feedAnEpoch() {
    long epoch = heads.element().batch().epoch();
    while (!heads.isEmpty() && heads.element().batch().epoch() <= epoch) {
      Head head = heads.remove();
      save(head.node(), head.batch());
      fed += 1L + head.batch().events().size();
      takeNext(head.node());
    }
  }

  private void takeNext(int node) {
    MemoryJournal journal = cluster.journal(node);
    if (ledgers.get(node).hasNext()) {
      heads.add(new Head(node, ledgers.get(node).next()));
    } else if (!journal.closed()) {
      save(node, Batch.closing(journal.position()));
    }
  }

  private void save(int node, Batch batch) {
    cluster.save(node, batch);
    if (!wholeJournals.isEmpty()) {
      try {
        var _ = wholeJournals.get(node).append(batch, Quota.UNLIMITED);
      } catch (Admission.Refusal e) {
        throw new IllegalStateException("a copy refused what the journal took", e);
      }
    }
  }

  private void awaitCompletion() {
    var completion = new Completion(cluster);
    String left = "";
    while (!completion.reached()) {
      String leftBefore = left;
      left = completion.whatIsLeft();
      if (left.equals(leftBefore)) {
        throw new IllegalStateException("the monitors are stuck:\n" + left);
      }
      for (long ms = 0; ms < PATIENCE_MS && !completion.reached(); ms += ms + 100) {
        cluster.runFor(ms + 100);
      }
    }
  }
}
