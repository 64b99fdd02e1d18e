package obligo.node.inquiry;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import obligo.formats.EventJson;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictJson;
import obligo.formats.Vocabulary;
import obligo.language.Decidability;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.storage.LogPartition;
import obligo.storage.VerdictProbe;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Failures} of one partition, from the end of its log back. */
public final class FailureSearch {
  /** After so many it reads only the chunks that could change the list of the newest. */
  private static final long MOST_COUNTED = 2_000_000;

  private record Logged(Failures.Place place, Verdict verdict, @Nullable Evidence evidence) {}

  private static final class Count {
    long broken;
    long undecided;
    long epoch;
    long rank;
  }

  private final LogPartition log;
  private final Vocabulary vocabulary;
  private final EpochOffset offset;
  private final Inquiry.Unmet asked;
  private final int limit;
  private final Map<String, Count> counts = new HashMap<>();
  private final NavigableSet<Logged> newest = new TreeSet<>(Comparator.comparing(Logged::place));
  private final IdentityHashMap<Rule, Long> brokenAfter = new IdentityHashMap<>();
  private long counted;
  private long newestInChunk;
  private long blockLoggedFrom;
  private boolean hasStoppedCounting;

  public FailureSearch(
      LogPartition log, Vocabulary vocabulary, EpochOffset offset, Inquiry.Unmet asked, int limit) {
    this.log = log;
    this.vocabulary = vocabulary;
    this.offset = offset;
    this.asked = asked;
    this.limit = limit;
  }

  /**
   * Searches, unless it runs out of time.
   *
   * @param recent the verdicts from this number on are known to have been logged in the period
   * @param notLoggedBefore for a verdict's number, an epoch that had begun when it was logged
   */
  public Failures run(long recent, LongUnaryOperator notLoggedBefore, BooleanSupplier mayGoOn) {
    LongConsumer atBlock = first -> blockLoggedFrom = notLoggedBefore.applyAsLong(first);
    var since = asked.byLog() ? new LoggedSince(log, asked.from(), recent, mayGoOn) : null;
    long floor = since == null ? 0 : since.floor();
    VerdictBlock.Stretches all =
        (_, epoch, _) -> {
          newestInChunk = Math.max(newestInChunk, epoch);
          return true;
        };
    long unread =
        new LogScan(log, atBlock, all, this::keep, mayGoOn)
            .backward(this::probe, Long.MAX_VALUE, floor);
    if (since != null && unread == 0 && since.oldestInDoubt() < asked.from()) {
      unread = searchThoseInDoubt(since, atBlock, mayGoOn);
    }
    List<String> notes = new ArrayList<>();
    if (unread > 0) {
      notes.add("The search ran out of time, so verdicts may be missing. Choose a shorter time.");
    } else if (hasStoppedCounting) {
      notes.add("There are too many to count, so there may be more. Choose a shorter time.");
    }
    List<Failures.Rule> rules = new ArrayList<>();
    counts.forEach(
        (name, it) ->
            rules.add(
                new Failures.Rule(
                    name,
                    it.broken,
                    it.undecided,
                    it.epoch,
                    vocabulary.timeOf(it.epoch),
                    it.rank)));
    var json = new EventJson(vocabulary);
    return new Failures(
        newest.reversed().stream().map(each -> shown(each, json)).toList(), rules, notes);
  }

  private long searchThoseInDoubt(
      LoggedSince since, LongConsumer atBlock, BooleanSupplier mayGoOn) {
    var probe = new VerdictProbe(VerdictProbe.UNMET, since.oldestInDoubt(), asked.to());
    VerdictSink ifRecent =
        (rule, node, epoch, index, verdict, evidence) -> {
          if (ruleAt(epoch, rule).filter(it -> since.mayInclude(it, epoch)).isPresent()) {
            newestInChunk = epoch;
            keep(rule, node, epoch, index, verdict, evidence);
          }
        };
    return new LogScan(log, atBlock, (_, _, _) -> true, ifRecent, mayGoOn)
            .forward(probe, since.floor())
        ? 0
        : since.floor();
  }

  private VerdictProbe probe() {
    hasStoppedCounting = counted > MOST_COUNTED;
    newestInChunk = 0;
    boolean isFull = hasStoppedCounting && newest.size() == limit;
    long from = asked.byLog() ? 0 : asked.from();
    return new VerdictProbe(
        VerdictProbe.UNMET,
        isFull ? newest.first().place.rank() : from,
        asked.to(),
        hasStoppedCounting ? keysOfTheRule() : List.of());
  }

  /** Each version numbers its rules anew. */
  private List<List<Long>> keysOfTheRule() {
    return log.rulebook().versions().stream()
        .map(it -> it.ruleNames().indexOf(asked.rule()))
        .filter(number -> number >= 0)
        .distinct()
        .map(number -> List.of(VerdictProbe.keyOfRule(number)))
        .toList();
  }

  private void keep(
      int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {
    String name = versionAt(epoch).ruleName(rule);
    Count count = counts.computeIfAbsent(name, _ -> new Count());
    count.broken += verdict == Verdict.BROKEN ? 1 : 0;
    count.undecided += verdict == Verdict.UNDECIDED ? 1 : 0;
    count.epoch = Math.max(count.epoch, epoch);
    long rank = asked.byLog() ? loggedFrom(rule, epoch, verdict) : epoch;
    count.rank = Math.max(count.rank, rank);
    counted++;
    if ((asked.rule().isEmpty() || asked.rule().equals(name))
        && (newest.size() < limit || rank >= newest.first().place.rank())) {
      var place =
          node == VerdictSink.NONE
              ? new Failures.Place(rank, epoch, "", 0, name)
              : new Failures.Place(rank, epoch, vocabulary.nodeName(node), index, name);
      if (place.compareTo(asked.before()) < 0) {
        newest.add(new Logged(place, verdict, evidence));
      }
      if (newest.size() > limit) {
        newest.pollFirst();
      }
    }
  }

  /** The latest epoch that is known to have come before a verdict of this block was logged. */
  private long loggedFrom(int rule, long epoch, Verdict verdict) {
    long after =
        ruleAt(epoch, rule)
            .filter(_ -> verdict == Verdict.BROKEN)
            .map(this::brokenAfter)
            .orElse(0L);
    return Math.max(epoch + after, Math.max(newestInChunk, blockLoggedFrom));
  }

  private long brokenAfter(Rule rule) {
    return brokenAfter.computeIfAbsent(
        rule, it -> Decidability.after(it.formula(), Verdict.BROKEN).orElse(0));
  }

  /** Empty for a rule that had been removed by then, whose trigger came late. */
  private Optional<Rule> ruleAt(long epoch, int number) {
    List<Rule> rules = versionAt(epoch).ruleSet().rules();
    return number < rules.size() ? Optional.of(rules.get(number)) : Optional.empty();
  }

  private Rulebook.Version versionAt(long epoch) {
    return log.rulebook().inForceAt(offset.internal(epoch));
  }

  private Failures.Instance shown(Logged logged, EventJson json) {
    Failures.Place at = logged.place;
    boolean hasEvent = !at.node().isEmpty();
    Event trigger = logged.evidence == null ? null : logged.evidence.trigger();
    return new Failures.Instance(
        at.rule(),
        hasEvent ? at.node() : null,
        at.epoch(),
        vocabulary.timeOf(at.epoch()),
        hasEvent ? at.index() : null,
        VerdictJson.word(logged.verdict),
        versionAt(at.epoch()).number(),
        trigger == null ? null : json.members(trigger),
        logged.evidence == null ? null : logged.evidence.reason(),
        at.rank());
  }
}
