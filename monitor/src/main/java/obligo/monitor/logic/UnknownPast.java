package obligo.monitor.logic;

import static obligo.model.Epochs.plus;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The epochs before a cluster's first, which are a gap at every node. Monitors number them below 0,
 * where this package has no epochs. So a formula that reads them is judged that much later, on
 * answers that are moved by as much and have the gap in front. A residual counts from its
 * instance's epoch, and is the same either way.
 *
 * @param isState says which queries read a state
 */
public record UnknownPast(long epochs, IntPredicate isState) {
  public static final UnknownPast NONE = new UnknownPast(0, _ -> false);

  private record Moved(long through, EpochSet gaps, MatchSeries series) implements NodeAnswer {}

  /** This past if a formula can read it when judged at that epoch, and otherwise none. */
  public UnknownPast asSeenBy(Reach formula, long epoch) {
    return epoch + formula.first() < 0 ? this : NONE;
  }

  public boolean isEmpty() {
    return epochs == 0;
  }

  /** These answers behind the gap. The result is good only until they change. */
  public Knowledge before(Knowledge answers) {
    if (isEmpty()) {
      return answers;
    }
    Map<Integer, NodeAnswer[]> moved = new HashMap<>();
    return query ->
        moved.computeIfAbsent(
            query,
            _ ->
                Arrays.stream(answers.nodeAnswers(query))
                    .map(each -> move(each, query))
                    .toArray(NodeAnswer[]::new));
  }

  /** Turns epochs that were worked out from {@link #before} back into those of monitors. */
  public EpochSet movedBack(EpochSet moved) {
    return moved.seenWithin(epochs, epochs);
  }

  private NodeAnswer move(NodeAnswer answer, int query) {
    var series = new MatchSeries();
    boolean ofState = isState.test(query);
    if (ofState) {
      series.setState(0, query, MatchSeries.UNKNOWN);
      series.setState(epochs, query, MatchSeries.OFF);
    }
    MatchSeries given = answer.series();
    for (int i = 0; i < given.size(); i++) {
      if (ofState) {
        series.setState(given.epoch(i) + epochs, given.query(i), given.amount(i));
      } else {
        series.addEvents(given.epoch(i) + epochs, given.query(i), given.amount(i));
      }
    }
    EpochSet gaps = EpochSet.of(0, epochs).union(answer.gaps().seenWithin(-epochs, -epochs));
    return new Moved(plus(answer.through(), epochs), gaps, series);
  }
}
