package obligo.node.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.node.link.Traffic;
import org.junit.jupiter.api.Test;

class MusterTest {
  private static final List<ProcessSpec> PROCESSES =
      IntStream.range(0, 1_000).mapToObj(MusterTest::process).toList();

  private final Set<String> called = ConcurrentHashMap.newKeySet();
  private final Set<String> down = ConcurrentHashMap.newKeySet();

  @Test
  void aLargeClusterIsAskedThroughAFewOfItsQuietProcesses() {
    assertThat(muster()).hasSameSizeAs(PROCESSES).doesNotHaveDuplicates();
    assertThat(called).hasSize(16).noneMatch(name -> isBusy(Integer.parseInt(name)));
  }

  @Test
  void aDeputyThatIsDownHidesNobodyElse() {
    muster();
    down.addAll(called);

    assertThat(muster())
        .hasSize(PROCESSES.size() - down.size())
        .doesNotContainAnyElementsOf(down)
        .doesNotHaveDuplicates();
  }

  @Test
  void aDeputyDoesNotWaitForASilentProcess() {
    var never = new CompletableFuture<Optional<ProcessReport>>();
    Muster deputy =
        new Muster(
            new Network() {
              @Override
              public Optional<ProcessReport> report(String process) {
                return never.join();
              }
            });

    assertThat(deputy.asDeputy(List.of("1")).reports()).isEmpty();
    never.complete(Optional.empty());
  }

  private List<String> muster() {
    return new Muster(new Network()).of(PROCESSES).stream().map(ProcessReport::name).toList();
  }

  private class Network implements Muster.Caller {
    @Override
    public Optional<ProcessReport> report(String process) {
      called.add(process);
      return answerOf(process);
    }

    @Override
    public Optional<Muster.Squad> squad(String deputy, List<String> members) {
      called.add(deputy);
      var reports = members.stream().flatMap(member -> answerOf(member).stream()).toList();
      return answerOf(deputy).map(_ -> new Muster.Squad(reports));
    }

    private Optional<ProcessReport> answerOf(String process) {
      Traffic none = new Traffic(0, 0, 0, 0, 0, 0, 0);
      return Optional.of(
              new ProcessReport(
                  process,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0,
                  none,
                  none,
                  ObligationCounts.ZERO,
                  List.of(),
                  null,
                  null,
                  List.of()))
          .filter(_ -> !down.contains(process));
    }
  }

  private static boolean isBusy(int number) {
    return number % 3 == 0;
  }

  private static ProcessSpec process(int number) {
    var ports = new ProcessSpec.Ports(1, 2, 3);
    return new ProcessSpec(
        "" + number,
        Deployment.Role.NODE,
        "m",
        "site" + number % 4,
        "h",
        ports,
        "d",
        isBusy(number),
        0);
  }
}
