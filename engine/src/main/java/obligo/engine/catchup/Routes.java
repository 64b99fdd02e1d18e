package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import obligo.engine.owner.RunningTotals;
import obligo.language.Place;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.RulePlan;
import obligo.protocol.KeyDigest;
import org.jspecify.annotations.Nullable;

/** Collects a job's new obligations into one batch for each place and whoever answers for it. */
final class Routes {

  /** A job with older instances has had them from elsewhere, where they have waited already. */
  private static final int FRESH_EPOCHS = 2;

  private final Job job;
  private final OwnerContext owner;
  private final Int2ObjectMap<JobBatch> toNodes = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<JobBatch> forTotals = new Int2ObjectLinkedOpenHashMap<>(0);
  private final Map<Place.Named, @Nullable JobBatch[]> toHubs = new LinkedHashMap<>();

  private final boolean isPatient;
  private final Int2ObjectMap<Routes> patientByRule = new Int2ObjectLinkedOpenHashMap<>(0);

  Routes(Job job, OwnerContext owner) {
    this(job, owner, false);
  }

  private Routes(Job job, OwnerContext owner, boolean isPatient) {
    this.isPatient = isPatient;
    this.job = job;
    this.owner = owner;
  }

  /** Routes to patient batches that one rule has to itself. They are sent with these. */
  Routes patient(int rule) {
    return patientByRule.computeIfAbsent(rule, _ -> new Routes(job, owner, true));
  }

  JobBatch batchFor(RulePlan rule, Lookup lookup, Event trigger, KeyDigest key) {
    // A late event cannot be taken out of a total.
    boolean takesTotals =
        isPatient && !owner.pending().doubts().hasAny() && RunningTotals.suitASettler(rule, lookup);
    return switch (lookup.place()) {
      case Place.Here _ -> toNode(owner.node(), takesTotals);
      case Place.Addressed(var field) -> toNode((int) trigger.words()[field.slot()], takesTotals);
      case Place.Named named ->
          named.members().size() == 1
              ? toNode(named.members().getFirst(), takesTotals)
              : toGroup(named, key);
      case Place.OfBound _ -> throw new IllegalArgumentException("A later step has no place yet");
    };
  }

  void send() {
    patientByRule.values().forEach(Routes::send);
    toNodes.values().forEach(this::send);
    forTotals.values().forEach(this::send);
    toHubs.values().stream().flatMap(Stream::of).filter(Objects::nonNull).forEach(this::send);
  }

  private void send(JobBatch batch) {
    if (isPatient || job.firstEpoch() < owner.pending().next() - FRESH_EPOCHS) {
      batch.asked.obligations().setOverdue();
    }
    if (isPatient && job.hasHorizon()) {
      batch.asked.obligations().setUrgent(); // It takes a round trip for each span.
    }
    batch.send(owner.peers());
  }

  private JobBatch toNode(int node, boolean takesTotals) {
    JobBatch batch =
        (takesTotals ? forTotals : toNodes)
            .computeIfAbsent(node, _ -> new JobBatch(job, node, new int[] {node}, isPatient));
    if (takesTotals) {
      batch.asked.obligations().setTakesTotals();
    }
    return batch;
  }

  /** All owners ask the same hub about a key, so that it can ask the members once. */
  private JobBatch toGroup(Place.Named group, KeyDigest key) {
    int partitions = owner.layout().partitions();
    int partition = (int) Math.unsignedMultiplyHigh(key.high(), partitions);
    @Nullable JobBatch[] batches = toHubs.computeIfAbsent(group, _ -> new JobBatch[partitions]);
    JobBatch batch = batches[partition];
    if (batch == null) {
      batch =
          new JobBatch(
              job,
              owner.layout().hub(partition),
              new IntArrayList(group.members()).toIntArray(),
              isPatient);
      batches[partition] = batch;
    }
    return batch;
  }
}
