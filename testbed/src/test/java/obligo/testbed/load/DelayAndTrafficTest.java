package obligo.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.golden.KnownBug;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;
import obligo.testbed.workload.Folders;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.Variant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Where the fourth and fifth promises are kept and where not, on a healthy cluster in virtual time.
 */
class DelayAndTrafficTest {
  private static final int NODES = 8;

  @TempDir Path folder;

  @Test
  @KnownBug(value = "P8", fails = "expected: 0L but")
  void verdictsAreOnTimeThroughABurstThatFillsANodesThread() throws IOException {
    Capacity slow = new Capacity(800_000, 30_000, 100, 200, 8 << 20);
    var burst = new Disturbance(Disturbance.Kind.SURGE, 5, 2, List.of());
    writeMeridian(NODES, 250, 14);

    assertThat(study(slow, Optional.of(burst)).get("late").asLong()).isZero();
  }

  @Test
  @KnownBug(value = "P9", fails = "assertOnTimeWithATenthOfTheMessages:.*to be less than: 0.1")
  void messagesStayBelowATenthWhereNodesAreNotBusy() throws IOException {
    writeMeridian(NODES, 250, 14);

    assertOnTimeWithATenthOfTheMessages();
  }

  @Test
  void verdictsThatAHubsWatermarkProvesShareThePacketsOfTheirNode() throws IOException {
    writeMeridian(40, 770, 8);

    assertOnTimeWithATenthOfTheMessages();
  }

  /** To save, to cross one link, to commit twice and to be served takes up to 100 ms. */
  @Test
  void theTypicalVerdictOfBusyNodesWaitsForNoCompany() throws IOException {
    writeMeridian(NODES, 5_000, 6);

    JsonNode results = assertOnTimeWithATenthOfTheMessages();

    assertThat(results.get("delay_ms").get("p50").asLong()).isLessThan(110);
  }

  @Test
  void quietNodesThatAllAskEachOtherGoThroughTheirHubs() throws IOException {
    writeMesh(16, 7);

    assertOnTimeWithATenthOfTheMessages();
  }

  @Test
  @KnownBug(value = "bytes", fails = "the share of bytes")
  void bytesStayBelowATenthWhereRulesSearchAGroup() throws IOException {
    write(new Sizing(Variant.UNADDRESSED, NODES, 3_000 * NODES, 50, 6, 1));

    assertThat(study(Capacity.UNLIMITED, Optional.empty()).get("byte_share").asDouble())
        .as("the share of bytes")
        .isLessThan(0.1);
  }

  @Test
  @KnownBug(value = "pause-bytes", fails = "the worst second's bytes")
  void aNodeThatReturnsFromAPauseDoesNotDoubleTheTraffic() throws IOException {
    writeMeridian(NODES, 400, 26);
    var pause = new Disturbance(Disturbance.Kind.PAUSE, 8, 15, List.of());

    JsonNode recovery = study(Capacity.ONE_CORE, Optional.of(pause)).get("recovery");

    assertThat(recovery.get("worst_bytes_an_event").asDouble())
        .as("the worst second's bytes")
        .isLessThan(2 * recovery.get("usual_bytes_an_event").asDouble());
  }

  private JsonNode assertOnTimeWithATenthOfTheMessages() throws IOException {
    JsonNode results = study(Capacity.UNLIMITED, Optional.empty());

    assertThat(results.get("wrong").asLong()).isZero();
    assertThat(results.get("late").asLong()).isZero();
    assertThat(results.get("message_share").asDouble()).isLessThan(0.1);
    return results;
  }

  private void writeMeridian(int nodes, int rateANode, int seconds) throws IOException {
    write(new Sizing(Variant.MERIDIAN, nodes, rateANode * nodes, 50, seconds, 1));
  }

  private void write(Sizing sizing) throws IOException {
    var workload = new Meridian(sizing);
    Folders.writeRules(workload, folder);
    Folders.writeTrace(workload, folder, () -> {});
  }

  /** Each node asks each one so often in every epoch, and none ever refuses. */
  private void writeMesh(int nodes, int asksAPair) throws IOException {
    Files.writeString(
        folder.resolve("topology.json"),
        "{\"nodes\":[%s]}".formatted(list(nodes, ",", node -> "\"n" + node + "\"")));
    Files.writeString(
        folder.resolve("rules.obl"),
        """
        event ask(id: int, to: node)
        event refuse(id: int)
        rule granted on a: ask at all expect always[0,2] not refuse(id == a.id) at a.to
        """);
    Path trace = Files.createDirectory(folder.resolve("trace"));
    var ids = new AtomicLong();
    IntFunction<String> ask =
        index ->
            "{\"type\":\"ask\",\"id\":%d,\"to\":\"n%d\"}"
                .formatted(ids.incrementAndGet(), index % nodes);
    for (int node = 0; node < nodes; node++) {
      String batch = "{\"node\":\"n" + node + "\",\"epoch\":%d,\"events\":[%s]}\n";
      Files.writeString(
          trace.resolve("n" + node + ".jsonl"),
          list(70, "", epoch -> batch.formatted(epoch, list(nodes * asksAPair, ",", ask))));
    }
  }

  private static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
  }

  private JsonNode study(Capacity capacity, Optional<Disturbance> disturbance) throws IOException {
    Path results = folder.resolve("results.json");
    new TrafficStudy(Settings.DEFAULT, capacity, Disks.EVEN, disturbance)
        .run(WorkloadFolder.load(folder), 1, Optional.empty(), _ -> {})
        .save(results);
    return JsonMapper.shared().readTree(Files.readString(results));
  }
}
