package obligo.testbed.bench;

import java.nio.file.Path;
import java.util.Optional;
import java.util.function.UnaryOperator;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.testbed.bench.check.RecordCheck;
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

  Optional<WorkloadFolder> load() {
    return Optional.ofNullable(folder).map(WorkloadFolder::load);
  }

  /** Without the folder, only the checksum is compared, and there are no delays. */
  void check(RecordCheck check) {
    Optional<WorkloadFolder> whole = load();
    if (whole.isPresent()) {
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
