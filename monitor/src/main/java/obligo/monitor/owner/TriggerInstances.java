package obligo.monitor.owner;

import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import obligo.language.Place;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import org.jspecify.annotations.Nullable;

/**
 * The open instances of one triggering event. Their slots are those of its entry in the pending
 * set.
 */
final class TriggerInstances extends InstanceGroup {
  final EventOwner.LoadedEpoch loadedEpoch;
  final int entry;
  final Event trigger;

  /** Whether a checkpoint holds it, so that the journal may no longer have its event. */
  boolean isCheckpointed;

  /** Whether {@link LastingGroups} keeps it in memory for a while. */
  boolean hasTurn;

  TriggerInstances(
      EventOwner.LoadedEpoch loadedEpoch,
      int entry,
      Event trigger,
      int delay,
      @Nullable RulePlan[] rules) {
    super(
        loadedEpoch.plan,
        loadedEpoch.epochInstances.epoch() - delay,
        loadedEpoch.plan.bindingsOf(trigger),
        rules);
    this.loadedEpoch = loadedEpoch;
    this.entry = entry;
    this.trigger = trigger;
  }

  /** The one that its event is saved in. */
  long epoch() {
    return loadedEpoch.epochInstances.epoch();
  }

  /** By how many epochs its event came late. */
  int delay() {
    return (int) (epoch() - anchor);
  }

  /** Its event's place in its epoch. */
  int index() {
    return loadedEpoch.epochInstances.index(entry);
  }

  @Override
  int nodeOf(Place place) {
    return place instanceof Place.Addressed(var field)
        ? (int) trigger.words()[field.slot()]
        : loadedEpoch.owner().node();
  }

  @Override
  void decide(int slot, CoreFormula.Truth truth, @Nullable String reason) {
    loadedEpoch
        .owner()
        .decide(
            loadedEpoch.epochInstances,
            entry,
            slot,
            Reasons.verdictOf(truth),
            new Evidence(trigger, reason == null ? "" : reason),
            delay());
  }

  @Override
  long prefetch() {
    return super.prefetch() + loadedEpoch.epochInstances.prefetch(entry);
  }

  @Override
  List<Integer> ruleNumbers(int slot) {
    return List.of(ruleNumber(slot));
  }

  @Override
  boolean isAbandonedFor(int rule, Plans plans) {
    return loadedEpoch.owner().isAbandoned(plan, rule, epoch());
  }

  int ruleNumber(int slot) {
    return loadedEpoch.epochInstances.rule(entry, slot);
  }

  /** An instance that has no residual here, as after a restore of the log, starts from its rule. */
  void resumeFrom(Map<Integer, CoreFormula> residualsByRule) {
    for (int slot = 0; slot < rules.length; slot++) {
      CoreFormula residual = rules[slot] == null ? null : residualsByRule.get(ruleNumber(slot));
      if (residual != null) {
        setResidual(slot, residual);
      }
    }
  }

  /** Whether it is one of the {@link LastingGroups}. */
  boolean isLasting() {
    for (int slot = 0; slot < rules.length; slot++) {
      if (rules[slot] != null && !LastingGroups.lasts(wholeRule(slot))) {
        return false;
      }
    }
    return true;
  }

  /** Whether an open instance has a deadline, and a rule whose name passes the test. */
  boolean hasADeadlineOf(Predicate<String> rule) {
    for (int slot = 0; slot < rules.length; slot++) {
      if (rules[slot] != null
          && wholeRule(slot).reach().bounded()
          && rule.test(plan.written(ruleNumber(slot)).name())) {
        return true;
      }
    }
    return false;
  }

  /** Adds one at the number of each open instance's rule. */
  void countOpen(long[] byNumber) {
    for (int slot = 0; slot < rules.length; slot++) {
      if (rules[slot] != null) {
        byNumber[ruleNumber(slot)]++;
      }
    }
  }

  @Override
  long otherBytes() {
    return Footprint.of(trigger);
  }

  @Override
  void onClosed() {
    loadedEpoch.remove(this);
  }

  @Override
  void spill(SpillStore spillStore, NodeSet nodes, long from) {
    loadedEpoch.owner().spill(this, spillStore.itemsAt(nodes, from));
  }

  /** A slice has only the matches of atoms, so the parts that have travelled come back. */
  @Override
  void readInSlices(LongSupplier bytesASlice, long pastEpochs) {
    for (int slot = 0; slot < rules.length; slot++) {
      if (hasTravellingParts(slot)) {
        restart(slot, wholeRule(slot));
      }
    }
    super.readInSlices(bytesASlice, pastEpochs);
  }

  /** Whether none of its open instances has a deadline. */
  boolean isEndless() {
    for (RulePlan rule : rules) {
      if (rule != null && rule.reach().bounded()) {
        return false;
      }
    }
    return true;
  }

  /** Whether some part of an open instance is being judged elsewhere. */
  boolean hasTravellingParts() {
    for (int slot = 0; slot < rules.length; slot++) {
      if (hasTravellingParts(slot)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasTravellingParts(int slot) {
    return rules[slot] != null && !rules[slot].equals(wholeRule(slot));
  }

  private RulePlan wholeRule(int slot) {
    return plan.rules().get(ruleNumber(slot));
  }
}
