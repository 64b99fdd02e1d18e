package obligo.node.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreWaitsTest {
  @TempDir Path proc;

  @Test
  void oneBadSecondCountsAtOnceForTheWorstAndIsForgottenAfterTen() throws IOException {
    var waits = new CoreWaits(proc);
    count("1", 500, 100);
    waits.sample();
    waits.sample();
    assertThat(waits.worstSlowdown()).isEqualTo(1);

    count("1", 550, 600);
    count("2", 50, 400);
    idleOfAHundredTicks(5);
    waits.sample();
    assertThat(waits.worstSlowdown()).isEqualTo(10);
    assertThat(waits.usualSlowdown()).isEqualTo(1);

    for (int second = 0; second < 10; second++) {
      waits.sample();
    }
    assertThat(waits.worstSlowdown()).isEqualTo(1);
  }

  @Test
  void oneThatWaitsInBurstsBesideIdleCoresHasRoom() throws IOException {
    var waits = new CoreWaits(proc);
    count("1", 100, 500);
    idleOfAHundredTicks(40);
    waits.sample();

    assertThat(waits.worstSlowdown()).isEqualTo(3);
    assertThat(waits.hasRoom()).isTrue();
  }

  @Test
  void idleCoresAreNoRoomIfTheirHostTakesAsMuch() throws IOException {
    var waits = new CoreWaits(proc);
    count("1", 100, 1_200);
    ticks(45, 16, 39);
    waits.sample();

    assertThat(waits.worstSlowdown()).isEqualTo(13);
  }

  @Test
  void theSteadySlowdownFallsInTheFirstSecondAfterAnOverload() throws IOException {
    var waits = new CoreWaits(proc);
    for (int second = 1; second <= 10; second++) {
      count("1", 50L * second, 950L * second);
      ticks(100 * second, 0, 0);
      waits.sample();
    }
    assertThat(waits.steadySlowdown()).isEqualTo(20);

    waits.sample();

    assertThat(waits.steadySlowdown()).isOne();
  }

  @Test
  void aProcessThatHardlyRunsIsNotStarved() throws IOException {
    var waits = new CoreWaits(proc);
    count("1", 1, 15);
    waits.sample();

    assertThat(waits.worstSlowdown()).isEqualTo(1);
  }

  @Test
  void starvationIsATroubleOnlyWhereSomethingIsLate() {
    var silent = List.of(new ProcessReport.Replica("a", 0, 0, "leading", 1, null, null, Map.of()));
    var idle = List.of(new ProcessReport.Replica("a", 0, 1, "following", 1, null, null, Map.of()));

    assertThat(Diagnosis.ofCores("p", 5, silent, 100).map(Trouble::cause))
        .hasValue("short_of_cores");
    assertThat(Diagnosis.ofCores("p", 1, silent, 100)).isEmpty();
    assertThat(Diagnosis.ofCores("p", 5, idle, 100)).isEmpty();
  }

  private void idleOfAHundredTicks(int idle) throws IOException {
    ticks(100 - idle, idle, 0);
  }

  /** The process may use only the second core. The first is always idle. */
  private void ticks(int busy, int idle, int stolen) throws IOException {
    Files.writeString(
        Files.createDirectories(proc.resolve("self")).resolve("status"),
        "Cpus_allowed:\t00000000,00000002\n");
    Files.writeString(
        proc.resolve("stat"),
        "cpu  0 0 0 0\ncpu0 0 0 0 100 0 0 0 0 0 0\ncpu1 %d 0 0 %d 0 0 0 %d 0 0\nctxt 7\n"
            .formatted(busy, idle, stolen));
  }

  private void count(String thread, long ranMs, long waitedMs) throws IOException {
    Files.writeString(
        Files.createDirectories(proc.resolve("self/task/" + thread)).resolve("schedstat"),
        "%d %d 7%n".formatted(ranMs * 1_000_000, waitedMs * 1_000_000));
  }
}
