package obligo.formats;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.DeclaredType;
import obligo.model.EpochTimes;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Schema;
import obligo.model.Topology;

/**
 * The answer to {@code GET /v1/schema}. The order of each list gives the numbers of the binary
 * forms. Groups are left out: they change with the rules, and no event names one.
 *
 * <pre>{@code
 * {"nodes": ["r000"], "allows_undeclared": false,
 *  "events": [{"name": "release", "fields": [{"name": "id", "type": "uuid"}]}]}
 * }</pre>
 */
public final class SchemaJson {
  private SchemaJson() {}

  public static String toText(Vocabulary vocabulary) {
    return Json.write(
        out -> {
          out.writeStartObject().writeArrayPropertyStart("nodes");
          vocabulary.topology().nodes().forEach(out::writeString);
          out.writeEndArray();
          out.writeBooleanProperty("allows_undeclared", vocabulary.allowsUndeclared());
          vocabulary.timetable().ifPresent(it -> out.writeNumberProperty("epoch_ms", it.epochMs()));
          out.writeArrayPropertyStart("events");
          for (EventType type : vocabulary.schema().types()) {
            out.writeStartObject().writeStringProperty("name", type.name());
            if (!type.added().isEmpty()) {
              out.writeNumberProperty("added_fields", type.added().size());
            }
            out.writeArrayPropertyStart("fields");
            for (Field field : type.fields()) {
              out.writeStartObject().writeStringProperty("name", field.name());
              out.writeStringProperty("type", field.declared().toString()).writeEndObject();
            }
            out.writeEndArray().writeEndObject();
          }
          out.writeEndArray().writeEndObject();
        });
  }

  public static Vocabulary fromText(String text) {
    Json document = Json.parse(text);
    List<String> nodes = document.get("nodes").elements().stream().map(Json::text).toList();
    List<EventType> types = new ArrayList<>();
    for (Json event : document.get("events").elements()) {
      Map<String, DeclaredType> fields = new LinkedHashMap<>();
      for (Json field : event.get("fields").elements()) {
        fields.put(field.get("name").text(), fieldType(field.get("type")));
      }
      long added = event.find("added_fields").map(Json::integer).orElse(0L);
      if (added < 0 || added > fields.size()) {
        throw event.bad("has fewer fields than were added");
      }
      types.add(
          EventType.declare(types.size(), event.get("name").text(), fields)
              .firstDeclaredWith(fields.size() - (int) added));
    }
    return new Vocabulary(
        new Schema(List.copyOf(types)),
        new Topology(nodes, Map.of()),
        document.get("allows_undeclared").bool(),
        document.find("epoch_ms").map(SchemaJson::timetable));
  }

  private static EpochTimes timetable(Json epochMs) {
    if (epochMs.integer() < 1) {
      throw epochMs.bad("must be positive");
    }
    return new EpochTimes(0, epochMs.integer());
  }

  private static DeclaredType fieldType(Json name) {
    return DeclaredType.parse(name.text()).orElseThrow(() -> name.bad("is not a type of field"));
  }
}
