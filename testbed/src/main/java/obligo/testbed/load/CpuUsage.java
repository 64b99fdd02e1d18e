package obligo.testbed.load;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;

/**
 * The processor time that each participant has used up to some moment, or between two. A hub's
 * includes that of its lanes.
 *
 * @param chargedNanos virtual time, by the participant's capacity
 * @param monitorNanos real time of its monitor's thread
 * @param stateMachineNanos real time of a hub's state machine
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares them.
record CpuUsage(long[] chargedNanos, long[] monitorNanos, long[] stateMachineNanos) {
  /** Of the monitors that lead now, since each began. */
  static CpuUsage of(VirtualCluster cluster) {
    var layout = cluster.plan().layout();
    CpuUsage usage = none(layout.participants());
    for (int each = 0; each < layout.participants(); each++) {
      List<VirtualMonitor> threads =
          cluster.leader(each).stream().flatMap(VirtualMonitor::threads).toList();
      usage.chargedNanos[each] = threads.stream().mapToLong(VirtualMonitor::chargedNanos).sum();
      usage.monitorNanos[each] = threads.stream().mapToLong(VirtualMonitor::busyNanos).sum();
      usage.stateMachineNanos[each] =
          layout.isHub(each) ? cluster.partitionOf(each).busyNanos() : 0;
    }
    return usage;
  }

  static CpuUsage none(int participants) {
    return new CpuUsage(new long[participants], new long[participants], new long[participants]);
  }

  /** Adds what was used between two readings. A count that fell is of a monitor that was lost. */
  void add(CpuUsage before, CpuUsage after) {
    add(chargedNanos, before.chargedNanos, after.chargedNanos);
    add(monitorNanos, before.monitorNanos, after.monitorNanos);
    add(stateMachineNanos, before.stateMachineNanos, after.stateMachineNanos);
  }

  long measuredNanos(int participant) {
    return monitorNanos[participant] + stateMachineNanos[participant];
  }

  /** By charged time, so that it is the same in every run. */
  int busiestOf(IntStream participants) {
    return participants.boxed().max(Comparator.comparingLong(it -> chargedNanos[it])).orElseThrow();
  }

  private static void add(long[] sums, long[] before, long[] after) {
    Arrays.setAll(sums, i -> sums[i] + Math.max(0, after[i] - before[i]));
  }
}
