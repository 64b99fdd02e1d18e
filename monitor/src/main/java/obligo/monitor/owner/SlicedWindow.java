package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.FormulaHistory;
import obligo.monitor.logic.Truths;
import obligo.monitor.logic.UnknownPast;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Template;

/**
 * Reads the window of a group of instances whose matches do not fit in the heap. The group asks for
 * one <b>slice</b> of epochs at a time, and keeps of earlier ones only a {@link FormulaHistory} for
 * each slot. An epoch counts once all nodes have answered for it, so the group goes at the pace of
 * the slowest. Its residuals move on with it, so a successor can start from those. If the slowest
 * stands still, a {@link Scout} reads on without it.
 */
final class SlicedWindow {
  /** Slices would take little less than so many matches do. */
  static final int FEW_MATCHES = 2048;

  /** Each turn reads the whole slice, and epochs that have yet to end each bring a turn. */
  private static final int LONGEST = 1024;

  private static final int LONGEST_OF_THE_PAST = 1 << 16;

  /** A slice takes a few epochs to be answered, and shorter ones would never catch up. */
  private static final int SHORTEST = 16;

  /** A match in an array that may be half empty, and the copies that judging it makes. */
  private static final int BYTES_A_MATCH = 64;

  private final InstanceGroup group;
  private final LongSupplier bytesASlice;
  private final long bytesAnEpoch;
  private final UnknownPast past;

  /** By slot. */
  private final Map<Integer, FormulaHistory> histories = new HashMap<>();

  private long first;
  private int span;

  /** Those whose nodes have closed, and have only gaps from this slice on. It has no end there. */
  private Set<Join> closedJoins = Set.of();

  /** A slice's matches take about so many bytes, if each node has one in every epoch. */
  SlicedWindow(InstanceGroup group, LongSupplier bytesASlice, long pastEpochs) {
    past = group.plan.unknownPast(pastEpochs);
    this.group = group;
    this.bytesASlice = bytesASlice;
    long matches =
        Arrays.stream(group.rules)
            .filter(Objects::nonNull)
            .flatMapToInt(rule -> Arrays.stream(rule.queries()))
            .distinct()
            .mapToLong(id -> matchesAnEpoch((AtomQuery) group.plan.query(id)))
            .sum();
    bytesAnEpoch = BYTES_A_MATCH * Math.max(1, matches);
    startAgain();
  }

  /** One for a scout, which goes on from where this has come. */
  SlicedWindow copyFor(InstanceGroup scout) {
    var copy = new SlicedWindow(scout, bytesASlice, past.epochs());
    copy.histories.replaceAll((slot, _) -> historyOf(slot).copy());
    copy.turnTo(next());
    return copy;
  }

  /** Forgets all that it has read. The group must ask afresh. */
  void startAgain() {
    turnTo(group.firstRead());
    closedJoins = Set.of();
    for (int slot = 0; slot < group.rules.length; slot++) {
      if (group.rules[slot] != null) {
        long end = group.anchor + group.span() + 1;
        UnknownPast seen = past.asSeenBy(requireNonNull(group.rules[slot]).reach(), group.anchor);
        histories.put(slot, new FormulaHistory(group.residual(slot), group.firstOpen(), end, seen));
      }
    }
  }

  /** The first epoch of the slice that is asked for. */
  long first() {
    return first;
  }

  /** How many more it has. */
  int span() {
    return span;
  }

  /** What to ask in place of a template of the whole window. */
  Template narrow(Join join, Template template) {
    return group.plan.intern(template.upTo(closedJoins.contains(join) ? FOREVER : 0));
  }

  /** What its histories take of the heap. */
  long bytes() {
    return histories.values().stream().mapToLong(FormulaHistory::bytes).sum();
  }

  /** The first epoch that some open slot has not read, or {@code FOREVER}. */
  long next() {
    histories.keySet().removeIf(slot -> group.rules[slot] == null);
    return histories.values().stream().mapToLong(FormulaHistory::next).min().orElse(FOREVER);
  }

  /** The last epoch that a slot has read, or {@code FOREVER} once no more can come. */
  long through(int slot) {
    long next = historyOf(slot).next();
    return next == FOREVER ? FOREVER : next - 1;
  }

  /** Reads what has been answered since a slot's last turn, and says what is known now. */
  Truths read(int slot, GroupProgression progression) {
    FormulaHistory history = historyOf(slot);
    RulePlan rule = requireNonNull(group.rules[slot]);
    long answered = Math.min(progression.answeredThrough(group, rule), lastFor(rule));
    progression.countWork(history.read(progression.knowledge(), answered));
    history.forgetBefore(group.firstOpen());
    return history.truths();
  }

  /** The same for a slot that is a single instance. Returns what is left of that. */
  CoreFormula progressed(int slot, GroupProgression progression) {
    read(slot, progression);
    return historyOf(slot).residual();
  }

  /**
   * Turns to the next slice, if every open slot has read this one to its end. If it says so, the
   * group must ask afresh.
   */
  boolean advance(GroupProgression progression) {
    long next = next();
    if (next == FOREVER || next <= first + span) {
      return false;
    }
    turnTo(next);
    closedJoins = progression.joinsClosedFrom(group, next);
    return true;
  }

  private void turnTo(long epoch) {
    first = epoch;
    int longest = Math.clamp(group.anchor - first, LONGEST, LONGEST_OF_THE_PAST);
    span = Math.clamp(bytesASlice.getAsLong() / bytesAnEpoch, SHORTEST, longest) - 1;
  }

  private static int matchesAnEpoch(AtomQuery query) {
    NodeSet nodes = query.join().named();
    return query.countsNodes() && nodes != null ? nodes.size() : 1;
  }

  private FormulaHistory historyOf(int slot) {
    return requireNonNull(histories.get(slot));
  }

  private long lastFor(RulePlan rule) {
    return Arrays.stream(rule.requests()).allMatch(each -> closedJoins.contains(each.join()))
        ? FOREVER
        : first + span;
  }
}
