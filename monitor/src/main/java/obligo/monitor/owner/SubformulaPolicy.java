package obligo.monitor.owner;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.engine.Tuning;
import obligo.model.Field;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Subformula;

/**
 * Chooses which parts of an event's rules travel whole. All those rules share one obligation for
 * the atoms of a join, so it is saved only if every part that reads it travels. They do if they are
 * estimated to cost less than the join's atoms have been measured to.
 */
final class SubformulaPolicy {
  // About what each takes of a message, in bytes. A value that a session remembers is cheap.
  private static final double FIRST_SUBFORMULA = 2;
  private static final double FURTHER_SUBFORMULA = 1.25;
  private static final double NEW_WIDE_VALUE = 16;

  /** Atoms must cost this many times more, since they take less of the settler's processor. */
  private static final double MARGIN = 1.2;

  /** The truth of a chain, or of a part about a group, cannot wait to share a packet. */
  private static final double URGENT_TRUTH = 100;

  /**
   * One key in so many is asked about by atoms anyway, so that they stay measured. Sampling single
   * instances would hide that those of one key share obligations.
   */
  private static final int SAMPLE_EVERY = 16;

  /** Other keys are sampled after this many epochs. */
  private static final int SAMPLE_EPOCHS = 128;

  private final Tuning.Choice choice;

  /** Weak, since a join keeps its whole plan. */
  private final Map<Join, JoinCost> costs = new WeakHashMap<>();

  SubformulaPolicy(Tuning.Choice choice) {
    this.choice = choice;
  }

  /** Where to count what this join costs. */
  JoinCost costOf(Join join) {
    return costs.computeIfAbsent(join, _ -> new JoinCost());
  }

  /** False if {@link #choose} would choose nothing, which is usual and quick to tell. */
  boolean mayChoose(InstanceGroup group) {
    if (choice != Tuning.Choice.WHEN_CHEAPER) {
      return choice == Tuning.Choice.ALWAYS;
    }
    for (RulePlan rule : group.rules) {
      for (int i = 0; rule != null && i < rule.requests().length; i++) {
        if (isDear(rule.requests()[i].join(), rule, group)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The parts of a new group's rules that should travel, of those that can. */
  Set<Subformula> choose(InstanceGroup group, Predicate<Subformula> canTravel) {
    List<RulePlan> rules = Arrays.stream(group.rules).filter(Objects::nonNull).toList();
    List<Subformula> parts =
        rules.stream()
            .flatMap(rule -> Arrays.stream(rule.subformulas()))
            .distinct()
            .filter(canTravel)
            .toList();
    if (choice == Tuning.Choice.ALWAYS) {
      return new LinkedHashSet<>(parts);
    }
    Set<Subformula> chosen = new LinkedHashSet<>();
    for (Join join : parts.stream().flatMap(it -> joinsOf(it.body())).distinct().toList()) {
      List<Subformula> readers = parts.stream().filter(part -> settles(part, join)).toList();
      List<Join> left =
          rules.stream().flatMap(rule -> joinsOf(group.plan.variant(rule, readers))).toList();
      if (!left.contains(join) && pays(readers, join, left, group) && !isSampled(join, group)) {
        chosen.addAll(readers);
      }
    }
    return chosen;
  }

  /** Whether its atoms cost more than the cheapest subformula with its key could. */
  private boolean isDear(Join join, RulePlan rule, InstanceGroup group) {
    JoinCost cost = costOf(join);
    if (!cost.isMeasured()) {
      return rule.hasDensePart();
    }
    double least = FIRST_SUBFORMULA + (join.isAtGroup() ? URGENT_TRUTH : 0);
    for (int i = 0; i < join.boundFields().size(); i++) {
      least += bytesOf(join.boundFields().get(i), cost.newKeyShare(), group.bindings);
    }
    return cost.bytesAReader() > MARGIN * least;
  }

  /** {@code left} are the joins whose atoms the owner would still ask for. */
  private boolean pays(List<Subformula> parts, Join join, List<Join> left, InstanceGroup group) {
    JoinCost atoms = costOf(join);
    if (!atoms.isMeasured()) {
      return parts.stream().anyMatch(Subformula::likelyDense)
          && parts.stream().noneMatch(Subformula::settlerAsksOthers);
    }
    double bytes = FIRST_SUBFORMULA + FURTHER_SUBFORMULA * (parts.size() - 1);
    bytes += parts.stream().anyMatch(Subformula::settlerAsksOthers) ? URGENT_TRUTH : 0;
    Set<Field> spelt = new HashSet<>();
    for (Subformula part : parts) {
      for (Field field : part.boundFields()) {
        double newShare = join.boundFields().contains(field) ? atoms.newKeyShare() : 1;
        bytes += bytesOf(field, spelt.add(field) ? newShare : 0, group.bindings);
      }
      // The settler of a chain asks the next node, which costs extra only if the owner does too.
      bytes +=
          joinsOf(part.body())
              .filter(next -> !settles(part, next) && left.contains(next))
              .mapToDouble(next -> costOf(next).bytesAReader())
              .sum();
    }
    return atoms.bytesAReader() > MARGIN * bytes;
  }

  /** {@code newShare} is how likely a text or a uuid is to be new to the session. */
  private static double bytesOf(Field field, double newShare, long[] bindings) {
    if (Digests.width(field) > 1) {
      return NEW_WIDE_VALUE * newShare;
    }
    long size = Math.abs(bindings[field.slot()]);
    return (double) (Long.SIZE - Long.numberOfLeadingZeros(size)) / Byte.SIZE;
  }

  private static boolean isSampled(Join join, InstanceGroup group) {
    long[] key = new long[join.keyWidth()];
    join.putKey(group.bindings, key);
    long hash = HashCommon.murmurHash3(31L * Arrays.hashCode(key) + group.anchor / SAMPLE_EPOCHS);
    return Math.floorMod(hash, SAMPLE_EVERY) == 1;
  }

  /** Whether a part reads the join at the place that it travels to. */
  private static boolean settles(Subformula part, Join join) {
    return part.join().place().equals(join.place()) && joinsOf(part.body()).anyMatch(join::equals);
  }

  private static Stream<Join> joinsOf(RulePlan formula) {
    return Arrays.stream(formula.requests()).map(RulePlan.Request::join);
  }
}
