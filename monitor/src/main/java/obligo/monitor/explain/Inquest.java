package obligo.monitor.explain;

import static obligo.model.Epochs.plus;

import java.util.List;
import obligo.language.Place;
import obligo.language.Trigger;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.model.VerdictSink;
import obligo.monitor.plan.AtomProbe;

/**
 * The instance that is being explained.
 *
 * @param node {@link VerdictSink#NONE} if no event triggered it
 * @param trigger {@link Event#UNDECLARED} if no event triggered it
 * @param offset the work is done in internal epochs, and the story is told in external ones
 */
public record Inquest(LoneRule rule, int node, long epoch, Event trigger, EpochOffset offset) {
  /** The first epoch that it can read, and not a later one than its own. */
  long first() {
    return Math.max(0, epoch + Math.min(0, rule.compiled.reach().first()));
  }

  long last() {
    return plus(epoch, Math.max(0, rule.compiled.reach().last()));
  }

  /** The probes of a global rule stand for all its instances, so their needs say nothing. */
  long first(AtomProbe probe) {
    return isGlobal() ? first() : Math.max(0, epoch + probe.use().first());
  }

  long last(AtomProbe probe) {
    return isGlobal() ? last() : plus(epoch, probe.use().last());
  }

  private boolean isGlobal() {
    return !(rule.rule().trigger() instanceof Trigger.OnEvent);
  }

  List<Integer> nodesOf(AtomProbe probe) {
    return switch (probe.atom().place()) {
      case Place.Here() -> List.of(node);
      case Place.Addressed(var field) -> List.of((int) trigger.words()[field.slot()]);
      case Place.Named named -> named.members();
    };
  }

  List<Integer> nodes() {
    return rule.probes().stream()
        .flatMap(probe -> nodesOf(probe).stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** What it asks of one node. */
  public List<Lookup> lookupsAt(int asked) {
    return rule.probes().stream()
        .filter(probe -> nodesOf(probe).contains(asked))
        .map(probe -> Lookup.of(this, probe))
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
}
