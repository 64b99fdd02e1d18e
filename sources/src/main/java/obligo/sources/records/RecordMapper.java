package obligo.sources.records;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import obligo.formats.EventBuilder;
import obligo.formats.Json;
import obligo.formats.NotDeclared;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.sources.settings.EventMapping;
import obligo.sources.settings.EventMapping.Condition;
import obligo.sources.settings.EventMapping.Place;
import obligo.sources.settings.Source;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/**
 * Applies a source's "events" to its records, whichever form they came in. An instance may be
 * shared by threads.
 */
final class RecordMapper {
  /** Of one record, and so also of the elements of one list. */
  static final int MOST_EVENTS = 10_000;

  /** A record's events may all repeat one long text. */
  private static final long MOST_BYTES_OF_EVENTS = 16 << 20;

  /**
   * @param typeNumber the same for all entries of one type
   * @param places one for each declared field
   */
  private record Entry(EventMapping mapping, int typeNumber, List<Place> places) {}

  private final RecordMaker maker;
  private final Source.Shape shape;
  private final List<Entry> entries = new ArrayList<>();

  RecordMapper(RecordMaker maker) {
    this.maker = maker;
    shape = maker.shape();
    List<String> types = shape.events().stream().map(EventMapping::type).toList();
    for (EventMapping mapping : shape.events()) {
      List<Place> places =
          maker.typeCalled(mapping.type()).stream()
              .flatMap(type -> type.fields().stream())
              .map(field -> mapping.placeOf(field.name(), shape.fields()))
              .toList();
      entries.add(new Entry(mapping, types.indexOf(mapping.type()), places));
    }
  }

  /** Gives each pointer that it may ask for, after the list in whose elements it starts, if any. */
  void forEachPointer(BiConsumer<@Nullable JsonPointer, JsonPointer> action) {
    shape.partPointers().forEach(pointer -> action.accept(null, pointer));
    for (Entry entry : entries) {
      JsonPointer each = entry.mapping.each();
      if (each != null) {
        action.accept(each, JsonPointer.empty());
      }
      Stream.concat(entry.places.stream(), entry.mapping.when().stream().map(Condition::place))
          .forEach(place -> action.accept(place.isInElement() ? each : null, place.pointer()));
    }
  }

  /** One for each of its events, or else one that is passed over. A flaw in any spoils them all. */
  List<SourceRecord> map(RecordValues record, long nowMs) {
    var events = new Events(record, nowMs);
    for (Entry entry : entries) {
      JsonPointer each = entry.mapping.each();
      if (!fits(entry, record, /* isElement= */ false)) {
        continue;
      } else if (each == null) {
        events.add(entry, record);
        continue;
      }
      List<RecordValues> elements = record.elements(each);
      for (int at = 0; at < elements.size(); at++) {
        try {
          if (fits(entry, elements.get(at), /* isElement= */ true)) {
            events.add(entry, elements.get(at));
          }
        } catch (BadInput e) {
          throw NotDeclared.orBadInput("for " + each + "/" + at + ", ", e);
        }
      }
    }
    return events.all();
  }

  /**
   * A record that only nearly fits, or that may fit, is bad, lest its event count as absent. One
   * condition that plainly fails settles it, wherever that is listed.
   */
  private boolean fits(Entry entry, RecordValues values, boolean isElement) {
    BadInput doubt = null;
    for (Condition condition : entry.mapping.when()) {
      try {
        if (condition.place().isInElement() == isElement && !holds(condition, entry, values)) {
          return false;
        }
      } catch (BadInput flaw) {
        doubt = flaw;
      }
    }
    if (doubt != null) {
      throw doubt;
    }
    return true;
  }

  private boolean holds(Condition condition, Entry entry, RecordValues values) {
    Object value = values.forCondition(condition);
    if (condition.holdsFor(value)) {
      return true;
    } else if (!condition.nearlyHoldsFor(value) || isListed(condition.place(), value)) {
      return false;
    }
    throw new BadInput(
        "%s at %s differs only in case or spaces, or in how it is written, from what \"when\" asks for %s. List it there too; or, if it means something else, give it an entry of its own"
            .formatted(
                Json.quote(String.valueOf(Condition.textOf(value))),
                condition.place().pointer(),
                entry.mapping.type()));
  }

  private boolean isListed(Place place, @Nullable Object value) {
    return entries.stream()
        .flatMap(entry -> entry.mapping.when().stream())
        .anyMatch(it -> it.place().equals(place) && it.holdsFor(value));
  }

  /** Those of one record. */
  private final class Events {
    private final RecordValues record;
    private final long nowMs;
    private final RecordMaker.Parts parts;

    /** It is read for the first event, since a record that is passed over needs none. */
    private final List<@Nullable String> id = new ArrayList<>(shape.idPointers().size());

    private final List<SourceRecord> made = new ArrayList<>(2);
    private final int[] countsByType = new int[entries.size()];
    private long bytes;

    Events(RecordValues record, long nowMs) {
      this.record = record;
      this.nowMs = nowMs;
      parts = new RecordMaker.Parts(null, textAt(shape.time()), id, textAt(shape.node()));
    }

    private @Nullable String textAt(@Nullable JsonPointer pointer) {
      return pointer == null ? null : RecordValues.textOf(record.at(pointer));
    }

    void add(Entry entry, RecordValues element) {
      if (made.isEmpty()) {
        shape.idPointers().forEach(pointer -> id.add(textAt(pointer)));
      }
      SourceRecord event =
          maker.make(
              new RecordMaker.Parts(entry.mapping.type(), parts.time(), parts.id(), parts.node()),
              type -> eventOf(type, entry, element),
              null,
              nowMs);
      bytes += RecordJson.heapOf(event);
      if (made.size() == MOST_EVENTS || bytes > MOST_BYTES_OF_EVENTS) {
        throw new BadInput(
            "a record may give at most %d events, of %d MiB in all"
                .formatted(MOST_EVENTS, MOST_BYTES_OF_EVENTS >> 20));
      }
      made.add(event.amongOthers(countsByType[entry.typeNumber]++, !made.isEmpty()));
    }

    private Event eventOf(EventType type, Entry entry, RecordValues element) {
      var event = new EventBuilder(type, maker.topology());
      for (int at = 0; at < entry.places.size(); at++) {
        Field field = type.fields().get(at);
        Place place = entry.places.get(at);
        Object value = (place.isInElement() ? element : record).forField(place.pointer(), field);
        if (value == null && !field.isOptional()) {
          throw new BadInput(
              "there is no value at %s%s for the field \"%s\" of %s"
                  .formatted(
                      place.isInElement() ? "." : "", place.pointer(), field.name(), type.name()));
        }
        event.set(at, value);
      }
      return event.build();
    }

    List<SourceRecord> all() {
      return made.isEmpty() ? List.of(maker.passedOver("", parts, nowMs)) : made;
    }
  }
}
