package obligo.testbed.conformance;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import obligo.cli.Subcommand;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo conform}, which {@code tools/compare-backtest} runs. */
@Command(
    name = "conform",
    hidden = true,
    description = "Compare backtest and the oracle with each folder's expected.jsonl.")
public final class ConformCommand implements Subcommand {
  private final LongAdder instances = new LongAdder();

  @Parameters(paramLabel = "FOLDER", arity = "1..*")
  List<Path> folders = List.of();

  @Option(
      names = "--faults",
      paramLabel = "SEED",
      description = "Run each folder in the simulator, with faults drawn from this and its name.")
  @Nullable Long faults;

  @Override
  public Integer call() {
    long failed = folders.parallelStream().filter(folder -> !conforms(folder)).count();
    System.out.printf(
        "%d folders, %d instances, %d folders differ%n", folders.size(), instances.sum(), failed);
    return failed == 0 ? 0 : 1;
  }

  private boolean conforms(Path folder) {
    List<String> differences = new ArrayList<>();
    try {
      var conformance = new Conformance(folder);
      instances.add(conformance.instances());
      differences.addAll(conformance.checkOracle());
      differences.addAll(
          faults == null
              ? conformance.checkBacktest()
              : conformance.checkUnderFaults(faults + folder.toFile().getName().hashCode()));
    } catch (IOException | RuntimeException e) {
      differences.add(e.toString());
    }
    if (!differences.isEmpty()) {
      System.out.printf("%s: %s (%d in all)%n", folder, differences.getFirst(), differences.size());
    }
    return differences.isEmpty();
  }
}
