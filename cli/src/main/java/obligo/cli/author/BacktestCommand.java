package obligo.cli.author;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import obligo.backtest.Backtest;
import obligo.cli.FirstEpochOption;
import obligo.cli.Subcommand;
import obligo.cli.UsersFolder;
import obligo.cli.trace.Trace;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictJson;
import obligo.formats.Versions;
import obligo.formats.Vocabulary;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.model.EpochOffset;
import obligo.sources.settings.Sources;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo backtest}. */
@Command(
    name = "backtest",
    description = "Print the verdicts of a folder's trace, from one process with no disks.",
    footer = {"", "Example:", "  ./obligo backtest examples/response | grep broken"})
public final class BacktestCommand implements Subcommand {
  @Parameters(paramLabel = "FOLDER", description = "Holds topology.json, the rules and trace/.")
  Path folder = Path.of("");

  /**
   * Spares filtering a trace first, a gain that was not measured. It is off because a misspelt type
   * would be taken for an absence. Turn it on if the cluster has undeclared_types, whose price is
   * in journal/changing-rules.md.
   */
  @Option(names = "--allow-undeclared", description = "Let events of undeclared types through.")
  boolean allowUndeclared;

  @Mixin FirstEpochOption firstEpoch = new FirstEpochOption();

  @Override
  public Integer call() throws IOException {
    WorkloadFolder workload = UsersFolder.load(folder);
    System.err.print(
        print(workload, firstEpoch.offset(workload.ruleSet()), allowUndeclared, System.out));
    return 0;
  }

  /** Writes every verdict of a folder as a line of JSON, and returns its {@link Trace#report}. */
  public static String print(
      WorkloadFolder folder, EpochOffset offset, boolean allowUndeclared, OutputStream out)
      throws IOException {
    RuleSet rules = folder.ruleSet();
    var vocabulary = new Vocabulary(rules.schema(), rules.topology(), allowUndeclared);
    List<String> names = rules.rules().stream().map(Rule::name).toList();
    var lines =
        new VerdictJson(
            vocabulary.withTimetable(Sources.of(folder).timetable()),
            Versions.of(new VerdictFrame.Version(1, 0, names, rules.schema())),
            new BufferedOutputStream(out, 1 << 16));
    try (var trace = new Trace(folder, vocabulary, offset)) {
      Backtest.run(rules, trace.offset(), trace.ledgers(), lines);
      return trace.report();
    } finally {
      lines.flush();
    }
  }
}
