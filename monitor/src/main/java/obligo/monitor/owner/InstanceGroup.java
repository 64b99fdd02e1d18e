package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import obligo.language.Place;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Reach;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import org.jspecify.annotations.Nullable;

/**
 * Instances that are judged in the same epoch on the same values, and so share their obligations.
 * Each has a <b>slot</b>.
 */
abstract class InstanceGroup {
  /** The object, and its place in its owner's tables and queues. */
  private static final int BYTES_OF_THE_OBJECT = 96;

  /** A flat rule whose windows end sooner than this is judged without being rewritten. */
  private static final int REWRITTEN_FROM_EPOCHS = 64;

  final Plan plan;
  final long anchor;
  final long[] bindings;

  /** By slot; null once the instance is decided. */
  final @Nullable RulePlan[] rules;

  /** By slot, the residuals that are no longer their rule's own formula. Most groups have none. */
  private @Nullable CoreFormula @Nullable [] residuals;

  private @Nullable SlicedWindow slices;

  @Nullable Dependency dependencies;
  int open;

  /** The earliest origin of the news that it has been woken for. */
  long originMs;

  /** What it takes of the heap, and how much of that is in its evaluator's total. */
  long bytes;

  long bytesCounted;

  boolean isWoken;
  boolean isLive;

  /** Whether it reads epochs that are gone, and so stays closed until its rule is abandoned. */
  boolean awaitsAbandoning;

  /** The slots that wait in the queue for costly instances. */
  @Nullable BitSet queued;

  InstanceGroup(Plan plan, long anchor, long[] bindings, @Nullable RulePlan[] rules) {
    this.plan = plan;
    this.anchor = anchor;
    this.bindings = bindings;
    this.rules = rules;
    for (RulePlan rule : rules) {
      open += rule == null ? 0 : 1;
    }
  }

  /** Whether it has open instances, and each of them waits in the queue for costly ones. */
  boolean isWhollyQueued() {
    if (queued == null) {
      return false;
    }
    for (int slot = 0; slot < rules.length; slot++) {
      if (rules[slot] != null && !queued.get(slot)) {
        return false;
      }
    }
    return open > 0;
  }

  /** The nodes of a place that the rule does not name. */
  abstract int nodeOf(Place place);

  /** Gives an instance its verdict. {@code reason} is null if it is met. */
  abstract void decide(int slot, CoreFormula.Truth truth, @Nullable String reason);

  /** The numbers of the rules that an instance is judged for. */
  abstract List<Integer> ruleNumbers(int slot);

  /** Whether an instance is open, and an operator has given up all the rules that it is for. */
  final boolean isAbandoned(int slot, Plans plans) {
    return plan.version().number() < plans.lastAbandoning()
        && rules[slot] != null
        && ruleNumbers(slot).stream().allMatch(rule -> isAbandonedFor(rule, plans));
  }

  /** Whether an operator has given up its instance of this rule. */
  boolean isAbandonedFor(int rule, Plans plans) {
    return plans.abandonments().isAbandoned(plan.version(), rule);
  }

  /** Reads what a turn will, besides its rules and answers: see {@link obligo.model.Prefetch}. */
  long prefetch() {
    return bindings.length;
  }

  /** It has left the evaluator, for good or for the spill store. */
  void onClosed() {}

  /** Whether what it decides must leave at once, however fresh its news seems. */
  boolean isUrgent() {
    return false;
  }

  /** Whether its owner can put it aside while it waits for a node that is far behind. */
  boolean mayBeSpilled() {
    return true;
  }

  /** Whether its owner has yet to declare some of its instances, which would not wake it aside. */
  boolean awaitsInstances() {
    return false;
  }

  /** Whether it knows verdicts that it has yet to give, for which it must stay in memory. */
  boolean owesVerdicts() {
    return false;
  }

  /** Puts it in the spill store until one of these nodes is near this epoch. It has been closed. */
  void spill(SpillStore spillStore, NodeSet nodes, long from) {
    spillStore.add(nodes, from, new SpillStore.KeptGroup(this));
  }

  /** How many later anchors its obligations must serve too. */
  int span() {
    return 0;
  }

  /** Null unless it asks for a slice of its window at a time. */
  final @Nullable SlicedWindow slices() {
    return slices;
  }

  /** Has it read its window in slices, from the start. It must ask afresh. */
  void readInSlices(LongSupplier bytesASlice, long pastEpochs) {
    slices = new SlicedWindow(this, bytesASlice, pastEpochs);
  }

  /** Has it read on from where another's slices have come. */
  final void readOnFrom(SlicedWindow others) {
    slices = others.copyFor(this);
  }

  /** Whether each open slot is one instance, which a {@link Scout} could decide now. */
  boolean mayBeScouted() {
    return true;
  }

  /** What it keeps of the slices that it has read. */
  final long historyBytes() {
    return slices == null ? 0 : slices.bytes();
  }

  /** The first epoch in which it has an open instance, or may yet have one. */
  long firstOpen() {
    return anchor;
  }

  /** The anchor of its obligations. */
  final long askedAnchor() {
    return slices == null ? anchor : slices.first();
  }

  /** The span of its obligations. */
  final int askedSpan() {
    return slices == null ? span() : slices.span();
  }

  /** Whether no event triggered it, so that its keys are constants. */
  boolean isGlobal() {
    return false;
  }

  /** See {@link Plans#lastChance}. */
  long lastChance(int slot, Plans plans) {
    return plans.mayRetire(plan) ? plans.lastChance(plan, ruleNumbers(slot).getFirst()) : FOREVER;
  }

  void progress(int slot, GroupProgression progression) {
    progression.progressResidual(this, slot);
  }

  /** Ends an instance as undecided, since its rule has gone. */
  void retire(int slot, String reason, GroupProgression progression) {
    progression.decide(this, slot, CoreFormula.Truth.UNKNOWN, reason);
  }

  /** An instance reads epochs that the journals have dropped, and its summary of them is lost. */
  void lackThePast(int slot, GroupProgression progression) {
    progression.decide(this, slot, CoreFormula.Truth.UNKNOWN, Reasons.PAST_LOST);
  }

  /** Counts the instances that wait for a node whose watermark is this, and is late before that. */
  void countWaits(long watermark, long late, Map<String, Long> byRule) {
    for (int slot = 0; slot < rules.length; slot++) {
      if (rules[slot] != null) {
        ruleNumbers(slot).forEach(rule -> byRule.merge(plan.written(rule).name(), 1L, Long::sum));
      }
    }
  }

  /** The first epoch that an open instance can still read. Slices skip no epoch. */
  long firstRead() {
    long first = slices == null || open == 0 ? FOREVER : slices.first();
    for (int slot = 0; slot < rules.length; slot++) {
      if (rules[slot] != null) {
        first = Math.min(first, anchor + Reach.of(residual(slot)).first());
      }
    }
    return Math.max(0, first);
  }

  /** What it holds besides its bindings, its rules and their residuals. */
  long otherBytes() {
    return 0;
  }

  /** Sets {@link #bytes}. Residuals that are sure to come count already, so they will have room. */
  final void weigh() {
    long ofResiduals = 0;
    for (int slot = 0; slot < rules.length; slot++) {
      ofResiduals += residualBytes(slot);
    }
    bytes =
        BYTES_OF_THE_OBJECT
            + otherBytes()
            + Footprint.ofWords(bindings.length)
            + 2 * Footprint.ofReferences(rules.length)
            + ofResiduals;
  }

  private long residualBytes(int slot) {
    RulePlan rule = rules[slot];
    boolean hasOne =
        rule != null
            && (isRewritten(slot)
                || rule.flat() == null
                || rule.reach().last() >= REWRITTEN_FROM_EPOCHS);
    return hasOne ? Footprint.of(residual(slot)) : 0;
  }

  /** What the matches that it reads take of the heap. Other groups may read them too. */
  final long matchBytes() {
    long bytes = 0;
    for (Dependency each = dependencies; each != null; each = each.nextOfGroup) {
      bytes += each.obligation.matchBytes();
    }
    return bytes;
  }

  /** The same for one of them. */
  final long firstRead(int slot) {
    return isGlobal() ? firstRead() : anchor + Reach.of(residual(slot)).first();
  }

  /** What is left of an open instance. */
  final CoreFormula residual(int slot) {
    CoreFormula left = residuals == null ? null : residuals[slot];
    return left == null ? requireNonNull(rules[slot]).formula() : left;
  }

  final boolean isRewritten(int slot) {
    return residuals != null && residuals[slot] != null;
  }

  final boolean isRewritten() {
    return residuals != null;
  }

  @SuppressWarnings(
      "ReferenceEquality") // Progression returns the very formula if it can only wait.
  final void setResidual(int slot, CoreFormula left) {
    if (left != residual(slot)) {
      if (residuals == null) {
        residuals = new CoreFormula[rules.length];
      }
      bytes -= residualBytes(slot);
      residuals[slot] = left;
      bytes += residualBytes(slot);
    }
  }

  /** Has an open instance start again, from another variant of its rule. */
  final void restart(int slot, RulePlan rule) {
    rules[slot] = rule;
    if (residuals != null) {
      residuals[slot] = null;
    }
    weigh();
  }

  /** Takes a dependency out of its list, given the one before it. */
  final void unlink(@Nullable Dependency before, Dependency gone) {
    if (before == null) {
      dependencies = gone.nextOfGroup;
    } else {
      before.nextOfGroup = gone.nextOfGroup;
    }
  }

  final void forget(int slot) {
    bytes -= residualBytes(slot);
    rules[slot] = null;
    open--;
    if (residuals != null) {
      residuals[slot] = null;
    }
  }
}
