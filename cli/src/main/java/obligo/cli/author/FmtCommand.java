package obligo.cli.author;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.cli.Subcommand;
import obligo.formats.DurableFiles;
import obligo.language.RuleFile;
import obligo.language.Rules;
import obligo.language.WorkloadFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo fmt}. */
@Command(
    name = "fmt",
    description = "Put rules and scenarios in the standard layout, and name the files that change.",
    footer = {"", "Example:", "  ./obligo fmt --check examples/*/"})
public final class FmtCommand implements Subcommand {
  @Parameters(arity = "1..*", paramLabel = "PATH", description = "A workload folder, or a file.")
  List<Path> paths = new ArrayList<>();

  @Option(names = "--check", description = "Change nothing, and exit with 1 if any file would.")
  boolean check;

  @Override
  public Integer call() throws IOException {
    // All files are parsed before any is written, so that a mistake leaves them all as they were.
    Map<Path, String> changes = new LinkedHashMap<>();
    for (Path file : paths.stream().flatMap(FmtCommand::files).toList()) {
      RuleFile source = WorkloadFolder.read(file);
      String formatted = Rules.format(source);
      if (!formatted.equals(source.text())) {
        changes.put(file, formatted);
      }
    }
    for (var change : changes.entrySet()) {
      System.out.println(change.getKey());
      if (!check) {
        DurableFiles.edit(change.getKey(), change.getValue());
      }
    }
    return check && !changes.isEmpty() ? 1 : 0;
  }

  private static Stream<Path> files(Path path) {
    return Files.isDirectory(path)
        ? Stream.concat(
            WorkloadFolder.ruleFiles(path).stream(), WorkloadFolder.scenarioFiles(path).stream())
        : Stream.of(path);
  }
}
