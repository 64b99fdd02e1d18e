package obligo.monitor.explain;

import static obligo.model.Epochs.plus;

import java.util.List;
import obligo.language.BasicForms;
import obligo.language.Place;
import obligo.language.Trigger;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.model.VerdictSink;
import obligo.monitor.logic.UnknownPast;
import obligo.monitor.plan.AtomQuery;

/**
 * The instance that is being explained.
 *
 * @param node {@link VerdictSink#NONE} if no event triggered it
 * @param trigger {@link Event#UNDECLARED} if no event triggered it
 * @param offset the work is done in internal epochs, and the story is told in external ones
 */
public record ExplainedInstance(
    SingleRulePlan rule, int node, long epoch, Event trigger, EpochOffset offset) {
  /** The first epoch that it can read, and not a later one than its own. */
  long first() {
    return Math.max(0, epoch + Math.min(0, rule.compiled.reach().first()));
  }

  long last() {
    return plus(epoch, Math.max(0, rule.compiled.reach().last()));
  }

  /** The queries of a global rule stand for all its instances, so their needs say nothing. */
  long first(AtomQuery query) {
    return isGlobal() ? first() : Math.max(0, epoch + query.use().first());
  }

  long last(AtomQuery query) {
    return isGlobal() ? last() : plus(epoch, query.use().last());
  }

  private boolean isGlobal() {
    return !(rule.rule().trigger() instanceof Trigger.OnEvent);
  }

  List<Integer> nodesOf(AtomQuery query) {
    return switch (query.atom().place()) {
      case Place.Here() -> List.of(node);
      case Place.Addressed(var field) -> List.of((int) trigger.words()[field.slot()]);
      case Place.Named named -> named.members();
      default -> throw BasicForms.unexpected(query.atom().place());
    };
  }

  public List<Integer> nodes() {
    return rule.queries().stream()
        .flatMap(query -> nodesOf(query).stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** What it asks of one node. */
  public List<Lookup> lookupsAt(int asked) {
    return rule.queries().stream()
        .filter(query -> nodesOf(query).contains(asked))
        .map(query -> Lookup.of(this, query))
        .toList();
  }

  /** An epoch as the story names it. */
  long shown(long internal) {
    return offset.external(internal);
  }

  Topology topology() {
    return rule.plan.version().ruleSet().topology();
  }

  String nameOf(int number) {
    return topology().nodes().get(number);
  }

  /** The epochs before the first, if it can read them. */
  UnknownPast past() {
    return rule.plan.unknownPast(offset.pastEpochs()).asSeenBy(rule.compiled.reach(), epoch);
  }
}
