package obligo.testbed.load;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.cli.traffic.Floorplan;
import obligo.language.EpochReader;
import obligo.language.RuleSet;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.VerdictSink;
import obligo.node.baseline.Baseline;
import obligo.testbed.bench.check.Assessment;
import obligo.testbed.bench.check.RecordCheck;
import obligo.testbed.bench.check.VerdictRecord;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.workload.FolderTrace;

/** A workload folder, read as it runs. Its verdicts are checked afterwards, by their checksum. */
final class FolderLoad implements Load {
  private static final int MOST_KINDS = 12;

  private final WorkloadFolder folder;
  private final long seed;
  private final Surge surge;
  private final Optional<String> expectedChecksum;
  private final FolderTrace trace;
  private final Floorplan floorplan;
  private final Phases phases;
  private final TraceFiles files;
  private final EpochReader reader;
  private final VerdictRecord verdicts;

  FolderLoad(WorkloadFolder folder, long seed, Surge surge, Optional<String> expectedChecksum)
      throws IOException {
    this.folder = folder;
    this.seed = seed;
    this.surge = surge;
    this.expectedChecksum = expectedChecksum;
    trace = FolderTrace.weigh(folder, _ -> true);
    phases =
        Phases.ofTrace((int) surge.epochOf(trace.epochs() - 1L) + 1, Phases.DEFINED_WARMUP_EPOCHS);
    floorplan = Floorplan.of(folder);
    files = FolderTrace.open(folder);
    reader = new EpochReader(files.ledgers().stream().map(surge::apply).toList());
    verdicts = new VerdictRecord(folder.ruleSet());
  }

  @Override
  public RuleSet rules() {
    return folder.ruleSet();
  }

  @Override
  public Floorplan floorplan() {
    return floorplan;
  }

  @Override
  public long seed() {
    return seed;
  }

  @Override
  public Phases phases() {
    return phases;
  }

  @Override
  public Map<String, List<Integer>> kinds() {
    Map<String, List<Integer>> groups = new TreeMap<>(folder.topology().groups());
    groups.remove("all");
    return groups.size() <= MOST_KINDS ? groups : Map.of();
  }

  @Override
  public List<Sent> send(int epoch) {
    List<List<Batch>> batches = reader.next();
    return IntStream.range(0, batches.size())
        .mapToObj(node -> new Sent(batches.get(node), baseline(node, epoch)))
        .toList();
  }

  private Baseline baseline(int node, int epoch) {
    return LongStream.range(surge.firstTraced(epoch), surge.firstTraced(epoch + 1L))
        .mapToObj(traced -> trace.baseline(node, traced))
        .reduce(Baseline.ZERO, Baseline::plus);
  }

  @Override
  public VerdictSink subscriber(LongSupplier clock) {
    return verdicts.sink(rules(), phases.warmupEpochs(), clock);
  }

  @Override
  public void catchUp() {}

  @Override
  public Assessment assess() {
    reader.close();
    files.close();
    var check = new RecordCheck(verdicts, phases);
    check.compareWith(FolderTrace.oracle(folder, surge::apply), rules(), expectedChecksum);
    return check.assessment();
  }
}
