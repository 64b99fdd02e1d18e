package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.monitor.logic.Term;
import obligo.monitor.plan.Plans;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;

/**
 * The residuals of old cases, as a checkpoint holds them, so that a deadline of days does not hold
 * on to days of journal. A residual is as good at one time as at another, so they are written a
 * slice at a time, and the monitor goes on in between.
 *
 * <pre>
 * cases = (true epoch index event count (false | true residual)...)... false
 * </pre>
 */
final class SavedCases {

  private final Cases cases;
  private final BatchBytes events;
  private final long oldBefore;
  private final long endEpoch;
  private final ByteWriter out = new ByteWriter();
  private long room;
  private long nextEpoch;
  private long lastEpoch;
  private long floor = FOREVER;

  /**
   * Takes on the cases before {@code oldBefore}. Those of earlier checkpoints, which all lie before
   * {@code endEpoch}, stay however little room there is.
   */
  SavedCases(Cases cases, BatchBytes events, long oldBefore, long endEpoch, long room) {
    this.endEpoch = endEpoch;
    this.cases = cases;
    this.events = events;
    this.oldBefore = oldBefore;
    this.room = room;
  }

  boolean isWhole() {
    return nextEpoch == FOREVER;
  }

  /** The cases to write next: those that it had before, and those that are worth taking on. */
  List<Case> nextSlice(long size, Predicate<Case> isWorthIt) {
    List<Case> slice = new ArrayList<>();
    long from = nextEpoch;
    int[] visited = {0};
    nextEpoch = FOREVER;
    cases.visit(
        from,
        endEpoch,
        each -> {
          // A slice ends between two epochs, so that no case is written twice.
          if (visited[0]++ > size && each.anchor() > lastEpoch) {
            nextEpoch = each.anchor();
            return false;
          }
          lastEpoch = each.anchor();
          each.checkpointed |= each.anchor() < oldBefore && room > 0 && isWorthIt.test(each);
          if (each.checkpointed) {
            room--;
            slice.add(each);
          }
          return true;
        });
    return slice;
  }

  void write(Case old) {
    @Nullable Term[] residuals = old.residuals();
    floor = Math.min(floor, Case.firstRead(residuals, old.anchor()));
    out.writeBool(true);
    out.writeVarint(old.anchor());
    out.writeVarint(old.sheet.page.index(old.entry));
    events.writeEvent(old.trigger, out);
    out.writeVarint(residuals.length);
    for (Term residual : residuals) {
      out.writeBool(residual != null);
      if (residual != null) {
        Residuals.save(residual, old.sheet.plan, out);
      }
    }
  }

  /** Returns the first epoch that the cases can read. */
  long finish(ByteWriter checkpoint) {
    checkpoint.writeRaw(out);
    checkpoint.writeBool(false);
    return floor;
  }

  /** Takes up the cases of a checkpoint that the docket still has open. */
  static void load(ByteReader in, Cases cases, Docket docket, Plans plans, BatchBytes events) {
    while (in.readBool()) {
      long epoch = in.readVarint();
      int index = in.readInt();
      Event trigger = events.readEvent(in);
      Page page = docket.page(epoch);
      int entry = page == null ? -1 : entryOf(page, index);
      @Nullable Term[] residuals = new Term[in.readCount()];
      for (int slot = 0; slot < residuals.length; slot++) {
        Term residual = in.readBool() ? Residuals.load(plans.inForceAt(epoch), in) : null;
        residuals[slot] = page != null && entry >= 0 && page.isOpen(entry, slot) ? residual : null;
      }
      if (page != null && entry >= 0 && page.isOpen(entry)) {
        cases.open(cases.sheetOf(page), entry, trigger, residuals, Case.firstRead(residuals, epoch))
                .checkpointed =
            true;
      }
    }
  }

  private static int entryOf(Page page, int index) {
    int low = 0;
    int high = page.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (page.index(middle) < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return page.index(low) == index ? low : -1;
  }
}
