package obligo.node.deployment;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.node.deployment.Deployment.Role;
import obligo.node.deployment.Settings.JournalMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final List<Machine> SITE_BY_SITE =
      IntStream.range(0, 80)
          .mapToObj(it -> new Machine("m" + it, "site" + it / 20, "host" + it))
          .toList();

  @ParameterizedTest
  @CsvSource({"0,80", "40,40", "120,120"})
  void fourThousandNodesGetThePartitionsThatAreAskedFor(int asked, int partitions) {
    List<String> nodes = IntStream.range(0, 4_000).mapToObj(it -> "n" + it).toList();
    var homes = Placement.spread(nodes, _ -> 0, SITE_BY_SITE, asked);

    Deployment deployment =
        Placement.plan(".", homes, SITE_BY_SITE, asked, Settings.DEFAULT, PortPlan.counting());

    assertThat(deployment.partitions()).hasSize(partitions);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 40, 400})
  void oneMachineHasThreeLogProcessesWhateverItsNodes(int nodes) {
    Deployment deployment = plan(nodes, 0, 1, 1, Settings.DEFAULT);

    assertThat(deployment.processes()).filteredOn(process -> process.role() == Role.LOG).hasSize(3);
    assertThat(deployment.partitions()).hasSize(Math.max(2, nodes / 50));
  }

  @ParameterizedTest
  @CsvSource({"400,16,100,4", "1200,48,300,4", "40,2,12,4", "13,2,12,1", "7,1,3,1"})
  void everyJournalIsOnThreeMachinesOfTheSiteThatLeadsItsPartition(
      int nodes, int busy, int machines, int sites) {
    Deployment deployment = plan(nodes, busy, machines, sites, Settings.DEFAULT);

    for (int participant = 0; participant < deployment.layout().participants(); participant++) {
      List<ProcessSpec> seats =
          deployment.seats(participant).stream().map(deployment::process).toList();
      String hub = deployment.seats(deployment.layout().hubOf(participant)).getFirst();
      assertThat(seats).extracting(ProcessSpec::machine).doesNotHaveDuplicates().hasSize(3);
      if (!deployment.layout().isHub(participant)) {
        assertThat(seats)
            .extracting(ProcessSpec::site)
            .containsOnly(deployment.process(hub).site());
      }
    }
    Seats seats = new Seats(deployment);
    assertThat(deployment.nodes()).allMatch(node -> seats.heldBy(node.name()).size() <= 5);
  }

  @ParameterizedTest
  @CsvSource({
    "400,16,100,4",
    "1200,48,300,4",
    "9,1,9,3",
    "6,0,3,3",
    "2,1,9,3",
    "1,0,5,5",
    "6,1,8,2"
  })
  void everyPartitionIsInThreeSitesOrAllThereAre(int nodes, int busy, int machines, int sites) {
    Deployment deployment = plan(nodes, busy, machines, sites, Settings.DEFAULT);

    for (Deployment.Partition partition : deployment.partitions()) {
      List<ProcessSpec> seats = partition.seats().stream().map(deployment::process).toList();
      assertThat(seats.stream().map(ProcessSpec::site).distinct()).hasSize(Math.min(3, sites));
      assertThat(seats).extracting(ProcessSpec::machine).doesNotHaveDuplicates();
      assertThat(seats).allMatch(seat -> seat.busy() || !seats.getFirst().busy());
    }
  }

  @ParameterizedTest
  @CsvSource({"9, 9", "10, 3", "7, 12", "2, 3"})
  void aJournalOfTheKindSitesHasASeatInEachOfThree(int nodeCount, int machineCount) {
    List<Machine> machines =
        IntStream.range(0, machineCount)
            .mapToObj(n -> new Machine("m" + n, "s" + n % 3, "10.0.0." + n))
            .toList();
    List<String> nodes = IntStream.range(0, nodeCount).mapToObj(n -> "n" + n).toList();
    Settings settings = Settings.DEFAULT.withJournal(Settings.JournalMode.SITES);

    Deployment placed =
        Placement.plan(
            ".",
            Placement.spread(nodes, Set.of(), machines),
            machines,
            settings,
            PortPlan.counting());

    Checks.check(placed);
    assertThat(placed.nodes())
        .allSatisfy(
            node ->
                assertThat(node.seats())
                    .map(seat -> placed.process(seat).site())
                    .containsExactlyInAnyOrder("s0", "s1", "s2"));
    List<Machine> two = machines.subList(0, 2);
    assertThatThrownBy(
            () ->
                Placement.plan(
                    ".",
                    Placement.spread(nodes, Set.of(), two),
                    two,
                    settings,
                    PortPlan.counting()))
        .hasMessageContaining("three sites");
  }

  @Test
  void busyNodesHoldEachOthersJournals() {
    Deployment deployment = plan(400, 16, 100, 4, Settings.DEFAULT);

    assertThat(deployment.partitions()).hasSize(8);
    for (Deployment.Node node : deployment.nodes()) {
      boolean busy = deployment.process(node.name()).busy();
      assertThat(node.seats()).allMatch(seat -> deployment.process(seat).busy() == busy);
    }
  }

  @Test
  void aSiteOfQuietNodesGetsHubsThatAreSizedForTheBusyNodesElsewhere() {
    assertThat(plan(400, 1, 40, 4, Settings.DEFAULT).processes())
        .filteredOn(process -> process.role() == Role.LOG)
        .isNotEmpty()
        .allMatch(ProcessSpec::busy);
  }

  @Test
  void sitesGetEqualLoadsHoweverTheirMachinesAreListed() {
    Map<String, Double> loads =
        skewedHomes().stream()
            .collect(
                groupingBy(
                    home -> home.machine().site(), summingDouble(Placement.Home::eventsPerSecond)));

    assertThat(Collections.max(loads.values())).isLessThan(1.25 * Collections.min(loads.values()));
  }

  @Test
  void withMachinesEnoughAHubHasOneToItselfAndEachReplicaOfTheLogAProcess() {
    Deployment deployment =
        Placement.plan("rules", skewedHomes(), SITE_BY_SITE, Settings.DEFAULT, PortPlan.counting());

    assertThat(deployment.partitions().stream().flatMap(it -> it.seats().stream()))
        .hasSize(24)
        .doesNotHaveDuplicates();
    assertThat(deployment.partitions())
        .extracting(partition -> deployment.process(partition.seats().getFirst()).machine())
        .allMatch(machine -> deployment.processesOn(machine).size() == 1);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "0.5,true", "1,true"})
  void hubsOfFortyMachinesHaveTheirsToThemselvesIfManyEventsSearchGroups(
      double searching, boolean areAlone) {
    List<Machine> machines =
        IntStream.range(0, 40)
            .mapToObj(it -> new Machine("m" + it, "site" + it / 10, "host" + it))
            .toList();
    List<String> nodes = IntStream.range(0, 400).mapToObj(it -> "n" + it).toList();
    var homes =
        Placement.spread(nodes, _ -> 5_000, searching, machines, Placement.USUAL_PARTITIONS);

    Deployment placed = Placement.plan(".", homes, machines, Settings.DEFAULT, PortPlan.counting());

    assertThat(placed.partitions())
        .extracting(partition -> placed.process(partition.seats().getFirst()).machine())
        .extracting(machine -> placed.processesOn(machine).size() == 1)
        .containsOnly(areAlone);
  }

  @ParameterizedTest
  @CsvSource({"0,8", "16,16"})
  void thereAreAsManyHubsAsAskedFor(int least, int hubs) {
    Deployment placed =
        Placement.plan(
            "rules", skewedHomes(), SITE_BY_SITE, least, Settings.DEFAULT, PortPlan.counting());

    assertThat(placed.partitions()).hasSize(hubs);
  }

  private static List<Placement.Home> skewedHomes() {
    List<String> names = IntStream.rangeClosed(1, 400).mapToObj(String::valueOf).toList();
    return Placement.spread(
        names,
        rank -> 100_000 / Math.pow(Double.parseDouble(rank), 0.6),
        SITE_BY_SITE,
        Placement.USUAL_PARTITIONS);
  }

  @Test
  void aSiteOfOneMachineBorrowsFromOthersRatherThanShareADisk() {
    Deployment deployment = plan(6, 0, 3, 3, Settings.DEFAULT);

    for (int participant = 0; participant < deployment.layout().participants(); participant++) {
      assertThat(deployment.seats(participant))
          .extracting(seat -> deployment.process(seat).machine())
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aLocalJournalHasOneSeat() {
    Deployment deployment = plan(5, 0, 3, 1, Settings.DEFAULT.withJournal(JournalMode.LOCAL));

    assertThat(deployment.nodes()).allMatch(node -> node.seats().equals(List.of(node.name())));
  }

  @Test
  void logProcessesKeepClearOfTheNamesOfNodes() {
    Checks.check(
        Placement.onThisMachine("rules", List.of("log-0", "log-2"), Set.of(), Settings.DEFAULT));
  }

  private static Deployment plan(
      int nodes, int busy, int machineCount, int sites, Settings settings) {
    List<String> names = IntStream.range(0, nodes).mapToObj(node -> "n" + node).toList();
    List<Machine> machines =
        IntStream.range(0, machineCount)
            .mapToObj(
                machine -> new Machine("m" + machine, "site" + machine % sites, "host" + machine))
            .toList();
    var homes = Placement.spread(names, Set.copyOf(names.subList(nodes - busy, nodes)), machines);
    Deployment deployment = Placement.plan("rules", homes, machines, settings, PortPlan.counting());
    Checks.check(deployment);
    return deployment;
  }
}
