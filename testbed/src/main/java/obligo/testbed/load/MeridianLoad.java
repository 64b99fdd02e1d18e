package obligo.testbed.load;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.language.RuleSet;
import obligo.model.Verdict;
import obligo.node.baseline.Collector;
import obligo.testbed.bench.check.Scorecard;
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
    int seconds = s.seconds() + LoadRun.WARMUP_EPOCHS / Sizing.EPOCHS_PER_SECOND;
    workload =
        new Meridian(new Sizing(s.variant(), s.nodes(), s.rate(), s.rules(), seconds, s.seed()));
    Strain.Strained strained = strain.apply(workload.rules());
    rules = strained.rules();
    origins = strained.origins().stream().mapToInt(Integer::intValue).toArray();
    scorecard = new Scorecard(workload, LoadRun.WARMUP_EPOCHS, LoadRun::endOfEpochMs);
    ledgers = nodes().mapToObj(workload::ledger).toList();
    collectors = nodes().parallel().mapToObj(_ -> new Collector(workload.rules())).toList();
  }

  @Override
  public RuleSet rules() {
    return rules;
  }

  @Override
  public Floorplan floorplan() {
    return Floorplan.of(workload);
  }

  @Override
  public long seed() {
    return workload.sizing().seed();
  }

  @Override
  public int epochs() {
    return workload.sizing().epochs();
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
  public void note(int rule, int node, long epoch, int index, Verdict verdict, long atMs) {
    scorecard.note(origins[rule], node, epoch, index, verdict, atMs);
  }

  @Override
  public void catchUp() {
    scorecard.check();
  }

  @Override
  public Marks marks() {
    return new Marks(scorecard.instances(), scorecard.wrong(), scorecard.summary());
  }

  private IntStream nodes() {
    return IntStream.range(0, workload.sizing().nodes());
  }
}
