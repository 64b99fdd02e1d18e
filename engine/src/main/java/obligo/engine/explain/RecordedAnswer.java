package obligo.engine.explain;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.engine.explain.JournalAnswer.Match;
import obligo.engine.explain.JournalAnswer.Rest;
import obligo.engine.explain.JournalAnswer.Span;
import org.jspecify.annotations.Nullable;

/** One node's answer on one query, as an owner would have learnt it: epoch by epoch. */
public final class RecordedAnswer {
  private static final List<String> STATE_WORDS = List.of("off", "on", "unknown");
  private static final int MATCHES_SHOWN = 100;

  private final ExplainedInstance subject;
  private final Question question;
  private final Lookup lookup;
  private final int node;
  private final boolean silent;
  private final long watermark;
  private final long closedFrom;
  private final long firstRead;
  private final List<Match> all;

  /** In ascending order, and no two touch. A close is an endless one. */
  private final List<Span> declaredGaps = new ArrayList<>();

  private int revealed;
  private long now = -1;

  /** The epochs before {@code from} were not asked about. A null answer never came. */
  RecordedAnswer(
      ExplainedInstance subject,
      Question question,
      int node,
      long from,
      @Nullable JournalAnswer answer) {
    this.subject = subject;
    this.question = question;
    this.lookup = question.lookup();
    this.node = node;
    this.silent = answer == null;
    JournalAnswer told =
        answer == null ? new JournalAnswer(0, -1, Rest.NOT_READ, List.of(), List.of()) : answer;
    watermark = told.through();
    closedFrom = told.rest() == Rest.CLOSED ? watermark + 1 : FOREVER;
    all = told.matches().stream().filter(each -> each.query() == lookup.query()).toList();
    declaredGaps.addAll(told.gaps());
    if (closedFrom < FOREVER) {
      boolean goesOn = !declaredGaps.isEmpty() && declaredGaps.getLast().to() >= watermark;
      declaredGaps.add(new Span(goesOn ? declaredGaps.removeLast().from() : closedFrom, FOREVER));
    }
    firstRead = Math.max(from, told.firstKept());
  }

  public Question question() {
    return question;
  }

  int node() {
    return node;
  }

  /** Its watermark at the end of an epoch. */
  public long through(long epoch) {
    long through = Math.min(epoch, watermark);
    boolean isClosed = closedFrom < FOREVER && epoch >= closedFrom;
    return isClosed || through >= lookup.to() ? FOREVER : through;
  }

  /** Silence proves nothing about what was not read, so that is a gap too. */
  public List<Span> gaps() {
    Stream<Span> unread = firstRead > 0 ? Stream.of(new Span(0, firstRead - 1)) : Stream.empty();
    return Stream.concat(unread, declaredGaps.stream()).toList();
  }

  /** A close speaks for all later epochs too: from then on each state is unknown. */
  public List<Match> matchesBy(long epoch) {
    return epoch >= closedFrom
        ? all
        : all.stream().takeWhile(each -> each.epoch() <= epoch).toList();
  }

  /** Whether its owner could have asked it by the last epoch that was revealed. */
  boolean isAsked() {
    return question.knownFrom() <= now;
  }

  /** The last epoch of which it has anything to say. */
  long end() {
    return closedFrom < FOREVER ? closedFrom : watermark;
  }

  /** The epochs at which it says more than that time has passed. */
  LongStream changes() {
    return LongStream.concat(
        LongStream.concat(
            all.stream().mapToLong(Match::epoch), LongStream.of(lookup.to(), closedFrom)),
        declaredGaps.stream().mapToLong(Span::from));
  }

  /** Lets all be known that the node had saved by the end of this epoch. */
  void reveal(long epoch, Consumer<String> news) {
    long before = isAsked() ? now : -1;
    now = epoch;
    if (!isAsked()) {
      return;
    }
    String name = subject.nameOf(node);
    for (List<Match> known = matchesBy(epoch); revealed < known.size(); revealed++) {
      Match each = known.get(revealed);
      news.accept(
          name
              + ": "
              + describe(each)
              + (each.epoch() < epoch ? " in " + subject.shown(each.epoch()) : ""));
    }
    long since = Math.max(before + 1, lookup.from());
    declaredGaps.stream()
        .filter(gap -> gap.to() >= since)
        .findFirst()
        .map(gap -> Math.max(gap.from(), lookup.from()))
        .filter(gap -> gap >= since && gap <= Math.min(epoch, lookup.to()))
        .ifPresent(
            gap ->
                news.accept(
                    name
                        + (gap >= closedFrom ? ": closed" : ": a gap from " + subject.shown(gap))));
  }

  /** What was asked, and what had come back by the last epoch that was revealed. */
  InstanceHistory.Obligation obligation() {
    long last = lookup.to();
    return new InstanceHistory.Obligation(
        subject.nameOf(node),
        question.text(),
        subject.shown(lookup.from()),
        last < FOREVER ? subject.shown(last) : null,
        silent ? null : subject.shown(Math.min(Math.min(now, last), end())),
        unread(),
        declaredGaps.stream()
            .map(
                gap ->
                    new Span(
                        Math.max(gap.from(), lookup.from()),
                        Math.min(gap.to(), Math.min(now, last))))
            .filter(gap -> gap.from() <= gap.to())
            .map(gap -> new Span(subject.shown(gap.from()), subject.shown(gap.to())))
            .toList(),
        all.subList(Math.max(0, revealed - MATCHES_SHOWN), revealed).stream()
            .map(this::shown)
            .toList());
  }

  private @Nullable Span unread() {
    long first = lookup.from();
    long last = Math.min(firstRead - 1, lookup.to());
    return silent || last < first ? null : new Span(subject.shown(first), subject.shown(last));
  }

  private InstanceHistory.Match shown(Match each) {
    long epoch = subject.shown(each.epoch());
    return question.ofState()
        ? new InstanceHistory.Match(epoch, null, null, null, STATE_WORDS.get(each.amount()))
        : new InstanceHistory.Match(epoch, each.amount(), each.index(), each.event(), null);
  }

  private String describe(Match each) {
    if (question.ofState()) {
      return lookup.name() + " " + STATE_WORDS.get(each.amount());
    }
    return lookup.name() + (each.amount() > 1 ? " " + each.amount() + " times" : "");
  }
}
