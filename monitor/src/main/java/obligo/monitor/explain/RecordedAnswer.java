package obligo.monitor.explain;

import static obligo.model.Epochs.FOREVER;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import obligo.monitor.explain.JournalAnswer.Match;
import obligo.monitor.explain.JournalAnswer.Rest;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.MatchSeries;
import obligo.monitor.logic.NodeAnswer;
import obligo.monitor.plan.AtomQuery;
import org.jspecify.annotations.Nullable;

/** One node's answer on one query, as an owner would have learnt it: epoch by epoch. */
final class RecordedAnswer implements NodeAnswer {
  private static final List<String> STATE_WORDS = List.of("off", "on", "unknown");
  private static final int MATCHES_SHOWN = 100;

  private final ExplainedInstance subject;
  private final AtomQuery query;
  private final String node;
  private final boolean silent;
  private final long watermark;
  private final long closedFrom;
  private final long firstRead;
  private final List<Match> all;
  private final EpochSet declaredGaps;
  private final EpochSet gaps;
  private final MatchSeries series = new MatchSeries();
  private int revealed;
  private long now = -1;

  /** The epochs before {@code from} were not asked about. A null answer never came. */
  RecordedAnswer(
      ExplainedInstance subject,
      AtomQuery query,
      int node,
      long from,
      @Nullable JournalAnswer answer) {
    this.subject = subject;
    this.query = query;
    this.node = subject.nameOf(node);
    this.silent = answer == null;
    JournalAnswer told =
        answer == null ? new JournalAnswer(0, -1, Rest.NOT_READ, List.of(), List.of()) : answer;
    watermark = told.through();
    closedFrom = told.rest() == Rest.CLOSED ? watermark + 1 : FOREVER;
    all = told.matches().stream().filter(each -> each.query() == query.id()).toList();
    EpochSet.Builder declared = new EpochSet.Builder();
    told.gaps().forEach(gap -> declared.add(gap.from(), gap.to() + 1));
    declaredGaps = declared.add(closedFrom, FOREVER).build();
    // Silence proves nothing about what was not read, just as for a gap.
    firstRead = Math.max(from, told.firstKept());
    gaps = declaredGaps.union(EpochSet.of(0, firstRead));
  }

  @Override
  public long through() {
    long through = Math.min(now, watermark);
    return now >= closedFrom || through >= subject.last(query) ? FOREVER : through;
  }

  @Override
  public EpochSet gaps() {
    return gaps;
  }

  @Override
  public MatchSeries series() {
    return series;
  }

  /** The last epoch of which it has anything to say. */
  long end() {
    return closedFrom < FOREVER ? closedFrom : watermark;
  }

  /** The epochs at which it says more than that time has passed. */
  LongStream changes() {
    return LongStream.concat(
        LongStream.concat(
            all.stream().mapToLong(Match::epoch), LongStream.of(subject.last(query), closedFrom)),
        LongStream.range(0, declaredGaps.runs()).map(run -> declaredGaps.start((int) run)));
  }

  /** Lets all be known that the node had saved by the end of this epoch. */
  void reveal(long epoch, Consumer<String> news) {
    // A close speaks for all later epochs too: from then on each state is unknown.
    long known = epoch >= closedFrom ? FOREVER : epoch;
    for (; revealed < all.size() && all.get(revealed).epoch() <= known; revealed++) {
      Match each = all.get(revealed);
      if (isOfState()) {
        series.setState(each.epoch(), query.id(), each.amount());
      } else {
        series.addEvents(each.epoch(), query.id(), each.amount());
      }
      news.accept(
          node
              + ": "
              + describe(each)
              + (each.epoch() < epoch ? " in " + subject.shown(each.epoch()) : ""));
    }
    long gap = declaredGaps.ceiling(Math.max(now + 1, subject.first(query)));
    boolean begins = gap <= subject.first(query) || !declaredGaps.contains(gap - 1);
    if (gap <= Math.min(epoch, subject.last(query)) && begins) {
      news.accept(node + (gap >= closedFrom ? ": closed" : ": a gap from " + subject.shown(gap)));
    }
    now = epoch;
  }

  /** What was asked, and what had come back by the last epoch that was revealed. */
  InstanceHistory.Obligation obligation() {
    long last = subject.last(query);
    EpochSet shown =
        declaredGaps.intersection(EpochSet.of(subject.first(query), Math.min(now, last) + 1));
    return new InstanceHistory.Obligation(
        node,
        subject.rule().printer.asked(query, subject.trigger()),
        subject.shown(subject.first(query)),
        last < FOREVER ? subject.shown(last) : null,
        silent ? null : subject.shown(Math.min(Math.min(now, last), end())),
        unread(),
        LongStream.range(0, shown.runs())
            .mapToObj(
                run ->
                    new JournalAnswer.Span(
                        subject.shown(shown.start((int) run)),
                        subject.shown(shown.end((int) run) - 1)))
            .toList(),
        all.subList(Math.max(0, revealed - MATCHES_SHOWN), revealed).stream()
            .map(this::shown)
            .toList());
  }

  private JournalAnswer.@Nullable Span unread() {
    long first = subject.first(query);
    long last = Math.min(firstRead - 1, subject.last(query));
    return silent || last < first
        ? null
        : new JournalAnswer.Span(subject.shown(first), subject.shown(last));
  }

  private InstanceHistory.Match shown(Match each) {
    long epoch = subject.shown(each.epoch());
    return isOfState()
        ? new InstanceHistory.Match(epoch, null, null, null, STATE_WORDS.get(each.amount()))
        : new InstanceHistory.Match(epoch, each.amount(), each.index(), each.event(), null);
  }

  private String describe(Match each) {
    if (isOfState()) {
      return query.name() + " " + STATE_WORDS.get(each.amount());
    }
    return query.name() + (each.amount() > 1 ? " " + each.amount() + " times" : "");
  }

  private boolean isOfState() {
    return query.index().ofState();
  }
}
