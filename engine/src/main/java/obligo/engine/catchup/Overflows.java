package obligo.engine.catchup;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.engine.gate.IngestGate.Shortage;
import obligo.engine.gate.Overflow;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.InstanceHolder;
import obligo.engine.owner.SlowLanes.Rule;
import obligo.engine.owner.Waits;
import obligo.engine.rules.Plans;
import obligo.engine.rules.RecentPast;
import obligo.model.Epochs;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Peers;

/**
 * Finds out whether a pause of the ledger would help instances that wait for room, or for a peer
 * that is short of time. That is so only while the nodes that open ones await go on. Those say
 * nothing until a window ends, so they are probed.
 */
final class Overflows {
  /** A ledger is never paused for longer windows than this. The store takes their instances. */
  private static final int LONGEST_NEAR_WINDOW = 2 * RecentPast.STORED_AGE_EPOCHS - 1;

  /** A node that has got no further for so long has stopped, and is not just being refused too. */
  private static final int STOPPED_MS = 3_000;

  /** A peer that works off another's absence answers sooner than this. */
  private static final int SLOW_ANSWER_MS = 30_000;

  /** So many of the slabs and jobs that await slow peers stand for them all. */
  private static final int SAMPLED_HOLDERS = 8;

  /** All owners probe at once, so to probe every member would cost the nodes squared. */
  private static final int MOST_PROBES = 16;

  private static final int PROBES_OF_A_GROUP = 3;

  private final OwnerContext owner;
  private final Supplier<List<InstanceHolder>> holders;
  private final SlowPeers slowPeers;
  private final WaitingSearches searches;
  private final Map<Absence.Source, Progress> probed = new HashMap<>();

  Overflows(
      OwnerContext owner,
      Supplier<List<InstanceHolder>> holders,
      SlowPeers slowPeers,
      WaitingSearches searches) {
    this.searches = searches;
    this.owner = owner;
    this.holders = holders;
    this.slowPeers = slowPeers;
  }

  /**
   * Call this about twice a second.
   *
   * @param withoutRoom the first held epoch of each rule that waits for room
   * @param nextEpoch the first that the journal lacks
   */
  Overflow review(Map<Rule, Long> withoutRoom, boolean awaitsAnAbsentNode, long nextEpoch) {
    // Nodes that are paused for this keep enough epochs in hand for the one that is furthest
    // behind.
    long longBefore = nextEpoch - 2 * LONGEST_NEAR_WINDOW;
    if (searches.nextEpoch() < longBefore
        && searches.hasMovedSince(owner.clock().getAsLong() - SLOW_ANSWER_MS)) {
      // The window moves without any ledger, so a pause helps whoever else has stopped.
      return new Overflow(searches.typesAt(owner.pending().next()), true, Shortage.PEERS_TIME);
    } else if (awaitsAnAbsentNode) {
      return rest();
    }
    Map<Rule, Long> late = atSlowPeers();
    Map<Rule, Long> waiting = new HashMap<>(withoutRoom);
    late.keySet().removeIf(rule -> !isNear(rule));
    waiting.keySet().removeIf(rule -> !isNear(rule));
    if (waiting.isEmpty() && late.isEmpty()) {
      return rest();
    }
    // A probe queues at a slow peer too, so it must leave long before it is needed.
    late.values().removeIf(epoch -> epoch >= longBefore);
    late.forEach((rule, epoch) -> waiting.merge(rule, epoch, Math::min));
    long first = waiting.values().stream().reduce(Epochs.FOREVER, Math::min);
    boolean isLong = first < longBefore;
    long needed = isLong ? first + LONGEST_NEAR_WINDOW : nextEpoch - 1 - Waits.OVERDUE_EPOCHS;
    boolean wouldHelp = goOn(needed, isLong);
    Set<Integer> types = waiting.keySet().stream().map(owner::typeOf).collect(toUnmodifiableSet());
    Shortage shortage = late.isEmpty() ? Shortage.INSTANCES : Shortage.PEERS_TIME;
    return wouldHelp ? new Overflow(types, isLong, shortage) : Overflow.NONE;
  }

  /** Whether a sample of the awaited nodes has reached an epoch, and if need be still moves. */
  private boolean goOn(long needed, boolean mayStand) {
    Map<Absence.Source, Awaited> sample = new LinkedHashMap<>();
    holders.get().stream()
        .takeWhile(_ -> sample.size() < MOST_PROBES)
        .forEach(holder -> holder.awaitedByOne().forEach(each -> addFewOf(each, sample)));
    boolean doAll = !sample.isEmpty();
    sample.keySet().removeIf(source -> source.node() == owner.node());
    if (probed.size() > MOST_PROBES) {
      probed.forEach(
          (source, progress) -> {
            if (!sample.containsKey(source)) {
              progress.inquiry.cancel();
            }
          });
      probed.keySet().retainAll(sample.keySet());
    }
    for (var each : sample.entrySet()) {
      Progress progress =
          probed.computeIfAbsent(
              each.getKey(), source -> new Progress(source, each.getValue(), needed));
      doAll &= progress.through >= needed && (mayStand || progress.goesOn());
    }
    return doAll;
  }

  /** Those that are known to be late come first. */
  private static void addFewOf(Awaited awaited, Map<Absence.Source, Awaited> sample) {
    IntStream late =
        Stream.of(awaited.batch().lateAt(awaited.row()))
            .filter(each -> each.through() < awaited.to())
            .mapToInt(Coverage.Late::node);
    IntStream.concat(late, awaited.nodes().stream())
        .limit(PROBES_OF_A_GROUP)
        .forEach(
            node -> sample.putIfAbsent(new Absence.Source(awaited.participant(), node), awaited));
  }

  /** For when no pause of the ledger is called for. */
  private Overflow rest() {
    probed.values().forEach(each -> each.inquiry.cancel());
    probed.clear();
    return Overflow.NONE;
  }

  /** The first epoch of each rule that has long been waiting for the answer of a slow peer. */
  private Map<Rule, Long> atSlowPeers() {
    Map<Rule, Long> firstEpochs = new HashMap<>();
    long askedByMs = owner.clock().getAsLong() - SLOW_ANSWER_MS;
    if (!slowPeers.isEmpty()) {
      holders.get().stream()
          .filter(holder -> holder.startedMs() <= askedByMs && slowPeers.areAwaitedBy(holder))
          .limit(SAMPLED_HOLDERS)
          .forEach(
              holder ->
                  holder.visit(
                      (epoch, _, rule) ->
                          firstEpochs.merge(new Rule(holder.version(), rule), epoch, Math::min)));
    }
    return firstEpochs;
  }

  private boolean isNear(Rule rule) {
    return Plans.allLookups(owner.planOf(rule))
        .allMatch(each -> each.last() <= LONGEST_NEAR_WINDOW);
  }

  /** How far one node is known to be. */
  private final class Progress implements Peers.Listener {
    private final long from;
    private final Peers.Inquiry inquiry;
    private long through = -1;
    private long advancedAtMs = Long.MIN_VALUE;

    /** It learns nothing of a node that has yet to reach this epoch. */
    Progress(Absence.Source source, Awaited awaited, long epoch) {
      var probe = Absence.Probe.of(awaited.batch().obligations(), awaited.row());
      from = Math.max(0, epoch);
      inquiry = owner.peers().ask(source.participant(), probe.onFrom(source.node(), from), this);
    }

    boolean goesOn() {
      return advancedAtMs > owner.clock().getAsLong() - STOPPED_MS;
    }

    /** The first answers say where the node is, and only later ones that it goes on. */
    @Override
    public void answered(Answers answers) {
      long reached = answers.coverage().least();
      if (reached >= from && reached > through) {
        advancedAtMs = through < 0 ? advancedAtMs : owner.clock().getAsLong();
        through = reached;
      }
    }

    @Override
    public void voided() {}
  }
}
