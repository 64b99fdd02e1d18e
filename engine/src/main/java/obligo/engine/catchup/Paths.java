package obligo.engine.catchup;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.engine.gate.Overflow;
import obligo.engine.live.CatchUp;
import obligo.engine.live.Chosen;
import obligo.engine.live.LiveContext;
import obligo.engine.live.LivePath;
import obligo.engine.owner.AskedBatch;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.Census;
import obligo.engine.owner.Handover;
import obligo.engine.owner.InstanceHolder;
import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.OpenInstance;
import obligo.engine.owner.SlowLanes;
import obligo.engine.owner.Waits;
import obligo.engine.rules.Plans;
import obligo.logic.Facts;
import obligo.model.Epochs;
import obligo.planner.RulePlan;
import obligo.protocol.InstanceId;
import obligo.verdicts.pending.PendingInstances;

/**
 * Everywhere that a node's open instances are held in the heap: live, in jobs, parked, or held back
 * for their rule's sake. It moves them from one to another, and on to the durable path.
 */
final class Paths {
  /** The wait for a swap grows to so many times its first length, since answers may take longer. */
  private static final int LONGEST_SWAP = 16;

  /** A backlog drains if one part in so many of the instances in the heap is decided meanwhile. */
  private static final int DRAINED_PART = 64;

  /** The part of the room for open instances that parked ones may take besides. */
  private static final double MOST_PARKED = 0.125;

  private static final int PARKED_FOR_A_LASTING_ONE = 4;

  /** In a backlog, the store makes room only if one instance in so many is of a lasting rule. */
  private static final int LASTING_PART = 16;

  final Jobs jobs;
  final ParkedInstances parked;
  final HeldRules held;
  final SlowLanes lanes;
  private final OwnerContext owner;
  private final LivePath live;
  private final Overflows overflows;

  /** What is chosen for the next slab, and for those before it, which wait for the workers. */
  private List<Chosen> chosen = new ArrayList<>();

  private final List<List<Chosen>> fullSlabs = new ArrayList<>();
  private final SlowPeers slowPeers;
  private final SendWindow window;
  private final WaitingSearches searches;
  private final InstanceRoom room;
  private final Handover durable;
  private final Plans plans;
  private final Facts facts;
  private final PendingInstances pending;
  private final CatchUpLimits limits;
  private int versionSeen;
  private long reviewAtMs = Long.MIN_VALUE;
  private long parkedAtMs = Long.MIN_VALUE;
  private long unreadAtMs = Long.MIN_VALUE;
  private long turn;
  private InstanceId handedOverBefore = InstanceId.firstOf(0);
  private long declaredBefore;
  private long openAtLastMove;
  private long movedAtMs;
  private long nowMs;
  private boolean isUnhurried;
  private boolean isShort;
  private boolean keepsParked;
  private double parkedPart;
  private Overflow overflow = Overflow.NONE;
  private long endlessCountedMs = Long.MIN_VALUE;
  private long endless;
  private long recountAtMs = Long.MIN_VALUE;

  /** As of the last count, the instances of lasting rules, and the others that are not young. */
  private long lasting;

  private long oldAndBrief;

  /** How often it has swapped since nothing was held. */
  private int swaps;

  Paths(
      OwnerContext owner,
      Handover durable,
      SlowPeers slowPeers,
      SendWindow window,
      WaitingSearches searches) {
    this.owner = owner;
    this.window = window;
    this.searches = searches;
    this.durable = durable;
    this.slowPeers = slowPeers;
    plans = owner.plans();
    facts = owner.facts();
    pending = owner.pending();
    limits = owner.limits();
    lanes = owner.lanes();
    jobs = new Jobs(owner);
    parked =
        new ParkedInstances(owner.peers(), window::isWithASlowRouter, slowPeers::includesAnyOf);
    room = owner.room();
    held = new HeldRules(lanes, room, owner::typeOf);
    var shared =
        new LiveContext(
            owner.layout(),
            owner.node(),
            owner.peers(),
            plans,
            owner.pending(),
            lanes,
            room,
            owner.facts(),
            owner.evaluator(),
            owner.parallelism(),
            owner.paths());
    live = new LivePath(shared, new FromLive(), limits.foldEvery(), limits.fewFacts());
    overflows = new Overflows(owner, this::holders, slowPeers, searches);
    versionSeen = plans.rulebook().version();
  }

  /**
   * Makes the moves that are due. A move asks again, and drops the answer that is on its way. So it
   * waits for the node's next turn with the hubs, when none is.
   *
   * @param overdueBefore a window that ended before this epoch is overdue
   * @param nextEpoch the first that the journal lacks
   */
  void beginStep(long overdueBefore, long nextEpoch, long timeMs) {
    nowMs = timeMs;
    jobs.tick(nowMs);
    lanes.beginStep();
    durable.noteBacklog(searches.nextEpoch());
    // This comes first, so that nothing is parked which the durable path has.
    if (handedOverBefore.isBefore(durable.before())) {
      jobs.handOver(durable);
      live.handOver(durable);
      held.handOver(durable);
      parked.handOver(handedOverBefore.epoch(), durable);
      handedOverBefore = durable.before();
    }
    reviewTheRoom();
    held.review(nowMs);
    boolean beginsATurn = nextEpoch / 2 > turn;
    turn = nextEpoch / 2;
    if (nowMs >= reviewAtMs + (beginsATurn ? 0 : limits.reviewEveryMs())) {
      reviewAtMs = nowMs + limits.reviewEveryMs();
      // To ask again costs more than to go on waiting. So while there is room, a mere pause parks
      // nothing.
      long absentBefore = overdueBefore - (room.needsReview() ? 0 : limits.absentEpochs());
      // Silence says nothing of a peer while its answers may be waiting here, unread.
      absentBefore = unreadAtMs > nowMs - limits.graceMs() ? -1 : absentBefore;
      // A straggler that asks again has its whole group search the past once more.
      Predicate<InstanceHolder> mayStay =
          holder -> !room.isHalfFull() && (!searches.isEmpty() || awaitsASlowPeer(holder));
      live.park(nowMs - jobs.patienceMs(), absentBefore, this::awaitsASlowPeer, nowMs);
      live.handOnStragglers(nowMs - limits.handBackAfterMs(), limits.handBackBelow(), mayStay);
      jobs.review(absentBefore, parked, mayStay);
      parkedAtMs = parked.firstEpoch() < Epochs.FOREVER ? nowMs : parkedAtMs;
      parkedPart = room.partTakenBy(parked.bytes());
      keepsParked = shouldKeepParked(nextEpoch);
      durable.noteLag(slowPeers.lagEpochs());
      durable.noteParked(parked.firstEpoch(), keepsParked);
      swapIfStandingStill();
      overflow = overflows.review(held.withoutRoom(), awaitsAnAbsentNode(), nextEpoch);
    }
    if (versionSeen < plans.rulebook().version()) {
      versionSeen = plans.rulebook().version();
      jobs.followVersions();
      live.followVersions();
      parked.resumeAll();
    }
  }

  /** By a sample of one of its instances. */
  private boolean awaitsASlowPeer(InstanceHolder holder) {
    return slowPeers.areAwaitedBy(holder)
        || holder.awaitedByOne().stream().anyMatch(window::isWithASlowRouter);
  }

  /** Whether instances are open because some peer is behind, and that peer is getting on. */
  private boolean isBacklogMoving() {
    return !slowPeers.isEmpty() || !searches.isEmpty() || jobs.hasSeenAReturn();
  }

  private Object2LongMap<SlowLanes.Rule> openByRule(long startedByMs) {
    var counts = new Object2LongOpenHashMap<SlowLanes.Rule>();
    Census.take(
        holders().stream().filter(each -> each.startedMs() <= startedByMs).toList(),
        _ -> 0,
        (holder, rule, open, _) -> counts.addTo(new SlowLanes.Rule(holder.version(), rule), open));
    held.forEach(counts::addTo);
    return counts;
  }

  private long countOpen(long startedByMs, Predicate<RulePlan> rules) {
    Object2LongMap<SlowLanes.Rule> counts = openByRule(startedByMs);
    return counts.keySet().stream()
        .filter(rule -> rules.test(owner.planOf(rule)))
        .mapToLong(counts::getLong)
        .sum();
  }

  /**
   * An instance costs far more to store and to bring back than to keep parked, and takes all the
   * open instances of its epoch along. But it holds the journals meanwhile, and the store takes
   * epochs in order. So parked ones go there only if they have waited long or take much heap. While
   * no peer is merely slow, they also go if room is short, or if that is cheap.
   */
  private boolean shouldKeepParked(long nextEpoch) {
    if (parked.firstEpoch() == Epochs.FOREVER
        || parked.firstEpoch() < nextEpoch - limits.longestParkedEpochs()
        || parkedPart > MOST_PARKED) {
      return false;
    } else if (isBacklogMoving()) {
      return true;
    }
    recountIfDue();
    long brief = Math.max(parked.size(), oldAndBrief);
    // To store even one search has all the members of its group feed their keepers.
    boolean areFew = brief <= limits.fewParked() && !parked.hasSearches();
    boolean holdUpLastingOnes =
        brief <= PARKED_FOR_A_LASTING_ONE * lasting
            || (lasting > 0 && (!held.isEmpty() || room.isHalfFull()));
    return !isShort && !areFew && !holdUpLastingOnes;
  }

  private void recountIfDue() {
    if (nowMs >= recountAtMs) {
      recountAtMs = nowMs + limits.graceMs();
      lasting = countOpen(nowMs, durable::takesSoon);
      oldAndBrief = countOpen(nowMs - limits.handBackAfterMs(), rule -> !durable.takesSoon(rule));
    }
  }

  /** The heap that waiting instances take, as a part of the room for open ones. */
  double partThatWaits() {
    return held.partOfTheRoom() + parkedPart + room.partTakenBy(searches.bytes());
  }

  Overflow overflow() {
    return overflow;
  }

  void noteUnread(long timeMs) {
    unreadAtMs = timeMs;
  }

  /** See {@link Handover#noteShortage}. */
  void noteShortage(boolean lacksRoom) {
    isShort = lacksRoom;
    if (isBacklogMoving()) {
      recountIfDue();
    }
    boolean wouldHelp =
        !isBacklogMoving()
            || (!keepsParked && parked.size() > 0)
            || LASTING_PART * lasting >= pending.openInstances();
    durable.noteShortage(lacksRoom && wouldHelp);
  }

  /** Whether instances have lately been parked. The store may have taken them since. */
  boolean awaitsAnAbsentNode() {
    return parkedAtMs > nowMs - limits.handBackAfterMs();
  }

  /** Whether answers have taken so much more heap that the next step should not wait. */
  boolean hasOutgrownItsCount() {
    return mayRunShort() && room.hasGrownMuch();
  }

  /** A count is of no use while no rule is near waiting. */
  private boolean mayRunShort() {
    return room.needsReview() && !(held.isEmpty() && room.hasSlack());
  }

  private void reviewTheRoom() {
    if (hasOutgrownItsCount()) {
      facts.releaseMemory();
    }
    if (mayRunShort()) {
      room.review(this::holders, nowMs, limits.graceMs(), held::has, this::hold, this::breakUp);
    }
  }

  /** Has the instances with many matches read them a few at a time. */
  private void breakUp(InstanceHolder oversized) {
    if (oversized instanceof Job job && job.narrow()) {
      return;
    }
    var dense = new BitSet();
    oversized.forEachOpen((rule, matches) -> dense.set(rule, matches >= AskedBatch.MOST_COUNTED));
    if (!dense.isEmpty()) {
      List<OpenInstance> all = new ArrayList<>();
      oversized.evict(InstanceState.IN_A_JOB, all::add);
      all.stream().filter(each -> dense.get(each.rule())).forEach(jobs::addOversized);
      all.stream().filter(each -> !dense.get(each.rule())).forEach(jobs::add);
    }
  }

  private List<InstanceHolder> holders() {
    return Stream.<InstanceHolder>concat(live.holders().stream(), jobs.all().stream())
        .filter(holder -> holder.open() > 0)
        .toList();
  }

  private void hold(OpenInstance instance) {
    int version = plans.rulebook().inForceAt(instance.epoch()).number();
    held.hold(new SlowLanes.Rule(version, instance.rule()), instance.epoch(), instance.entry());
  }

  /**
   * While epochs are declared, windows end and the store takes the others, so held instances just
   * wait for room. Without new epochs no room need ever come, though the saved events may decide
   * them. They then change places with the open instances of their rules. That asks everything
   * again, so it is never done while a backlog drains.
   */
  private void swapIfStandingStill() {
    long open = holders().stream().mapToLong(InstanceHolder::open).sum();
    boolean isDraining = openAtLastMove - pending.openInstances() > open / DRAINED_PART;
    if (declaredBefore < pending.firstUndeclared() || isDraining) {
      declaredBefore = pending.firstUndeclared();
      openAtLastMove = pending.openInstances();
      movedAtMs = nowMs;
    }
    swaps = held.isEmpty() ? 0 : swaps;
    long sinceMs = nowMs - (long) limits.handBackAfterMs() * Math.min(1 + swaps, LONGEST_SWAP);
    if (held.isEmpty() || movedAtMs > sinceMs) {
      return;
    }
    List<InstanceHolder> inTheWay =
        holders().stream()
            .filter(each -> each.startedMs() <= sinceMs && !awaitsASlowPeer(each))
            .filter(each -> hasARuleThatIsStuck(each, sinceMs))
            .toList();
    inTheWay.forEach(each -> each.evict(InstanceState.HELD, this::hold));
    swaps += inTheWay.isEmpty() ? 0 : 1;
  }

  private boolean hasARuleThatIsStuck(InstanceHolder holder, long sinceMs) {
    var rules = new BitSet();
    holder.forEachOpen((rule, _) -> rules.set(rule));
    return rules.stream()
        .anyMatch(rule -> held.isStuckSince(new SlowLanes.Rule(holder.version(), rule), sinceMs));
  }

  /** Notes instances for the live path. Those of two consecutive epochs share their batches. */
  void choose(Chosen more) {
    long epoch = more.declared.epoch();
    if (chosen.size() != 1
        || chosen.getFirst().declared.epoch() != epoch - 1
        || plans.rulebook().inForceAt(epoch).start() == epoch) {
      endSlab();
    }
    if (fullSlabs.size() >= slabsAtOnce()) {
      openFullSlabs();
    }
    if (more.size() > 0) {
      chosen.add(more);
    }
  }

  /** It is an error to judge anything while instances are chosen and not opened. */
  void openChosen() {
    endSlab();
    openFullSlabs();
  }

  private void endSlab() {
    if (!chosen.isEmpty()) {
      fullSlabs.add(chosen);
      chosen = new ArrayList<>();
    }
  }

  /** Opens all that is chosen but the last slab, which the next epoch may yet share. */
  void openFullSlabs() {
    if (!fullSlabs.isEmpty()) {
      live.open(fullSlabs, nowMs);
      fullSlabs.clear();
    }
  }

  int slabsAtOnce() {
    return live.slabsAtOnce();
  }

  /** Gives the live path and the jobs up to about so much work each, and returns the work done. */
  long judgeSome(int budget) {
    return (letsNewsGather() ? 0L : live.judgeSome(budget)) + jobs.judgeSome(budget);
  }

  /** The same for the rules that have too much work. It is an error not to have judged first. */
  long judgeDeferred() {
    return lanes.judgeSome();
  }

  /** Whether an instance has news, other than one that waits in its rule's lane. */
  boolean hasNews() {
    return (live.hasNews() && !letsNewsGather()) || jobs.hasNews();
  }

  boolean hasAnyNews() {
    return live.hasNews() || jobs.hasNews();
  }

  void setUnhurried(boolean unhurried) {
    isUnhurried = unhurried;
  }

  private boolean letsNewsGather() {
    return isUnhurried
        && lanes.isEmpty()
        && held.isEmpty()
        && live.hasLittleNews(Math.min(limits.workAStep() / 2, room.capacity()));
  }

  int instancesASlice() {
    return (int) Math.min(limits.instancesASlice(), 2 * room.capacity());
  }

  boolean hasDeferred() {
    return lanes.hasWork();
  }

  /** How many instances have lately asked about epochs before this one, and have no verdict yet. */
  long backlog(long epoch) {
    return jobs.backlog(epoch) + live.backlog(epoch, nowMs - limits.graceMs());
  }

  /** Whether most open instances had no deadline, when they were lately counted. */
  boolean areMostlyEndless() {
    if (nowMs >= endlessCountedMs + limits.graceMs()) {
      endlessCountedMs = nowMs;
      endless =
          countOpen(
              nowMs,
              rule -> Plans.allLookups(rule).anyMatch(lookup -> lookup.last() >= Epochs.FOREVER));
    }
    return 2 * endless > pending.openInstances();
  }

  void outdateTheCountOfEndless() {
    endlessCountedMs = nowMs - limits.graceMs();
  }

  long firstOpenEpoch() {
    return LongStream.of(
            live.firstOpenEpoch(),
            jobs.firstOpenEpoch(),
            parked.firstEpoch(),
            held.firstEpoch(),
            searches.firstEpoch())
        .min()
        .orElseThrow();
  }

  /** Counts what waits for a node to answer through this epoch, or for its rule's turn. */
  void countWaits(long epoch, Waits waits) {
    live.countWaits(epoch, waits);
    jobs.countWaits(epoch, waits);
    durable.countWaits(epoch, waits);
    parked.countWaits(plans, waits);
    if (searches.hasMovedSince(nowMs - limits.handBackAfterMs())) {
      searches.countWaits(pending, waits); // No rule is to blame for a hub that is away.
    }
    lanes.forEachOverdue((rule, count) -> waits.addCostly(nameOf(rule), count));
    jobs.lateAtSettlers(epoch).forEach((rule, count) -> waits.addCostly(nameOf(rule), count));
    held.forEach(
        (rule, count) -> {
          // A rule whose room is taken by what waits for a late node is not to blame.
          if (lanes.isWaiting(rule) || !overflow.types().isEmpty() || !waits.has(nameOf(rule))) {
            waits.addCostly(nameOf(rule), count);
          }
        });
  }

  private String nameOf(SlowLanes.Rule rule) {
    return owner.planOf(rule).source().name();
  }

  /** Has taken all the instances that are here. */
  StateAudit beginAudit() {
    var audit = new StateAudit();
    live.holders().forEach(slab -> slab.visit(audit.takerOf(InstanceState.LIVE)));
    jobs.all().forEach(job -> job.visit(audit.takerOf(InstanceState.IN_A_JOB)));
    parked.visit(audit.takerOf(InstanceState.PARKED));
    held.visit(audit.takerOf(InstanceState.HELD));
    return audit;
  }

  List<String> auditSleepers() {
    return Stream.concat(live.auditSleepers().stream(), jobs.auditSleepers().stream()).toList();
  }

  /** Where the live path reaches catch-up. */
  private final class FromLive implements CatchUp {
    @Override
    public void take(OpenInstance instance) {
      jobs.add(instance);
    }

    @Override
    public void takeDeclined(OpenInstance instance) {
      jobs.addDeclined(instance);
    }

    @Override
    public boolean park(OpenInstance instance, List<Awaited> awaited) {
      return parked.offer(instance, awaited);
    }
  }
}
