package obligo.testbed.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Verdict;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.TraceBaseline;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Trace;

/** A workload folder, held in memory, with a sample of its verdicts checked. */
final class FolderLoad implements Load {
  private static final int MOST_KINDS = 12;

  private final WorkloadFolder folder;
  private final long seed;
  private final Trace trace;
  private final SpotCheck spotCheck;
  private final List<Map<Long, List<Batch>>> batches;
  private final List<Map<Long, Baseline>> baselines;

  FolderLoad(WorkloadFolder folder, long seed) throws IOException {
    List<List<Batch>> ledgers = read(folder);
    this.folder = folder;
    this.seed = seed;
    this.trace = new Trace(ledgers);
    if (trace.length() <= LoadRun.WARMUP_EPOCHS) {
      throw new BadInput(
          "the trace has %d epochs, and the first %d are only a warm-up"
              .formatted(trace.length(), LoadRun.WARMUP_EPOCHS));
    }
    this.spotCheck = new SpotCheck(folder.ruleSet(), trace, seed);
    this.batches =
        ledgers.stream()
            .map(ledger -> ledger.stream().collect(Collectors.groupingBy(Batch::epoch)))
            .toList();
    this.baselines = TraceBaseline.byEpoch(folder);
  }

  private static List<List<Batch>> read(WorkloadFolder folder) throws IOException {
    var vocabulary = new Vocabulary(folder.ruleSet().schema(), folder.topology(), true);
    try (var files = new TraceFiles(folder, vocabulary)) {
      return files.ledgers().parallelStream().map(FolderLoad::all).toList();
    }
  }

  private static List<Batch> all(Iterator<Batch> ledger) {
    List<Batch> all = new ArrayList<>();
    ledger.forEachRemaining(all::add);
    return all;
  }

  @Override
  public RuleSet rules() {
    return folder.ruleSet();
  }

  @Override
  public Floorplan floorplan() {
    return Floorplan.of(folder.topology());
  }

  @Override
  public long seed() {
    return seed;
  }

  @Override
  public int epochs() {
    return trace.length();
  }

  @Override
  public Map<String, List<Integer>> kinds() {
    Map<String, List<Integer>> groups = new TreeMap<>(folder.topology().groups());
    groups.remove("all");
    return groups.size() <= MOST_KINDS ? groups : Map.of();
  }

  @Override
  public List<Sent> send(int epoch) {
    return IntStream.range(0, batches.size())
        .mapToObj(
            node ->
                new Sent(
                    batches.get(node).getOrDefault((long) epoch, List.of()),
                    baselines.get(node).getOrDefault((long) epoch, Baseline.ZERO)))
        .toList();
  }

  @Override
  public void note(int rule, int node, long epoch, int index, Verdict verdict, long atMs) {
    spotCheck.note(new Instance(rule, node, epoch, index), verdict, atMs);
  }

  @Override
  public void catchUp() {}

  @Override
  public Marks marks() {
    return spotCheck.marks();
  }
}
