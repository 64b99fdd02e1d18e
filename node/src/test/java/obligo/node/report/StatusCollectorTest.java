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

class StatusCollectorTest {
  private static final List<ProcessSpec> PROCESSES =
      IntStream.range(0, 1_000).mapToObj(StatusCollectorTest::process).toList();

  private final Set<String> called = ConcurrentHashMap.newKeySet();
  private final Set<String> down = ConcurrentHashMap.newKeySet();

  @Test
  void aLargeClusterIsAskedThroughAFewOfItsQuietProcesses() {
    assertThat(collector()).hasSameSizeAs(PROCESSES).doesNotHaveDuplicates();
    assertThat(called).hasSize(16).noneMatch(name -> isBusy(Integer.parseInt(name)));
  }

  @Test
  void aProxyThatIsDownHidesNobodyElse() {
    collector();
    down.addAll(called);

    assertThat(collector())
        .hasSize(PROCESSES.size() - down.size())
        .doesNotContainAnyElementsOf(down)
        .doesNotHaveDuplicates();
  }

  @Test
  void aProxyThatIsSlowAtFirstGetsASecondTryBeforeItsSquadIsAskedDirectly() {
    Set<String> warm = ConcurrentHashMap.newKeySet();
    var cold =
        new Network() {
          @Override
          public Optional<StatusCollector.Squad> squad(String proxy, List<String> members) {
            return super.squad(proxy, warm.add(proxy) ? members.subList(0, 10) : members);
          }
        };

    assertThat(new StatusCollector(cold).of(PROCESSES)).hasSameSizeAs(PROCESSES);
    assertThat(called).hasSize(16);
  }

  @Test
  void aProxyDoesNotWaitForASilentProcess() {
    var never = new CompletableFuture<Optional<ProcessReport>>();
    StatusCollector proxy =
        new StatusCollector(
            new Network() {
              @Override
              public Optional<ProcessReport> report(String process) {
                return never.join();
              }
            });

    assertThat(proxy.asProxy(List.of("1")).reports()).isEmpty();
    never.complete(Optional.empty());
  }

  private List<String> collector() {
    return new StatusCollector(new Network())
        .of(PROCESSES).stream().map(ProcessReport::name).toList();
  }

  private class Network implements StatusCollector.Caller {
    @Override
    public Optional<ProcessReport> report(String process) {
      called.add(process);
      return answerOf(process);
    }

    @Override
    public Optional<StatusCollector.Squad> squad(String proxy, List<String> members) {
      called.add(proxy);
      var reports = members.stream().flatMap(member -> answerOf(member).stream()).toList();
      return answerOf(proxy).map(_ -> new StatusCollector.Squad(reports));
    }

    private Optional<ProcessReport> answerOf(String process) {
      Traffic none = new Traffic(0, 0, 0, 0, 0, 0, 0, 0);
      return Optional.of(
              new ProcessReport(
                  process,
                  0,
                  0,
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
