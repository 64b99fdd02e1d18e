package obligo.testbed.bench.drive;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import obligo.client.Ledger;
import obligo.node.baseline.Baseline;
import obligo.testbed.bench.check.Delays;
import obligo.testbed.bench.check.Delays.Measure;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Schedule;

/** Plays one node's ledger. The load is open: no batch waits for the answer to the one before. */
final class Feeder {
  private static final int EPOCHS_BEFORE_CLOSING = 10;

  /** Weighing may fall behind by so much, in a burst, before it holds up the sending. */
  private static final int EPOCHS_UNWEIGHED = 100;

  /** The batches that begin in one epoch. They are sent at even intervals, the last at its end. */
  record Prepared(List<Ledger.Encoded> batches, CompletableFuture<Baseline> baseline) {}

  /** Gives one node's epochs, in order. */
  interface Source {
    Prepared next() throws InterruptedException;

    /** Whether the last of its batches closes the node. */
    default boolean closesNode() {
      return false;
    }
  }

  private final String node;
  private final Source source;
  private final Ledger ledger;
  private final Phases phases;
  private final Schedule schedule;
  private volatile Baseline whole = Baseline.ZERO;
  private volatile Baseline steady = Baseline.ZERO;
  private volatile boolean done;
  private long weighedEpochs;

  Feeder(String node, Source source, Ledger ledger, Phases phases, Schedule schedule) {
    this.node = node;
    this.source = source;
    this.ledger = ledger;
    this.phases = phases;
    this.schedule = schedule;
  }

  /** Sends every epoch, and then closes the node so that all its instances end. */
  void send(Delays delays) throws InterruptedException {
    Queue<CompletableFuture<Baseline>> unweighed = new ArrayDeque<>();
    for (long epoch = 0; epoch < phases.epochs(); epoch++) {
      Prepared next = source.next();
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
    schedule.awaitEnd(phases.epochs() - 1 + EPOCHS_BEFORE_CLOSING);
    if (source.closesNode()) {
      ledger.flush();
    } else {
      ledger.closeNode().join();
    }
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

  private void addWeighed(Queue<CompletableFuture<Baseline>> unweighed, int mostLeft) {
    while (unweighed.size() > mostLeft || (!unweighed.isEmpty() && unweighed.element().isDone())) {
      Baseline baseline = unweighed.remove().join();
      whole = whole.plus(baseline);
      if (phases.periodOf(weighedEpochs++) == Phases.Period.STEADY) {
        steady = steady.plus(baseline);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // After a refusal, the next send throws it.
  private void time(CompletableFuture<?> saved, long epoch, Delays delays) {
    delays.batch(Measure.SENDING, epoch, schedule.millisSinceEnd(epoch));
    saved.thenRun(
        () -> {
          long millis = schedule.millisSinceEnd(epoch);
          delays.batch(Measure.ACKNOWLEDGEMENT, epoch, millis);
          delays.atNode(Measure.ACKNOWLEDGEMENT_AT_NODE, node, epoch, millis);
        });
  }
}
