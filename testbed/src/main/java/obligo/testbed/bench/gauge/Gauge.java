package obligo.testbed.bench.gauge;

import static obligo.testbed.workload.Sizing.EPOCHS_PER_SECOND;

import java.time.Duration;
import java.util.Optional;
import obligo.cli.cluster.Connection;
import obligo.cli.report.Traffic;
import obligo.client.Operator;
import obligo.client.Refused;
import obligo.client.Unavailable;
import obligo.node.deployment.Deployment;
import obligo.node.report.ObligationCounts;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Schedule;
import org.jspecify.annotations.Nullable;

/** Reads one process's counters every second, and carries them over its restarts. */
public final class Gauge {
  /** Counters are read this far into an epoch, just before the next batches go out. */
  static final double MOMENT = 0.9;

  private static final Duration PATIENCE = Duration.ofMillis(800);

  private record Counters(double cpuS, long events, Traffic traffic, ObligationCounts obligations) {
    static final Counters ZERO = new Counters(0, 0, Traffic.ZERO, ObligationCounts.ZERO);

    static Counters of(ProcessReport report) {
      return new Counters(report.cpuS(), report.events(), Traffic.of(report), report.obligations());
    }

    Counters plus(Counters other) {
      return new Counters(
          cpuS + other.cpuS,
          events + other.events,
          traffic.plus(other.traffic),
          obligations.plus(other.obligations));
    }
  }

  private final String name;
  private final Deployment.Role role;
  private final Operator process;
  private final Phases phases;
  private final int[] rssMib;
  private final long[] cpuMs;
  private final long[] monitoringBytes;
  private final long[] events;
  private final boolean isHere;
  private long pid;
  private int sampledAt = -1;
  private int steadyStartAt;
  private int steadyEndAt;
  private Counters ofEarlierLives = Counters.ZERO;
  private Counters latest = Counters.ZERO;
  private Counters atSteadyStart = Counters.ZERO;
  private @Nullable Counters atSteadyEnd;
  private ThreadTimes threadsAtSteadyStart = ThreadTimes.NONE;
  private ThreadTimes threadsAtSteadyEnd = ThreadTimes.NONE;
  private int maxRssMib;
  private int restarts;
  private int missedSamples;

  public Gauge(String name, Connection connection, Phases phases) {
    this(
        name,
        connection.deployment().process(name).role(),
        new Operator(connection.only(connection.deployment().process(name)).withPatience(PATIENCE)),
        KernelGauge.isHere(connection.deployment().process(name).host()),
        phases);
  }

  Gauge(String name, Deployment.Role role, Operator process, boolean isHere, Phases phases) {
    this.name = name;
    this.role = role;
    this.process = process;
    this.phases = phases;
    rssMib = new int[phases.steps()];
    cpuMs = new long[phases.steps()];
    monitoringBytes = new long[phases.steps()];
    events = new long[phases.steps()];
    this.isHere = isHere;
  }

  /** Runs until it is interrupted. */
  public void watch(Schedule schedule) throws InterruptedException {
    for (int second = 0; !Thread.currentThread().isInterrupted(); second++) {
      long epoch = (long) second * EPOCHS_PER_SECOND - 1;
      schedule.await(epoch, MOMENT);
      boolean overtaken = schedule.millisSinceEnd(epoch + EPOCHS_PER_SECOND) > 0;
      record(second, overtaken ? Optional.empty() : read());
    }
  }

  synchronized long pid() {
    return pid;
  }

  /** A missed sample widens the steady part at either end, so it never flatters a share. */
  public synchronized Usage usage() {
    Counters end = atSteadyEnd == null ? latest : atSteadyEnd;
    double measuredCpuS = end.cpuS() - atSteadyStart.cpuS();
    // Its readers divide by the steady part's length, and a process that is behind answers late.
    int measuredS = (atSteadyEnd == null ? sampledAt : steadyEndAt) - steadyStartAt;
    double share = Math.min(1, (double) phases.steadySeconds() / Math.max(1, measuredS));
    var jobsS = threadsAtSteadyEnd.since(threadsAtSteadyStart, measuredCpuS);
    jobsS.replaceAll((_, seconds) -> share * seconds);
    return new Usage(
        name,
        role,
        latest.cpuS(),
        share * measuredCpuS,
        jobsS,
        maxRssMib,
        latest.traffic(),
        end.traffic().minus(atSteadyStart.traffic()),
        end.obligations().minus(atSteadyStart.obligations()),
        restarts,
        missedSamples,
        rssMib.clone(),
        cpuMs.clone(),
        monitoringBytes.clone(),
        events.clone());
  }

  synchronized void record(int second, Optional<ProcessReport> sample) {
    sample.ifPresentOrElse(it -> take(second, it), () -> missedSamples++);
    if (second <= phases.warmupSeconds()) {
      atSteadyStart = latest;
      steadyStartAt = Math.max(0, sampledAt);
    }
    if (second == phases.warmupSeconds() && sample.isPresent()) {
      threadsAtSteadyStart = threads();
    }
    if (second >= phases.seconds() && atSteadyEnd == null && sample.isPresent()) {
      atSteadyEnd = latest;
      steadyEndAt = second;
      threadsAtSteadyEnd = threads();
    }
  }

  private ThreadTimes threads() {
    return isHere ? ThreadTimes.of(pid) : ThreadTimes.NONE;
  }

  private void take(int second, ProcessReport sample) {
    Counters before = latest;
    if (pid != 0 && sample.pid() != pid) {
      ofEarlierLives = latest;
      restarts++;
    }
    pid = sample.pid();
    latest = ofEarlierLives.plus(Counters.of(sample));
    maxRssMib = Math.max(maxRssMib, (int) sample.maxRssMib());
    if (second > 0 && second <= phases.seconds()) {
      rssMib[(second - 1) / phases.stepSeconds()] = (int) sample.rssMib();
    }
    spread(cpuMs, 1000 * (latest.cpuS() - before.cpuS()), second);
    spread(
        monitoringBytes,
        (double) latest.traffic().minus(before.traffic()).monitoringBytes(),
        second);
    spread(events, (double) (latest.events() - before.events()), second);
    sampledAt = second;
  }

  /** Shares an amount out evenly over the seconds since the last sample. */
  private void spread(long[] steps, double amount, int until) {
    if (sampledAt >= 0) {
      for (int second = sampledAt; second < Math.min(until, phases.seconds()); second++) {
        steps[second / phases.stepSeconds()] += Math.round(amount / (until - sampledAt));
      }
    }
  }

  private Optional<ProcessReport> read() {
    try {
      return Optional.of(
          ReportJson.read(process.get("/v1/process?counters=true"), ProcessReport.class));
    } catch (Unavailable | Refused _) {
      return Optional.empty();
    }
  }
}
