package obligo.node.deployment;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import obligo.formats.DurableFiles;
import obligo.formats.Format;
import obligo.model.BadInput;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A deployment as JSON. Relative paths in it start from the file's own folder. */
public final class DeploymentFile {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .build();

  private DeploymentFile() {}

  /** Reads and checks a deployment, and makes its paths absolute. */
  public static Deployment read(Path file) {
    Path folder = file.toAbsolutePath().resolveSibling("");
    return readAsWritten(file).withPaths(path -> folder.resolve(path).normalize().toString());
  }

  /** Reads and checks a deployment that is to be changed and written back. */
  public static Deployment readAsWritten(Path file) {
    try {
      Deployment deployment = parse(Files.readString(file));
      Checks.check(deployment);
      return deployment;
    } catch (NoSuchFileException e) {
      throw new BadInput(file + ": there is no such deployment file", e);
    } catch (IOException | BadInput e) {
      throw new BadInput(file + ": " + e.getMessage(), e);
    }
  }

  /** Checks a deployment and writes it in one step, since running processes watch the file. */
  public static void write(Deployment deployment, Path file) throws IOException {
    Checks.check(deployment);
    ObjectNode root = JSON.createObjectNode().put("format", Format.DEPLOYMENT_FILE.version());
    root.setAll(JSON.<ObjectNode>valueToTree(deployment));
    if (deployment.settings().timetable().offset().pastEpochs() == 0) {
      // During an upgrade, processes that do not know this member watch the file too.
      root.withObject("/settings/timetable").remove("has_past");
    }
    if (!deployment.settings().timetable().noHistory()) {
      root.withObject("/settings/timetable").remove("no_history");
    }

    if (deployment.settings().incarnation().isEmpty()) {
      root.withObject("/settings").remove("incarnation");
    }
    DurableFiles.replace(
        file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(root) + "\n");
  }

  static Deployment parse(String text) {
    try {
      if (!(JSON.readTree(text) instanceof ObjectNode root)) {
        throw new BadInput("a deployment is one JSON object");
      }
      // A file that was written by hand may leave its format out.
      Format.DEPLOYMENT_FILE.require(
          root.has("format") ? root.remove("format").asLong(-1) : Format.DEPLOYMENT_FILE.version());
      root.putIfAbsent("added_nodes", JSON.createArrayNode());
      root.putIfAbsent("control_seats", JSON.createArrayNode());
      root.putIfAbsent("settings", JSON.createObjectNode());
      dropRetired(root.get("settings"));
      fillIn(root.get("settings"), JSON.valueToTree(Settings.DEFAULT));
      for (JsonNode process : root.path("processes")) {
        fillIn(process, JSON.createObjectNode().put("busy", false).put("generation", 0));
      }
      return JSON.treeToValue(root, Deployment.class);
    } catch (JacksonException e) {
      throw new BadInput(explain(e), e);
    }
  }

  /** Files of version 3 have these settings, which only the old core read. */
  private static void dropRetired(JsonNode settings) {
    if (settings instanceof ObjectNode object) {
      object.remove("core");
    }
    if (settings.path("tuning") instanceof ObjectNode tuning) {
      tuning.remove(
          List.of(
              "patience_percent",
              "relay",
              "rendezvous",
              "subformulas",
              "history_events",
              "lag_epochs",
              "router_threads"));
    }
  }

  private static void fillIn(JsonNode given, JsonNode defaults) {
    if (given instanceof ObjectNode object) {
      for (var field : defaults.properties()) {
        object.putIfAbsent(field.getKey(), field.getValue());
        fillIn(object.get(field.getKey()), field.getValue());
      }
    }
  }

  private static String explain(JacksonException e) {
    if (e.getPath().isEmpty()) {
      return "not valid JSON"
          + (e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr());
    }
    StringBuilder place = new StringBuilder();
    for (var step : e.getPath()) {
      String name = step.getPropertyName();
      place.append(name == null ? "[" + step.getIndex() + "]" : "." + name);
    }
    return place.substring(1)
        + switch (e) {
          case UnrecognizedPropertyException unknown ->
              " is not a known field; those here are " + unknown.getKnownPropertyIds();
          case InvalidFormatException bad when bad.getTargetType().isEnum() ->
              " must be one of "
                  + Arrays.toString(bad.getTargetType().getEnumConstants())
                      .toLowerCase(Locale.ROOT);
          default -> " is missing, or is of the wrong type";
        };
  }
}
