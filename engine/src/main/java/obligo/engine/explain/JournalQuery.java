package obligo.engine.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import obligo.engine.explain.JournalAnswer.Match;
import obligo.engine.explain.JournalAnswer.Rest;
import obligo.engine.explain.JournalAnswer.Span;
import obligo.formats.EventJson;
import obligo.formats.EvidenceTexts;
import obligo.formats.Json;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import org.jspecify.annotations.Nullable;

/**
 * Puts one instance's obligations to one node's journal, and changes nothing. Events are found by
 * reading each epoch once, which takes no memory. States need all that went before, so they are
 * taken up from the journal's checkpoint.
 */
public final class JournalQuery {
  public static final int MOST_LOOKUPS = 1024;

  private static final int MOST_MATCHES = 2048;

  /** The room for matches that are told one by one, each of which takes some besides its fields. */
  private static final long MOST_CHARS = 1 << 19;

  private static final int CHARS_OF_A_MATCH = 128;
  private static final int EVENTS_QUOTED = 16;

  private final RuleSet declared;
  private final int node;
  private final SavedEpochs journal;
  private final boolean hasPast;
  private final StateReader.Opener opener;
  private final BooleanSupplier mayGoOn;
  private final List<EventLookup> ofEvents = new ArrayList<>();
  private final List<StateLookup> ofStates = new ArrayList<>();
  private final EventJson json;
  private final List<Match> matches = new ArrayList<>();
  private final List<Span> gaps = new ArrayList<>();
  private long chars;
  private long firstKept;

  private record StateLookup(Lookup lookup, StateReader.Key key) {}

  /**
   * Any version will do as {@code declared}. {@code mayGoOn} is asked before each epoch is read.
   */
  public JournalQuery(
      RuleSet declared,
      int node,
      List<Lookup> lookups,
      SavedEpochs journal,
      EpochOffset offset,
      StateReader.Opener opener,
      BooleanSupplier mayGoOn) {
    this.declared = declared;
    this.node = node;
    this.hasPast = offset.pastEpochs() > 0;
    this.journal = offset.internal(journal);
    this.opener = opener;
    this.mayGoOn = mayGoOn;
    this.json = new EventJson(new Vocabulary(declared.schema(), declared.topology()));
    for (Lookup each : lookups) {
      each.stateKey(declared)
          .ifPresentOrElse(
              key -> ofStates.add(new StateLookup(each, key)),
              () -> ofEvents.add(new EventLookup(each, declared)));
    }
  }

  /** Answers for these epochs, or for as many of them as it may read. */
  public JournalAnswer ask(Span asked) {
    boolean closed = journal.closed();
    long saved = journal.next() - 1;
    firstKept = journal.first();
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
    return ofEvents.stream()
        .filter(
            each ->
                each.lookup.covers(epoch) && each.matches(event, node, epoch, Integer.MAX_VALUE))
        .findAny()
        .map(_ -> Json.write(out -> json.write(EvidenceTexts.cut(event), out)));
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
      for (EventLookup each : ofEvents) {
        if (each.lookup.covers(next)) {
          match(epoch, each);
        }
      }
      if (chars > MOST_CHARS) {
        return next - 1;
      }
      next = epoch.through() + 1;
    }
    return last;
  }

  private void match(Batch epoch, EventLookup asked) {
    int count = 0;
    int first = 0;
    for (int index = 0; index < epoch.events().size() && chars <= MOST_CHARS; index++) {
      Event event = epoch.events().get(index);
      if (!asked.matches(event, node, epoch.epoch(), index)) {
        continue;
      }
      if (asked.lookup.eachEvent().isEmpty()) {
        first = count++ == 0 ? index : first;
      } else {
        Map<String, String> fields = asked.report(event);
        chars += CHARS_OF_A_MATCH + fields.values().stream().mapToLong(String::length).sum();
        add(epoch, asked, 1, index, fields);
      }
    }
    if (count > 0) {
      add(epoch, asked, count, first, null);
    }
  }

  private void add(
      Batch epoch, EventLookup asked, int count, int index, @Nullable Map<String, String> fields) {
    Event event = epoch.events().get(index);
    var quoted = matches.size() < EVENTS_QUOTED ? json.members(EvidenceTexts.cut(event)) : null;
    matches.add(new Match(epoch.epoch(), asked.lookup.query(), count, index, quoted, fields));
  }

  /** Returns how far it came. */
  private long readStates(long last, boolean closed) {
    if (ofStates.isEmpty()) {
      return last;
    }
    StateReader states =
        opener.open(declared, ofStates.stream().map(StateLookup::key).toList(), journal, hasPast);
    while (states.next() <= last && hasRoom()) {
      states.follow(journal.read(states.next()));
    }
    long next = states.next();
    if (closed && next == journal.next()) {
      states.close(next);
    }
    for (StateLookup each : ofStates) {
      states.read(
          each.key,
          each.lookup.to(),
          (epoch, value) ->
              matches.add(new Match(epoch, each.lookup.query(), value, null, null, null)));
    }
    firstKept = Math.max(firstKept, states.firstKept());
    return Math.min(last, next - 1);
  }
}
