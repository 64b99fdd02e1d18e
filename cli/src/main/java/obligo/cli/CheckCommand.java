package obligo.cli;

import java.nio.file.Path;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code ./obligo check}. */
@Command(
    name = "check",
    description = "Check a folder's rules against its topology.",
    footer = {"", "Example:", "  ./obligo check examples/response"})
public final class CheckCommand implements Subcommand {
  @Parameters(paramLabel = "FOLDER", description = "Holds topology.json and the rules.")
  Path folder = Path.of("");

  @Override
  public Integer call() {
    RuleSet rules = WorkloadFolder.load(folder).ruleSet();
    System.out.printf(
        "ok: %d rules, %d events and %d states, on %d nodes%n",
        rules.rules().size(),
        rules.schema().types().size(),
        rules.states().size(),
        rules.topology().nodes().size());
    return 0;
  }
}
