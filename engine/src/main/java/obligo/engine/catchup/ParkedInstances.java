package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.Handover;
import obligo.engine.owner.InstanceVisitor;
import obligo.engine.owner.OpenInstance;
import obligo.engine.owner.Waits;
import obligo.engine.rules.Plans;
import obligo.model.Epochs;
import obligo.planner.Plan;
import obligo.protocol.Answers;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/**
 * The instances that wait only for absent nodes. Each takes eight bytes here: its trigger is read
 * from the journal again, and its questions are asked again, when one of those nodes gets to an
 * epoch that it reads. Meanwhile an absent node is asked one question for all of them.
 */
final class ParkedInstances {
  /** Here and in the pending set. */
  private static final int EPOCH_BYTES = 512;

  private static final int INSTANCE_BYTES = 2 * Integer.BYTES;

  /** The parked instances of one epoch, as pairs of an entry and a rule. */
  static final class Epoch {
    final long epoch;
    final IntArrayList entriesAndRules = new IntArrayList();
    private long from = Epochs.FOREVER;

    /** The durable path has left the first so many numbers here for good. */
    private int offered;

    private Epoch(long epoch) {
      this.epoch = epoch;
    }

    private int size() {
      return entriesAndRules.size() / 2;
    }

    /** Returns whether none is left. */
    private boolean handOver(Handover durable, Plans plans) {
      int kept = offered;
      for (int i = offered; i < entriesAndRules.size(); i += 2) {
        if (!durable.has(epoch, plans.inForceAt(epoch).rule(entriesAndRules.getInt(i + 1)))) {
          entriesAndRules.set(kept++, entriesAndRules.getInt(i));
          entriesAndRules.set(kept++, entriesAndRules.getInt(i + 1));
        }
      }
      entriesAndRules.size(kept);
      offered = kept;
      return kept == 0;
    }
  }

  /** Where the instances go that await some nodes, if they await a later epoch than this. */
  private record Place(Waiting waiting, long reached) {}

  private final Peers peers;
  private final Predicate<Absence> isOnlySlow;

  /** After so many have been resumed, the nodes must show that they have reached the next. */
  private final int instancesASlice;

  private final Map<Set<Absence.Source>, Waiting> bySources = new LinkedHashMap<>();
  private final Map<Absence.Source, Long> reached = new HashMap<>();
  private final Map<List<Awaited.Nodes>, Place> placesOfThisRound = new HashMap<>();

  /** Those of one epoch are together, whatever they awaited, so that it is read once. */
  private final NavigableMap<Long, Epoch> resumed = new TreeMap<>();

  private long workDone;

  ParkedInstances(Peers peers, Predicate<Absence> isOnlySlow, int instancesASlice) {
    this.isOnlySlow = isOnlySlow;
    this.instancesASlice = instancesASlice;
    this.peers = peers;
  }

  /**
   * Takes an instance, unless a source is only slow, or is known to have news for it. The time that
   * this takes does not grow with the nodes that it awaits, if others have awaited the same.
   */
  boolean offer(OpenInstance instance, List<Awaited> awaited) {
    List<Awaited.Nodes> nodes = new ArrayList<>(awaited.size());
    long from = Epochs.FOREVER;
    for (Awaited each : awaited) {
      nodes.add(each.nodes());
      from = Math.min(from, each.firstUnanswered());
    }
    workDone++;
    Place place = placesOfThisRound.computeIfAbsent(nodes, _ -> placeFor(Absence.of(awaited)));
    if (from > place.reached) {
      place.waiting.add(instance, from);
    }
    return from > place.reached;
  }

  private Place placeFor(Absence absence) {
    workDone += absence.sources().size();
    long furthest =
        isOnlySlow.test(absence)
            ? Epochs.FOREVER
            : absence.sources().stream()
                .mapToLong(each -> reached.getOrDefault(each, -1L))
                .max()
                .orElse(-1);
    return new Place(
        bySources.computeIfAbsent(absence.sources(), _ -> new Waiting(absence)), furthest);
  }

  /** Call this after offering instances, and before anything else. */
  void probe() {
    placesOfThisRound.clear();
    bySources.values().removeIf(waiting -> waiting.epochs.isEmpty());
    bySources.values().forEach(Waiting::probe);
  }

  /** A running count of the instances that it was offered, and of the nodes that it looked at. */
  long workDone() {
    return workDone;
  }

  /** Forgets those that the durable path has taken. */
  void handOver(Handover durable, Plans plans) {
    for (Waiting waiting : List.copyOf(bySources.values())) {
      if (waiting
          .epochs
          .headMap(durable.before())
          .values()
          .removeIf(parked -> parked.handOver(durable, plans))) {
        waiting.review();
      }
    }
  }

  /** Resumes all, as when the rules change. */
  void resumeAll() {
    List.copyOf(bySources.values()).forEach(each -> each.resume(Long.MAX_VALUE));
  }

  /** The next epoch whose instances should be opened again, if any. */
  @Nullable Epoch takeResumed() {
    return resumed.isEmpty() ? null : resumed.pollFirstEntry().getValue();
  }

  long firstEpoch() {
    return Stream.concat(
            resumed.keySet().stream().limit(1),
            bySources.values().stream().map(each -> each.epochs.firstKey()))
        .reduce(Epochs.FOREVER, Math::min);
  }

  /** How many there are, with those that have been resumed and not yet taken. */
  long size() {
    return epochs().mapToLong(Epoch::size).sum();
  }

  /** The heap that they take, by estimate. */
  long bytes() {
    return epochs().mapToLong(each -> EPOCH_BYTES + (long) INSTANCE_BYTES * each.size()).sum();
  }

  void visit(InstanceVisitor visitor) {
    for (Epoch parked : epochs().toList()) {
      IntArrayList pairs = parked.entriesAndRules;
      for (int i = 0; i < pairs.size(); i += 2) {
        visitor.visit(parked.epoch, pairs.getInt(i), pairs.getInt(i + 1));
      }
    }
  }

  private Stream<Epoch> epochs() {
    return Stream.concat(
        resumed.values().stream(),
        bySources.values().stream().flatMap(each -> each.epochs.values().stream()));
  }

  void countWaits(Plans plans, Waits waits) {
    bySources.forEach(
        (sources, waiting) -> {
          Map<String, Long> byRule = new HashMap<>();
          for (Epoch parked : waiting.epochs.values()) {
            Plan plan = plans.inForceAt(parked.epoch);
            for (int i = 1; i < parked.entriesAndRules.size(); i += 2) {
              byRule.merge(
                  plan.rule(parked.entriesAndRules.getInt(i)).source().name(), 1L, Long::sum);
            }
          }
          sources.stream()
              .map(Absence.Source::node)
              .distinct()
              .forEach(
                  node ->
                      byRule.forEach(
                          (rule, count) -> waits.add(node, waiting.from - 1, rule, count)));
        });
  }

  /** What waits for one set of sources. */
  private final class Waiting {
    private final Absence absence;
    private final NavigableMap<Long, Epoch> epochs = new TreeMap<>();
    private final List<Peers.Inquiry> probes = new ArrayList<>();
    private long from = Epochs.FOREVER;
    private long probed = Epochs.FOREVER;

    Waiting(Absence absence) {
      this.absence = absence;
    }

    void add(OpenInstance instance, long awaitedFrom) {
      Epoch parked = epochs.computeIfAbsent(instance.epoch(), Epoch::new);
      parked.entriesAndRules.add(instance.entry());
      parked.entriesAndRules.add(instance.rule());
      parked.from = Math.min(parked.from, awaitedFrom);
      from = Math.min(from, awaitedFrom);
    }

    void probe() {
      if (probed == from) {
        return;
      }
      probed = from;
      probes.forEach(Peers.Inquiry::cancel);
      probes.clear();
      for (Absence.Source source :
          epochs.isEmpty() ? Set.<Absence.Source>of() : absence.sources()) {
        probes.add(
            peers.ask(
                source.participant(),
                absence.probe().at(source.node(), from),
                new Arrival(this, source, from)));
      }
    }

    void resume(long mostInstances) {
      long taken = 0;
      // What was probed for comes first. It cannot be parked again, so each probe is progress.
      for (Epoch first :
          epochs.values().stream().sorted(Comparator.comparingLong(each -> each.from)).toList()) {
        if (taken >= mostInstances) {
          break;
        }
        epochs.remove(first.epoch);
        resumed
            .computeIfAbsent(first.epoch, Epoch::new)
            .entriesAndRules
            .addAll(first.entriesAndRules);
        taken += first.size();
      }
      probed = -1;
      review();
    }

    /** Comes after epochs have been removed. */
    void review() {
      from = epochs.values().stream().mapToLong(each -> each.from).min().orElse(Epochs.FOREVER);
      probe();
      if (epochs.isEmpty()) {
        bySources.remove(absence.sources());
      }
    }
  }

  /** Learns that a source has reached an epoch. */
  private final class Arrival implements Peers.Listener {
    private final Waiting waiting;
    private final Absence.Source source;
    private final long epoch;

    Arrival(Waiting waiting, Absence.Source source, long epoch) {
      this.waiting = waiting;
      this.source = source;
      this.epoch = epoch;
    }

    @Override
    public void answered(Answers answers) {
      if (answers.coverage().least() >= epoch || answers.matches().size() > 0) {
        reached.merge(source, epoch, Math::max);
        waiting.resume(instancesASlice);
      }
    }

    @Override
    public void voided() {}
  }
}
