package obligo.engine.durable.owner;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.engine.durable.rows.AskedRows;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.GroupFrontier;
import obligo.engine.durable.rows.Source;
import obligo.engine.owner.AskedBatch;
import obligo.logic.Facts;
import obligo.logic.LateNodes;
import obligo.logic.NodeGaps;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.InstanceId;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/** Gathers the facts of one stored instance at a time, from its rows and the cursors. */
final class StoredFacts {
  /** A source that owes a row more, through an epoch. */
  record Awaited(StoredInstance row, Lookup lookup, AskedSource source, long to) {
    /** Whether it would set the same deadlines. */
    boolean isLike(@Nullable Awaited other) {
      return other != null
          && source.equals(other.source)
          && lookup.waitsForAllNodesAlike() == other.lookup.waitsForAllNodesAlike();
    }
  }

  /** A step, and the slot of the facts that it answers. */
  record Answering(StoredInstance row, int slot) {}

  private static final int MOST_KEPT = 256;

  final Facts facts;
  List<Awaited> awaited = new ArrayList<>();
  List<Answering> steps = new ArrayList<>();

  /** How many matches it has read. */
  int matches;

  /** How many members and gaps. */
  int membersAndGaps;

  /** Whether some step has yet to be included by a cursor, so that the store lacks its facts. */
  boolean hasNewSteps;

  /** The oldest such step whose matches could call for further steps. */
  private @Nullable InstanceId firstMissingCause;

  /** Whether a source will never answer for one of its rows. */
  boolean isNeverAsked;

  private final LargeReports reports;
  private final AskedSources sources;
  private final Forerunners forerunners;

  /** By slot and node, the last value of its states, which are off at first. */
  private final Long2IntMap states = new Long2IntOpenHashMap(2);

  /** For each slot that keepers answer, how far the first and the second have. */
  private final Int2ObjectMap<KeepersFrontiers.Told> ofKeepers = new Int2ObjectOpenHashMap<>(2);

  private long lastChance;

  StoredFacts(
      DurableContext context, LargeReports reports, AskedSources sources, Forerunners forerunners) {
    facts = new Facts(context.plans().cache().pastEpochs());
    this.reports = reports;
    this.sources = sources;
    this.forerunners = forerunners;
  }

  /** Forgets the last instance, and takes the facts in this one's own row, through an epoch. */
  void begin(StoredInstance instance, int owner, long lastEpoch) {
    lastChance = lastEpoch;
    instance.rule.begin(facts, instance.trigger(), owner, instance.anchor(), instance.index);
    awaited.clear();
    steps.clear();
    states.clear();
    ofKeepers.clear();
    matches = 0;
    membersAndGaps = 0;
    hasNewSteps = false;
    firstMissingCause = null;
    isNeverAsked = false;
    instance.lookups().forEach(lookup -> addCursors(instance, lookup, lookup.slot(), null));
    // A row asks about its whole window, even if it was folded before it was stored.
    long[] keepFrom =
        instance.residual == null || instance.rule.steps().isEmpty()
            ? null
            : instance.residual.keepFrom(facts);
    for (int at = 0; at < instance.matches.size(); at++) {
      int slot = instance.matches.obligation(at);
      if (keepFrom == null
          || instance.matches.epoch(at) >= keepFrom[slot]
          || instance.lookupOfMatch(at).need() != Need.EVENTS) {
        addMatch(instance, at, slot);
      }
    }
  }

  /** Spoils the facts if they are large, so that their heap is free for writing the rows. */
  void releaseFacts() {
    if (matches + steps.size() > MOST_KEPT) {
      facts.releaseMemory();
    }
  }

  /** Forgets the last instance if it was large, and frees the heap that it has taken. */
  void releaseMemory() {
    releaseFacts();
    if (matches + steps.size() > MOST_KEPT) {
      awaited = new ArrayList<>();
      steps = new ArrayList<>();
    }
  }

  void addStep(StoredInstance row, int slot) {
    steps.add(new Answering(row, slot));
    Lookup lookup = row.lookups().getFirst();
    List<AskedSource> place = sources.of(row, lookup);
    long including =
        place.stream().filter(source -> row.id.isBefore(source.heard().firstUnanswered())).count();
    // One member's cursor may bring the only match that is needed before the forerunner does.
    if (including == place.size()
        || (including > 0 && place.getFirst().nodes().length > 1)
        || row.isSatisfied(lookup, lastChance)) {
      forerunners.remove(row.id);
    } else {
      hasNewSteps = true;
      if (lookup.need() == Need.EVENTS && !mayLackCauseOf(row)) {
        firstMissingCause = row.id;
      }
    }
    AskedRows.Row early = forerunners.of(row.id);
    addCursors(row, lookup, slot, early);
    long first = Math.max(0, row.anchor() + lookup.first());
    if (first < row.from(lookup)) {
      facts.unasked(slot, first, row.from(lookup) - 1);
    }
    for (int at = 0; early == null && at < row.matches.size(); at++) {
      addMatch(row, at, slot);
    }
    for (int at = 0; early != null && at < early.matches().size(); at++) {
      Matches found = early.matches();
      if (found.epoch(at) <= early.through().at(found.node(at))) {
        addMatch(lookup.query(), found, at, found.report(at), slot);
      }
    }
  }

  /** Whether anything that could bear on the instance in hand will never be known. */
  boolean readsAGap(StoredInstance instance) {
    return hasAGap(instance) || steps.stream().map(Answering::row).anyMatch(this::hasAGap);
  }

  /** A close is a gap that has begun by the last epoch, even for a window that lies after it. */
  private boolean hasAGap(StoredInstance row) {
    AskedRows.Row early = forerunners.of(row.id);
    for (Lookup lookup : row.lookups()) {
      long to = Math.min(row.to(lookup), lastChance);
      long from = Math.min(row.from(lookup), to);
      if (sources.of(row, lookup).stream()
          .flatMap(it -> it.heard().gaps().sharedBy(row.id).stream())
          .anyMatch(gaps -> gaps.hasAnyIn(from, to))) {
        return true;
      }
    }
    return hasAnUnknownState(row, row.matches)
        || (early != null && (!early.gaps().isEmpty() || hasAnUnknownState(row, early.matches())));
  }

  private boolean hasAnUnknownState(StoredInstance row, Matches all) {
    return IntStream.range(0, all.size())
        .anyMatch(
            at ->
                row.lookupOf(all, at).query() instanceof Query.States
                    && all.value(at) == Matches.UNKNOWN
                    && all.epoch(at) <= lastChance);
  }

  /** Whether a match that the store lacks for now may have called for this step. */
  boolean mayLackCauseOf(StoredInstance step) {
    return firstMissingCause != null && firstMissingCause.isBefore(step.id);
  }

  /** Two keepers tell of each match of such a slot, and one may be far behind the other. */
  boolean isToldTwice(int slot) {
    return ofKeepers.containsKey(slot);
  }

  /** A forerunner's answers, if there are any, stand in for the cursors. */
  private void addCursors(
      StoredInstance row, Lookup lookup, int slot, AskedRows.@Nullable Row early) {
    List<AskedSource> place = sources.of(row, lookup);
    long last = Math.min(row.to(lookup), lastChance);
    long to = Math.min(last, sources.waiting().horizonOf(row, lookup));
    if (to < last) {
      place.forEach(source -> awaited.add(new Awaited(row, lookup, source, last)));
    }
    GroupFrontier group;
    if (early != null) {
      group = early.frontier();
    } else if (!place.isEmpty() && place.getFirst().nodes().length > 1) {
      KeepersFrontiers.Told told = place.getFirst().toldWith(place.getLast(), row.id);
      group = told.ofBoth();
      if (lookup.need() != Need.ANY) {
        ofKeepers.put(slot, told);
      }
    } else {
      addCursorsOfNodes(row, lookup, slot, place, to);
      return;
    }
    group.copyEpochsTo(facts, slot, to);
    if (lookup.query() instanceof Query.Events) {
      group.copyGapsTo(facts, slot, row.from(lookup), to);
    }
    membersAndGaps += group.takeWork() + facts.size(slot);
    place.forEach(source -> await(new Awaited(row, lookup, source, to), group.through().least()));
  }

  /** For a place of a few nodes, each of which answers for itself. */
  private void addCursorsOfNodes(
      StoredInstance row, Lookup lookup, int slot, List<AskedSource> place, long to) {
    List<LateNodes.Late> all = new ArrayList<>(place.size());
    long furthest = place.isEmpty() ? Epochs.FOREVER : -1;
    for (AskedSource source : place) {
      long through = Math.min(to, source.heard().through(row.id).least());
      all.add(new LateNodes.Late(source.nodes()[0], through));
      furthest = Math.max(furthest, through);
      if (lookup.query() instanceof Query.Events) {
        for (NodeGaps gaps : source.heard().gaps().sharedBy(row.id)) {
          facts.gaps(slot, gaps, row.from(lookup), through);
        }
      }
      await(new Awaited(row, lookup, source, to), through);
    }
    facts.heard(slot, furthest, all.size() > 1 ? LateNodes.of(all.stream()) : LateNodes.NONE);
    membersAndGaps += all.size() + facts.size(slot);
  }

  private void await(Awaited rest, long through) {
    if (through < rest.to() && !rest.row().isSatisfied(rest.lookup(), lastChance)) {
      awaited.add(rest);
      isNeverAsked |= rest.source().heard().isNeverAsked(rest.row().id);
    }
  }

  /**
   * Both keepers tell of the same matches. Of each node, those count of the one that is further.
   */
  private boolean counts(int slot, int node, boolean isOfTheSecond) {
    KeepersFrontiers.Told keepers = ofKeepers.get(slot);
    return keepers == null
        || isOfTheSecond == (keepers.ofTheSecond().at(node) > keepers.ofTheFirst().at(node));
  }

  private void addMatch(StoredInstance row, int at, int slot) {
    Query query = row.lookupOfMatch(at).query();
    addMatch(
        query,
        row.matches,
        at,
        query instanceof Query.Events events ? reports.reportOf(row, at, events) : Values.NONE,
        slot);
  }

  private void addMatch(Query query, Matches matches, int at, Values report, int slot) {
    this.matches++;
    int node = matches.node(at) % Source.FIRST_SHARE;
    long epoch = matches.epoch(at);
    if (epoch > lastChance || !counts(slot, node, node != matches.node(at))) {
      return;
    }
    if (!(query instanceof Query.Events events)) {
      int value = (int) matches.value(at);
      int was = states.put((long) slot << Integer.SIZE | node, value);
      AskedBatch.copyChange(facts, slot, node, epoch, was, value);
    } else if (events.reportsEvents()) {
      facts.event(slot, node, epoch, (int) matches.value(at), events.eventOf(report));
    } else {
      facts.match(slot, node, epoch, matches.value(at));
    }
  }
}
