package obligo.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.golden.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovesTest {
  private static final Machine NEW = new Machine("new", "s0", "new");

  @ParameterizedTest
  @CsvSource({
    "1,2,3,3",
    "2,1,3,3",
    "3,1,3,3",
    "3,2,3,3",
    "4,2,6,4",
    "1,8,24,3",
    "1,8,8,4",
    "4,5,5,5"
  })
  void theLogOfTheFirstReleaseIsSpreadOneReplicaAtATime(
      int sites, int partitions, int logs, int sitesAfter) {
    Deployment first = ofTheFirstRelease(sites, partitions, logs);
    Deployment now = first;
    List<Machine> machines = machines(sitesAfter);

    for (var left = LogSpread.over(machines, now);
        !left.isEmpty();
        left = LogSpread.over(machines, now)) {
      Deployment before = now;
      Deployment after = Moves.nextStep(left, before);
      for (List<String> seats : Seats.ofAllGroups(after)) {
        assertThat(seats)
            .filteredOn(it -> !after.process(it).equals(before.process(it)))
            .hasSizeLessThan(2);
      }
      assertThat(after.processes()).allMatch(it -> it.generation() < 2);
      now = after;
    }

    assertThat(new Seats(now).roster()).isEqualTo(new Seats(first).roster());
    for (List<String> seats : Seats.ofTheLog(now)) {
      assertThat(seats.stream().map(now::process).map(ProcessSpec::site)).doesNotHaveDuplicates();
    }
  }

  @Test
  @KnownBug(value = "W52", fails = "cannot be shared among the sites")
  void fourPartitionsThatShareFourProcessesAreSpreadOverThreeSites() {
    assertThatCode(() -> LogSpread.over(machines(3), ofTheFirstRelease(1, 4, 4)))
        .doesNotThrowAnyException();
  }

  @Test
  void aRunningProcessKeepsTheControlLogsSeatsThoughSitesChange(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("deployment.json");
    Deployment first = ofTheFirstRelease(3, 1, 3);
    DeploymentFile.write(first, file);
    var directory = new Directory(file);

    DeploymentFile.write(Moves.nextStep(Map.of("log-1", machines(3).getLast()), first), file);

    assertThat(directory.refresh()).containsExactly("log-1");
    assertThat(Seats.controlSeats(directory.deployment()))
        .containsExactly("log-0", "log-3", "log-6");
  }

  @Test
  void aMachineAdoptsOnlyALaterPlacementOfItsOwnCluster(@TempDir Path folder) throws IOException {
    Path own = folder.resolve("own.json");
    Path operators = folder.resolve("operators.json");
    Deployment first = ofTheFirstRelease(1, 1, 3);
    DeploymentFile.write(first.withPaths(path -> "/mnt/" + path), own);
    DeploymentFile.write(first, operators);
    String earlier = Files.readString(operators);
    DeploymentFile.write(Moves.nextStep(Map.of("log-1", NEW), first), operators);
    String later = Files.readString(operators);
    var directory = new Directory(own);

    directory.adopt(later);

    assertThatThrownBy(() -> directory.adopt(earlier)).hasMessageContaining("from before");
    assertThatThrownBy(() -> directory.adopt(later.replace(first.digestSecret(), "1".repeat(16))))
        .hasMessageContaining("another cluster");
    assertThatThrownBy(() -> directory.adopt("{")).hasMessageContaining("not valid JSON");
    assertThat(directory.refresh()).containsExactly("log-1");
    assertThat(directory.process("log-0").data()).isEqualTo("/mnt/data/log-0");
    assertThat(DeploymentFile.read(own).secrets()).isEqualTo("/mnt/secrets");
  }

  @Test
  void aProcessThatComesBackHasANewFolder() {
    Deployment first = ofTheFirstRelease(1, 1, 3);
    Deployment away = Moves.nextStep(Map.of("log-0", NEW), first);
    Deployment back = Moves.nextStep(Map.of("log-0", machines(1).getFirst()), away);

    assertThat(away.process("log-0").ports()).isEqualTo(first.process("log-0").ports());
    assertThat(back.process("log-0").data()).isEqualTo("data/log-0.2");
  }

  @Test
  void aMoveThatLosesDataOrPutsCopiesTogetherIsRefused() {
    Deployment first = ofTheFirstRelease(3, 1, 3);

    assertThatThrownBy(() -> move("a", NEW, first)).hasMessageContaining("only copy");
    assertThatThrownBy(() -> move("log-1", machines(1).getFirst(), first))
        .hasMessageContaining("fewer machines");
    assertThatThrownBy(() -> move("log-3", NEW, first)).hasMessageContaining("fewer sites");
    assertThatThrownBy(() -> LogSpread.over(machines(2), ofTheFirstRelease(2, 1, 3)))
        .hasMessageContaining("one more site");
  }

  @Test
  void spreadingTheLogWeakensNoJournal() {
    Deployment now = placed("ab", "m1,east", "m2,east", "m3,east", "m4,west", "m5,west");
    List<Machine> machines = new ArrayList<>(now.machines());
    machines.add(Machine.parse("m9,north"));

    while (!LogSpread.over(machines, now).isEmpty()) {
      Deployment after = Moves.nextStep(LogSpread.over(machines, now), now);
      Moves.requireAsManyMachines(now, after);
      now = after;
    }

    assertThat(new WeakJournals(now).warnings()).isEmpty();
  }

  @Test
  @KnownBug(value = "moved-leads", fails = "the sites of their leaders")
  void partitionsAreStillLedFromTheirNodesSiteOnceTheLogIsSpread() {
    Deployment now = placed("abc", "m1,east", "m2,east", "m3,east");
    List<Machine> machines = new ArrayList<>(now.machines());
    machines.addAll(List.of(Machine.parse("m4,west"), Machine.parse("m5,north")));

    while (!LogSpread.over(machines, now).isEmpty()) {
      now = Moves.nextStep(LogSpread.over(machines, now), now);
    }

    assertThat(
            now.partitions().stream()
                .map(it -> it.seats().getFirst())
                .map(now::process)
                .map(ProcessSpec::site))
        .as("the sites of their leaders")
        .containsOnly("east");
  }

  @Test
  void noOtherSiteGetsTwoCopiesOfAJournalAndOneThatHasThemIsNamed() {
    Deployment placed = placed("abcd", "m1,east", "m2,east", "m3,west", "m4,north");
    for (String node : List.of("e", "f", "g", "h")) {
      placed = AddedNodes.place(node, "m4", placed);
    }
    assertThat(new WeakJournals(placed).warnings()).isEmpty();

    String copy = placed.processesOn("m3").getFirst().name();
    Deployment moved = Moves.nextStep(Map.of(copy, Machine.parse("m5,east")), placed);
    assertThat(new WeakJournals(moved).warnings()).anyMatch(it -> it.contains("the site east"));
  }

  @Test
  void eachPlaceThatCouldTakeAReplicaSetWithItIsNamed() {
    Deployment spread = placed("abc", "m1,east", "m2,west", "m3,north");
    assertThat(new StorageAssumptions(spread).lines()).isEmpty();

    assertThat(new StorageAssumptions(placed("abc", "m1,east", "m2,east", "m3,east")).lines())
        .containsExactly(
            "Assumed: the site east is never lost, since it has most copies of the control log, partition 0, partition 1 and 3 more.");
    assertThat(new StorageAssumptions(placed("a", "m1,east")).lines())
        .singleElement()
        .asString()
        .contains("the machine m1");
    Deployment local =
        spread.withSettings(Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL));
    assertThat(new StorageAssumptions(local).lines()).anyMatch(it -> it.contains("only copy"));
  }

  private static Deployment placed(String nodes, String... where) {
    List<Machine> machines = Stream.of(where).map(Machine::parse).toList();
    return Placement.plan(
        "rules",
        Placement.spread(nodes.chars().mapToObj(Character::toString).toList(), Set.of(), machines),
        machines,
        Settings.DEFAULT,
        PortPlan.counting());
  }

  private static void move(String process, Machine target, Deployment before) {
    Moves.requireNoLessSafe(before, Moves.nextStep(Map.of(process, target), before));
  }

  private static List<Machine> machines(int sites) {
    return IntStream.range(0, 3 * sites)
        .mapToObj(it -> new Machine("m" + it, "s" + it / 3, "m" + it))
        .toList();
  }

  /** Each site has so many partitions on so many processes of its own. */
  private static Deployment ofTheFirstRelease(int sites, int partitions, int logs) {
    PortPlan ports = PortPlan.counting();
    List<Machine> machines = machines(sites);
    List<ProcessSpec> processes = new ArrayList<>();
    List<Deployment.Partition> seats = new ArrayList<>();
    processes.add(process("a", Deployment.Role.NODE, machines.getFirst(), ports));
    int stride = logs == 3 * partitions ? partitions : 1;
    for (int log = 0; log < sites * logs; log++) {
      Machine machine = machines.get(log / logs * 3 + log % 3);
      processes.add(process("log-" + log, Deployment.Role.LOG, machine, ports));
      int firstOfSite = log - log % logs;
      if (log % logs < partitions) {
        seats.add(
            new Deployment.Partition(
                IntStream.iterate(log, seat -> seat + stride)
                    .limit(3)
                    .mapToObj(seat -> "log-" + (firstOfSite + seat % logs))
                    .toList()));
      }
    }
    return new Deployment(
        "rules",
        "secrets",
        "0".repeat(16),
        Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL),
        processes,
        List.of(new Deployment.Node("a", 0, List.of("a"))),
        seats);
  }

  private static ProcessSpec process(
      String name, Deployment.Role role, Machine on, PortPlan ports) {
    return new ProcessSpec(
        name, role, on.name(), on.site(), on.host(), ports.next(on), "data/" + name, false, 0);
  }
}
