package obligo.testbed.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import obligo.cli.report.Report;
import obligo.testbed.bench.drive.Part;
import obligo.testbed.bench.results.Documents;
import obligo.testbed.bench.results.Results;
import obligo.testbed.bench.results.ResultsJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo bench merge}. */
@Command(
    name = "merge",
    description = "Make a run's report from the parts that its drivers wrote.",
    footer = {"", "Example:", "  ./obligo bench merge parts/*.json --report report.json"})
final class MergeCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "PART", description = "One from each driver.")
  List<Path> files = new ArrayList<>();

  @Option(names = "--report", required = true, paramLabel = "FILE", description = "Where to write.")
  Path report = Path.of("");

  @Mixin FolderOptions checking = new FolderOptions();

  @Override
  public Integer call() throws IOException {
    Report.requireWritable(report);
    List<Part> parts = new ArrayList<>();
    for (Path file : files) {
      parts.add(Documents.read(file, Part.class));
    }
    Results results = new Results(parts, checking::check);
    ResultsJson.save(results, report);
    System.out.print(results.summary());
    return results.passed() ? 0 : 1;
  }
}
