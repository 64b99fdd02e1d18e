package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;

class HeapTest {
  private static final Heap SMALL_MACHINE = new Heap(4000, true);
  private static final String TOUCHED = "-XX:+AlwaysPreTouch";
  private static final String HUGE_PAGES = "-XX:+UseTransparentHugePages";

  private final Deployment deployment =
      Placement.onThisMachine("rules", List.of("busy", "quiet"), Set.of("busy"), Settings.DEFAULT);
  private final ProcessSpec busy = deployment.process("busy");
  private final ProcessSpec quiet = deployment.process("quiet");
  private final List<ProcessSpec> both = List.of(busy, quiet);

  @Test
  void processesThatExpectLoadShareOutHalfTheMemoryAtTheStart() {
    assertThat(SMALL_MACHINE.optionsFor(busy, both, true))
        .contains("-Xms1500m", TOUCHED, HUGE_PAGES);
    assertThat(SMALL_MACHINE.optionsFor(quiet, both, true)).contains("-Xms256m", TOUCHED);
  }

  @Test
  void aJvmTakesTheOptionsOfEachKindOfProcessWithNoOthers() throws Exception {
    for (ProcessSpec process : both) {
      for (boolean expectsLoad : List.of(false, true)) {
        List<String> command =
            new ArrayList<>(new Heap(4000, false).optionsFor(process, both, expectsLoad));
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("-version");
        Process java = new ProcessBuilder(command).redirectErrorStream(true).start();
        String said = java.inputReader().readAllAsString();

        assertThat(java.waitFor()).as(said).isZero();
      }
    }
  }

  @Test
  void aLargeMachineIsNotFilled() {
    assertThat(new Heap(256_000, true).optionsFor(busy, both, true)).contains("-Xms2400m");
  }

  @Test
  void nobodyTakesMemoryAheadWhereItIsScarceOrNoLoadIsExpected() {
    assertThat(SMALL_MACHINE.optionsFor(busy, deployment.processes(), true))
        .doesNotContain(TOUCHED);
    assertThat(SMALL_MACHINE.optionsFor(quiet, both, false)).doesNotContain(TOUCHED);
  }

  @Test
  void hugePagesAreNotAskedForWhereTheSystemLacksThem() {
    assertThat(new Heap(4000, false).optionsFor(busy, both, true)).doesNotContain(HUGE_PAGES);
  }
}
