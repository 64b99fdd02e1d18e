import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.Collector;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sheet;

/** Plays one node. It compresses each epoch ahead of time, and sends it the moment that it ends. */
final class Forwarder {
  private static final int EPOCHS_AHEAD = 10;

  private final BlockingQueue<byte[]> frames = new ArrayBlockingQueue<>(EPOCHS_AHEAD + 2);
  private final int node;
  private final Plan plan;
  private final Schedule schedule;
  private byte[] frame;

  Forwarder(int node, Plan plan, Schedule schedule) {
    this.node = node;
    this.plan = plan;
    this.schedule = schedule;
  }

  /** Returns the weight of the steady part. */
  Baseline prepare(Meridian workload, Collector.Form wanted, Judge judge)
      throws InterruptedException {
    var ledger = workload.ledger(node);
    var oracle = workload.oracle();
    var collector =
        new Collector(
            workload.rules(),
            (form, bytes, length) -> {
              if (form == wanted) {
                frame =
                    ByteBuffer.allocate(4 + length).putInt(length).put(bytes, 0, length).array();
              }
            });
    Baseline steady = Baseline.ZERO;
    for (long epoch = 0; epoch < plan.sizing().epochs(); epoch++) {
      // In the later part of an epoch, when the systems under test have least to do.
      schedule.await(epoch - EPOCHS_AHEAD, 0.4 + 0.05 * (node % 9));
      Sheet sheet = ledger.next();
      judge.expect(node, sheet, oracle);
      frame = new byte[4];
      Baseline weight = sheet.weigh(collector);
      frames.put(frame);
      steady = epoch < plan.warmupEpochs() ? steady : steady.plus(weight);
    }
    return steady;
  }

  void send(OutputStream flink) throws IOException, InterruptedException {
    for (long epoch = 0; epoch < plan.sizing().epochs(); epoch++) {
      byte[] next = frames.take();
      schedule.awaitEnd(epoch);
      flink.write(next);
    }
  }
}
