package obligo.language;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.model.BadInput;
import obligo.model.Topology;

/** Says whose each file in a workload's {@code trace/} is. */
public final class TraceFolder {
  private static final Pattern NAME =
      Pattern.compile("(.*)\\.(jsonl|ndjson)(\\.gz)?", Pattern.CASE_INSENSITIVE);

  private TraceFolder() {}

  /**
   * The file of each node that has one, by the node's name.
   *
   * @throws BadInput for any other file, since a misnamed one would leave its node without events
   */
  public static Map<String, Path> files(WorkloadFolder folder) {
    return filesWithout(folder, Set.of());
  }

  static Map<String, Path> filesWithout(WorkloadFolder folder, Set<Path> readElsewhere) {
    Map<String, Path> byNode = new HashMap<>();
    for (Path file : FolderListing.entries(FolderListing.entry(folder.path(), "trace"))) {
      if (readElsewhere.contains(file)) {
        continue;
      }
      String node = nodeOf(file, folder.topology());
      Path other = byNode.put(node, file);
      if (other != null) {
        throw new BadInput(
            "%s and %s are both traces of %s; keep one".formatted(other, file, node));
      }
    }
    return byNode;
  }

  private static String nodeOf(Path file, Topology topology) {
    Matcher name = NAME.matcher(FolderListing.nameOf(file));
    if (!name.matches()) {
      throw new BadInput(
          file
              + " would not be read; call it NODE.jsonl or NODE.ndjson, with .gz if it is packed,"
              + " or move it away");
    }
    String stem = name.group(1);
    List<String> nodes =
        topology.nodes().contains(stem)
            ? List.of(stem)
            : topology.nodes().stream().filter(stem::equalsIgnoreCase).toList();
    if (nodes.size() != 1) {
      throw new BadInput(file + " is not named after a node of the topology");
    }
    return nodes.getFirst();
  }
}
