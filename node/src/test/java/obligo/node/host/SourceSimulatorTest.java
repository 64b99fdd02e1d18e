package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import obligo.node.host.SourceSimulation.Loss;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** To search further, give {@code -Dsources.seeds=20000} or {@code -Dsources.seed=4711}. */
class SourceSimulatorTest {
  private static final int STORIES_TO_PRINT = 3;

  private record Failure(String kind, String story) {}

  @Test
  void sealedEpochsAreTheSortedRecordsUnderFaults() {
    search(seed -> new SourceSimulation(seed, Optional.empty(), Optional.empty()), 300);
  }

  @ParameterizedTest
  @EnumSource
  void aLossThatAProcessHasSeenIsNeverSealedOver(Loss loss) {
    search(seed -> new SourceSimulation(seed, Optional.of(loss), Optional.empty()), 40);
  }

  @ParameterizedTest
  @EnumSource
  void noRestoreOrChangeMakesASealOrAStateFalse(Upheaval upheaval) {
    search(seed -> new SourceSimulation(seed, Optional.empty(), Optional.of(upheaval)), 40);
  }

  private static void search(LongFunction<SourceSimulation> simulations, long seeds) {
    Long only = Long.getLong("sources.seed");
    long first = only == null ? 1 : only;
    long count = Long.getLong("sources.seeds", only == null ? seeds : 1);
    Map<String, List<Failure>> failures =
        LongStream.range(first, first + count)
            .parallel()
            .mapToObj(seed -> failureOf(seed, simulations.apply(seed)))
            .flatMap(Optional::stream)
            .collect(Collectors.groupingBy(Failure::kind, TreeMap::new, Collectors.toList()));

    assertThat(failures).withFailMessage(() -> report(failures)).isEmpty();
  }

  private static Optional<Failure> failureOf(long seed, SourceSimulation simulation) {
    try {
      simulation.run();
      return Optional.empty();
    } catch (AssertionError | RuntimeException e) {
      String what =
          e instanceof AssertionError
              ? String.valueOf(e.getMessage())
              : e + " at " + e.getStackTrace()[0];
      return Optional.of(
          new Failure(
              simulation.kind() + ", " + what.split(":", 2)[0],
              "-Dsources.seed=" + seed + ": " + what + simulation.story()));
    }
  }

  /** The shortest stories of each kind of failure. */
  private static String report(Map<String, List<Failure>> failures) {
    var text = new StringBuilder();
    failures.forEach(
        (kind, all) -> {
          text.append("\n== %d seeds: %s".formatted(all.size(), kind));
          all.stream()
              .map(Failure::story)
              .sorted(Comparator.comparingInt(String::length))
              .limit(Integer.getInteger("sources.stories", STORIES_TO_PRINT))
              .forEach(story -> text.append('\n').append(story));
        });
    return text.toString();
  }
}
