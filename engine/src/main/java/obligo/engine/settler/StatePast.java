package obligo.engine.settler;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that one state's history has shed, as <b>pages</b> on the disk. A page is a history by
 * itself, which begins with the value of every key, so no reader needs more than one at a time.
 */
final class StatePast {
  /** By their first epochs. They may overlap, but none lies within another. */
  private final NavigableMap<Long, StateHistory> pages = new TreeMap<>();

  /** The last pages that follow on each other begin here. */
  private long unbrokenFrom = Long.MAX_VALUE;

  /** The histories of the {@link StateReplay}s that run. */
  private final List<StateHistory> lent = new ArrayList<>();

  /** Adds the page for the epochs from one up to another, unless it has them or gets no page. */
  void add(long from, long end, Supplier<@Nullable StateHistory> maker) {
    StateHistory page = endOfPages(from) >= end ? null : maker.get();
    if (page == null) {
      return;
    }
    for (var later = pages.ceilingEntry(from);
        later != null && later.getValue().next() <= end;
        later = pages.ceilingEntry(from)) {
      drop(later);
    }
    boolean isLast = pages.isEmpty() || pages.lastEntry().getValue().next() < end;
    if (isLast && (pages.isEmpty() || pages.lastEntry().getValue().next() < from)) {
      unbrokenFrom = from;
    }
    pages.put(from, page);
  }

  private void drop(Map.Entry<Long, StateHistory> page) {
    pages.remove(page.getKey());
    page.getValue().log().release();
  }

  /** Drops the pages that have no epoch from this one on. */
  void dropBefore(long epoch) {
    while (!pages.isEmpty() && pages.firstEntry().getValue().next() <= epoch) {
      drop(pages.firstEntry());
    }
  }

  void lend(StateHistory ofAReplay) {
    lent.add(ofAReplay);
  }

  void takeBack(StateHistory ofAReplay) {
    lent.remove(ofAReplay);
  }

  /** The page or the replay that has an epoch, if any. */
  @Nullable StateHistory holding(long epoch) {
    StateHistory page = pageOf(epoch);
    for (int i = 0; page == null && i < lent.size(); i++) {
      StateHistory replay = lent.get(i);
      page = replay.shedUntil() <= epoch && epoch < replay.next() ? replay : null;
    }
    return page;
  }

  /** The same, but it need have only the values with which that epoch begins. */
  @Nullable StateHistory reaching(long epoch) {
    return lent.stream()
        .filter(replay -> replay.shedUntil() <= epoch && epoch <= replay.next())
        .findFirst()
        .orElse(pageOf(epoch));
  }

  private @Nullable StateHistory pageOf(long epoch) {
    var floor = pages.floorEntry(epoch);
    return floor != null && epoch < floor.getValue().next() ? floor.getValue() : null;
  }

  /** The first epoch from this one on that it lacks. */
  long endOfKept(long epoch) {
    long end = endOfPages(epoch);
    for (StateHistory next = holding(end); next != null; next = holding(end)) {
      end = endOfPages(next.next());
    }
    return end;
  }

  private long endOfPages(long epoch) {
    long end = epoch;
    for (StateHistory page = pageOf(end); page != null; page = pageOf(end)) {
      end = (end >= unbrokenFrom ? pages.lastEntry().getValue() : page).next();
    }
    return end;
  }
}
