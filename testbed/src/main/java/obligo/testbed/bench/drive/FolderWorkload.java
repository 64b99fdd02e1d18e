package obligo.testbed.bench.drive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import obligo.client.Ledger;
import obligo.language.RuleSet;
import obligo.language.TraceFiles;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.VerdictSink;
import obligo.testbed.bench.check.Assessment;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.check.Histograms;
import obligo.testbed.bench.check.VerdictRecord;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.workload.FolderTrace;

/**
 * A workload folder, of which a driver needs only its own nodes' files. All their batches are
 * encoded before the start, so that the run itself only sends. Verdicts depend on other nodes'
 * events too, so they are recorded, and checked afterwards where the whole trace is.
 */
public final class FolderWorkload implements Workload {
  private final FolderTrace trace;
  private final Phases phases;
  private final Map<Integer, Feeder.Source> sources = new ConcurrentHashMap<>();

  public FolderWorkload(FolderTrace trace, Phases phases) {
    if (trace.epochs() > phases.epochs()) {
      throw new BadInput(
          "the trace has %d epochs, and --epochs is only %d"
              .formatted(trace.epochs(), phases.epochs()));
    }
    this.trace = trace;
    this.phases = phases;
  }

  @Override
  public RuleSet rules() {
    return trace.folder().ruleSet();
  }

  @Override
  public Phases phases() {
    return phases;
  }

  @Override
  public Description description() {
    return new Description(
        "folder", rules().topology().nodes().size(), null, rules().rules().size(), null);
  }

  @Override
  public void prepare(Assignment assignment) throws IOException {
    try (TraceFiles files = FolderTrace.open(trace.folder())) {
      List<Iterator<Batch>> batches = files.ledgers();
      List.copyOf(assignment.ledgers().entrySet()).parallelStream()
          .forEach(
              it ->
                  sources.put(
                      it.getKey(),
                      new EncodedEpochs(it.getKey(), batches.get(it.getKey()), it.getValue())));
    }
  }

  @Override
  public Playback play(Assignment assignment, List<String> named, Schedule schedule) {
    if (!named.isEmpty()) {
      throw new BadInput("--split works only on a synthetic workload");
    }
    return new Recording(assignment, schedule);
  }

  private final class EncodedEpochs implements Feeder.Source {
    private final Queue<Feeder.Prepared> epochs = new ArrayDeque<>();
    private boolean closesNode;

    EncodedEpochs(int node, Iterator<Batch> batches, Ledger ledger) {
      List<List<Ledger.Encoded>> encoded = new ArrayList<>();
      for (int epoch = 0; epoch < phases.epochs(); epoch++) {
        encoded.add(new ArrayList<>());
        var baseline = CompletableFuture.completedFuture(trace.baseline(node, epoch));
        epochs.add(new Feeder.Prepared(encoded.getLast(), baseline));
      }
      // A batch that is sent again keeps its place, and so does a close after the last epoch.
      for (long epoch = 0; batches.hasNext(); ) {
        Batch batch = batches.next();
        epoch = Math.clamp(batch.epoch(), epoch, phases.epochs() - 1L);
        encoded.get((int) epoch).add(ledger.encode(batch));
        closesNode |= batch.close();
      }
    }

    @Override
    public Feeder.Prepared next() {
      return epochs.remove();
    }

    @Override
    public boolean closesNode() {
      return closesNode;
    }
  }

  private final class Recording implements Playback {
    private final VerdictRecord verdicts = new VerdictRecord(rules());
    private final VerdictSink sink;
    private final Assignment assignment;

    Recording(Assignment assignment, Schedule schedule) {
      sink = verdicts.sink(rules(), phases.warmupEpochs(), () -> schedule.millisSinceEnd(-1));
      this.assignment = assignment;
    }

    @Override
    public Feeder.Source sourceOf(int node, Ledger ledger, Crew crew) {
      return Objects.requireNonNull(sources.get(node));
    }

    @Override
    public VerdictSink sink() {
      return sink;
    }

    @Override
    public Findings findingsAt(long epoch) {
      return verdicts.counts();
    }

    @Override
    public OptionalLong takeWorstDelay() {
      return OptionalLong.empty();
    }

    /** Only the owners know. Were one to say so too soon, the checksum would show it. */
    @Override
    public boolean isComplete() {
      return assignment.ownersAreSettled();
    }

    @Override
    public Assessment assessment() {
      return new Assessment(Findings.NONE, new Histograms(), List.of(), Optional.empty());
    }

    @Override
    public byte[] unchecked() {
      return verdicts.encode();
    }
  }
}
