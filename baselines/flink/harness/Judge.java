import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Verdict;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.workload.NodeOracle;
import obligo.testbed.workload.Sheet;
import org.HdrHistogram.Histogram;

/**
 * Checks each of Flink's verdicts against the oracle, and times it. Flink is never told that the
 * nodes have closed, so it must say nothing of a hold that the oracle leaves undecided.
 */
final class Judge {
  /** Meridian's first rule is the one that covers all holds. */
  private static final int HOLD_RULE = 0;

  private record NodeEpoch(int node, long epoch) {}

  private record Expected(Verdict verdict, long decidable) {}

  /** A verdict's place becomes null when it comes, and an epoch goes when all of its have. */
  private static final class Holds {
    final List<Expected> expected = new ArrayList<>();
    int open;
  }

  private final Map<NodeEpoch, Holds> awaited = new HashMap<>();
  private final Histogram delays = new Histogram(3);
  private final Histogram brokenDelays = new Histogram(3);
  private final Plan plan;
  private final Schedule schedule;
  private long due;
  private long missing;
  private long mistaken;

  Judge(Plan plan, Schedule schedule) {
    this.plan = plan;
    this.schedule = schedule;
  }

  void expect(int node, Sheet sheet, NodeOracle oracle) {
    Holds holds = new Holds();
    oracle.judge(
        sheet,
        (rule, _, verdict, decidable, _, _) -> {
          if (rule == HOLD_RULE) {
            holds.expected.add(new Expected(verdict, decidable));
            holds.open += verdict == Verdict.UNDECIDED ? 0 : 1;
          }
        });
    synchronized (this) {
      awaited.put(new NodeEpoch(node, sheet.epoch()), holds);
      due += holds.open;
      missing += holds.open;
    }
  }

  /** Runs until the connection ends. */
  void listen(Socket socket) throws IOException {
    var in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
    while (true) {
      var epoch = new NodeEpoch(in.readInt(), in.readInt());
      check(epoch, in.readInt(), in.readBoolean() ? Verdict.MET : Verdict.BROKEN);
    }
  }

  private synchronized void check(NodeEpoch epoch, int hold, Verdict verdict) {
    Holds holds = awaited.get(epoch);
    boolean known = holds != null && hold >= 0 && hold < holds.expected.size();
    Expected expected = known ? holds.expected.set(hold, null) : null;
    if (expected == null || expected.verdict() == Verdict.UNDECIDED) {
      mistaken++;
      return;
    }
    missing--;
    if (--holds.open == 0) {
      awaited.remove(epoch);
    }
    long millis = schedule.millisSinceEnd(expected.decidable());
    if (expected.verdict() != verdict || millis < 0) {
      mistaken++;
    } else if (expected.decidable() >= plan.warmupEpochs()) {
      delays.recordValue(millis);
      if (verdict == Verdict.BROKEN) {
        brokenDelays.recordValue(millis);
      }
    }
  }

  synchronized long due() {
    return due;
  }

  synchronized long missing() {
    return missing;
  }

  /** Mistaken, early, extra, repeated or missing. */
  synchronized long wrong() {
    return mistaken + missing;
  }

  synchronized String delay() {
    return Figures.delay(delays);
  }

  synchronized String brokenDelay() {
    return Figures.delay(brokenDelays);
  }
}
