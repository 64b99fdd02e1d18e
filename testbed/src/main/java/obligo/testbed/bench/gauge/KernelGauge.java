package obligo.testbed.bench.gauge;

import static obligo.testbed.workload.Sizing.EPOCHS_PER_SECOND;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import obligo.cli.report.Traffic;
import obligo.node.deployment.Deployment;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Schedule;
import org.jspecify.annotations.Nullable;

/** Checks the byte counts of the processes on this machine against the kernel's. */
public final class KernelGauge {
  private static final int SECONDS_BETWEEN_LOOKS = 10;

  /** What the same processes sent in the steady part, by their own count and by the kernel's. */
  public record Comparison(int processes, Traffic program, Traffic kernel) {
    public static final Comparison NONE = new Comparison(0, Traffic.ZERO, Traffic.ZERO);

    public Comparison plus(Comparison other) {
      return new Comparison(
          processes + other.processes, program.plus(other.program), kernel.plus(other.kernel));
    }
  }

  private final Deployment deployment;
  private final Sockets sockets;
  private final List<Gauge> local;
  private final Phases phases;
  private volatile @Nullable Traffic steady;

  public KernelGauge(Deployment deployment, List<Gauge> gauges, Phases phases) {
    this.deployment = deployment;
    this.sockets = Sockets.of(deployment);
    this.local =
        gauges.stream().filter(it -> isHere(deployment.process(it.usage().name()).host())).toList();
    this.phases = phases;
  }

  public void watch(Schedule schedule) throws InterruptedException {
    Set<Integer> ports =
        local.stream()
            .map(it -> deployment.process(it.usage().name()).ports().monitoring())
            .collect(Collectors.toSet());
    try (var datagrams = deployment.settings().datagrams() ? new DatagramCounter(ports) : null) {
      watch(schedule, datagrams);
    }
  }

  private void watch(Schedule schedule, @Nullable DatagramCounter datagrams)
      throws InterruptedException {
    int last = phases.seconds();
    Optional<Traffic> start = look(schedule, datagrams, phases.warmupSeconds());
    for (int second = phases.warmupSeconds() + SECONDS_BETWEEN_LOOKS;
        second < last;
        second += SECONDS_BETWEEN_LOOKS) {
      var _ = look(schedule, datagrams, second);
    }
    steady = look(schedule, datagrams, last).flatMap(end -> start.map(end::minus)).orElse(null);
  }

  public Comparison comparison() {
    Traffic kernel = steady;
    if (kernel == null) {
      return Comparison.NONE;
    }
    Traffic program =
        local.stream().map(it -> it.usage().steady()).reduce(Traffic.ZERO, Traffic::plus);
    return new Comparison(local.size(), program, kernel);
  }

  private Optional<Traffic> look(Schedule schedule, @Nullable DatagramCounter datagrams, int second)
      throws InterruptedException {
    schedule.await((long) second * EPOCHS_PER_SECOND - 1, Gauge.MOMENT);
    Set<Long> pids = local.stream().map(Gauge::pid).collect(Collectors.toSet());
    if (local.isEmpty()) {
      return Optional.empty();
    }
    Optional<Traffic> udp = datagrams == null ? Optional.of(Traffic.ZERO) : datagrams.look();
    return sockets.look(pids).flatMap(tcp -> udp.map(tcp::plus));
  }

  public static boolean isHere(String host) {
    try {
      InetAddress address = InetAddress.getByName(host);
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (IOException _) {
      return false;
    }
  }
}
