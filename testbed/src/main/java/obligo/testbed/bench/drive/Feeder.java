package obligo.testbed.bench.drive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import obligo.client.Ledger;
import obligo.model.Batch;
import obligo.model.Event;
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
 * Plays one node's ledger. Each epoch is prepared some seconds ahead, so that it can be sent the
 * moment that it ends. Generating, judging, encoding and weighing a million events a second take
 * three cores, so they have different threads. The load is open: no batch waits for the answer to
 * the one before.
 */
final class Feeder {
  /** A burst is then prepared before it comes, and does not take the node's cores when it does. */
  private static final int EPOCHS_AHEAD = 50;

  /** Prepared before the start, so that the driver is not compiling when the processes are. */
  private static final int EPOCHS_IN_STOCK = 80;

  private static final int EPOCHS_BEFORE_CLOSING = 10;

  /** A ledger with more sends them as the epoch goes by, so that little is left at its end. */
  private static final int EVENTS_IN_A_BATCH = 20_000;

  /** Weighing may fall behind by so much, in a burst, before it holds up the sending. */
  private static final int EPOCHS_UNWEIGHED = 100;

  private record Judged(Sheet sheet, CompletableFuture<Baseline> baseline) {}

  private record Prepared(List<Ledger.Encoded> batches, CompletableFuture<Baseline> baseline) {}

  private final BlockingQueue<Sheet> generated = new ArrayBlockingQueue<>(2);
  private final BlockingQueue<Judged> judged = new ArrayBlockingQueue<>(2);
  private final BlockingQueue<Prepared> prepared = new ArrayBlockingQueue<>(EPOCHS_IN_STOCK);
  private final int node;
  private final Ledger ledger;
  private final Plan plan;
  private final Schedule schedule;
  private final Weigher weigher;
  private volatile Baseline whole = Baseline.ZERO;
  private volatile Baseline steady = Baseline.ZERO;
  private volatile boolean done;
  private long weighedEpochs;

  Feeder(int node, Ledger ledger, Plan plan, Schedule schedule, Weigher weigher) {
    this.node = node;
    this.ledger = ledger;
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
      judged.put(new Judged(sheet, baseline));
    }
  }

  /** Encodes every epoch. */
  void encode() throws InterruptedException {
    for (long epoch = 0; epoch < plan.sizing().epochs(); epoch++) {
      Judged next = judged.take();
      prepared.put(new Prepared(encode(next.sheet().batch()), next.baseline()));
    }
  }

  /** Sends every epoch, and then closes the node so that all its instances end. */
  void send(Delays delays) throws InterruptedException {
    Queue<CompletableFuture<Baseline>> unweighed = new ArrayDeque<>();
    for (long epoch = 0; epoch < plan.sizing().epochs(); epoch++) {
      Prepared next = prepared.take();
      int batches = next.batches().size();
      for (int sent = 1; sent <= batches; sent++) {
        schedule.await(epoch, (double) sent / batches);
        var saved = ledger.send(next.batches().get(sent - 1));
        if (sent == batches) {
          time(saved, epoch, delays);
        }
      }
      unweighed.add(next.baseline());
      addWeighed(unweighed, EPOCHS_UNWEIGHED);
    }
    addWeighed(unweighed, 0);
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

  private void addWeighed(Queue<CompletableFuture<Baseline>> unweighed, int mostLeft) {
    while (unweighed.size() > mostLeft || (!unweighed.isEmpty() && unweighed.element().isDone())) {
      Baseline baseline = unweighed.remove().join();
      whole = whole.plus(baseline);
      if (plan.periodOf(weighedEpochs++) == Plan.Period.STEADY) {
        steady = steady.plus(baseline);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // After a refusal, the next send throws it.
  private void time(CompletableFuture<?> saved, long epoch, Delays delays) {
    delays.batch(Measure.SENDING, epoch, schedule.millisSinceEnd(epoch));
    saved.thenRun(
        () -> delays.batch(Measure.ACKNOWLEDGEMENT, epoch, schedule.millisSinceEnd(epoch)));
  }
}
