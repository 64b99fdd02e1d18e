package obligo.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import obligo.language.WorkloadFolder;
import obligo.model.Verdict;
import obligo.node.deployment.Settings;
import obligo.testbed.workload.Folders;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.Variant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLoadTest {
  private static final int WARMUP_SECONDS = LoadRun.WARMUP_EPOCHS / Sizing.EPOCHS_PER_SECOND;

  @Test
  void aWorkloadWrittenToAFolderHasTheSameInstancesAndBaseline(@TempDir Path folder)
      throws IOException {
    Load made = new MeridianLoad(lasting(1), Strain.NONE);
    Load read = written(folder);

    assertThat(finished(read).baseline()).isEqualTo(finished(made).baseline());
    assertThat(read.marks().instances()).isEqualTo(made.marks().instances());
    assertThat(read.marks().wrong()).isZero();
  }

  @Test
  void aWrongVerdictIsFound(@TempDir Path folder) throws IOException {
    Load read = written(folder);
    int global = read.rules().rules().size() - 1;

    read.note(global, -1, 0, -1, Verdict.MET, Long.MAX_VALUE);
    read.note(global, -1, 0, -1, Verdict.BROKEN, Long.MAX_VALUE);

    assertThat(read.marks().wrong()).isPositive();
  }

  private static Load written(Path folder) throws IOException {
    var workload = new Meridian(lasting(WARMUP_SECONDS + 1));
    Folders.writeRules(workload, folder);
    Folders.writeTrace(workload, folder, () -> {});
    return new FolderLoad(WorkloadFolder.load(folder), 1);
  }

  private static Sizing lasting(int seconds) {
    return new Sizing(Variant.MERIDIAN, 4, 400, 50, seconds, 1);
  }

  private static LoadRun finished(Load load) {
    var run = new LoadRun(load, Settings.DEFAULT, /* parallel= */ false);
    run.run(_ -> {});
    run.finish();
    return run;
  }
}
