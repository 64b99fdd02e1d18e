package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.golden.KnownBug;
import obligo.node.deployment.AddedNodes;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Seats;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import obligo.node.host.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class NewNodesTest {
  private static final Settings NEW_CORE = Settings.DEFAULT;
  private static final String RULES = "event ask(of: node)";

  @Test
  void oneThatNoVersionHasListedIsNotRetired(@TempDir Path folder) throws IOException {
    try (var cluster = new LocalServers(folder, NEW_CORE, RULES).trimSoon().startAll()) {
      cluster.addProcessOf("east");
      cluster.addProcessOf("west");
      list(cluster, 1, "'a', 'b', 'c', 'west'");
      Await.until(
          "east has heard", () -> cluster.get("east", "/v1/schema").body().contains("west"));
      list(cluster, 2, "'a', 'b', 'c'");
      Await.until(
          "west closes",
          () ->
              cluster.status("a").nodes().stream()
                  .anyMatch(it -> it.closed() && it.name().equals("west")));

      list(cluster, 3, "'a', 'b', 'c', 'east'");
    }
  }

  @Test
  void aSourceRefusesANodesNameOnlyOnTheWordOfTheControlLog(@TempDir Path folder)
      throws IOException {
    Files.writeString(
        folder.resolve("sources.json"),
        "{'sources': [{'from': 'http', 'at': 'a', 'time': 'arrival'}]}".replace('\'', '"'));
    Settings settings =
        NEW_CORE.withTimetable(new Timetable(System.currentTimeMillis() / 100, 0, true));
    try (var cluster = new LocalServers(folder, settings, RULES).startAll()) {
      cluster.addProcessOf("east");
      list(cluster, 1, "'a', 'b', 'c', 'east'");
      Await.until("a saves", () -> ask(cluster, "east") == 200);
      List<String> log =
          cluster.deployment().processes().stream()
              .map(ProcessSpec::name)
              .filter(it -> it.startsWith("log"))
              .toList();
      cluster.stopAtOnce(log);
      cluster.stop("a");
      cluster.start("a");
      Await.until("a leads", () -> cluster.get("a", "/v1/nodes/a/position").statusCode() == 200);

      assertThat(ask(cluster, "east")).isEqualTo(503);

      log.forEach(cluster::start);
      Await.until("a saves again", () -> ask(cluster, "east") == 200);
      Await.until("a refuses another name", () -> ask(cluster, "north") == 400);
    }
  }

  @Test
  void aVerdictOfAnEarlierVersionShowsATriggerThatNamesIt(@TempDir Path folder) throws IOException {
    String rules = RULES + " event reply() rule r on q: ask at a expect reply at a";
    try (var cluster = new LocalServers(folder, NEW_CORE, rules).startAll()) {
      cluster.addProcessOf("east");
      var _ = NewFieldsTest.post(cluster, 1, rules, "'a', 'b', 'c', 'east'", /* isDryRun= */ false);
      String batch = "{'node':'a','epoch':0,'events':[{'type':'ask','of':'east'}]}";
      assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);
      Await.until("it is judged", () -> cluster.get("c", "/v1/verdicts").body().contains("broken"));

      assertThat(cluster.get("c", "/v1/verdicts").body())
          .as("the verdict's trigger")
          .contains("east");
    }
  }

  @Test
  void aRetiredNodeThatWasLongSilentStillTakesWhatAnInstanceAwaits(@TempDir Path folder)
      throws IOException {
    String events = "event ask() event reply() event later()";
    String rules = "event ask() event reply() rule r on q: ask at a expect reply at b";
    try (var cluster = new LocalServers(folder, NEW_CORE, rules).trimSoon().startAll()) {
      var _ = cluster.postToLeader("{'node':'a','epoch':0,'events':[{'type':'ask'}]}");
      var _ = NewFieldsTest.post(cluster, 1, events, "'a', 'c'", /* isDryRun= */ false);
      Await.until("b has heard", () -> cluster.get("b", "/v1/schema").body().contains("later"));
      cluster.addProcessOf("east");
      var _ = NewFieldsTest.post(cluster, 2, events, "'a', 'east'", /* isDryRun= */ false);
      Await.until(
          "c, which was retired later, closes", () -> cluster.status("a").nodes().get(2).closed());
      var _ = NewFieldsTest.post(cluster, 3, events, "'a'", /* isDryRun= */ false);
      Await.until("so does east", () -> cluster.status("a").nodes().getLast().closed());

      assertThat(
              cluster
                  .postToLeader("{'node':'b','epoch':0,'events':[{'type':'reply'}]}")
                  .statusCode())
          .as("the late reply")
          .isEqualTo(200);
    }
  }

  @Test
  void aProcessThatGetsAReplicaOfItsJournalDividesItsHeapAnew(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, NEW_CORE, RULES).startAll()) {
      cluster.addProcessOf("east");
      Host host =
          hostOf(
              cluster,
              hostOf(cluster, "east").followDeployment().addedNodes().getFirst().seats().getLast());
      var _ = host.followDeployment();
      assertThat(host.replicas()).hasSize(4);

      assertThat(host.replicas())
          .as("the replicas that share its heap")
          .extracting("heap.seats")
          .containsOnly(4);
    }
  }

  @Test
  @KnownBug(value = "live change", fails = "the replicas that it holds")
  void noOtherJournalNeedsTheProcessOfARetiredNode(@TempDir Path folder) throws IOException {
    try (var cluster = new LocalServers(folder, NEW_CORE, RULES).trimSoon().startAll()) {
      cluster.addProcessOf("east");
      list(cluster, 1, "'a', 'b', 'east'");
      Await.until("c closes", () -> cluster.status("a").nodes().get(2).closed());

      assertThat(new Seats(hostOf(cluster, "c").followDeployment()).heldBy("c"))
          .as("the replicas that it holds")
          .hasSizeLessThan(2);
    }
  }

  @Test
  void itsJournalGetsNoReplicaAtAProcessThatIsDown() {
    Deployment before = Placement.onThisMachine(".", List.of("a", "b", "c"), Set.of(), NEW_CORE);
    String machine = before.process("a").machine();

    assertThat(
            AddedNodes.place("east", machine, before, Set.of("a")).addedNodes().getFirst().seats())
        .containsExactlyInAnyOrder("east", "b", "c");
    Set<String> all =
        before.processes().stream().map(ProcessSpec::name).collect(Collectors.toSet());
    assertThat(AddedNodes.placeAvoiding("east", machine, before, all).addedNodes())
        .as("by a restore, where they are lost")
        .hasSize(1);
    assertThatThrownBy(() -> AddedNodes.place("east", machine, before, all))
        .hasMessageContaining("which is down");
  }

  @Test
  @KnownBug(value = "K78", fails = "which is down")
  void oneCanBeAddedWhileOneOfThreeMachinesIsDown() {
    List<Machine> machines = Stream.of("m1", "m2", "m3").map(Machine::parse).toList();
    var homes = Placement.spread(List.of("a", "b", "c"), Set.of(), machines);
    Deployment before = Placement.plan(".", homes, machines, NEW_CORE, PortPlan.counting());
    Set<String> down =
        before.processes().stream()
            .filter(it -> it.machine().equals("m3"))
            .map(ProcessSpec::name)
            .collect(Collectors.toSet());
    assertThat(AddedNodes.place("east", "m1", before, Set.of()).addedNodes()).hasSize(1);

    assertThatCode(() -> AddedNodes.place("east", "m1", before, down)).doesNotThrowAnyException();
  }

  private static Host hostOf(LocalServers cluster, String process) {
    return cluster.server(process).host();
  }

  private static int ask(LocalServers cluster, String node) {
    String record = "{\"type\": \"ask\", \"of\": \"%s\"}".formatted(node);
    return cluster
        .send(
            cluster
                .request("a", "/v1/nodes/a/events", cluster.token)
                .POST(BodyPublishers.ofString(record)))
        .statusCode();
  }

  private static void list(LocalServers cluster, int base, String nodes) {
    assertThat(NewFieldsTest.post(cluster, base, RULES, nodes, /* isDryRun= */ false).body())
        .contains("\"version\":" + (base + 1));
  }
}
