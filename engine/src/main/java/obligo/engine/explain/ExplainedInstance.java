package obligo.engine.explain;

import static obligo.model.Epochs.plus;

import java.util.List;
import obligo.language.Place;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.VerdictSink;

/**
 * The instance that is being explained.
 *
 * @param node {@link VerdictSink#NONE} if no event triggered it, and so is {@code index}
 * @param trigger {@link Event#UNDECLARED} if no event triggered it
 * @param offset the work is done in internal epochs, and the story is told in external ones
 */
public record ExplainedInstance(
    ExplainedRule rule, int node, long epoch, int index, Event trigger, EpochOffset offset) {
  /** The first epoch that it can read, and not a later one than its own. */
  public long first() {
    return Math.max(0, epoch + Math.min(0, rule.reach().from()));
  }

  public long last() {
    return plus(epoch, Math.max(0, rule.reach().to()));
  }

  /** The nodes of a place that no inner event names. */
  public List<Integer> nodesOf(Place place) {
    return switch (place) {
      case Place.Here() -> List.of(node);
      case Place.Addressed(var field) -> List.of((int) trigger.words()[field.slot()]);
      case Place.Named named -> named.members();
      case Place.OfBound _ -> throw new IllegalArgumentException("no event is bound: " + place);
    };
  }

  /** An epoch as the story names it. */
  long shown(long internal) {
    return offset.external(internal);
  }

  String nameOf(int number) {
    return rule.topology().name(number);
  }
}
