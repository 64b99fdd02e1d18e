package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import obligo.monitor.Budget;
import obligo.monitor.Tuning;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.Reach;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.Obligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Subformula;
import obligo.monitor.plan.Template;
import obligo.monitor.plan.TemplateCache;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Asks for what groups of instances read, and progresses each whenever an answer or an awaited
 * watermark comes. In between, a group is not touched.
 */
public final class InstanceEvaluator {
  /** An instance that must read more matches than this is costly, whatever its rule has cost. */
  private static final int COSTLY_MATCHES = 400;

  /** A costly instance that has waited this long makes its rule count as late. */
  private static final int LATE_EPOCHS = 3;

  /** A group that has this many matches, and cannot drop them while a node lags, is put aside. */
  private static final int MOST_MATCHES_WHILE_WAITING = 100_000;

  /** From this epoch on, even a subformula that reads the whole past may travel. */
  private static final int EARLY_EPOCHS = 1_000;

  private static final int LONGEST_PAUSE_EPOCHS = 100;
  private static final int REVIEW_EVERY_EPOCHS = 4;
  private static final int REVIEW_EVERY_GROUPS = 20_000;

  // About what each takes of the heap, with its share of the tables and of the settler's watches.
  private static final int BYTES_A_GROUP = 260;
  private static final int BYTES_A_DEPENDENCY = 300;
  private static final int BYTES_A_MATCH = 40;

  /** So many of progression's units of work make one of a monitor's. */
  private static final int FINE_WORK_A_UNIT = 128;

  /** What an abandoned instance's verdict costs on its way to the log, in progression's units. */
  private static final int WORK_TO_ABANDON = 500;

  private final Plans plans;
  private final FlushPolicy policy;
  private final Routes routes;
  private final NodeSet[] singletons;
  private final TemplateCache templates = new TemplateCache();
  private final SubformulaPolicy subformulas;
  private final Obligations obligations;
  private final LaggingNodes laggingNodes;
  private final SpillStore spillStore;
  private final DependencyIndex byJoin = new DependencyIndex();
  private final Answers answers;
  private final Progression progression;
  private final CostlyInstances costly;
  private final Queue<InstanceGroup> woken = new ArrayDeque<>();
  private final List<Join> joins = new ArrayList<>();
  private final List<Template> wanted = new ArrayList<>();

  /** By a join's id, where it is in {@link #joins}. An entry is stale unless the join is there. */
  private int[] positions = new int[0];

  private long now = -1;
  private long reviewedAt = -1;
  private long openedSinceReview;
  private long groups;
  private long work;
  private double costlyPaidUntilMs = Double.NEGATIVE_INFINITY;
  private long otherFineWork;

  public InstanceEvaluator(
      int nodes,
      Plans plans,
      Tuning tuning,
      Budget budget,
      FlushPolicy policy,
      Routes routes,
      GapTable gaps) {
    costly = new CostlyInstances(budget.workAStep() / 4, policy.epochMs());
    this.plans = plans;
    this.policy = policy;
    this.routes = routes;
    singletons = plans.singletons(nodes);
    subformulas = new SubformulaPolicy(tuning.subformulas());
    obligations =
        new Obligations(routes, plans.digests(), templates, subformulas, policy, this::wake);
    laggingNodes = new LaggingNodes(routes, policy, tuning.lagEpochs());
    spillStore = new SpillStore(laggingNodes);
    answers = new Answers(gaps, byJoin);
    gaps.onRestate(obligations::restated);
    progression = new Progression(tuning.lagEpochs());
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

  /** Ends the instances of costly rules that a new version has changed or removed. */
  public void followVersions() {
    if (plans.areReady() && costly.abandonWithdrawn(plans, policy.nowMs())) {
      costlyPaidUntilMs = Double.NEGATIVE_INFINITY;
      obligations
          .queues()
          .forEach(queue -> queue.forEachDueBefore(Long.MAX_VALUE, each -> wake(each.group)));
    }
  }

  /** Progresses the groups that have news, up to so many. Returns whether any are left. */
  public boolean progress(long mostGroups) {
    long originMs = policy.originMs();
    obligations.wakeReaders();
    for (long left = mostGroups; left > 0 && !woken.isEmpty(); left--) {
      InstanceGroup group = woken.remove();
      group.isWoken = false;
      if (group.isLive) {
        progressCheap(group);
      }
    }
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
    long nowMs = policy.nowMs();
    // The work is paid for in time, and up to an epoch's worth may be done on credit.
    costlyPaidUntilMs = Math.max(costlyPaidUntilMs, (double) nowMs);
    if (costlyPaidUntilMs < nowMs + policy.epochMs()) {
      long spent = costly.serve(Math.min(workAStep, workAnEpoch), this::progressCostly);
      costlyPaidUntilMs += (double) spent * policy.epochMs() / workAnEpoch;
      // One instance may take very long, and the others must not wait for ever on its account.
      costlyPaidUntilMs =
          Math.min(costlyPaidUntilMs, nowMs + (double) LONGEST_PAUSE_EPOCHS * policy.epochMs());
    }
    policy.setBusy(!costly.isEmpty());
    return costly.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(nowMs, (long) costlyPaidUntilMs - policy.epochMs() + 1);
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

  /** A running count of its work, in the units of {@code Monitor.workDone}. */
  public long work() {
    return work + obligations.work() + fineWork() / FINE_WORK_A_UNIT;
  }

  /** An estimate of the heap that its groups take. */
  public long bytes() {
    return BYTES_A_GROUP * groups
        + BYTES_A_DEPENDENCY * obligations.dependencies()
        + BYTES_A_MATCH * obligations.matchesHeld();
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
    return costly.lateRules(lateBeforeMs());
  }

  /** Whether some instance waits for a node that is later than the promise allows. */
  public boolean awaitsALateNode() {
    return !spillStore.isEmpty()
        || obligations.queues().anyMatch(queue -> queue.isOwedBefore(now + 1 - Waits.LATE_EPOCHS));
  }

  /** Counts the instances whose watermarks are late. On a healthy cluster it visits none. */
  public Waits waits() {
    var waits = new Waits();
    long late = now + 1 - Waits.LATE_EPOCHS;
    Map<Integer, Set<InstanceGroup>> byNode = new TreeMap<>();
    Map<Integer, Long> watermarks = new HashMap<>();
    obligations
        .queues()
        .forEach(
            queue -> {
              Watermarks told = requireNonNull(queue.source).watermarks();
              int[] behind =
                  queue.nodes.stream().filter(node -> told.epochOf(node) + 1 < late).toArray();
              Arrays.stream(behind)
                  .forEach(node -> watermarks.merge(node, told.epochOf(node), Math::max));
              queue.forEachDueBefore(
                  behind.length == 0 ? Long.MIN_VALUE : late,
                  each ->
                      Arrays.stream(behind)
                          .filter(
                              node ->
                                  each.group.mayBeSpilled()
                                      && each.obligation.through(node) < FOREVER)
                          .forEach(
                              node ->
                                  byNode
                                      .computeIfAbsent(node, _ -> new HashSet<>())
                                      .add(each.group)));
            });
    byNode.forEach(
        (node, waiting) -> {
          long watermark = requireNonNull(watermarks.get(node));
          Map<String, Long> byRule = new HashMap<>();
          waiting.forEach(group -> group.countWaits(watermark, late, byRule));
          waits.add(node, watermark, byRule);
        });
    spillStore.countWaits(late, waits);
    return waits;
  }

  /** Notes the last epoch whose instances its owner has started. */
  void advanceTo(long epoch) {
    now = epoch;
    obligations.advanceTo(epoch);
    if (epoch >= reviewedAt + REVIEW_EVERY_EPOCHS || openedSinceReview >= REVIEW_EVERY_GROUPS) {
      reviewedAt = epoch;
      openedSinceReview = 0;
      laggingNodes.review(obligations.queues(), epoch);
    }
  }

  /** Gives each instance of a new group the variant of its rule that is likely to cost least. */
  void chooseSubformulas(InstanceGroup group) {
    for (int slot = 0; slot < group.rules.length; slot++) {
      RulePlan rule = group.rules[slot];
      int travelling = 0;
      for (int i = 0; rule != null && i < rule.subformulas().length; i++) {
        if (subformulas.travels(rule.subformulas()[i])
            && !isCutShort(rule.subformulas()[i], group.anchor)) {
          NodeSet nodes = nodesOf(group, rule.subformulas()[i].join());
          boolean anyLags =
              !laggingNodes.isEmpty() && nodes.stream().anyMatch(laggingNodes::contains);
          travelling |= anyLags || routes.isLocal(nodes) ? 0 : 1 << i;
        }
      }
      if (travelling != 0) {
        group.rules[slot] = group.plan.variant(requireNonNull(rule), travelling);
      }
    }
  }

  /**
   * A window that lies before epoch 0 needs no answer, so it must not wait for a node that is away.
   */
  private static boolean isCutShort(Subformula part, long anchor) {
    return anchor < EARLY_EPOCHS && anchor + part.body().reach().first() < 0;
  }

  /** Asks for all that a group's open instances read, and has it progressed. */
  void open(InstanceGroup group) {
    group.isLive = true;
    groups++;
    openedSinceReview++;
    work++;
    for (RulePlan rule : group.rules) {
      for (int i = 0; rule != null && i < rule.requests().length; i++) {
        RulePlan.Request request = rule.requests()[i];
        int id = request.join().id();
        positions = id < positions.length ? positions : Arrays.copyOf(positions, 2 * id + 1);
        int at = positions[id];
        if (at >= joins.size() || !joins.get(at).equals(request.join())) {
          positions[id] = joins.size();
          joins.add(request.join());
          wanted.add(request.template());
        } else {
          wanted.set(at, templates.merge(wanted.get(at), request.template(), group.plan));
        }
      }
    }
    long from = group.isRewritten() || group.isGlobal() ? group.firstRead() : 0;
    for (int i = 0; i < joins.size(); i++) {
      Join join = joins.get(i);
      NodeSet nodes = nodesOf(group, join);
      if (group.isGlobal()) {
        for (NodeSet some : routes.byPartition(nodes)) {
          request(group, join, wanted.get(i), some, from);
        }
      } else {
        request(group, join, wanted.get(i), nodes, from);
      }
    }
    joins.clear();
    wanted.clear();
    wake(group);
  }

  /** Sends a parked obligation to those of its nodes that are now near enough. */
  void unpark(Dependency parked) {
    InstanceGroup group = parked.group;
    obligations.release(parked);
    Dependency before = null;
    for (Dependency each = group.dependencies; !parked.equals(each); each = before.nextOfGroup) {
      before = requireNonNull(each);
    }
    if (before == null) {
      group.dependencies = parked.nextOfGroup;
    } else {
      before.nextOfGroup = parked.nextOfGroup;
    }
    OwnedObligation unsent = parked.obligation;
    request(group, parked.join, unsent.template(), unsent.nodes(), unsent.from());
    wake(group);
  }

  void wake(InstanceGroup group) {
    group.originMs =
        group.isWoken ? Math.min(group.originMs, policy.originMs()) : policy.originMs();
    if (!group.isWoken) {
      group.isWoken = true;
      woken.add(group);
    }
  }

  /** Takes a group out, whether or not its instances are all decided. */
  void close(InstanceGroup group) {
    if (group.isLive) {
      group.isLive = false;
      groups--;
      for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
        obligations.release(each);
      }
      group.dependencies = null;
      group.onClosed();
    }
  }

  /** Rewrites an instance's residual by all that is known, and decides it if it can be. */
  void progressResidual(InstanceGroup group, int slot) {

    CoreFormula left = progression.progress(group.residual(slot));
    if (left instanceof CoreFormula.Truth truth) {
      decide(
          group,
          slot,
          truth,
          truth == CoreFormula.Truth.TRUE ? null : reasonFor(group, slot, group.anchor, truth));
      return;
    }
    group.setResidual(slot, left);
    long lastChance = group.lastChance(slot, plans);
    if (lastChance == FOREVER) {
      return;
    }
    // A slow node makes even an instance wait whose rule has gone.
    IntStream.Builder read = IntStream.builder();
    Reach.queries(left, read);
    int[] queries = read.build().toArray();
    if (answeredThrough(queries) >= lastChance) {
      group.retire(slot, Reasons.RETIRED, this);
    } else {
      await(group, queries, lastChance);
    }
  }

  void decide(InstanceGroup group, int slot, CoreFormula.Truth truth, @Nullable String reason) {
    group.decide(slot, truth, reason);
    group.forget(slot);
  }

  /** The answers of the group that is being progressed. */
  Knowledge knowledge() {
    return answers;
  }

  Plans plans() {
    return plans;
  }

  /** The last epoch that all the nodes of these queries have answered for. */
  long answeredThrough(int[] queries) {
    long through = FOREVER;
    for (int query : queries) {
      through = Math.min(through, Progression.through(answers.nodeAnswers(query)));
    }
    return through;
  }

  /** Has the group that is being progressed woken when these queries' nodes reach an epoch. */
  void await(InstanceGroup group, int[] queries, long epoch) {
    for (int query : queries) {
      await(group, query, epoch);
    }
  }

  String reasonFor(InstanceGroup group, int slot, long epoch, CoreFormula.Truth truth) {
    return Reasons.of(
        group.plan,
        requireNonNull(group.rules[slot]),
        answers,
        epoch,
        truth == CoreFormula.Truth.UNKNOWN);
  }

  /** Adds work that progression did not count itself, in its units. */
  void countFineWork(long units) {
    otherFineWork += units;
  }

  private long fineWork() {
    return progression.work() + answers.work() + otherFineWork;
  }

  private NodeSet nodesOf(InstanceGroup group, Join join) {
    NodeSet named = join.named();
    return named != null ? named : singletons[group.nodeOf(join.place())];
  }

  private void request(
      InstanceGroup group, Join join, Template template, NodeSet nodes, long from) {
    NodeSet near = nodes;
    if (!laggingNodes.isEmpty() && group.mayBeSpilled() && template.formula() == null) {
      long first = Math.max(from, Obligation.usualFrom(template, group.anchor));
      NodeSet far = nodes.filter(node -> first > laggingNodes.limitOf(node));
      if (far != null) {
        spillStore.park(obligations.park(group, join, template, far, from));
        near = nodes.filter(node -> !far.contains(node));
      }
    }
    if (near != null) {
      obligations.request(group, join, template, near, from);
    }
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
      if (rule != null && (costly.isAbandoned(group, slot) || (mayBeCostly && isCostly(rule)))) {
        costly.add(group, slot, policy.nowMs());
        isWhole = false;
      } else if (rule != null) {
        long before = fineWork();
        progress(group, slot);
        costly.charge(rule, fineWork() - before, policy.nowMs());
      }
    }
    finish(group, isWhole);
  }

  private boolean isCostly(RulePlan rule) {
    return costly.isBehind(rule, policy.nowMs())
        || readsAny(rule, each -> each.matchCount() > COSTLY_MATCHES);
  }

  /** Whether a rule of the group that is being progressed reads such an obligation. */
  private boolean readsAny(RulePlan rule, Predicate<OwnedObligation> test) {
    for (RulePlan.Request request : rule.requests()) {
      for (Dependency each = byJoin.first(request.join()); each != null; each = each.nextOfJoin) {
        if (test.test(each.obligation)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns its work, in progression's units. */
  private long progressCostly(CostlyInstances.Task task) {
    InstanceGroup group = task.group();
    int slot = task.slot();
    if (!group.isLive || group.rules[slot] == null) {
      return 0;
    }
    long before = fineWork();
    begin(group);
    if (task.sinceMs() < lateBeforeMs()) {
      costly.noteLate(group, slot, policy.nowMs());
    }
    RulePlan rule = requireNonNull(group.rules[slot]);
    progress(group, slot);
    costly.charge(rule, fineWork() - before, policy.nowMs());
    finish(group, group.rules.length == 1);
    return FINE_WORK_A_UNIT + fineWork() - before;
  }

  /**
   * Removing a rule that is too costly is how an operator frees the nodes, so its instances end
   * unjudged. They still take turns, or their verdicts would hold up those of other rules.
   */
  private void progress(InstanceGroup group, int slot) {
    // A rule may be late only where its subformulas are judged. This is how its owner finds out.
    if (plans.latestVersion() > group.plan.version().number()
        && readsAny(requireNonNull(group.rules[slot]), each -> each.truth == Status.ABANDONED)) {
      costly.noteLate(group, slot, policy.nowMs());
    }
    if (costly.isAbandoned(group, slot)) {
      countFineWork(WORK_TO_ABANDON);
      group.retire(slot, Reasons.ABANDONED, this);
    } else {
      group.progress(slot, this);
    }
  }

  private long lateBeforeMs() {
    return policy.nowMs() - (long) LATE_EPOCHS * policy.epochMs();
  }

  private void begin(InstanceGroup group) {
    policy.setOrigin(group.originMs);
    byJoin.index(group);
    answers.show(group, group.isGlobal() && group.span() > 0 ? group.firstRead() : 0);
    progression.begin(answers, group.anchor);
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      each.awaited = Dependency.NOT_AWAITED;
    }
  }

  private void await(InstanceGroup group, int query, long epoch) {
    Join join = group.plan.query(query).join();
    for (Dependency each = byJoin.first(join); each != null; each = each.nextOfJoin) {
      each.awaited = Math.min(each.awaited, epoch);
    }
  }

  /** Has a group wait for what its instances need. {@code isWhole} if all have had their turn. */
  private void finish(InstanceGroup group, boolean isWhole) {
    if (group.open == 0 || !group.isLive) {
      close(group);
      return;
    }
    for (int i = 0; i < progression.awaited(); i++) {
      await(group, progression.awaitedQuery(i), progression.awaitedEpoch(i));
    }
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      if (each.awaited != Dependency.NOT_AWAITED) {
        awaitWatermark(each, isWhole);
      } else if (isWhole && !each.isReleased) {
        each.answeredAtRelease = each.obligation.through();
        obligations.release(each);
      }
    }
    if (!spillStore.isEmpty() || !laggingNodes.isEmpty()) {
      spillIfStuck(group);
    }
  }

  private void awaitWatermark(Dependency dependency, boolean replaces) {
    OwnedObligation asked = dependency.obligation;
    WaitQueue queue = asked.queue;
    if (queue == null || dependency.isReleased) {
      return;
    }
    long through = asked.through();
    if (through == FOREVER) {
      WaitQueue.remove(dependency);
      return;
    }
    long awaited =
        replaces ? dependency.awaited : Math.min(dependency.awaited, queue.dueOf(dependency));
    long due = Math.min(Math.max(Math.max(awaited, through + 1), asked.due()), asked.last());
    queue.add(dependency, asked.isFormula() ? asked.due() : due);
  }

  /** Takes a group out of memory if nothing that it has asked can move it on. */
  private void spillIfStuck(InstanceGroup group) {
    if (!group.mayBeSpilled() || (group.queued != null && !group.queued.isEmpty())) {
      return;
    }
    Map<NodeSet, Long> awaited = new LinkedHashMap<>();
    boolean mayMoveOn = false;
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      OwnedObligation asked = each.obligation;
      if (!each.isReleased && asked.isParked) {
        awaited.merge(asked.nodes(), asked.from(), Math::min);
      } else if (!each.isReleased && asked.through() < FOREVER) {
        mayMoveOn = true;
      }
    }
    NodeSet lagging = mayMoveOn ? laggingNodesOfOverfull(group) : null;
    if (lagging != null) {
      awaited = Map.of(lagging, FOREVER);
    } else if (mayMoveOn || awaited.isEmpty()) {
      return;
    }
    close(group);
    awaited.forEach((nodes, from) -> group.spill(spillStore, nodes, from));
  }

  /** The lagging nodes of a group whose other nodes' matches have piled up, or else null. */
  private @Nullable NodeSet laggingNodesOfOverfull(InstanceGroup group) {
    long matches = 0;
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      matches += each.isReleased ? 0 : each.obligation.matchCount();
    }
    for (Dependency each = group.dependencies;
        each != null && matches > MOST_MATCHES_WHILE_WAITING;
        each = each.nextOfGroup) {
      NodeSet lagging =
          each.isReleased ? null : each.obligation.nodes().filter(laggingNodes::contains);
      if (lagging != null) {
        return lagging;
      }
    }
    return null;
  }
}
