package obligo.engine.durable.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.GapRanges;
import obligo.engine.durable.rows.SharedValues;
import obligo.engine.owner.RunningTotals;
import obligo.engine.settler.Settler;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.planner.Values;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Feed;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.state.Row;
import org.jspecify.annotations.Nullable;

/**
 * Stands before a node's settler, and answers the distant past of long look-backs from the store.
 * That has copies, so a successor need not read days of the journal. The settler takes the batch
 * from there. The store is only an index of the journal: whatever it lacks, the settler still
 * finds.
 *
 * <p>An answer's gaps hold for its whole batch. Indexes differ only in epochs that the journal has
 * dropped, so one index's gaps touch no row whose window was kept.
 */
public final class EventHistory implements Answerer {
  /** Rows that the filter rules out cost about this much less than a read. */
  private static final int ROWS_A_UNIT = 16;

  /** An answer has about so many matches at most. */
  private static final int MOST_MATCHES = 1 << 14;

  private final DurableContext context;
  private final Settler settler;
  private final EventTable table;
  private final EventFiler filer;
  private final Map<QueryName, Query> queries = new HashMap<>();
  private final Deque<Search> searches = new ArrayDeque<>();
  private int version;
  private long workDone;

  public EventHistory(DurableContext context, Settler settler) {
    this.context = context;
    this.settler = settler;
    table = new EventTable(context.tables());
    filer = new EventFiler(context, table);
  }

  @Override
  public void accept(Obligations batch, long answeredThrough, Reply reply) {
    followRules();
    long through = filer.isIdle() || Feed.isFeed(batch) ? -1 : reachFor(batch);
    if (through <= Math.max(answeredThrough, batch.firstEpoch() - 1)) {
      settler.accept(batch, answeredThrough, reply);
    } else {
      searches.add(new Search(batch, answeredThrough, through, reply));
    }
  }

  /** Does about so much work on filing, and as much on searching. True if any may be left. */
  public boolean step(int budget, long nowMs) {
    followRules();
    if (filer.isIdle()) {
      return false;
    }
    int filed = filer.step(budget, nowMs);
    workDone += filed;
    for (long enough = workDone + budget; workDone < enough && canSearch(); ) {
      Search search = searches.remove();
      if (!search.reply.isCancelled() && !(search.reply.hasCredit() && search.advance(enough))) {
        searches.add(search);
      }
    }
    return filed >= budget || canSearch();
  }

  private boolean canSearch() {
    return searches.stream().anyMatch(each -> each.reply.isCancelled() || each.reply.hasCredit());
  }

  public long workDone() {
    return workDone;
  }

  private void followRules() {
    while (version < context.plans().rulebook().version()) {
      Plan plan = context.plans().version(++version);
      plan.queries().forEach(query -> queries.putIfAbsent(query.name(), query));
      filer.addPlan(plan, version);
    }
  }

  /** The last epoch through which the store can answer for every row of a batch. */
  private long reachFor(Obligations batch) {
    long[] filedThrough = new long[batch.questions().size()];
    for (int question = 0; question < filedThrough.length; question++) {
      Query.Events query = queryOf(batch, question);
      FiledIndex filed = query == null ? null : filer.filed(query);
      filedThrough[question] = filed == null ? -1 : filed.next - 1;
    }
    long through = Epochs.FOREVER;
    long recent = context.journal().next() - context.durability().ageEpochs();
    for (int row = 0; row < batch.size(); row++) {
      // The settler has recent epochs in the heap, and only a short window has a mere prefix.
      long filed =
          batch.from(row) < recent && batch.prefixBits(row) == 0
              ? filedThrough[batch.question(row)]
              : -1;
      through = Math.min(through, Math.max(filed, batch.from(row) - 1));
    }
    return batch.size() == 0 ? -1 : Math.min(through, batch.lastEpoch());
  }

  private Query.@Nullable Events queryOf(Obligations batch, int question) {
    return queries.get(batch.questions().get(question).query()) instanceof Query.Events events
        ? events
        : null;
  }

  /**
   * One batch's epochs after {@code answeredThrough}, and up to {@code through}. It answers them a
   * <b>stretch</b> at a time, whose length follows the density of the matches. So an owner can give
   * up some of its instances before their matches fill its heap.
   */
  private final class Search {
    private final Obligations batch;
    private long answeredThrough;
    private long endOfStretch;
    private final long through;
    private final Reply reply;
    private Matches matches = new Matches();

    /** The rows that have been sent the one match that they need. */
    private final BitSet satisfied = new BitSet();

    /** Each is in the heap once, however many rows find it. */
    private final Map<Values, Values> largeReports = new HashMap<>();

    /** Present if the batch takes totals. Those are so few that all is one stretch. */
    private final @Nullable KeyTotals totals;

    private int row;
    private boolean isSilenceDue;

    /** Whether matches of this stretch have gone ahead. Only this search can then finish it. */
    private boolean hasSentAhead;

    Search(Obligations batch, long answeredThrough, long through, Reply reply) {
      this.batch = batch;
      this.answeredThrough = answeredThrough;
      this.through = through;
      endOfStretch = through;
      this.reply = reply;
      totals =
          batch.takesTotals()
              ? new KeyTotals(
                  batch,
                  context.node(),
                  table,
                  filer,
                  question -> requireNonNull(queryOf(batch, question)),
                  answeredThrough + 1,
                  through)
              : null;
    }

    /** Returns true once the settler has the batch. */
    boolean advance(long enoughWork) {
      if (totals != null && !addUp(totals, enoughWork)) {
        return false;
      }
      for (; row < batch.size() && workDone < enoughWork; row++) {
        long from = Math.max(batch.from(row), answeredThrough + 1);
        long to = Math.min(batch.to(row), endOfStretch);
        if (from <= to) {
          Query.Events query = requireNonNull(queryOf(batch, batch.question(row)));
          isSilenceDue |= !batch.isDueAtEnd(row) || batch.to(row) <= endOfStretch;

          int cost =
              satisfied.get(row) || totals != null
                  ? 0
                  : table.find(
                      query.index(),
                      filedOf(batch.question(row)).number,
                      batch,
                      row,
                      from,
                      to,
                      (event, epoch, position) -> add(query, event, epoch, position));
          workDone += cost;
        }
        workDone += row % ROWS_A_UNIT == 0 ? 1 : 0;
        if (mustShorten()) {
          beginStretch(Math.ceilDiv(span(), 4));
          return false;
        } else if (totals == null && matches.size() >= MOST_MATCHES) {
          // One epoch has them all, so they go ahead.
          send(Coverage.of(answeredThrough), List.of());
          hasSentAhead = true;
          row++;
          return false;
        }
      }
      if (row < batch.size()) {
        return false;
      }
      List<Gap> gaps = gaps();
      long nextSpan = matches.size() < MOST_MATCHES / 3 ? 2 * span() : span();
      if (matches.size() > 0 || !gaps.isEmpty() || isSilenceDue || hasSentAhead) {
        send(
            endOfStretch == batch.lastEpoch() ? Coverage.EVERYTHING : Coverage.of(endOfStretch),
            gaps);
      }
      if (endOfStretch < through) {
        answeredThrough = endOfStretch;
        beginStretch(nextSpan);
        return false;
      }
      if (through < batch.lastEpoch()) {
        settler.accept(batch, through, reply);
      }
      return true;
    }

    /** Returns true once the matches have all its totals. */
    private boolean addUp(KeyTotals all, long enoughWork) {
      if (!all.isOver()) {
        workDone += all.advance(enoughWork - workDone);
        if (all.isOver() || all.size() >= MOST_MATCHES) {
          matches = all.take();
        }
        if (!all.isOver() && matches.size() > 0) {
          send(Coverage.of(answeredThrough), List.of());
          hasSentAhead = true;
        }
      }
      return all.isOver();
    }

    private void send(Coverage coverage, List<Gap> gaps) {
      for (int at = 0; at < matches.size(); at++) {
        satisfied.set(matches.obligation(at), batch.needsAny(matches.obligation(at)));
      }
      reply.send(new Answers(matches, gaps, coverage));
      matches = new Matches();
    }

    private long beforeStretch() {
      return Math.max(answeredThrough, batch.firstEpoch() - 1);
    }

    private long span() {
      return endOfStretch - beforeStretch();
    }

    private boolean mustShorten() {
      return totals == null && matches.size() >= MOST_MATCHES && span() > 1;
    }

    private void beginStretch(long epochs) {
      endOfStretch = Math.min(through, beforeStretch() + epochs);
      matches = new Matches();

      largeReports.clear();
      row = 0;
      isSilenceDue = false;
      hasSentAhead = false;
    }

    /** Returns whether the row needs more. */
    private boolean add(Query.Events query, Row stored, long epoch, int position) {
      int node = context.node();
      Values report = Values.NONE;
      if (EventFiler.readsEvents(query)) {
        Event event = table.eventOf(stored, filer.codec());
        if (!query.matches(event, node, epoch, position, batch.arguments(row))) {
          return true;
        }
        report = query.reportsEvents() ? query.report(event) : report;
        if (SharedValues.areLarge(report.texts())) {
          report = largeReports.computeIfAbsent(report, same -> same);
        }
      }
      int last = matches.size() - 1;
      boolean isOfTheSameEpoch =
          last >= 0 && matches.obligation(last) == row && matches.epoch(last) == epoch;
      long value = query.reportsEvents() ? position : 1;
      if (!isOfTheSameEpoch || !RunningTotals.merge(query, matches, last, epoch, value, report)) {
        matches.add(row, node, epoch, value, report);
      }
      return !batch.needsAny(row) && !mustShorten();
    }

    /**
     * Read last, so they cover whatever the sweep has deleted meanwhile. A row that reads its
     * window only as a whole is told the first gap there, since no further one could change its
     * value. If it tests the order against its trigger, the epochs before, of and after that count
     * as three windows.
     */
    private List<Gap> gaps() {
      var all = new GapRanges();
      Map<Integer, Long> wantedFrom = new HashMap<>();
      for (int at = 0; at < batch.size(); at++) {
        long from = Math.max(batch.from(at), answeredThrough + 1);
        long to = Math.min(batch.to(at), endOfStretch);
        if (from <= to && (totals != null || batch.needsAny(at))) {
          Values arguments = batch.arguments(at);
          long ofTrigger =
              requireNonNull(queryOf(batch, batch.question(at)))
                  .filter()
                  .alikeBefore(arguments, arguments);
          addGaps(batch.question(at), from, Math.min(to, ofTrigger - 1), 1, all);
          addGaps(batch.question(at), Math.max(from, ofTrigger), Math.min(to, ofTrigger), 1, all);
          addGaps(batch.question(at), Math.max(from, ofTrigger + 1), to, 1, all);
        } else if (from <= to) {
          wantedFrom.merge(batch.question(at), from, Math::min);
        }
      }
      wantedFrom.forEach(
          (question, from) -> addGaps(question, from, endOfStretch, Integer.MAX_VALUE, all));
      List<Gap> gaps = new ArrayList<>();
      all.in(0, through).forEach((first, last) -> gaps.add(new Gap(context.node(), first, last)));
      return gaps;
    }

    private void addGaps(int question, long from, long to, int most, GapRanges all) {
      if (from > to) {
        return;
      }
      var each = filedOf(question).unknown.in(from, to).entrySet().iterator();
      for (int left = most; left > 0 && each.hasNext(); left--) {
        Map.Entry<Long, Long> gap = each.next();
        var _ = all.add(Math.max(gap.getKey(), from), Math.min(gap.getValue(), to));
      }
    }

    private FiledIndex filedOf(int question) {
      return requireNonNull(filer.filed(requireNonNull(queryOf(batch, question))));
    }
  }
}
