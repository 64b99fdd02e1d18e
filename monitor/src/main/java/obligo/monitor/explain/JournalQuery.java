package obligo.monitor.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import obligo.formats.EventJson;
import obligo.formats.EvidenceTexts;
import obligo.formats.Format;
import obligo.formats.Json;
import obligo.formats.Vocabulary;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.RuleSet;
import obligo.language.State;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.monitor.explain.JournalAnswer.Match;
import obligo.monitor.explain.JournalAnswer.Rest;
import obligo.monitor.explain.JournalAnswer.Span;
import obligo.monitor.logic.MatchSeries;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.Digests;
import obligo.monitor.settler.SettlerCheckpoint;
import obligo.monitor.settler.States;

/**
 * Puts one instance's obligations to one node's journal, and changes nothing. Events are found by
 * reading each epoch once, which takes no memory. States need all that went before, so they are
 * taken up from the journal's checkpoint.
 */
public final class JournalQuery {
  private static final int MOST_MATCHES = 2048;
  private static final int EVENTS_QUOTED = 16;

  private record Compiled(Lookup lookup, SingleRulePlan rule) {
    AtomQuery query() {
      return rule.queries().getFirst();
    }

    /** For a lookup of a state. */
    List<Literal> key() {
      return query().atom().tests().stream()
          .map(test -> ((FieldTest.Constant) test).value())
          .toList();
    }
  }

  private final SavedEpochs journal;
  private final boolean hasPast;
  private final BooleanSupplier mayGoOn;
  private final List<Compiled> lookups;
  private final EventJson json;
  private final List<State> states;
  private final List<Match> matches = new ArrayList<>();
  private final List<Span> gaps = new ArrayList<>();

  /**
   * Any version will do as {@code declared}. {@code mayGoOn} is asked before each epoch is read.
   */
  public JournalQuery(
      RuleSet declared,
      List<Lookup> lookups,
      SavedEpochs journal,
      EpochOffset offset,
      BooleanSupplier mayGoOn) {
    this.hasPast = offset.pastEpochs() > 0;
    this.journal = offset.internal(journal);
    this.mayGoOn = mayGoOn;
    this.states = declared.states();
    this.json = new EventJson(new Vocabulary(declared.schema(), declared.topology()));
    this.lookups =
        lookups.stream().map(each -> new Compiled(each, each.compile(declared))).toList();
  }

  /** Answers for these epochs, or for as many of them as it may read. */
  public JournalAnswer ask(Span asked) {
    boolean closed = journal.closed();
    long saved = journal.next() - 1;
    long firstKept = journal.first();
    long wanted = Math.min(asked.to(), saved);
    long through = readStates(readEvents(Math.max(asked.from(), firstKept), wanted), closed);
    Rest rest =
        through < wanted
            ? Rest.NOT_READ
            : through < saved ? Rest.NOT_ASKED : closed ? Rest.CLOSED : Rest.NOT_SAVED;
    matches.removeIf(each -> each.epoch() > through && rest != Rest.CLOSED);
    return new JournalAnswer(firstKept, through, rest, gaps, matches);
  }

  /** The event as JSON, if it would match a lookup were it in that epoch. */
  public Optional<String> quoteIfMatches(Event event, long epoch) {
    return lookups.stream()
        .filter(
            each ->
                !each.query().index().ofState()
                    && each.lookup.covers(epoch)
                    && isMatch(event, each.query()))
        .findAny()
        .map(_ -> Json.write(out -> json.write(EvidenceTexts.cut(event), out)));
  }

  private static boolean isMatch(Event event, AtomQuery target) {
    return event.type() == target.index().type().id()
        && FieldTests.passes(target.atom().tests(), event, Event.UNDECLARED);
  }

  private boolean hasRoom() {
    return matches.size() < MOST_MATCHES && mayGoOn.getAsBoolean();
  }

  /** Returns how far it came. */
  private long readEvents(long first, long last) {
    for (long next = first; next <= last; ) {
      if (!hasRoom()) {
        return next - 1;
      }
      Batch epoch = journal.read(next);
      if (epoch.end() != Batch.End.SEAL) {
        boolean goesOn = !gaps.isEmpty() && gaps.getLast().to() == next - 1;
        gaps.add(new Span(goesOn ? gaps.removeLast().from() : next, epoch.through()));
      }
      for (Compiled each : lookups) {
        if (!each.query().index().ofState() && each.lookup.covers(next)) {
          count(epoch, each.lookup.query(), each.query());
        }
      }
      next = epoch.through() + 1;
    }
    return last;
  }

  private void count(Batch epoch, int query, AtomQuery target) {
    int count = 0;
    int first = 0;
    for (int index = 0; index < epoch.events().size(); index++) {
      Event event = epoch.events().get(index);
      if (isMatch(event, target)) {
        first = count++ == 0 ? index : first;
      }
    }
    if (count > 0) {
      Event event = epoch.events().get(first);
      var quoted = matches.size() < EVENTS_QUOTED ? json.members(EvidenceTexts.cut(event)) : null;
      matches.add(new Match(epoch.epoch(), query, count, first, quoted));
    }
  }

  /** Returns how far it came. */
  private long readStates(long last, boolean closed) {
    List<Compiled> asked = lookups.stream().filter(each -> each.query().index().ofState()).toList();
    if (asked.isEmpty()) {
      return last;
    }
    SettlerCheckpoint start = startOf(asked.stream().map(Compiled::key).toList());
    long next = start.next();
    while (next <= last && hasRoom()) {
      Batch epoch = journal.read(next);
      start.states().follow(epoch);
      next = epoch.through() + 1;
    }
    if (closed && next == journal.next()) {
      start.states().close(next);
    }
    asked.forEach(each -> readState(start.states(), each));
    return Math.min(last, next - 1);
  }

  /** It follows only these keys, since the past of all may be far more than the heap. */
  private SettlerCheckpoint startOf(List<List<Literal>> keys) {
    Function<Digests, LongPredicate> chosen = digests -> States.among(keys, digests);
    Optional<byte[]> saved = journal.checkpoint();
    if (saved.isPresent()) {
      return SettlerCheckpoint.read(states, Format.CHECKPOINT.open(saved.get()), chosen)
          .fitTo(journal)
          .oldest();
    }
    var none = new States(states, new Digests(0), hasPast);
    return new SettlerCheckpoint(0, -1, none.onlyKeys(chosen.apply(none.digests())), null);
  }

  private void readState(States values, Compiled each) {
    MatchSeries changes =
        values.changesOf(
            each.query().index().state(), each.key(), each.lookup.from(), each.lookup.to());
    for (int i = 0; i < changes.size() && changes.epoch(i) <= each.lookup.to(); i++) {
      matches.add(new Match(changes.epoch(i), each.lookup.query(), changes.amount(i), null, null));
    }
  }
}
