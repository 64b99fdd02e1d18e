package obligo.testbed.load;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.cli.traffic.MeteredNetwork.Flow;
import obligo.cli.traffic.MeteredNetwork.Tally;
import obligo.model.Layout;
import obligo.node.baseline.Baseline;
import obligo.node.report.ObligationCounts;

/**
 * What was measured in a {@link LoadRun}. It does not keep the cluster alive, so that the oracle
 * can have the memory.
 *
 * @param loads the table of {@link Loads}
 * @param targets whom a disturbance hit
 */
record Measurements(
    Layout layout,
    double seconds,
    Baseline baseline,
    Map<Flow, Tally> flows,
    ObligationCounts obligations,
    List<Cores> cores,
    List<LoadRun.Second> course,
    List<String> loads,
    List<String> targets) {

  /**
   * The processor time of some participants in the steady part.
   *
   * @param charged in virtual time, which is the same in every run
   * @param measured on this machine's threads
   */
  record Cores(String of, String name, double charged, double measured) {
    String describe() {
      return String.format(Locale.ROOT, "%s %.2f (%.2f measured)", name, charged, measured);
    }
  }

  /** Takes a run that is still under load. */
  static Measurements of(LoadRun run, Load load) {
    int epochs = load.phases().epochs() - load.phases().warmupEpochs();
    double seconds = epochs * LoadRun.EPOCH_MS / 1000.0;
    Map<Flow, Tally> flows = new EnumMap<>(Flow.class);
    List.of(Flow.values()).forEach(flow -> flows.put(flow, run.meter().of(flow)));
    int node = run.cpu().busiestOf(run.nodes());
    int hub = run.cpu().busiestOf(run.hubs());
    return new Measurements(
        run.layout(),
        seconds,
        run.baseline(),
        flows,
        run.obligations(),
        List.of(
            cores("all", "all", run.participants(), run.cpu(), seconds),
            cores("busiest_node", run.nameOf(node), IntStream.of(node), run.cpu(), seconds),
            cores("busiest_hub", run.nameOf(hub), IntStream.of(hub), run.cpu(), seconds)),
        run.course(),
        Loads.table(run, load, seconds),
        run.targets());
  }

  Tally of(Flow flow) {
    return flows.getOrDefault(flow, new Tally());
  }

  private static Cores cores(String of, String name, IntStream some, CpuUsage cpu, double seconds) {
    int[] all = some.toArray();
    return new Cores(
        of,
        name,
        IntStream.of(all).mapToLong(it -> cpu.chargedNanos()[it]).sum() / 1e9 / seconds,
        IntStream.of(all).mapToLong(cpu::measuredNanos).sum() / 1e9 / seconds);
  }
}
