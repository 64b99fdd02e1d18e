package obligo.language;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.formats.TopologyJson;
import obligo.model.BadInput;
import obligo.model.Topology;

/**
 * A folder with {@code topology.json}, rules that compile against it, and perhaps {@code trace/}.
 * The rules are in {@code rules.obl}, in the {@code *.obl} files under {@code rules/}, or in both.
 */
public record WorkloadFolder(Path path, List<RuleFile> sources, RuleSet ruleSet) {
  /** Reads and compiles a folder, or throws {@link BadInput}. */
  public static WorkloadFolder load(Path path) {
    List<RuleFile> sources = ruleFiles(path).stream().map(WorkloadFolder::read).toList();
    Topology topology = TopologyJson.read(path.resolve("topology.json"));
    return new WorkloadFolder(path, sources, Rules.compile(sources, topology));
  }

  /** A folder's rule files, in the order in which they are compiled. */
  public static List<Path> ruleFiles(Path folder) {
    if (!Files.isDirectory(folder)) {
      throw new BadInput(folder + " is not a folder; name one with topology.json and rules.obl");
    }
    List<Path> files = filesOfKind(folder, ".obl");
    if (files.isEmpty()) {
      throw new BadInput(folder + " has no rules; write them in rules.obl, or in rules/*.obl");
    }
    return files;
  }

  /** A folder's files of scenarios, which lie beside its rule files. */
  public static List<Path> scenarioFiles(Path folder) {
    return filesOfKind(folder, Scenario.EXTENSION);
  }

  private static List<Path> filesOfKind(Path folder, String extension) {
    refuseStrays(folder, extension);
    Path many = folder.resolve("rules");
    try (Stream<Path> under =
        Files.isDirectory(many) ? Files.walk(many, FileVisitOption.FOLLOW_LINKS) : Stream.empty()) {
      return Stream.concat(Stream.of(folder.resolve("rules" + extension)), under.sorted())
          .filter(file -> file.toString().endsWith(extension) && Files.isRegularFile(file))
          .toList();
    } catch (IOException | UncheckedIOException e) {
      throw new BadInput("cannot list " + many + ": " + e.getMessage(), e);
    }
  }

  /** Were it passed over in silence, its author would think that its rules are being watched. */
  private static void refuseStrays(Path folder, String extension) {
    String[] names = Objects.requireNonNullElse(folder.toFile().list(), new String[0]);
    for (String name : Stream.of(names).sorted().toList()) {
      if (name.endsWith(extension) && !name.equals("rules" + extension) && !name.startsWith(".")) {
        throw new BadInput(
            folder.resolve(name) + " would not be read; move it into " + folder.resolve("rules"));
      }
    }
  }

  /** Reads one file of rules or of scenarios. */
  public static RuleFile read(Path file) {
    try {
      return new RuleFile(file.toString(), Files.readString(file));
    } catch (CharacterCodingException e) {
      throw new BadInput(file + ":1:1: this file is not UTF-8 text; save it as UTF-8", e);
    } catch (IOException e) {
      throw new BadInput("cannot read " + file + "; check that it exists and may be read", e);
    }
  }

  /** The text of {@code sources.json}, if the folder has that file. */
  public Optional<String> sourcesJson() {
    Path file = path.resolve("sources.json");
    return Files.notExists(file, LinkOption.NOFOLLOW_LINKS)
        ? Optional.empty()
        : Optional.of(read(file).text());
  }

  public Topology topology() {
    return ruleSet.topology();
  }

  /** Where a node's batches are, if it has any. */
  public Path traceOf(String node) {
    return path.resolve("trace").resolve(node + ".jsonl");
  }
}
