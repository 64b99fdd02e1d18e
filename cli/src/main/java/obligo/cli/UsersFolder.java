package obligo.cli;

import java.nio.file.Path;
import obligo.engine.rules.PlanCache;
import obligo.language.WorkloadFolder;

/** The folder of rules that a command is given. */
public final class UsersFolder {
  private UsersFolder() {}

  /** Reads it, and throws {@link obligo.model.BadInput} unless a cluster could plan its rules. */
  public static WorkloadFolder load(Path path) {
    WorkloadFolder folder = WorkloadFolder.load(path);
    var _ = PlanCache.compile(folder.ruleSet());
    return folder;
  }
}
