package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import obligo.engine.Tuning;
import obligo.engine.heap.HeapShare;
import obligo.model.Prefetch;
import obligo.monitor.Budget;
import obligo.monitor.metrics.TrafficListener;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Subformula;
import obligo.monitor.plan.Template;
import obligo.monitor.plan.TemplateCache;
import obligo.monitor.time.FlushPolicy;

/**
 * Keeps the groups of instances that are open, and gives each a turn whenever an answer or an
 * awaited watermark comes. In between, a group is not touched. The {@link Requester} asks for what
 * a group reads, and {@link GroupProgression} judges it.
 */
public final class InstanceEvaluator {
  /** What a failure costs on its way to the log, in the units of progression's work. */
  static final int WORK_OF_A_FAILURE = 500;

  /** An instance that must read more matches than this is costly, whatever its rule has cost. */
  private static final int COSTLY_MATCHES = 400;

  /** A costly instance that has waited this long makes its rule count as late. */
  private static final int LATE_EPOCHS = 3;

  private static final int REVIEW_EVERY_EPOCHS = 4;
  private static final int REVIEW_EVERY_GROUPS = 20_000;

  /** A hub that takes over while all ledgers are idle must find the lagging nodes too. */
  private static final int REVIEW_EVERY_MS = 2_000;

  /** With its obligation, their places in the tables, and the watch of this node's own settler. */
  private static final int BYTES_A_DEPENDENCY = 300;

  /** So many of progression's units of work make one of a monitor's. */
  private static final int FINE_WORK_A_UNIT = 128;

  private final Plans plans;
  private final FlushPolicy policy;
  private final Routes routes;
  private final WokenGroups woken;
  private final SentSubformulas sent;
  private final Obligations obligations;
  private final LaggingNodes laggingNodes;
  private final SpillStore spillStore;
  private final Requester requester;
  private final Supplier<GroupProgression> progressions;
  private final GroupProgression progression;
  private final CostlyInstances costly;
  private final Scouts scouts;

  /** The groups that have had an obligation replaced, since it was too large. */
  private final Set<InstanceGroup> askedByAtom = new LinkedHashSet<>();

  /** Those that read in slices, but for a hub's own. */
  private final Set<InstanceGroup> sliced = new LinkedHashSet<>();

  /** A hub's groups that read epochs which are gone. They are closed, and get no verdicts. */
  private final Set<InstanceGroup> withoutThePast = new LinkedHashSet<>();

  private long bytesLentToSubformulas;
  private boolean sendsSubformulas = true;
  private int abandoningSeen;
  private long now = -1;
  private long reviewedAt = -1;
  private long reviewAtMs = Long.MIN_VALUE;
  private long openedSinceReview;
  private long groupBytes;
  private long groupBytesForOthers;
  private long work;

  public InstanceEvaluator(
      int nodes,
      Plans plans,
      Tuning tuning,
      Budget budget,
      FlushPolicy policy,
      Routes routes,
      GapTable gaps,
      TrafficListener traffic) {
    var templates = new TemplateCache();
    var subformulas = new SubformulaPolicy(tuning.subformulas());
    this.plans = plans;
    this.policy = policy;
    this.routes = routes;
    woken = new WokenGroups(policy);
    sent = new SentSubformulas(plans, budget);
    laggingNodes = new LaggingNodes(routes, policy, tuning.lagEpochs());
    obligations =
        new Obligations(
            routes,
            laggingNodes,
            gaps,
            plans.digests(),
            templates,
            subformulas,
            policy,
            traffic,
            sent,
            () -> budget.bytesFor(HeapShare.INSTANCES),
            woken::add);
    spillStore = new SpillStore(laggingNodes, policy);
    requester =
        new Requester(
            plans,
            plans.singletons(nodes),
            routes,
            templates,
            subformulas,
            obligations,
            laggingNodes,
            spillStore);
    progressions = () -> new GroupProgression(nodes, plans, obligations, gaps, tuning.lagEpochs());
    progression = progressions.get();
    costly = new CostlyInstances(budget.workAStep() / 4, policy.epochMs(), budget.stopwatchNanos());
    scouts = new Scouts(laggingNodes, policy);
    bytesLentToSubformulas = budget.subformulaBytes();
    gaps.onRestate(obligations::restated);
    if (plans.pastEpochs() > 0) {
      gaps.addPast();
    }
  }

  /** Judges a subformula for another monitor, and answers with its truth. */
  public void admit(IncomingObligation asked) {
    Subformula formula = requireNonNull(asked.template().formula());
    var instance =
        new SubformulaInstance(plans.version(asked.template().version()), formula, asked);
    asked.onEnd(() -> close(instance));
    obligations.advanceTo(asked.anchor());
    open(instance);
  }

  /**
   * Once an operator has abandoned rules, brings back what has left memory, so that it can end, and
   * wakes the subformulas that wait here. The owners wake their own groups.
   */
  public void followVersions() {
    if (abandoningSeen != plans.lastAbandoning()) {
      abandoningSeen = plans.lastAbandoning();
      costly.forgiveDebt();
      spillStore.recallAll();
      obligations.forEachWaiting(each -> wake(each.group));
      for (InstanceGroup group : withoutThePast) {
        group.awaitsAbandoning = !group.isAbandoned(0, plans);
        if (!group.awaitsAbandoning && !group.isLive) {
          open(group);
        }
      }
      withoutThePast.removeIf(group -> !group.awaitsAbandoning);
    }
  }

  /** The names of a hub's rules that have instances which read epochs that are gone. */
  public List<String> rulesWithoutThePast() {
    return withoutThePast.stream()
        .map(group -> group.plan.written(group.ruleNumbers(0).getFirst()).name())
        .distinct()
        .sorted()
        .toList();
  }

  /** Progresses the groups that have news, up to so many. Returns whether any are left. */
  public boolean progress(long mostGroups) {
    long originMs = policy.originMs();
    obligations.wakeReaders(this::replace);
    scouts.review(this);
    woken.drain(mostGroups, this::progressCheap);
    policy.setOrigin(originMs);
    return !woken.isEmpty();
  }

  /**
   * Spends some of progression's work on costly instances.
   *
   * @param workAnEpoch what they may take in an epoch's time
   * @return when to call again if nothing else happens
   */
  public long progressCostly(long workAStep, long workAnEpoch) {
    long againMs = costly.serve(workAStep, workAnEpoch, policy.nowMs(), this::progressCostly);
    policy.setBusy(!costly.isEmpty());
    return againMs;
  }

  /** Whether some group reads its window in slices, and so asks again after each answer. */
  public boolean readsInSlices() {
    return !sliced.isEmpty();
  }

  public boolean hasCostlyWork() {
    return !costly.isEmpty();
  }

  /**
   * Looks after the nodes that are far behind, and resumes what waited for them. Returns its work.
   */
  public long resumeSpilled(long budget, boolean hasRoom) {
    laggingNodes.step(now);
    policy.setUrgent();
    return spillStore.isEmpty() ? 0 : spillStore.resumeSome(this, budget, hasRoom);
  }

  /** See {@link LaggingNodes#awaitsAFirstWatermark}. */
  public boolean awaitsAFirstWatermark() {
    return laggingNodes.awaitsAFirstWatermark();
  }

  /** Asks again some of what its peers have forgotten. Returns its work, or 0. */
  public long askAgain(long budget) {
    policy.setUrgent();
    return obligations.sendSomeLost(budget);
  }

  /** A running count of its work, in the units of {@code Monitor.workDone}. */
  public long work() {
    return work + obligations.work() + progression.work() / FINE_WORK_A_UNIT;
  }

  /** An estimate of the heap that its groups take, less {@link #subformulaBytes}. */
  public long bytes() {
    return groupBytes
        + BYTES_A_DEPENDENCY * obligations.dependencies()
        + matchBytes()
        - subformulaBytes();
  }

  /** The least that {@link #bytes} would be if a group were closed. */
  long bytesWithout(InstanceGroup group) {
    long rest = bytes() - group.bytesCounted - group.matchBytes();
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      rest -= BYTES_A_DEPENDENCY;
    }
    return rest;
  }

  /** What a group takes, with its part of the matches that others read too. */
  long shareOf(InstanceGroup group) {
    long bytes = group.bytesCounted;
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      bytes += BYTES_A_DEPENDENCY + each.obligation.matchBytes() / each.obligation.holders;
    }
    return bytes;
  }

  /** What the matches that their obligations have brought take of the heap. */
  public long matchBytes() {
    return obligations.matchBytes();
  }

  /**
   * What other monitors' subformulas take beyond the part of the instances' share that they may
   * have. That counts towards the room for obligations, so it restrains their owners and not this
   * one.
   */
  public long subformulaBytes() {
    long all =
        groupBytesForOthers
            + BYTES_A_DEPENDENCY * obligations.dependenciesForOthers()
            + obligations.matchBytesForOthers();
    return Math.max(0, all - bytesLentToSubformulas);
  }

  /** Says how much of the instances' share other monitors' subformulas may have now. */
  public void lendToSubformulas(long bytes) {
    bytesLentToSubformulas = bytes;
  }

  /** Says whether its peers have room for more subformulas. Atoms give the same answers. */
  public void allowSubformulas(boolean allowed) {
    sendsSubformulas = allowed;
  }

  /** Whether some group still reads an obligation of this node's own settler. */
  public boolean readsOwnNode() {
    return obligations.readsOwnNode();
  }

  /** Lets go of what it keeps only because later instances might read it. */
  public void makeRoom() {
    obligations.dropUnreadBefore(FOREVER);
  }

  /** How many of its obligations wait for a settler to read its journal. */
  public long deferredObligations() {
    return obligations.deferred();
  }

  /**
   * The rules that are late because of what they cost, each with the instances that are held up.
   */
  public Map<String, Long> costlyRules() {
    Map<String, Long> counts = new TreeMap<>(costly.lateRules(lateBeforeMs()));
    sliced.forEach(group -> group.countWaits(-1, FOREVER, counts));
    for (InstanceGroup group : askedByAtom) {
      for (int slot = 0; slot < group.rules.length; slot++) {
        RulePlan rule = group.rules[slot];
        if (rule != null && group.slices() == null && awaitsTesting(group, rule)) {
          group
              .ruleNumbers(slot)
              .forEach(number -> counts.merge(group.plan.written(number).name(), 1L, Long::sum));
        }
      }
    }
    return counts;
  }

  /** Whether some instance waits for a node that is later than the promise allows. */
  public boolean awaitsALateNode() {
    return !spillStore.isEmpty()
        || obligations.overdue(late()).anyMatch(queue -> queue.isOwedBefore(late()));
  }

  /** Counts the instances whose watermarks are late. On a healthy cluster it visits none. */
  public Waits waits() {
    var waits = new Waits();
    waits.addOverdue(obligations.overdue(late()), late());
    spillStore.countWaits(late(), waits);
    return waits;
  }

  /** See {@link SleepAudit}. It visits every instance that waits. */
  public List<String> auditSleepers() {
    return SleepAudit.of(obligations, progressions.get());
  }

  /** Whether a peer must acknowledge obligations before it is asked more. */
  boolean awaitsCredit() {
    return routes.awaitCredit();
  }

  /** The group itself, or else the {@link Scout} that has read furthest for it. */
  InstanceGroup frontOf(InstanceGroup group) {
    return group.slices() == null ? group : scouts.frontOf(group);
  }

  /** The group, and the scouts that read for it. */
  Stream<InstanceGroup> withItsScouts(InstanceGroup group) {
    return scouts.withItsScouts(group);
  }

  /** Whether a group asks again only because each slice of the present has an end. */
  boolean hasCaughtUpInSlices(InstanceGroup group) {
    return group.slices() != null && group.askedAnchor() + group.askedSpan() >= now;
  }

  long now() {
    return now;
  }

  LaggingNodes laggingNodes() {
    return laggingNodes;
  }

  /** Whether a group has been judged by all that the nodes which do not lag have for it. */
  boolean hasReadAllButLaggingNodes(InstanceGroup group) {
    if (group.isWhollyQueued()) {
      return false;
    }
    return group.slices() == null
        ? laggingNodes.haveTheOthersAnswered(group, now)
        : scouts.haveReadThePastFor(group, this);
  }

  SentSubformulas sentSubformulas() {
    return sent;
  }

  /** Notes the last epoch whose instances its owner has started. */
  void advanceTo(long epoch) {
    now = epoch;
    obligations.advanceTo(epoch);
    if (epoch >= reviewedAt + REVIEW_EVERY_EPOCHS
        || openedSinceReview >= REVIEW_EVERY_GROUPS
        || (!routes.isOfANode() && policy.nowMs() >= reviewAtMs)) {
      reviewedAt = epoch;
      reviewAtMs = policy.nowMs() + REVIEW_EVERY_MS;
      openedSinceReview = 0;
      laggingNodes.review(obligations.overdue(late()), epoch);
    }
  }

  /** Opens a bunch of groups that have no residuals yet, and so may let parts of rules travel. */
  void openNew(List<? extends InstanceGroup> bunch) {
    long read = 0;
    for (InstanceGroup group : bunch) {
      for (RulePlan rule : group.rules) {
        read +=
            rule == null || rule.requests().length == 0 ? 0 : rule.requests()[0].template().due();
      }
    }
    Prefetch.keep(read);
    if (sendsSubformulas) {
      bunch.forEach(requester::chooseSubformulas);
    }
    open(bunch);
  }

  /** Asks for all that a group's open instances read, and progresses it when there is news. */
  void open(InstanceGroup group) {
    open(List.of(group));
  }

  void openScout(Scout scout) {
    if (!scout.isGlobal()) {
      sliced.add(scout);
    }
    policy.setUrgent();
    open(scout);
    wake(scout);
  }

  /** See {@link Requester#unpark}. */
  void unpark(Dependency parked) {
    requester.unpark(parked, now);
    wake(parked.group);
  }

  /** Charges the rule whose instance is being progressed with more work. */
  void charge(long units) {
    progression.countWork(units);
  }

  /** Counts what an owner's table of groups has gained or lost as a part of those groups. */
  void countTable(long bytes) {
    groupBytes += bytes;
  }

  void wake(InstanceGroup group) {
    woken.add(group);
  }

  /** Moves a sleeping group's windows past the epochs that have been answered. That may end it. */
  void moveOn(InstanceGroup group) {
    wake(group);
    var _ = progress(Prefetch.BUNCH);
  }

  private void open(List<? extends InstanceGroup> bunch) {
    openedSinceReview += bunch.size();
    work += bunch.size();
    requester.askFor(bunch);
    for (InstanceGroup group : bunch) {
      group.isLive = true;
      group.weigh();
      count(group, group.bytes);
      if (group.slices() != null) {
        scouts.watch(group);
      }
      if (!progression.awaitFirstAnswers(group)) {
        wake(group);
      }
    }
  }

  /** Takes a group out, whether or not its instances are all decided. */
  void close(InstanceGroup group) {
    if (group.isLive) {
      group.isLive = false;
      count(group, 0);
      if (!askedByAtom.isEmpty()) {
        askedByAtom.remove(group);
      }
      if (group.slices() != null) {
        sliced.remove(group);
        scouts.forget(group, this);
      }
      dropDependencies(group);
      group.onClosed();
    }
  }

  private void count(InstanceGroup group, long bytes) {
    groupBytes += bytes - group.bytesCounted;
    groupBytesForOthers += group instanceof SubformulaInstance ? bytes - group.bytesCounted : 0;
    group.bytesCounted = bytes;
  }

  private void progressCheap(InstanceGroup group) {
    boolean hasHotKey = false;
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      hasHotKey |= !each.isReleased && each.obligation.matchCount() > COSTLY_MATCHES;
    }
    boolean mayBeCostly = hasHotKey || costly.hasAny(policy.nowMs());
    boolean isWhole = true;
    begin(group);
    for (int slot = 0; slot < group.rules.length; slot++) {
      RulePlan rule = group.rules[slot];
      if (rule != null
          && (group.isAbandoned(slot, plans) || (mayBeCostly && isCostly(group, rule)))) {
        costly.add(group, slot, policy.nowMs());
        isWhole = false;
      } else if (rule != null) {
        long before = progression.work();
        progress(group, slot);
        costly.charge(rule, progression.work() - before, policy.nowMs());
      }
    }
    finish(group, isWhole);
  }

  private void replace(Dependency tooLarge) {
    InstanceGroup group = tooLarge.group;
    if (tooLarge.obligation.isTooLong) {
      sliced.add(group);
      group.readInSlices(() -> obligations.bytesForSlices() / sliced.size(), plans.pastEpochs());
      scouts.watch(group);
      askForASlice(group);
    } else {
      askedByAtom.add(group);
      requester.askAtomByAtom(tooLarge);
    }
  }

  private void askForASlice(InstanceGroup group) {
    dropDependencies(group);
    policy.setUrgent();
    requester.askFor(List.of(group));
    wake(group);
  }

  private void dropDependencies(InstanceGroup group) {
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      obligations.release(each);
      obligations.forget(each);
    }
    group.dependencies = null;
  }

  /** Whether a settler has yet to test the events of one of a rule's atoms. */
  private static boolean awaitsTesting(InstanceGroup group, RulePlan rule) {
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      Template template = each.obligation.template();
      if (!each.isReleased
          && each.obligation.isDeferred()
          && template.isTestedAtSettler()
          && Arrays.stream(rule.queries()).anyMatch(id -> template.serves(group.plan.query(id)))) {
        return true;
      }
    }
    return false;
  }

  private boolean isCostly(InstanceGroup group, RulePlan rule) {
    return costly.isBehind(rule, policy.nowMs())
        || progression.readsAny(group, rule, each -> each.matchCount() > COSTLY_MATCHES);
  }

  /** Returns its work, in progression's units. */
  private long progressCostly(CostlyInstances.Task task) {
    InstanceGroup group = task.group();
    int slot = task.slot();
    if (!group.isLive || group.rules[slot] == null) {
      return 0;
    }
    long before = progression.work();
    begin(group);
    RulePlan rule = requireNonNull(group.rules[slot]);
    progress(group, slot);
    costly.charge(rule, progression.work() - before, policy.nowMs());
    finish(group, group.rules.length == 1);
    return FINE_WORK_A_UNIT + progression.work() - before;
  }

  /**
   * The instances that an operator has abandoned end unjudged. They still take turns with the
   * costly ones, or their verdicts would hold up those of other rules.
   */
  private void progress(InstanceGroup group, int slot) {
    if (group.isAbandoned(slot, plans)) {
      progression.countWork(WORK_OF_A_FAILURE);
      group.retire(slot, Reasons.ABANDONED, progression);
      if (group.rules[slot] == null && group.open > 0) {
        wake(group); // Only a turn of all that are left shows which obligations nobody reads.
      }
    } else if (!(group instanceof TriggerInstances) && progression.lacksThePast(group, slot)) {
      // A trigger's instance takes those epochs for a gap, since later ones may still decide it.
      group.lackThePast(slot, progression);
    } else {
      group.progress(slot, progression);
    }
  }

  /** A watermark for an epoch before this one is later than the promise allows. */
  private long late() {
    return now + 1 - Waits.LATE_EPOCHS;
  }

  private long lateBeforeMs() {
    return policy.nowMs() - (long) LATE_EPOCHS * policy.epochMs();
  }

  private void begin(InstanceGroup group) {
    policy.setOrigin(group.originMs);
    if (group.isUrgent()) {
      policy.setUrgent();
    }
    progression.begin(group);
  }

  /** {@code isWhole} if all the group's instances have had their turn. */
  private void finish(InstanceGroup group, boolean isWhole) {
    if (group.awaitsAbandoning) {
      withoutThePast.add(group);
    }
    if (group.open == 0 || !group.isLive || group.awaitsAbandoning) {
      close(group);
      return;
    }
    count(group, group.bytes + (group.isGlobal() ? 0 : group.historyBytes()));
    SlicedWindow slices = group.slices();
    if (slices != null && slices.advance(progression)) {
      scouts.recallIfOvertaken(group, this);
      askForASlice(group);
      return;
    }
    progression.finish(group, isWhole);
    if (slices != null && scouts.mayYetDecide(group)) {
      return;
    }
    Map<NodeSet, Long> awaited = spillStore.stuckOn(group, isWhole);
    if (!awaited.isEmpty()) {
      close(group);
      awaited.forEach((nodes, from) -> group.spill(spillStore, nodes, from));
    }
  }
}
