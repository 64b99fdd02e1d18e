package obligo.testbed.bench.gauge;

import java.util.Map;
import obligo.cli.report.Traffic;
import obligo.node.deployment.Deployment;
import obligo.node.report.ObligationCounts;

/**
 * What one process used, summed over its restarts.
 *
 * @param cpuS since it first started
 * @param steadyJobsS what its threads took; empty if its driver ran on another machine
 * @param missedSamples the seconds in which it did not answer
 * @param rssMib at the end of each step; 0 where it did not answer
 * @param cpuMs during each step
 * @param monitoringBytes sent during each step
 * @param events acknowledged during each step
 */
public record Usage(
    String name,
    Deployment.Role role,
    double cpuS,
    double steadyCpuS,
    Map<ThreadTimes.Job, Double> steadyJobsS,
    int maxRssMib,
    Traffic whole,
    Traffic steady,
    ObligationCounts steadyObligations,
    int restarts,
    int missedSamples,
    int[] rssMib,
    long[] cpuMs,
    long[] monitoringBytes,
    long[] events) {

  /** All but compiling, which ends once the code is warm. Without threads' times, simply all. */
  public double steadyWorkS() {
    return steadyCpuS - steadyJobsS.getOrDefault(ThreadTimes.Job.COMPILER, 0.0);
  }
}
