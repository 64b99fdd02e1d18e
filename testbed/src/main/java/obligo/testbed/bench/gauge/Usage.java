package obligo.testbed.bench.gauge;

import obligo.cli.report.Traffic;
import obligo.node.deployment.Deployment;

/**
 * What one process used, summed over its restarts.
 *
 * @param cpuS since it first started
 * @param missedSamples the seconds in which it did not answer
 * @param rssMib at the end of each step; 0 where it did not answer
 * @param cpuMs during each step
 */
public record Usage(
    String name,
    Deployment.Role role,
    double cpuS,
    double steadyCpuS,
    int maxRssMib,
    Traffic whole,
    Traffic steady,
    int restarts,
    int missedSamples,
    int[] rssMib,
    int[] cpuMs) {}
