package obligo.cli.traffic;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.backtest.MemoryJournal;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.cli.traffic.MeteredNetwork.Flow;
import obligo.engine.session.SessionMeter;
import obligo.formats.BatchBytes;
import obligo.language.EpochReader;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Layout;
import obligo.node.deployment.Settings;
import obligo.transport.Address;

/** Runs the real monitors on a sample trace in virtual time, and counts what they send. */
final class SampleRun {
  static final int EPOCHS_A_STEP = 10;

  /** A longer sample would take more time and memory, and add little. */
  private static final int MOST_STEPS = 60;

  /** The monitors take their leases before the first epoch, as those of a cluster do. */
  private static final long START_MS = 2_000;

  /**
   * What happened during {@link #EPOCHS_A_STEP} epochs, or fewer at the end of the sample.
   *
   * @param bytes all that crossed the network, headers included
   * @param payloadBytes the same without the headers
   * @param crossSiteBytes those that went from one site to another
   * @param logCopyBytes what one follower of each partition would be sent, and answer
   */
  record Step(
      int epochs,
      long bytes,
      long payloadBytes,
      long crossSiteBytes,
      long logCopyBytes,
      long messages,
      QueryTraffic counts) {}

  private final Layout layout;
  private final int epochMs;
  private final VirtualTime time = new VirtualTime();
  private final SplittableRandom saveTimes = new SplittableRandom(0);
  private final EpochReader reader;
  private final BatchBytes codec;
  private final MeteredNetwork network;
  private final VirtualCluster cluster;
  private final List<QueryTraffic> counts;
  private long epoch;

  private SampleRun(RuleSet rules, Floorplan floorplan, Settings settings, EpochReader reader) {
    this.reader = reader;
    layout = floorplan.layout();
    epochMs = settings.tuning().epochMs();
    epoch = reader.firstEpoch();
    codec = new BatchBytes(rules.schema(), layout.nodes());
    counts = IntStream.range(0, layout.participants()).mapToObj(_ -> new QueryTraffic()).toList();
    network =
        new MeteredNetwork(
            layout, floorplan.sites(), time, settings.datagrams(), Capacity.UNLIMITED) {
          @Override
          public SessionMeter listenerOf(Address seat) {
            return counts.get(seat.participant());
          }
        };
    network.count(true);
    cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(rules, layout, settings.tuning(), 0, /* parallel= */ true),
            new EpochOffset(epoch, /* hasPast= */ false),
            time,
            network,
            (_, _, _, _, _, _) -> {});
  }

  /** {@code progress} hears how many epochs have been run. */
  static List<Step> run(
      RuleSet rules,
      Floorplan floorplan,
      Settings settings,
      List<Iterator<Batch>> ledgers,
      IntConsumer progress) {
    try (var reader = EpochReader.fromTheFirstBatch(ledgers)) {
      var run = new SampleRun(rules, floorplan, settings, reader);

      run.cluster.start();
      run.cluster.runFor(START_MS);
      List<Step> steps = new ArrayList<>();
      while (reader.hasNext() && steps.size() < MOST_STEPS) {
        steps.add(run.step());
        progress.accept(steps.stream().mapToInt(Step::epochs).sum());
      }
      return steps;
    }
  }

  private Step step() {
    long first = epoch;
    long bytesBefore = network.bytesEver();
    long payloadBefore = payloadBytes();
    long crossSiteBefore = network.crossSiteBytesEver();
    long logCopyBefore = logCopyBytes();
    long messagesBefore = messages();
    for (; epoch < first + EPOCHS_A_STEP && reader.hasNext(); epoch++) {
      List<List<Batch>> batches = reader.next();
      long saved = epoch;
      for (int node : nodes().toArray()) {
        time.after(Sites.saveMs(saveTimes), () -> save(node, saved, batches.get(node)));
      }
      cluster.runFor(epochMs);
      nodes().parallel().forEach(node -> cluster.journal(node).pack(codec));
    }
    var sum = new QueryTraffic();
    counts.forEach(each -> each.moveTo(sum));
    return new Step(
        (int) (epoch - first),
        network.bytesEver() - bytesBefore,
        payloadBytes() - payloadBefore,
        network.crossSiteBytesEver() - crossSiteBefore,
        logCopyBytes() - logCopyBefore,
        messages() - messagesBefore,
        sum);
  }

  /** A node is idle in the epochs that its part of the sample lacks, and not away. */
  private void save(int node, long saved, List<Batch> batches) {
    batches.forEach(batch -> cluster.save(node, batch));
    MemoryJournal journal = cluster.journal(node);
    if (!journal.closed() && journal.position().epoch() == saved) {
      cluster.save(
          node,
          new Batch(
              saved, journal.position().offset(), List.of(), Batch.End.SEAL, saved, false, false));
    }
  }

  private IntStream nodes() {
    return IntStream.range(0, layout.nodes());
  }

  private long payloadBytes() {
    return Flow.MONITORING.stream().mapToLong(flow -> network.of(flow).payloadBytes()).sum();
  }

  private long logCopyBytes() {
    return MeteredNetwork.copyBytes(network.of(Flow.PROPOSALS));
  }

  private long messages() {
    return Flow.MONITORING.stream().mapToLong(flow -> network.of(flow).messages()).sum();
  }
}
