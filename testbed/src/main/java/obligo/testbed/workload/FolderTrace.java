package obligo.testbed.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import obligo.formats.Vocabulary;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.TraceBaseline;
import obligo.testbed.oracle.IndexedOracle;

/**
 * The trace of a workload folder. It stays on disk, and is read again for each use.
 *
 * @param baselines what a central collector would be sent, for each node and epoch
 */
public record FolderTrace(WorkloadFolder folder, List<Map<Long, Baseline>> baselines) {
  /** Weighs the files of these nodes, on all cores. The others count as having no events. */
  public static FolderTrace weigh(WorkloadFolder folder, Predicate<String> nodes) {
    return new FolderTrace(
        folder,
        folder.topology().nodes().parallelStream()
            .map(
                it -> nodes.test(it) ? TraceBaseline.byEpoch(folder, it) : Map.<Long, Baseline>of())
            .toList());
  }

  public static TraceFiles open(WorkloadFolder folder) {
    return new TraceFiles(
        folder, new Vocabulary(folder.ruleSet().schema(), folder.topology(), true));
  }

  /** Loads the whole trace into an oracle, after passing each node's batches through a change. */
  public static IndexedOracle oracle(WorkloadFolder folder, UnaryOperator<Iterator<Batch>> change) {
    try (TraceFiles files = open(folder)) {
      return new IndexedOracle(folder.ruleSet(), files.ledgers().stream().map(change).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The first epoch that no node has ended or has events in. */
  public int epochs() {
    // A node's baselines end with the epoch that it stands in, which is empty unless left open.
    return Math.toIntExact(
        baselines.stream()
            .flatMap(ofNode -> ofNode.entrySet().stream())
            .mapToLong(it -> it.getKey() + Math.min(1, it.getValue().events()))
            .max()
            .orElse(0));
  }

  public Baseline baseline(int node, long epoch) {
    return baselines.get(node).getOrDefault(epoch, Baseline.ZERO);
  }
}
