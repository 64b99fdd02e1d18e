package obligo.logic;

import static obligo.logic.Stretch.EVERY_NODE;
import static obligo.model.Epochs.FOREVER;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import obligo.language.Truth;
import obligo.language.Value.FieldSummary;
import org.jspecify.annotations.Nullable;

/** What has been answered for one slot. */
final class SlotFacts {
  private static final int MANY_EVENTS = 1 << 14;
  private static final int LEAST_PART_DROPPED = 16;

  static final List<Stretch> ALL_EPOCHS = List.of(new Stretch(EVERY_NODE, -FOREVER, FOREVER));

  /** What lies in some epochs of gaps that many instances share. */
  private record SharedGaps(NodeGaps all, long from, long to) {
    SharedGaps within(long first, long last) {
      return new SharedGaps(all, Math.max(from, first), Math.min(to, last));
    }

    boolean hasAnyIn(long first, long last) {
      return all.hasAnyIn(Math.max(from, first), Math.min(to, last));
    }
  }

  private final long earliest;
  private final List<Stretch> gaps = new ArrayList<>();
  private final List<SharedGaps> shared = new ArrayList<>();

  /** It is told how many of the shared gaps each reading has walked. */
  private final IntConsumer whenWalked;

  private int mostWalked;

  private LateNodes late = LateNodes.NONE;
  private Rows rows;

  /** The matches that came one by one. The detail of a row is the place of its event here. */
  private List<Occurrence> events;

  /** Each as it was last read, so that the next epoch's instance need not read all again. */
  private final List<SlidingSummary> summaries;

  private @Nullable List<Stretch> relevant;
  private boolean ofState;
  private long totalledThrough;
  private long heard;
  private long heardFromAll;

  SlotFacts(long earliest, IntConsumer whenWalked) {
    this(earliest, whenWalked, new Rows(), new ArrayList<>(), new ArrayList<>());
  }

  private SlotFacts(
      long earliest,
      IntConsumer whenWalked,
      Rows rows,
      List<Occurrence> events,
      List<SlidingSummary> summaries) {
    this.earliest = earliest;
    this.whenWalked = whenWalked;
    this.rows = rows;
    this.events = events;
    this.summaries = summaries;
  }

  /** What an atom sees that names a hidden field: nothing saved, and no epoch complete. */
  static SlotFacts blind(long earliest) {
    SlotFacts facts = new SlotFacts(earliest, _ -> {});
    facts.heard(FOREVER, LateNodes.NONE);
    facts.gap(EVERY_NODE, earliest, FOREVER);
    return facts;
  }

  /** These facts as an atom sees them that can match only in some epochs, and only some events. */
  SlotFacts narrowed(List<Stretch> epochs, @Nullable Function<Occurrence, Truth> filter) {
    SlotFacts view =
        filter != null || epochs.isEmpty()
            ? new SlotFacts(earliest, this::noteWalked)
            : new SlotFacts(earliest, this::noteWalked, rows, events, summaries);
    view.relevant = epochs;
    view.ofState = ofState;
    view.heard(heard, late);
    for (int i = 0; i < epochs.size() && !(gaps.isEmpty() && shared.isEmpty()); i++) {
      Stretch kept = epochs.get(i);
      if (kept.node() == EVERY_NODE) {
        gaps.forEach(gap -> view.gap(gap.within(kept.from(), kept.to())));
        shared.forEach(each -> view.share(each.within(kept.from(), kept.to())));
        continue;
      }
      for (Stretch gap : gapsAround(kept.from(), kept.from())) {
        if (gap.holds(kept.node(), kept.from())) {
          view.gap(kept.within(gap.from(), gap.to()));
        }
      }
    }
    if (filter != null) {
      for (Occurrence event : events) {
        switch (filter.apply(event)) {
          case TRUE -> view.event(event);
          // It cannot be ordered against a stand-in of its own epoch, which is as good as a gap.
          case UNKNOWN -> view.gap(event.node(), event.epoch(), event.epoch());
          case FALSE -> {}
        }
      }
    }
    return view;
  }

  void clear() {
    rows.clear();
    events.clear();
    summaries.clear();
    ofState = false;
    totalledThrough = -FOREVER;
    gaps.clear();
    shared.clear();
    mostWalked = 0;
    gap(EVERY_NODE, earliest, -1);
    heard(-1, LateNodes.NONE);
  }

  void setTotalledThrough(long epoch) {
    totalledThrough = epoch;
  }

  long totalledThrough() {
    return totalledThrough;
  }

  void heard(long through, LateNodes exceptions) {
    heard = Math.max(-1, through);
    heardFromAll = Math.min(heard, exceptions.least());
    late = exceptions;
  }

  /** The watermark of the nodes that are not late. */
  long heard() {
    return heard;
  }

  long heardFromAll() {
    return heardFromAll;
  }

  long heardFrom(int node) {
    return node == Facts.ANY_NODE || node == EVERY_NODE
        ? heardFromAll
        : late.throughOf(node, heard);
  }

  boolean hasLate() {
    return heardFromAll < heard;
  }

  List<LateNodes.Level> late() {
    return late.behind(heard);
  }

  boolean isNarrowed() {
    return relevant != null;
  }

  /** Where an event could match, in ascending order. No other epoch is waited for. */
  List<Stretch> relevant() {
    return relevant == null ? ALL_EPOCHS : relevant;
  }

  /** The last epoch of a window that must be waited for, or -1. */
  long lastRelevant(long from, long to) {
    if (relevant == null) {
      return to;
    }
    long last = -1;
    for (Stretch each : relevant) {
      last = each.meets(from, to) ? Math.min(to, each.to()) : last;
    }
    return last;
  }

  void gap(int node, long from, long to) {
    if (earliest
        <= to) { // Each slot is cleared by way of this, and most have no past to be unknown.
      gap(new Stretch(node, from, to));
    }
  }

  void gap(Stretch gap) {
    if (Math.max(gap.from(), earliest) <= gap.to()) {
      gaps.add(gap.from() < earliest ? gap.within(earliest, gap.to()) : gap);
    }
  }

  void gaps(NodeGaps all, long from, long to) {
    share(new SharedGaps(all, Math.max(from, earliest), to));
  }

  private void share(SharedGaps some) {
    if (some.hasAnyIn(some.from, some.to)) {
      shared.add(some);
    }
  }

  /** Every gap that reaches into some epochs, and perhaps others. The caller may sort them. */
  List<Stretch> gapsAround(long from, long to) {
    if (shared.isEmpty()) {
      return gaps;
    }
    List<Stretch> found = new ArrayList<>(gaps);
    for (SharedGaps each : shared) {
      for (Stretch gap : each.all.in(Math.max(from, each.from), Math.min(to, each.to))) {
        found.add(gap.within(each.from, each.to));
      }
    }
    noteWalked(found.size() - gaps.size());
    return found;
  }

  private void noteWalked(int walked) {
    mostWalked = Math.max(mostWalked, walked);
    whenWalked.accept(walked);
  }

  /** Among them are all gaps of {@link Stretch#EVERY_NODE}, which are never shared. */
  List<Stretch> ownGaps() {
    return gaps;
  }

  /** Those that have a gap in some epochs. One may come several times. */
  IntStream nodesWithGaps(long from, long to) {
    return IntStream.concat(
        gaps.stream().filter(gap -> gap.meets(from, to)).flatMapToInt(Stretch::nodes),
        shared.stream()
            .map(each -> each.within(from, to))
            .flatMapToInt(each -> each.all.nodesIn(each.from, each.to).stream()));
  }

  boolean hasGap(long from, long to) {
    for (int i = 0; i < gaps.size(); i++) {
      if (gaps.get(i).meets(from, to)) {
        return true;
      }
    }
    for (int i = 0; i < shared.size(); i++) {
      if (shared.get(i).hasAnyIn(from, to)) {
        return true;
      }
    }
    return false;
  }

  Rows rows() {
    return rows;
  }

  void event(Occurrence event) {
    keep(event);
    note(event, 1);
  }

  private void note(Occurrence event, int change) {
    for (int i = 0; i < summaries.size(); i++) {
      summaries.get(i).note(event, change);
    }
  }

  BigDecimal summarize(FieldSummary aggregate, long from, long to) {
    for (int i = 0; i < summaries.size(); i++) {
      if (summaries.get(i).isOf(aggregate)) {
        return summaries.get(i).over(from, to, this);
      }
    }
    summaries.add(new SlidingSummary(aggregate));
    return summaries.getLast().over(from, to, this);
  }

  /** Puts other events in place of each epoch's own. */
  void replaceEvents(UnaryOperator<List<Occurrence>> ofAnEpoch) {
    List<Occurrence> all = events(0, FOREVER);
    rows = new Rows();
    events = new ArrayList<>();
    summaries.clear();
    for (int first = 0, end; first < all.size(); first = end) {
      long epoch = all.get(first).epoch();
      for (end = first + 1; end < all.size() && all.get(end).epoch() == epoch; ) {
        end++;
      }
      ofAnEpoch.apply(all.subList(first, end)).forEach(this::keep);
    }
  }

  private void keep(Occurrence event) {
    rows.add(event.epoch(), event.node(), 1, events.size());
    events.add(event);
  }

  /** The events of these epochs, in the order of their epochs. */
  List<Occurrence> events(long from, long to) {
    List<Occurrence> found = new ArrayList<>();
    for (int row = rows.firstFrom(from), end = rows.firstFrom(to + 1); row < end; row++) {
      found.add(eventOf(row));
    }
    return found;
  }

  Occurrence eventOf(int row) {
    if (events.size() != rows.size()) {
      throw new IllegalStateException("a slot whose events are read was given only counts");
    }
    return events.get((int) rows.detail(row));
  }

  void change(int node, long epoch, long deltaOn, long deltaUnknown) {
    ofState = true;
    rows.add(epoch, node, deltaOn, deltaUnknown);
  }

  boolean hasEvents() {
    return !events.isEmpty();
  }

  boolean isOfState() {
    return ofState;
  }

  int size() {
    return rows.count() + gaps.size() + Math.max(shared.size(), mostWalked);
  }

  void dropBefore(long epoch) {
    gaps.removeIf(gap -> gap.to() < epoch);
    shared.replaceAll(each -> each.within(epoch, FOREVER));
    shared.removeIf(each -> !each.hasAnyIn(epoch, FOREVER));
    mostWalked = 0;
    Rows old = rows;
    int dropped = old.firstFrom(epoch);
    // To copy very many for the sake of a few would cost a whole window in each epoch.
    if (dropped == 0
        || (events.size() > MANY_EVENTS && dropped < events.size() / LEAST_PART_DROPPED)) {
      return;
    }
    rows = new Rows();
    if (!events.isEmpty()) {
      List<Occurrence> all = events;
      events = new ArrayList<>();
      for (Occurrence event : all) {
        if (event.epoch() >= epoch) {
          keep(event);
        } else {
          note(event, -1);
        }
      }
      return;
    }
    Map<Integer, long[]> sums = new TreeMap<>();
    for (int row = 0; row < dropped && ofState; row++) {
      long[] sum = sums.computeIfAbsent(old.node(row), _ -> new long[2]);
      sum[0] += old.amount(row);
      sum[1] += old.detail(row);
    }
    sums.values().removeIf(sum -> sum[0] == 0 && sum[1] == 0);
    sums.forEach((node, sum) -> change(node, epoch - 1, sum[0], sum[1]));
    for (int row = dropped; row < old.size(); row++) {
      rows.add(old.epoch(row), old.node(row), old.amount(row), old.detail(row));
    }
  }
}
