package obligo.engine.live;

import obligo.language.Place;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/**
 * What some lookups have in common that differ only in their windows and needs. All of them that
 * one event triggers are merged into one obligation, which this object works out for one event
 * after another. So an event's obligations do not grow with its rules.
 */
final class Ask {
  /** Any one of those lookups, for its key, place and arguments. */
  final Lookup source;

  /** The first lookup with the same parts in its key, so that an event digests a key once. */
  final Lookup keyedLike;

  /** Its nodes, or null if the trigger names the node. */
  final int @Nullable [] place;

  /** Where the trigger does so. */
  final int nodeSlot;

  final boolean hasArguments;
  final boolean isAlwaysWorthAsking;

  /** By need. Each is the one object that stands for it in this version. */
  private final Question[] questions;

  /** The event that the fields below are about. */
  private long event = -1;

  long first;
  long last;
  boolean isDueAtEnd;
  private Need need = Need.ANY;

  /** Where the obligation is, once it has been added. */
  int batch;

  int row;

  Ask(Lookup source, Lookup keyedLike, int @Nullable [] place, Question[] questions) {
    this.source = source;
    this.keyedLike = keyedLike;
    this.place = place;
    this.questions = questions;
    nodeSlot = source.place() instanceof Place.Addressed(var field) ? field.slot() : -1;
    hasArguments = !source.parameters().isEmpty();
    isAlwaysWorthAsking = source.isAlwaysWorthAsking();
  }

  /** Makes an event's obligation serve one more lookup. Events are numbered as they come. */
  void include(long eventNumber, LiveLookup lookup) {
    if (event != eventNumber) {
      event = eventNumber;
      first = lookup.first();
      last = lookup.last();
      need = lookup.need();
      isDueAtEnd = lookup.isDueAtEnd();
      batch = Slab.NONE;
      return;
    }
    need = lookup.need().compareTo(need) > 0 ? lookup.need() : need;
    if (need == Need.ANY && (first != lookup.first() || last != lookup.last())) {
      // One match might lie in only one of two windows.
      need = Need.EPOCHS;
    }
    isDueAtEnd &= lookup.isDueAtEnd() && last == lookup.last();
    first = Math.min(first, lookup.first());
    last = Math.max(last, lookup.last());
  }

  Question question() {
    return questions[need.ordinal()];
  }
}
