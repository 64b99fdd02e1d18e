package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import obligo.engine.owner.RunningTotals;
import obligo.language.Place;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.RulePlan;
import obligo.protocol.KeyDigest;

/** Collects a job's new obligations into one batch for each place and whoever answers for it. */
final class Routes {

  /** A job with older instances has had them from elsewhere, where they have waited already. */
  private static final int FRESH_EPOCHS = 1;

  private final Job job;
  private final OwnerContext owner;
  private final Int2ObjectMap<JobBatch> toNodes = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<JobBatch> forTotals = new Int2ObjectLinkedOpenHashMap<>(0);
  private final Map<Place.Named, Int2ObjectMap<JobBatch>> toRouters = new LinkedHashMap<>();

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
    toRouters.values().forEach(batches -> batches.values().forEach(this::send));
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

  private JobBatch toGroup(Place.Named group, KeyDigest key) {
    return toRouters
        .computeIfAbsent(group, _ -> new Int2ObjectRBTreeMap<>())
        .computeIfAbsent(
            owner.peers().routerOf(key.high(), owner.layout()),
            router ->
                new JobBatch(
                    job, router, new IntArrayList(group.members()).toIntArray(), isPatient));
  }
}
