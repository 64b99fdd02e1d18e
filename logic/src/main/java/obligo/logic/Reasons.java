package obligo.logic;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.language.Place;
import obligo.language.Value;
import obligo.model.Epochs;
import obligo.model.Topology;
import obligo.model.Verdict;

/**
 * Says in a line what was seen for an instance, such as "no capture; release at +4". Epochs count
 * from the instance's own, so that lines repeat and cost the log little.
 */
public final class Reasons {
  private static final int MOST_ITEMS = 4;

  /**
   * What a slot is called, and the epochs in which the rule reads it, counted from the instance's.
   */
  public record Subject(String name, boolean atGroup, long first, long last) {}

  private record Sighting(long epoch, int node) {}

  private final List<String> nodes;
  private final long epoch;
  private final boolean undecided;
  private final Set<String> parts = new LinkedHashSet<>();

  public Reasons(List<String> nodes, long epoch, Verdict verdict) {
    this.nodes = nodes;
    this.epoch = epoch;
    undecided = verdict == Verdict.UNDECIDED;
  }

  /**
   * If the formula is a residual, the line speaks only of the epochs that it still reads. A step
   * with no subject belongs to another instance, and is left out.
   */
  public String describe(Formula formula, Map<Integer, Subject> subjects, Facts facts) {
    describeConditions(formula, subjects, facts);
    SlotUse.of(formula, epoch, epoch).stream()
        .collect(Collectors.groupingBy(SlotUse::slot, TreeMap::new, Collectors.toList()))
        .forEach(
            (slot, uses) -> {
              for (int answering : facts.answering(slot)) {
                Subject subject = subjects.get(answering);
                if (subject != null) {
                  describeSlot(subject, uses, seen(facts, slot, answering));
                }
              }
            });
    return parts.isEmpty() ? "nothing more had to be read" : listed(parts, "; ");
  }

  /** What is answered for a slot counts only as far as the trigger lets it. */
  private static SlotFacts seen(Facts facts, int slot, int answering) {
    Scope scope = facts.scope();
    if (scope == null) {
      return facts.slot(slot);
    }
    Glossary.Entry atom = scope.glossary().atoms().get(slot);
    boolean nowhere = atom.place() instanceof Place.Addressed && scope.members(slot).isEmpty();
    return nowhere || (atom.named().isEmpty() && atom.ownersTests().isEmpty())
        ? scope.slot(slot)
        : facts.slot(answering);
  }

  /** Gives the totals of the conditions that are judged at the instance's own epoch. */
  private void describeConditions(Formula formula, Map<Integer, Subject> subjects, Facts facts) {
    switch (formula) {
      case Formula.Holds holds ->
          describeTotals(holds, subjects, Objects.requireNonNull(facts.scope()));
      case Formula.Not _, Formula.And _, Formula.Or _ ->
          formula.operands().forEach(operand -> describeConditions(operand, subjects, facts));
      case Formula.At(long at, var operand) when at == epoch ->
          describeConditions(operand, subjects, facts);
      default -> {}
    }
  }

  private void describeTotals(Formula.Holds holds, Map<Integer, Subject> subjects, Scope scope) {
    if (holds.spans().isEmpty()) {
      parts.add(
          "a condition on the trigger is "
              + (new ConditionJudge(holds, scope, Assumptions.NONE).at(epoch) > 0));
    }
    var aggregates = scope.glossary().aggregates().get(holds.condition());
    for (int i = 0; i < aggregates.size(); i++) {
      if (aggregates.get(i) instanceof Value.NodeCount) {
        continue;
      }
      Formula.Span span = holds.spans().get(i);
      SlotFacts facts = scope.slot(span.slot());
      long from = epoch + span.from();
      long to = epoch + span.to();
      String name = Objects.requireNonNull(subjects.get(span.slot())).name();
      parts.add(
          (aggregates.get(i) instanceof Value.FieldSummary(var summary, _, var field, _)
                  ? summary.name().toLowerCase(Locale.ROOT) + " of " + name + "." + field.name()
                  : "count of " + name)
              + " is "
              + Aggregates.textSoFar(aggregates.get(i), facts, from, to)
              + (facts.hasGap(from, to)
                      || Assumptions.NONE.answeredByAll(facts, from, to) != Certainty.TRUE
                  ? " so far"
                  : ""));
    }
  }

  private void describeSlot(Subject subject, List<SlotUse> uses, SlotFacts facts) {

    long first = uses.stream().mapToLong(SlotUse::first).min().orElseThrow();
    long last = uses.stream().mapToLong(SlotUse::last).max().orElseThrow();
    describeAtom(subject, facts.isOfState(), Math.max(0, first), last, facts);
    if (undecided && first < 0 && facts.hasGap(first, Math.min(-1, last))) {
      parts.add("the time before the first epoch is unknown");
    }
  }

  private void describeAtom(
      Subject subject, boolean ofState, long first, long last, SlotFacts facts) {
    (undecided ? facts.nodesWithGaps(first, last) : IntStream.empty())
        .sorted()
        .distinct()
        .limit(MOST_ITEMS + 1)
        .forEach(node -> parts.add(nameOf(node) + " has a gap or is closed"));
    Rows rows = facts.rows();
    var found = ofState ? onsets(facts, rows::amount, first, last) : matches(rows, first, last);
    List<Sighting> unknown = ofState ? onsets(facts, rows::detail, first, last) : List.of();
    if (!found.isEmpty()) {
      parts.add(subject.name() + " at " + listed(subject, found));
    } else if (unknown.isEmpty()) {
      describeAbsence(subject, Math.max(first, firstAsked(facts)), last, facts.heardFromAll());
    }
    if (!unknown.isEmpty() && (undecided || found.isEmpty())) {
      parts.add(subject.name() + " unknown at " + listed(subject, unknown));
    }
  }

  private static long firstAsked(SlotFacts facts) {
    return facts.ownGaps().stream()
        .filter(gap -> gap.node() == Stretch.EVERY_NODE)
        .mapToLong(gap -> gap.to() + 1)
        .reduce(0, Math::max);
  }

  /** Says that an atom was absent, but only of the epochs that were read and answered for. */
  private void describeAbsence(Subject subject, long first, long last, long heard) {
    long through = Math.min(last, heard);
    if (Epochs.plus(epoch, subject.last()) < 0) {
      parts.add("no " + subject.name());
    } else if (first <= through) {
      parts.add(
          "no "
              + subject.name()
              + (first > Math.max(0, epoch + subject.first()) ? " from " + offset(first) : "")
              + (through < Epochs.plus(epoch, subject.last()) ? " up to " + offset(through) : ""));
    }
  }

  private static List<Sighting> matches(Rows rows, long first, long last) {
    List<Sighting> found = new ArrayList<>();
    for (int row = rows.firstFrom(first), end = rows.firstFrom(last + 1); row < end; row++) {
      for (long times = Math.min(rows.amount(row), MOST_ITEMS + 1); times > 0; times--) {
        keepIfAmongTheFirst(found, rows.epoch(row), rows.node(row));
      }
    }
    return found;
  }

  /** The epochs from which the sum of a node's changes is above 0. */
  private static List<Sighting> onsets(
      SlotFacts facts, IntToLongFunction change, long first, long last) {
    Rows rows = facts.rows();
    List<Sighting> found = new ArrayList<>();
    var sums = new Int2LongLinkedOpenHashMap();
    IntSet above = new IntOpenHashSet();
    for (int row = 0, end = first > last ? 0 : rows.firstFrom(last + 1); row < end; ) {
      long at = Math.max(first, rows.epoch(row));
      for (; row < end && rows.epoch(row) <= at; row++) {
        sums.addTo(rows.node(row), change.applyAsLong(row));
      }
      for (var sum : sums.int2LongEntrySet()) {
        if (sum.getLongValue() <= 0) {
          above.remove(sum.getIntKey());
        } else if (above.add(sum.getIntKey()) && at <= facts.heardFrom(sum.getIntKey())) {
          // A state lasts, but is known to only as far as its node has answered.
          keepIfAmongTheFirst(found, at, sum.getIntKey());
        }
      }
    }
    return found;
  }

  /** Keeps them by node, and one more than is shown. They must come in the order of epochs. */
  private static void keepIfAmongTheFirst(List<Sighting> kept, long epoch, int node) {
    int at = kept.size();
    while (at > 0 && kept.get(at - 1).node() > node) {
      at--;
    }
    if (at <= MOST_ITEMS) {
      kept.add(at, new Sighting(epoch, node));
    }
    if (kept.size() > MOST_ITEMS + 1) {
      kept.removeLast();
    }
  }

  private String listed(Subject subject, List<Sighting> sightings) {
    return listed(
        sightings.stream()
            .map(
                seen -> (subject.atGroup() ? nameOf(seen.node()) + " " : "") + offset(seen.epoch()))
            .toList(),
        ", ");
  }

  private static String listed(Collection<String> items, String separator) {
    String shown = String.join(separator, items.stream().limit(MOST_ITEMS).toList());
    return items.size() > MOST_ITEMS ? shown + separator + "..." : shown;
  }

  private String nameOf(int node) {
    return node < 0 ? "a member" : Topology.nameAmong(nodes, node);
  }

  public String offset(long other) {
    return (other < epoch ? "" : "+") + (other - epoch);
  }
}
