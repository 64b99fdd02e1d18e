package obligo.language;

import java.util.List;
import java.util.function.UnaryOperator;
import obligo.formats.Json;
import obligo.formats.TopologyJson;
import obligo.model.Topology;
import tools.jackson.core.JsonGenerator;

/** A rule set in the HTTP API: the members {@code topology} and {@code files} of an object. */
public final class RuleSetJson {
  private RuleSetJson() {}

  public static void write(RuleSet ruleSet, JsonGenerator out) {
    out.writeName("topology").writeRawValue(TopologyJson.toText(ruleSet.topology()));
    out.writeArrayPropertyStart("files");
    for (RuleFile source : ruleSet.sources()) {
      out.writeStartObject()
          .writeStringProperty("name", source.name())
          .writeStringProperty("text", source.text())
          .writeEndObject();
    }
    out.writeEndArray();
  }

  /** The change from a rule set to this one, or else {@link obligo.model.BadInput}. */
  public static Amendment readAmendment(
      RuleSet base, Json object, UnaryOperator<Topology> numbering) {
    List<String> abandoned =
        object.find("abandon").map(Json::elements).orElse(List.of()).stream()
            .map(Json::text)
            .toList();
    return Amendment.of(
            base,
            sources(object),
            numbering.apply(TopologyJson.from(object.get("topology"))),
            abandoned)
        .with(ChangeDetails.asked(startsNow(object), textAt("by", object), textAt("why", object)));
  }

  private static String textAt(String name, Json object) {
    return object.find(name).map(Json::text).orElse("");
  }

  private static boolean startsNow(Json object) {
    String start = textAt("start", object);
    if (!start.isEmpty() && !start.equals("now")) {
      throw object.get("start").bad("must be \"now\", or be left out");
    }
    return !start.isEmpty();
  }

  public static List<RuleFile> sources(Json object) {
    return object.get("files").elements().stream()
        .map(file -> new RuleFile(file.get("name").text(), file.get("text").text()))
        .toList();
  }
}
