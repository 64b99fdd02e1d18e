package obligo.cli.author;

import java.nio.file.Path;
import obligo.engine.Core;
import obligo.engine.rules.PlanCache;
import obligo.language.WorkloadFolder;
import picocli.CommandLine.Option;

/** The choice of monitors, for the commands that need no cluster. */
public final class CoreOption {
  /**
   * The new core runs the whole language. It is off because clusters do not run it by default, and
   * rules that pass here by default must be ones that they take. Turn it on to try the forms that
   * only it knows: see journal/logic-bound-events.md.
   */
  @Option(
      names = "--core",
      paramLabel = "old|new",
      description = "The new core knows the whole language. Default: old, as in a cluster.")
  public Core core = Core.DEFAULT;

  /** Reads a folder, and refuses it if the chosen core cannot monitor its rules. */
  public WorkloadFolder load(Path path) {
    if (core == Core.OLD) {
      return WorkloadFolder.load(path);
    }
    WorkloadFolder folder = WorkloadFolder.loadAnyForms(path);
    var _ = PlanCache.compile(folder.ruleSet());
    return folder;
  }
}
