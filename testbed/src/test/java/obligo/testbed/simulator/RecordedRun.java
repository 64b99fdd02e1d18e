package obligo.testbed.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.TopologyJson;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Verdict;
import obligo.testbed.oracle.Instance;
import tools.jackson.databind.json.JsonMapper;

/**
 * A simulated run of the old core, with all that it had stored at a few moments. These records are
 * the layout of a sample, so their components must stay as they are.
 *
 * @param seed the cluster's digest secret
 * @param nodesAway these stay down after a stop, until the others have had all their events
 * @param lookBacks the epochs that the old planner kept for each rule of each version
 * @param firstEpoch if it is not 0, the cluster has an unknown past. The trace counts from it
 * @param verdicts the whole log of the run, in order
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record RecordedRun(
    String name,
    long seed,
    List<Integer> nodesAway,
    String topology,
    String rules,
    List<long[]> lookBacks,
    List<Integer> partitionOfNode,
    int partitions,
    boolean replicated,
    long firstEpoch,
    List<List<SentBatch>> trace,
    List<LoggedVerdict> verdicts,
    List<Stop> stops) {

  /** What was stored at a moment at which the log had so many verdicts. */
  record Stop(
      long atMs, int logged, List<Journal> journals, List<byte[]> partitions, byte[] control) {}

  /** It had saved so many batches. Its checkpoint has no bytes if there was none. */
  record Journal(int batches, long firstEpoch, byte[] checkpoint) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record SentEvent(int type, long[] words, String[] texts) {}

  /** Its first events were late by the {@code delays}. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record SentBatch(
      long epoch,
      int offset,
      List<SentEvent> events,
      Batch.End end,
      long through,
      boolean restate,
      boolean close,
      List<Long> delays,
      boolean keepsStates) {
    Batch movedBy(EpochOffset start) {
      return new Batch(
          start.external(epoch),
          offset,
          events.stream().map(each -> new Event(each.type, each.words, each.texts)).toList(),
          end,
          start.external(through),
          restate,
          close,
          new Batch.Marks(
              delays.stream().map(by -> new Batch.Delay(by, by)).toList(), 0, keepsStates));
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record LoggedVerdict(int rule, int node, long epoch, int index, Verdict verdict) {
    Instance instance() {
      return new Instance(rule, node, epoch, index);
    }
  }

  /** Reads a file of JSON lines that zstd has packed. */
  static List<RecordedRun> readAll(Path file) throws IOException {
    try (var in =
        new BufferedReader(
            new InputStreamReader(new ZstdInputStream(Files.newInputStream(file)), UTF_8))) {
      return in.lines()
          .map(line -> JsonMapper.shared().readValue(line, RecordedRun.class))
          .toList();
    }
  }

  RuleSet firstRules() {
    return Rules.compile(rules, TopologyJson.fromText(topology));
  }

  Layout layout() {
    return new Layout(partitionOfNode, partitions);
  }

  EpochOffset offset() {
    return new EpochOffset(firstEpoch, /* hasPast= */ firstEpoch > 0);
  }

  @Override
  public String toString() {
    return name;
  }
}
