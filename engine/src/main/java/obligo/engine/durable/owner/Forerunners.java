package obligo.engine.durable.owner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import obligo.engine.durable.rows.AskedRows;
import obligo.engine.durable.rows.DurableContext;
import obligo.planner.Lookup;
import obligo.protocol.InstanceId;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/**
 * A lasting obligation is answered only after two commits, which would make a verdict late. So a
 * new step is also asked at once, as an ordinary obligation. Those answers stay in the heap, and
 * serve until the step's cursors include it.
 */
final class Forerunners {
  /** Further steps wait for their cursors. */
  private static final int MOST = 1 << 16;

  /** Each takes about a quarter of this, so together they add a quarter to the room at most. */
  private static final int ROOM_BYTES_FOR_ONE = 1024;

  private static final class Forerunner {
    final AskedRows.Row row;
    long due;
    int judgedWith;

    Forerunner(AskedRows.Row row) {
      this.row = row;
    }

    int facts() {
      return row.matches().size() + row.gaps().size();
    }
  }

  private final DurableContext context;
  private final Map<InstanceId, Forerunner> bySteps = new HashMap<>();
  private final Map<List<Integer>, AskedRows> unasked = new LinkedHashMap<>();
  private final NavigableSet<InstanceId> woken = new TreeSet<>();

  Forerunners(DurableContext context) {
    this.context = context;
  }

  void add(StoredInstance row, StoredInstance.Step step) {
    Lookup lookup = step.lookup();
    List<Integer> place = row.nodesOf(lookup, context.node());
    if (place.isEmpty()
        || bySteps.size()
            >= Math.min(MOST, context.instanceBytes().getAsLong() / ROOM_BYTES_FOR_ONE)) {
      return;
    }
    var forerunner =
        new Forerunner(
            unasked
                .computeIfAbsent(
                    place, _ -> new AskedRows(context, new IntArrayList(place).toIntArray()))
                .add(
                    new Question(lookup.query().name(), lookup.need()),
                    step.key().high(),
                    step.key().low(),
                    row.argumentsOf(lookup, context.node()),
                    row.from(lookup),
                    row.to(lookup)));
    InstanceId instance = step.instance(); // To hold the whole step would take a third more heap.
    forerunner.row.onAnswer(
        () -> {
          // A hub's match may come before the answer that covers it.
          if (forerunner.facts() != (place.size() == 1 ? forerunner.judgedWith : 0)
              || forerunner.row.through().most() >= forerunner.due) {
            woken.add(instance);
          }
        });
    bySteps.put(row.id, forerunner);
  }

  /** Asks about those that have been added. */
  void ask() {
    unasked.values().forEach(rows -> rows.ask(/* isUrgent= */ true));
    unasked.clear();
  }

  AskedRows.@Nullable Row of(InstanceId step) {
    Forerunner forerunner = bySteps.get(step);
    return forerunner == null ? null : forerunner.row;
  }

  /** The step's instance has been judged, and silence before this epoch cannot decide it. */
  void sleep(InstanceId step, long due) {
    Forerunner forerunner = bySteps.get(step);
    if (forerunner != null) {
      forerunner.due = due;
      forerunner.judgedWith = forerunner.facts();
    }
  }

  void remove(InstanceId step) {
    Forerunner forerunner = bySteps.remove(step);
    if (forerunner != null) {
      forerunner.row.drop();
    }
  }

  void wake(InstanceId instance) {
    woken.add(instance);
  }

  /** An instance that is to be judged again, if there is one. */
  @Nullable InstanceId takeWoken() {
    return woken.pollFirst();
  }
}
