package obligo.formats;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.model.BadInput;
import obligo.model.Names;
import obligo.model.Topology;

/** The form of {@code topology.json}. */
public final class TopologyJson {
  private static final String ALL = "all";

  private TopologyJson() {}

  /** Reads and checks a file. Complaints begin with its path. */
  public static Topology read(Path file) {
    try {
      return fromText(Files.readString(file));
    } catch (NoSuchFileException e) {
      throw new BadInput(file + ": no such file", e);
    } catch (CharacterCodingException e) {
      throw new BadInput(file + ": not UTF-8", e);
    } catch (IOException | BadInput e) {
      throw new BadInput(file + ": " + e.getMessage(), e);
    }
  }

  public static Topology fromText(String text) {
    return from(Json.parse(text));
  }

  public static Topology from(Json document) {
    Set<String> nodes = names(document.get("nodes"));
    if (nodes.contains(ALL)) {
      throw new BadInput("no node may be called \"all\", which is the group of every node");
    }
    Map<String, List<String>> groups = new LinkedHashMap<>();
    document
        .find("groups")
        .map(Json::members)
        .orElse(Map.of())
        .forEach((name, group) -> groups.put(name, members(name, group, nodes)));
    return new Topology(List.copyOf(nodes), groups);
  }

  public static String toText(Topology topology) {
    return write(topology, false);
  }

  /** With the numbers of the nodes too, if some were added or retired. */
  public static String toStored(Topology topology) {
    return write(topology, !topology.nodes().equals(topology.namesIn(ALL)));
  }

  public static Topology fromStored(String text) {
    Json document = Json.parse(text);
    Topology plain = from(document);
    return document
        .find("by_number")
        .map(names -> plain.numberedAs(names.elements().stream().map(Json::text).toList()))
        .orElse(plain);
  }

  private static String write(Topology topology, boolean withNumbers) {
    return Json.write(
        out -> {
          out.writeStartObject();
          if (withNumbers) {
            out.writeArrayPropertyStart("by_number");
            topology.nodes().forEach(out::writeString);
            out.writeEndArray();
          }
          out.writeArrayPropertyStart("nodes");
          topology.namesIn(ALL).forEach(out::writeString);
          out.writeEndArray().writeObjectPropertyStart("groups");
          for (var group : topology.groups().entrySet()) {
            if (!group.getKey().equals(ALL)) {
              out.writeArrayPropertyStart(group.getKey());
              group.getValue().forEach(node -> out.writeString(topology.nodes().get(node)));
              out.writeEndArray();
            }
          }
          out.writeEndObject().writeEndObject();
        });
  }

  private static List<String> members(String name, Json group, Set<String> nodes) {
    checkName(name, group);
    if (nodes.contains(name)) {
      throw group.bad("shares its name with a node");
    }
    Set<String> members = names(group);
    for (String member : members) {
      if (!nodes.contains(member)) {
        throw group.bad("lists \"" + member + "\", which is not a node");
      }
    }
    if (name.equals(ALL) && !members.equals(nodes)) {
      throw group.bad("is always every node; give this group another name");
    }
    return List.copyOf(members);
  }

  private static Set<String> names(Json list) {
    Set<String> names = new LinkedHashSet<>();
    for (Json element : list.elements()) {
      checkName(element.text(), element);
      if (!names.add(element.text())) {
        throw list.bad("lists \"" + element.text() + "\" twice");
      }
    }
    if (names.isEmpty()) {
      throw list.bad("must not be empty");
    }
    return names;
  }

  private static void checkName(String name, Json where) {
    if (!Names.isValid(name)) {
      throw where.bad("has the name \"" + name + "\", but names must match " + Names.FORM);
    }
    if (name.equals("here")) {
      throw where.bad("is called \"here\", which rules use for the trigger's node");
    }
  }
}
