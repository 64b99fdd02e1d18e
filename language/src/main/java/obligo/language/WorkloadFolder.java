package obligo.language;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import obligo.formats.TopologyJson;
import obligo.language.compiler.ThousandsSeparators;
import obligo.model.BadInput;
import obligo.model.Topology;

/**
 * A folder with {@code topology.json}, rules that compile against it, and perhaps {@code trace/}.
 * The rules are in {@code rules.obl}, in the {@code *.obl} files under {@code rules/}, or in both.
 */
public record WorkloadFolder(Path path, List<RuleFile> sources, RuleSet ruleSet) {
  /** Reads and compiles a user's folder, or throws {@link BadInput}. */
  public static WorkloadFolder load(Path path) {
    WorkloadFolder folder = compile(path);
    folder.sources.forEach(ThousandsSeparators::refuse);
    return folder;
  }

  /** The rules that a cluster began with. They cannot be edited, so no likely slip is refused. */
  public static WorkloadFolder loadStored(Path path) {
    return compile(path);
  }

  private static WorkloadFolder compile(Path path) {
    List<RuleFile> sources = ruleFiles(path).stream().map(WorkloadFolder::read).toList();
    Topology topology = TopologyJson.read(FolderListing.entry(path, "topology.json"));
    return new WorkloadFolder(path, sources, Rules.compile(sources, topology));
  }

  /** A folder's rule files, in the order in which they are compiled. */
  public static List<Path> ruleFiles(Path folder) {
    if (!Files.isDirectory(folder)) {
      throw new BadInput(folder + " is not a folder; name one with topology.json and rules.obl");
    }
    List<Path> files = RuleFolder.files(folder, ".obl");
    if (files.isEmpty()) {
      throw new BadInput(folder + " has no rules; write them in rules.obl, or in rules/*.obl");
    }
    return files;
  }

  /** A folder's files of scenarios, which lie beside its rule files. */
  public static List<Path> scenarioFiles(Path folder) {

    return RuleFolder.files(folder, Scenario.EXTENSION);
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
    Path file = FolderListing.entry(path, "sources.json");
    return Files.notExists(file, LinkOption.NOFOLLOW_LINKS)
        ? Optional.empty()
        : Optional.of(read(file).text());
  }

  public Topology topology() {
    return ruleSet.topology();
  }
}
