package obligo.sources.settings;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import obligo.formats.Json;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Schema;
import obligo.sources.settings.EventMapping.Condition;
import obligo.sources.settings.EventMapping.Place;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/**
 * Reads and checks a source's "events". A misspelt type or field would make events or values count
 * as absent, so each must be declared.
 *
 * @param fields the source's own pointer of that name
 * @param topics those that the source reads
 */
record EventMappingJson(
    Schema schema, JsonPointer fields, @Nullable String restatingType, List<String> topics) {
  private static final List<String> MEMBERS = List.of("type", "topic", "when", "each", "fields");

  List<EventMapping> readAll(Json events) {
    if (events.elements().isEmpty()) {
      throw events.bad("must have an entry, such as {\"type\": \"paid\"}");
    }
    return events.elements().stream().map(this::read).toList();
  }

  private EventMapping read(Json entry) {
    SourceJson.requireOnly(entry, MEMBERS);
    List<Field> declared = fieldsOf(entry.get("type"));
    Optional<JsonPointer> each =
        entry.find("each").map(it -> place(it.text(), it, /* hasEach= */ false).pointer());
    List<Condition> when = new ArrayList<>();
    membersOf(entry, "when")
        .forEach((at, values) -> when.add(condition(place(at, values, each.isPresent()), values)));
    Map<String, Place> places = new HashMap<>();
    membersOf(entry, "fields")
        .forEach(
            (name, at) -> {
              if (declared.stream().noneMatch(field -> field.name().equals(name))) {
                throw at.bad(
                    "is not a field of %s, which has (%s)"
                        .formatted(
                            entry.get("type").text(),
                            declared.stream().map(Field::name).collect(Collectors.joining(", "))));
              }
              places.put(name, place(at.text(), at, each.isPresent()));
            });
    return new EventMapping(
        entry.get("type").text(),
        entry.find("topic").map(this::topic).orElse(null),
        List.copyOf(when),
        each.orElse(null),
        Map.copyOf(places));
  }

  private static Map<String, Json> membersOf(Json entry, String name) {
    return entry.find(name).map(Json::members).orElse(Map.of());
  }

  private List<Field> fieldsOf(Json type) {
    return schema.types().stream()
        .filter(it -> it.name().equals(type.text()))
        .map(EventType::fields)
        .findAny()
        .or(() -> Optional.of(List.<Field>of()).filter(_ -> type.text().equals(restatingType)))
        .orElseThrow(
            () -> type.bad("is %s, which the rules do not declare".formatted(quoted(type))));
  }

  private String topic(Json given) {
    if (!topics.contains(given.text())) {
      throw given.bad("is %s, which this source does not read".formatted(quoted(given)));
    }
    return given.text();
  }

  private static String quoted(Json given) {
    return Json.quote(given.text());
  }

  private Place place(String text, Json where, boolean hasEach) {
    if (text.equals(".") || text.startsWith("./")) {
      return EventMapping.relative(JsonPointer.compile(text.substring(1)), hasEach, fields);
    }
    return new Place(false, SourceJson.pointer(text, where));
  }

  private static Condition condition(Place place, Json values) {
    List<Json> all = values.isList() ? values.elements() : List.of(values);
    if (all.isEmpty()) {
      throw values.bad("lists no value, so no record could fit");
    }
    List<Object> anyOf = new ArrayList<>();
    for (Json each : all) {
      each.scalar().map(it -> it instanceof Number ? decimal(it, each) : it).ifPresent(anyOf::add);
    }
    return new Condition(place, List.copyOf(anyOf), anyOf.size() < all.size());
  }

  private static BigDecimal decimal(Object number, Json where) {
    if (!Double.isFinite(where.number())) {
      throw where.bad("is too large a number");
    }
    return new BigDecimal(number.toString());
  }
}
