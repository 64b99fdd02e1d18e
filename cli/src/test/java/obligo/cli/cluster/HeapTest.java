package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;

class HeapTest {
  private static final Heap SMALL_MACHINE = new Heap(2, 8000, true, true);
  private static final String PAUSELESS = "-XX:+UseShenandoahGC";
  private static final String TOUCHED = "-XX:+AlwaysPreTouch";

  private final Deployment deployment =
      Placement.onThisMachine(
          "rules", List.of("busy", "busier", "quiet"), Set.of("busy", "busier"), Settings.DEFAULT);
  private final ProcessSpec busy = deployment.process("busy");
  private final ProcessSpec quiet = deployment.process("quiet");

  @Test
  void aBusyNodeWithASmallMachineToItselfDoesNotPause() {
    assertThat(SMALL_MACHINE.optionsFor(busy, List.of(busy, quiet))).contains(PAUSELESS, TOUCHED);
    assertThat(SMALL_MACHINE.optionsFor(quiet, List.of(busy, quiet))).doesNotContain(TOUCHED);
  }

  @Test
  void nobodyTakesMemoryAheadWhereItIsScarceOrShared() {
    assertThat(new Heap(1, 4000, true, true).optionsFor(busy, List.of(busy)))
        .doesNotContain(TOUCHED);
    assertThat(SMALL_MACHINE.optionsFor(busy, deployment.processes())).doesNotContain(TOUCHED);
  }

  @Test
  void nothingIsAskedForThatThisJavaOrSystemLacks() {
    assertThat(new Heap(2, 8000, false, false).optionsFor(busy, List.of(busy)))
        .contains("-XX:+UseG1GC")
        .doesNotContain(PAUSELESS, "-XX:+UseTransparentHugePages");
  }
}
