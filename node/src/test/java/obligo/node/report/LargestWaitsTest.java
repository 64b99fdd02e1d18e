package obligo.node.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.node.report.ProcessReport.Wait;
import org.junit.jupiter.api.Test;

class LargestWaitsTest {
  private static final List<Wait> FOR_A_SITE =
      IntStream.range(0, 1_000)
          .mapToObj(it -> new Wait("n" + it, 7, Map.of("rare", 1L, "usual", 2L + it), false))
          .toList();

  @Test
  void inALargeClusterAMonitorReportsItsLargestCountsAsLowerBounds() {
    var largest = new LargestWaits(4_000);

    List<Wait> reported = largest.of(FOR_A_SITE);

    assertThat(reported).hasSize(50).endsWith(new Wait("n999", 7, Map.of("usual", 1_001L), true));
    assertThat(largest.mayBeCut(reported)).isTrue();
  }

  @Test
  void aFewCountsAreReportedWhole() {
    assertThat(new LargestWaits(4_000).of(FOR_A_SITE.subList(0, 24)))
        .isEqualTo(FOR_A_SITE.subList(0, 24));
  }
}
