package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Place;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Truths;
import obligo.monitor.plan.Plans;
import org.jspecify.annotations.Nullable;

/**
 * Reads on for a sliced group that some absent nodes hold up. It takes their epochs as unknown, so
 * whatever it finds met or broken is so however they answer. The group itself waits where it was,
 * and so loses nothing if the scout finds nothing.
 */
final class Scout extends InstanceGroup {
  /** The nodes that it passes over, besides those that its group does. Nobody changes them. */
  final BitSet absent;

  /** Its owner's last epoch when it began. A node that trails can keep it from any later one. */
  private final long goal;

  private final InstanceGroup held;
  private final InstanceEvaluator evaluator;

  /** The block of {@code on epoch} that it reads for, even if that is through other scouts. */
  private final GlobalInstances.@Nullable OnEpoch block;

  /** By slot. Its group cannot say once it has decided one. */
  private final Map<Integer, List<Integer>> ruleNumbers = new HashMap<>();

  /** The slots that read an absent node. That they are unknown here says nothing. */
  private final BitSet partial = new BitSet();

  Scout(InstanceGroup held, BitSet absent, InstanceEvaluator evaluator) {
    super(held.plan, held.anchor, held.bindings, held.rules.clone());
    this.goal = evaluator.now();
    this.held = held;
    this.absent = absent;
    this.evaluator = evaluator;
    this.block = blockOf(held);
    for (int slot = 0; slot < rules.length; slot++) {
      if (rules[slot] != null) {
        ruleNumbers.put(slot, held.ruleNumbers(slot));
        setResidual(slot, held.residual(slot));
      }
    }
    readOnFrom(requireNonNull(held.slices()));
  }

  boolean hasReachedItsGoal() {
    return askedAnchor() + askedSpan() >= goal;
  }

  /** A scout can be held up in its turn, and then has a scout of its own. */
  boolean passesOver(int node) {
    return absent.get(node) || (held instanceof Scout scout && scout.passesOver(node));
  }

  @Override
  void progress(int slot, GroupProgression progression) {
    if (!isWanted(slot)) {
      forget(slot);
      return;
    }
    if (block != null) {
      progressBlock(block, slot, progression);
      return;
    }
    partial.set(
        slot, progression.readsAny(this, requireNonNull(rules[slot]), each -> each.isPassedOver));
    super.progress(slot, progression);
  }

  @Override
  void decide(int slot, CoreFormula.Truth truth, @Nullable String reason) {
    if (truth != CoreFormula.Truth.UNKNOWN || !partial.get(slot)) {
      held.decide(slot, truth, reason);
      held.forget(slot);
      tellItsGroup();
    }
  }

  /** Its group is woken by itself for the instances that are abandoned. */
  @Override
  void retire(int slot, String reason, GroupProgression progression) {
    if (reason.equals(Reasons.RETIRED) && !partial.get(slot)) {
      held.retire(slot, reason, progression);
      tellItsGroup();
    }
    forget(slot);
  }

  /** Its group finds that too, if it gets there. */
  @Override
  void lackThePast(int slot, GroupProgression progression) {
    forget(slot);
  }

  /** Its group may now leave memory. */
  @Override
  void onClosed() {
    evaluator.wake(held);
  }

  @Override
  int span() {
    return held.span();
  }

  @Override
  long firstOpen() {
    return held.firstOpen();
  }

  @Override
  long firstRead() {
    return block == null ? super.firstRead() : block.firstRead();
  }

  @Override
  int nodeOf(Place place) {
    return held.nodeOf(place);
  }

  @Override
  List<Integer> ruleNumbers(int slot) {
    return requireNonNull(ruleNumbers.get(slot));
  }

  @Override
  long lastChance(int slot, Plans plans) {
    return held.lastChance(slot, plans);
  }

  @Override
  boolean isGlobal() {
    return held.isGlobal();
  }

  @Override
  boolean isUrgent() {
    return held.isUrgent();
  }

  @Override
  boolean mayBeSpilled() {
    return false;
  }

  /** Its group has counted them. */
  @Override
  void countWaits(long watermark, long late, Map<String, Long> byRule) {}

  private static GlobalInstances.@Nullable OnEpoch blockOf(InstanceGroup group) {
    return switch (group) {
      case GlobalInstances.OnEpoch block -> block;
      case Scout scout -> scout.block;
      default -> null;
    };
  }

  /** A block has one rule, which reads the absent nodes. So what is unknown here stays open. */
  private void progressBlock(GlobalInstances.OnEpoch of, int slot, GroupProgression progression) {
    Truths found = requireNonNull(slices()).read(slot, progression);
    if (of.decideProven(found, progression)) {
      evaluator.wake(of);
    }
    if (of.mayBeOpenFrom(found.firstUnsettled())) {
      progression.await(this, of.rule.queries(), 0);
    } else {
      forget(slot);
    }
  }

  private boolean isWanted(int slot) {
    return held.isLive
        && held.rules[slot] != null
        && (!(held instanceof Scout scout) || scout.isWanted(slot));
  }

  private void tellItsGroup() {
    if (held.open == 0) {
      evaluator.close(held);
    } else {
      evaluator.wake(held);
    }
  }
}
