package obligo.testbed.bench;

import java.nio.file.Path;
import java.util.Optional;
import java.util.function.UnaryOperator;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.testbed.bench.check.RecordCheck;
import obligo.testbed.oracle.ListedRulings;
import obligo.testbed.workload.FolderTrace;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that check the verdicts of a workload folder. */
final class FolderOptions {
  @Option(
      names = "--folder",
      paramLabel = "FOLDER",
      description = "The workload folder, with every node's trace.")
  @Nullable Path folder;

  @Option(
      names = "--expect",
      paramLabel = "CHECKSUM",
      description = "The checksum of a folder's verdicts. By default the oracle works it out.")
  @Nullable String expected;

  @Option(
      names = "--rulings",
      paramLabel = "FILE",
      description =
          "The sample's right verdicts and decidable epochs. With it and --expect, the folder needs no trace.")
  @Nullable Path rulings;

  Optional<WorkloadFolder> load() {
    return Optional.ofNullable(folder).map(WorkloadFolder::load);
  }

  /** Without the folder, only the checksum is compared, and there are no delays. */
  void check(RecordCheck check) {
    Optional<WorkloadFolder> whole = load();
    if (rulings != null) {
      if (whole.isEmpty() || expected == null) {
        throw new BadInput(
            "--rulings needs --folder for the rules, and --expect for the other verdicts");
      }
      RuleSet rules = whole.get().ruleSet();
      check.compareSampleWith(ListedRulings.read(rulings, rules), rules);
      var _ = check.compareWith(expected);
    } else if (whole.isPresent()) {
      System.err.println("checking the verdicts against the trace");
      check.compareWith(
          FolderTrace.oracle(whole.get(), UnaryOperator.identity()),
          whole.get().ruleSet(),
          Optional.ofNullable(expected));
    } else if (expected != null) {
      var _ = check.compareWith(expected);
    } else {
      throw new BadInput("these verdicts are of a folder; name it with --folder, or give --expect");
    }
  }
}
