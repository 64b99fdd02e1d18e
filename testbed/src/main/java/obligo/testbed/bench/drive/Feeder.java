package obligo.testbed.bench.drive;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import obligo.client.Ledger;
import obligo.model.Batch;
import obligo.node.baseline.Baseline;
import obligo.testbed.bench.check.Checker;
import obligo.testbed.bench.check.Delays;
import obligo.testbed.bench.check.Delays.Measure;
import obligo.testbed.bench.check.Expectation;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.NodeOracle;
import obligo.testbed.workload.Sheet;

/**
 * Plays one node's ledger. Each epoch is prepared a second ahead, so that it can be sent the moment
 * that it ends. Generating, judging and weighing a million events a second take two cores, so they
 * have different threads. The load is open: no batch waits for the answer to the one before.
 */
final class Feeder {
  private static final int EPOCHS_AHEAD = 10;

  /** Prepared before the start, so that the driver is not compiling when the processes are. */
  private static final int EPOCHS_IN_STOCK = 80;

  private static final int EPOCHS_BEFORE_CLOSING = 10;

  private record Prepared(Batch batch, CompletableFuture<Baseline> baseline) {}

  private final BlockingQueue<Sheet> generated = new ArrayBlockingQueue<>(2);
  private final BlockingQueue<Prepared> prepared = new ArrayBlockingQueue<>(EPOCHS_IN_STOCK);
  private final int node;
  private final Plan plan;
  private final Schedule schedule;
  private final Weigher weigher;
  private volatile Baseline whole = Baseline.ZERO;
  private volatile Baseline steady = Baseline.ZERO;
  private volatile boolean done;

  Feeder(int node, Plan plan, Schedule schedule, Weigher weigher) {
    this.node = node;
    this.plan = plan;
    this.schedule = schedule;
    this.weigher = weigher;
  }

  /** Generates every epoch. */
  void generate(Meridian workload) throws InterruptedException {
    var sheets = workload.ledger(node);
    // Nodes take turns in the later part of an epoch, when the monitor has least to do.
    double turn = 0.4 + 0.05 * (node % 9);
    for (long epoch = 0; epoch < plan.sizing().epochs(); epoch++) {
      if (epoch >= EPOCHS_IN_STOCK) {
        schedule.await(epoch - EPOCHS_AHEAD, turn);
      }
      generated.put(sheets.next());
    }
  }

  /** Judges every epoch, and has it weighed. */
  void judge(Meridian workload, Checker checker, IntPredicate isNamed) throws InterruptedException {
    NodeOracle oracle = workload.oracle();
    for (long epoch = 0; epoch < plan.sizing().epochs(); epoch++) {
      Sheet sheet = generated.take();
      var baseline = weigher.weigh(sheet);
      Expectation expectation = new Expectation(epoch, isNamed);
      oracle.judge(sheet, expectation);
      checker.expect(expectation);
      prepared.put(new Prepared(sheet.batch(), baseline));
    }
  }

  /** Sends every epoch, and then closes the node so that all its instances end. */
  void send(Ledger ledger, Delays delays) throws InterruptedException {
    for (long epoch = 0; epoch < plan.sizing().epochs(); epoch++) {
      Prepared next = prepared.take();
      schedule.awaitEnd(epoch);
      time(ledger.send(next.batch()), epoch, delays);
      whole = whole.plus(next.baseline().join());
      if (plan.periodOf(epoch) == Plan.Period.STEADY) {
        steady = steady.plus(next.baseline().join());
      }
    }
    // Closing ends every open instance at once. That is no steady load, so it waits its turn.
    schedule.awaitEnd(plan.sizing().epochs() - 1 + EPOCHS_BEFORE_CLOSING);
    ledger.closeNode().join();
    done = true;
  }

  boolean isDone() {
    return done;
  }

  Baseline whole() {
    return whole;
  }

  Baseline steady() {
    return steady;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // After a refusal, the next send throws it.
  private void time(CompletableFuture<?> saved, long epoch, Delays delays) {
    delays.batch(Measure.SENDING, epoch, schedule.millisSinceEnd(epoch));
    saved.thenRun(
        () -> delays.batch(Measure.ACKNOWLEDGEMENT, epoch, schedule.millisSinceEnd(epoch)));
  }
}
