package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Prints what each {@link PileUp}'s load costs beside one and ten times as much of it. The heap is
 * that of the whole process, which holds the journals and the stores too. It runs only when named,
 * with {@code -Dtest=PileUpBenchmark}, and takes {@code -Dpile}.
 */
class PileUpBenchmark {
  private static final int SIZE = Integer.getInteger("pile", 500);

  @ParameterizedTest
  @EnumSource
  void measure(PileUp pile) {
    var _ = pile.costOfTheLoad(pile.piled(SIZE / 10)); // This warms the compiler up.
    for (int size : new int[] {SIZE, 10 * SIZE}) {
      PileUp.Run run = pile.piled(size);
      System.gc();
      long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
      PileUp.Cost cost = pile.costOfTheLoad(run);
      System.out.printf("%-40s %6d %4d MiB %s%n", pile, size, heap >> 20, cost);
      assertThat(cost.verdicts()).isEqualTo(PileUp.VERDICTS);
    }
  }
}
