package obligo.testbed.bench.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import obligo.client.Ledger;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.node.baseline.Baseline;
import obligo.testbed.bench.check.Checker;
import obligo.testbed.bench.check.Expectation;
import obligo.testbed.bench.drive.Feeder.Prepared;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.NodeOracle;
import obligo.testbed.workload.Sheet;

/**
 * One node's epochs of the synthetic workload. Each is prepared some seconds ahead, so that it can
 * be sent the moment that it ends. Generating, judging, encoding and weighing a million events a
 * second take three cores, so they have different threads.
 */
final class GeneratedEpochs implements Feeder.Source {
  /** A burst is then prepared before it comes, and does not take the node's cores when it does. */
  private static final int EPOCHS_AHEAD = 50;

  /** Prepared before the start, so that the driver is not compiling when the processes are. */
  private static final int EPOCHS_IN_STOCK = 80;

  /** A ledger with more sends them as the epoch goes by, so that little is left at its end. */
  private static final int EVENTS_IN_A_BATCH = 20_000;

  private record Judged(Sheet sheet, CompletableFuture<Baseline> baseline) {}

  private final BlockingQueue<Sheet> generated = new ArrayBlockingQueue<>(2);
  private final BlockingQueue<Judged> judged = new ArrayBlockingQueue<>(2);
  private final BlockingQueue<Prepared> prepared = new ArrayBlockingQueue<>(EPOCHS_IN_STOCK);
  private final int node;
  private final Ledger ledger;
  private final Phases phases;
  private final Schedule schedule;
  private final Weigher weigher;

  GeneratedEpochs(int node, Ledger ledger, Phases phases, Schedule schedule, Weigher weigher) {
    this.node = node;
    this.ledger = ledger;
    this.phases = phases;
    this.schedule = schedule;
    this.weigher = weigher;
  }

  /** Generates every epoch. */
  void generate(Meridian workload) throws InterruptedException {
    var sheets = workload.ledger(node);
    // Nodes take turns in the later part of an epoch, when the monitor has least to do.
    double turn = 0.4 + 0.05 * (node % 9);
    for (long epoch = 0; epoch < phases.epochs(); epoch++) {
      if (epoch >= EPOCHS_IN_STOCK) {
        schedule.await(epoch - EPOCHS_AHEAD, turn);
      }
      generated.put(sheets.next());
    }
  }

  /** Judges every epoch, and has it weighed. */
  void judge(Meridian workload, Checker checker, IntPredicate isNamed) throws InterruptedException {
    NodeOracle oracle = workload.oracle();
    for (long epoch = 0; epoch < phases.epochs(); epoch++) {
      Sheet sheet = generated.take();
      var baseline = weigher.weigh(sheet);
      Expectation expectation = new Expectation(epoch, isNamed);
      oracle.judge(sheet, expectation);
      checker.expect(expectation);
      judged.put(new Judged(sheet, baseline));
    }
  }

  /** Encodes every epoch. */
  void encode() throws InterruptedException {
    for (long epoch = 0; epoch < phases.epochs(); epoch++) {
      Judged next = judged.take();
      prepared.put(new Prepared(encode(next.sheet().batch()), next.baseline()));
    }
  }

  @Override
  public Prepared next() throws InterruptedException {
    return prepared.take();
  }

  private List<Ledger.Encoded> encode(Batch epoch) {
    int size = epoch.events().size();
    int count = Math.max(1, Math.ceilDiv(size, EVENTS_IN_A_BATCH));
    List<Ledger.Encoded> batches = new ArrayList<>();
    for (long i = 1; i <= count; i++) {
      int from = (int) ((i - 1) * size / count);
      List<Event> events = epoch.events().subList(from, (int) (i * size / count));
      Batch.End end = i == count ? Batch.End.SEAL : Batch.End.MORE;
      batches.add(
          ledger.encode(new Batch(epoch.epoch(), from, events, end, epoch.epoch(), false, false)));
    }
    return batches;
  }
}
