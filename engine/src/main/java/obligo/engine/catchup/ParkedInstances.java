package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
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
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/**
 * The instances that wait only for absent nodes. Each takes eight bytes here: its trigger is read
 * from the journal again, and its questions are asked again, when one of those nodes gets to an
 * epoch that it reads. Meanwhile {@link AbsenceProbes} stand for all of them.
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

    private Epoch(long epoch) {
      this.epoch = epoch;
    }

    private int size() {
      return entriesAndRules.size() / 2;
    }

    /** Returns how many the durable path has taken. */
    private int handOver(Handover durable) {
      int before = size();
      int kept = 0;
      for (int i = 0; i < entriesAndRules.size(); i += 2) {
        if (!durable.has(epoch, entriesAndRules.getInt(i), entriesAndRules.getInt(i + 1))) {
          entriesAndRules.set(kept++, entriesAndRules.getInt(i));
          entriesAndRules.set(kept++, entriesAndRules.getInt(i + 1));
        }
      }
      entriesAndRules.size(kept);
      return before - size();
    }
  }

  /** Where the instances go that await some nodes, if they await a later epoch than this. */
  private record Place(Waiting waiting, long reached) {}

  private final AbsenceProbes probes;
  private final Predicate<Awaited> isWithASlowRouter;
  private final Predicate<Absence> isOnlySlow;

  private final Map<Set<Absence.Source>, Waiting> bySources = new LinkedHashMap<>();
  private final Map<List<Awaited.Nodes>, Place> placesOfThisRound = new HashMap<>();

  /** Those of one epoch are together, whatever they awaited, so that it is read once. */
  private final NavigableMap<Long, Epoch> resumed = new TreeMap<>();

  /** With those that have been resumed and not yet taken. */
  private long size;

  private long epochCount;
  private boolean areProbesStale;
  private long workDone;

  ParkedInstances(
      Peers peers, Predicate<Awaited> isWithASlowRouter, Predicate<Absence> isOnlySlow) {
    this.isOnlySlow = isOnlySlow;
    this.isWithASlowRouter = isWithASlowRouter;
    probes = new AbsenceProbes(peers, this::resumeWhatIsReached);
  }

  /**
   * Takes an instance, unless a source is only slow, or is known to have news for it. The time that
   * this takes does not grow with the nodes that it awaits, if others have awaited the same.
   */
  boolean offer(OpenInstance instance, List<Awaited> awaited) {
    List<Awaited.Nodes> nodes = new ArrayList<>(awaited.size());
    long from = Epochs.FOREVER;
    boolean searches = false;
    workDone++;
    for (Awaited each : awaited) {
      if (isWithASlowRouter.test(each)) {
        return false;
      }
      nodes.add(each.nodes());
      from = Math.min(from, each.firstUnanswered());
      searches |= each.batch().obligations().nodesOf(each.row()).length > 1;
    }
    Place place = placesOfThisRound.computeIfAbsent(nodes, _ -> placeFor(Absence.of(awaited)));
    if (from > place.reached) {
      place.waiting.add(instance, from);
      place.waiting.hasSearches |= searches;
    }
    return from > place.reached;
  }

  private Place placeFor(Absence absence) {
    workDone += absence.sources().size();
    long furthest = isOnlySlow.test(absence) ? Epochs.FOREVER : probes.furthestOf(absence);
    return new Place(
        bySources.computeIfAbsent(absence.sources(), _ -> new Waiting(absence)), furthest);
  }

  /** Call this after offering instances, and before anything else. */
  void probe() {
    placesOfThisRound.clear();
    bySources.values().removeIf(waiting -> waiting.epochs.isEmpty());
    if (areProbesStale) {
      areProbesStale = false;
      bySources.values().forEach(waiting -> probes.want(waiting.absence, waiting.from));
      probes.send();
    }
  }

  /** All that await a node resume together, so that each of their epochs is read once. */
  private void resumeWhatIsReached(Map<Absence.Source, Long> arrived) {
    bySources.values().removeIf(each -> each.resume(each.absence.furthestIn(arrived)));
    areProbesStale = true;
    probe();
  }

  /** A running count of the instances that it was offered, and of the nodes that it looked at. */
  long workDone() {
    return workDone;
  }

  /** Forgets those that the durable path has taken, from this epoch on. */
  void handOver(long first, Handover durable) {
    bySources.values().removeIf(waiting -> waiting.handOver(first, durable));
  }

  /** Resumes all, as when the rules change. */
  void resumeAll() {
    bySources.values().removeIf(each -> each.resume(Long.MAX_VALUE));
    probe();
  }

  /** Whether any of them searches a group. */
  boolean hasSearches() {
    return bySources.values().stream().anyMatch(each -> each.hasSearches);
  }

  boolean hasResumed() {
    return !resumed.isEmpty();
  }

  /** The next epoch whose instances should be opened again, if any. */
  @Nullable Epoch takeResumed() {
    if (resumed.isEmpty()) {
      return null;
    }
    Epoch first = resumed.pollFirstEntry().getValue();
    size -= first.size();
    epochCount--;
    return first;
  }

  private Epoch epochIn(Map<Long, Epoch> epochs, long epoch) {
    epochCount += epochs.containsKey(epoch) ? 0 : 1;
    return epochs.computeIfAbsent(epoch, Epoch::new);
  }

  long firstEpoch() {
    return Stream.concat(
            resumed.keySet().stream().limit(1),
            bySources.values().stream().map(each -> each.epochs.firstKey()))
        .reduce(Epochs.FOREVER, Math::min);
  }

  /** How many there are, with those that have been resumed and not yet taken. */
  long size() {
    return size;
  }

  /** The heap that they take, by estimate. */
  long bytes() {
    return EPOCH_BYTES * epochCount + INSTANCE_BYTES * size;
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
    private long from = Epochs.FOREVER;
    private boolean hasSearches;

    Waiting(Absence absence) {
      this.absence = absence;
    }

    void add(OpenInstance instance, long awaitedFrom) {
      Epoch parked = epochIn(epochs, instance.epoch());
      size++;
      areProbesStale |= awaitedFrom < from;
      parked.entriesAndRules.add(instance.entry());
      parked.entriesAndRules.add(instance.rule());
      parked.from = Math.min(parked.from, awaitedFrom);
      from = Math.min(from, awaitedFrom);
    }

    /** Resumes the epochs that await no later one than this. Returns whether none is left. */
    boolean resume(long reached) {
      if (reached < from) {
        return false;
      }
      for (var each = epochs.values().iterator(); each.hasNext(); ) {
        Epoch parked = each.next();
        if (parked.from <= reached) {
          each.remove();
          epochCount--;
          epochIn(resumed, parked.epoch).entriesAndRules.addAll(parked.entriesAndRules);
        }
      }
      return review();
    }

    /** Returns whether none is left. */
    boolean handOver(long first, Handover durable) {
      int before = epochs.size();
      for (var each =
              epochs.subMap(first, true, durable.before().epoch(), true).values().iterator();
          each.hasNext(); ) {
        Epoch parked = each.next();
        size -= parked.handOver(durable);
        if (parked.size() == 0) {
          each.remove();
          epochCount--;
        }
      }
      return epochs.size() < before && review();
    }

    /** Comes after epochs have been removed, and returns whether none is left. */
    private boolean review() {
      from = epochs.values().stream().mapToLong(each -> each.from).min().orElse(Epochs.FOREVER);
      areProbesStale = true;
      return epochs.isEmpty();
    }
  }
}
