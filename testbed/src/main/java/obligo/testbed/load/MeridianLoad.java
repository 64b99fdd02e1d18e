package obligo.testbed.load;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.cli.traffic.Floorplan;
import obligo.language.RuleSet;
import obligo.model.VerdictSink;
import obligo.node.baseline.Collector;
import obligo.node.deployment.Machine;
import obligo.testbed.bench.check.Assessment;
import obligo.testbed.bench.check.Scorecard;
import obligo.testbed.bench.plan.Homes;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.workload.Ledger;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sheet;
import obligo.testbed.workload.Sizing;

/** The synthetic workload, made as it runs, with every verdict checked. */
final class MeridianLoad implements Load {
  private final Meridian workload;
  private final RuleSet rules;
  private final int[] origins;
  private final Scorecard scorecard;
  private final List<Ledger> ledgers;
  private final List<Collector> collectors;

  /** The seconds of the sizing come after the warm-up. */
  MeridianLoad(Sizing s, Strain strain) {
    int seconds = s.seconds() + Phases.DEFINED_WARMUP_EPOCHS / Sizing.EPOCHS_PER_SECOND;
    workload =
        new Meridian(new Sizing(s.variant(), s.nodes(), s.rate(), s.rules(), seconds, s.seed()));
    Strain.Strained strained = strain.apply(workload.rules());
    rules = strained.rules();
    origins = strained.origins().stream().mapToInt(Integer::intValue).toArray();
    scorecard =
        new Scorecard(workload, Phases.DEFINED_WARMUP_EPOCHS, it -> (it + 1) * LoadRun.EPOCH_MS);
    ledgers = nodes().mapToObj(workload::ledger).toList();
    collectors = nodes().parallel().mapToObj(_ -> new Collector(workload.rules())).toList();
  }

  @Override
  public RuleSet rules() {
    return rules;
  }

  @Override
  public Floorplan floorplan() {
    List<Machine> machines = Floorplan.machinesFor(workload.topology());
    return Floorplan.of(Homes.spread(workload, machines), machines);
  }

  @Override
  public long seed() {
    return workload.sizing().seed();
  }

  @Override
  public Phases phases() {
    return new Phases(workload.sizing().epochs(), Phases.DEFINED_WARMUP_EPOCHS);
  }

  @Override
  public Map<String, List<Integer>> kinds() {
    return nodes()
        .boxed()
        .collect(
            Collectors.groupingBy(
                node -> workload.isSettlementNode(node) ? "settlement" : "regions",
                TreeMap::new,
                Collectors.toList()));
  }

  @Override
  public List<Sent> send(int epoch) {
    scorecard.expectEpoch(epoch);
    return nodes()
        .parallel()
        .mapToObj(
            node -> {
              Sheet sheet = ledgers.get(node).next();
              scorecard.expect(node, sheet);
              return new Sent(List.of(sheet.batch()), sheet.weigh(collectors.get(node)));
            })
        .toList();
  }

  @Override
  public VerdictSink subscriber(LongSupplier clock) {
    return (rule, node, epoch, index, verdict, _) ->
        scorecard.note(origins[rule], node, epoch, index, verdict, clock.getAsLong());
  }

  @Override
  public void catchUp() {
    scorecard.check();
  }

  @Override
  public Assessment assess() {
    return scorecard.assessment();
  }

  private IntStream nodes() {
    return IntStream.range(0, workload.sizing().nodes());
  }
}
