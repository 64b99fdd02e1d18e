package obligo.storage.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import obligo.model.Batch;
import obligo.model.Event;

/** Finds an epoch in batches that each begin where the one before ends. */
public final class Batches {
  private Batches() {}

  /** Those that speak of the epoch. */
  public static List<Batch> of(long epoch, List<Batch> batches) {
    int from = firstReaching(epoch, batches, Batch::through);
    int to = from;
    while (to < batches.size() && batches.get(to).epoch() <= epoch) {
      to++;
    }
    return batches.subList(from, to);
  }

  /**
   * The place of the first item, in a list that is sorted by it, whose reach is that epoch or more.
   */
  static <T> int firstReaching(long epoch, List<T> items, ToLongFunction<T> reach) {
    int from = 0;
    for (int above = items.size(); from < above; ) {
      int middle = (from + above) >>> 1;
      if (reach.applyAsLong(items.get(middle)) < epoch) {
        from = middle + 1;
      } else {
        above = middle;
      }
    }
    return from;
  }

  /** All that these batches of an epoch say of it, as one batch at offset 0. */
  public static Batch join(long epoch, List<Batch> batches) {
    if (batches.isEmpty()) {
      return new Batch(epoch, 0, List.of(), Batch.End.MORE, epoch, false, false);
    }
    Batch last = batches.getLast();
    if (batches.size() == 1 && last.epoch() == epoch) {
      return last;
    }
    List<Event> events = new ArrayList<>();
    boolean restate = false;
    int knownTypes = Batch.Marks.UNSAID;
    Batch.Marks marks = new Batch.Marks(List.of(), 0, last.marks().keepsStates());
    for (Batch batch : batches) {
      if (batch.epoch() == epoch) {
        events.addAll(batch.events());
        restate |= batch.restate();
        knownTypes = Math.max(knownTypes, batch.marks().knownTypes());
        marks = batch.marks().equals(Batch.Marks.NONE) ? marks : batch.marks();
      }
    }
    return new Batch(epoch, 0, events, last.end(), last.through(), restate, last.close(), marks)
        .knowing(knownTypes);
  }
}
