package obligo.monitor.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import obligo.formats.EventJson;
import obligo.formats.Format;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Hands;
import obligo.model.SavedEpochs;
import obligo.monitor.Tuning;
import obligo.monitor.explain.Testimony.Rest;
import obligo.monitor.explain.Testimony.Sighting;
import obligo.monitor.explain.Testimony.Span;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.monitor.settler.Settler;
import obligo.monitor.settler.Watch;

/**
 * Puts one instance's obligations to one node's journal, and changes nothing. Events are found by
 * reading each epoch once, which takes no memory. States need all that went before, so a settler of
 * its own takes them up from the journal's checkpoint.
 */
public final class Hearing {
  private static final int MOST_SIGHTINGS = 2048;
  private static final int EVENTS_QUOTED = 16;

  private record Compiled(Lookup lookup, LoneRule rule) {
    Probe probe() {
      return rule.probes().getFirst();
    }
  }

  private final SavedEpochs journal;
  private final BooleanSupplier mayGoOn;
  private final List<Compiled> lookups;
  private final EventJson json;
  private final List<Sighting> sightings = new ArrayList<>();
  private final List<Span> gaps = new ArrayList<>();

  /**
   * Any version will do as {@code declared}. {@code mayGoOn} is asked before each epoch is read.
   */
  public Hearing(
      RuleSet declared, List<Lookup> lookups, SavedEpochs journal, BooleanSupplier mayGoOn) {
    this.journal = journal;
    this.mayGoOn = mayGoOn;
    this.json = new EventJson(new Vocabulary(declared.schema(), declared.topology()));
    this.lookups =
        lookups.stream().map(each -> new Compiled(each, each.compile(declared))).toList();
  }

  /** Answers for these epochs, or for as many of them as it may read. */
  public Testimony hear(Span asked) {
    boolean closed = journal.closed();
    long saved = journal.next() - 1;
    long firstKept = journal.first();
    long wanted = Math.min(asked.to(), saved);
    long through = readStates(readEvents(Math.max(asked.from(), firstKept), wanted), closed);
    Rest rest =
        through < wanted
            ? Rest.NOT_READ
            : through < saved ? Rest.NOT_ASKED : closed ? Rest.CLOSED : Rest.NOT_SAVED;
    sightings.removeIf(each -> each.epoch() > through && rest != Rest.CLOSED);
    return new Testimony(firstKept, through, rest, gaps, sightings);
  }

  private boolean hasRoom() {
    return sightings.size() < MOST_SIGHTINGS && mayGoOn.getAsBoolean();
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
        if (each.probe().target() instanceof Probe.Events target && each.lookup.covers(next)) {
          count(epoch, each.lookup.probe(), target);
        }
      }
      next = epoch.through() + 1;
    }
    return last;
  }

  private void count(Batch epoch, int probe, Probe.Events target) {
    int count = 0;
    int first = 0;
    for (int index = 0; index < epoch.events().size(); index++) {
      Event event = epoch.events().get(index);
      if (event.type() == target.index().eventType()
          && target.keyMatches(event, Event.UNDECLARED)
          && target.restMatches(event, Event.UNDECLARED)) {
        first = count++ == 0 ? index : first;
      }
    }
    if (count > 0) {
      var quoted =
          sightings.size() < EVENTS_QUOTED ? json.members(epoch.events().get(first)) : null;
      sightings.add(new Sighting(epoch.epoch(), probe, count, first, quoted));
    }
  }

  /** Returns how far it came. */
  private long readStates(long last, boolean closed) {
    List<StateWatch> watches =
        lookups.stream()
            .filter(each -> each.probe().target() instanceof Probe.StateKey)
            .map(StateWatch::new)
            .toList();
    if (watches.isEmpty()) {
      return last;
    }
    // The plan of a rule with no event atoms makes the settler keep no events.
    Settler settler =
        new Settler(
            journal,
            watches.getFirst().watched.rule.plans,
            Tuning.DEFAULT.segmentEpochs(),
            Hands.ONE);
    journal.checkpoint().map(Format.CHECKPOINT::open).ifPresent(settler::load);
    settler.admit(watches);
    while (settler.next() <= last) {
      if (!hasRoom()) {
        return settler.next() - 1;
      }
      settler.advance();
    }
    if (closed && settler.next() == journal.next()) {
      settler.advance();
    }
    return last;
  }

  private final class StateWatch extends Watch {
    private final Compiled watched;

    StateWatch(Compiled watched) {
      super(
          new Asked(
              new Question(1, List.of(watched.probe())),
              watched.lookup.from(),
              watched.lookup.from(),
              WHOLE),
          0,
          Event.UNDECLARED);
      this.watched = watched;
    }

    @Override
    protected void changed(long epoch, int value) {
      int probe = watched.lookup.probe();
      if (watched.lookup.covers(epoch)) {
        sightings.removeIf(each -> each.probe() == probe && each.epoch() >= epoch);
        sightings.add(new Sighting(epoch, probe, value, null, null));
      }
    }

    @Override
    protected void sighted(long epoch, int slot, Event event) {}

    @Override
    protected void finished() {}
  }
}
