package obligo.testbed.conformance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.golden.TakesMinutes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Goes on from folders and backups with what only the old core stored: instances that took turns in
 * memory, and residuals that rest on late events.
 */
@Timeout(400)
class StoredTakeoversTest {
  /** Its last release wrote them, with {@code OBLIGO_PROCESS_OPTS="-Xms128m -Xmx128m"}. */
  private static final String OLD_CORES_LEVEL = "level-7";

  private static final String MACHINES =
      " --machine m1,east,127.0.0.1 --machine m2,east,127.0.0.1 --machine m3,east,127.0.0.1";
  private static final int EPOCHS = 100;
  private static final int RATE = 400;
  private static final int STOPPED_AT = 1_000;
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"replicated", "local"})
  @EnabledIfSystemProperty(named = "samples.folder", matches = OLD_CORES_LEVEL)
  void theOldCoreRunsOutOfRoom(String journal) throws Exception {
    try (var cluster = SampledCluster.ofRelease(root)) {
      cluster.write("topology.json", "{\"nodes\": [\"till\", \"shop\", \"bank\"]}");
      cluster.write(
          "rules.obl",
          """
          event hold(id: int)
          event paid(id: int)
          rule in_a_day on h: hold at till expect eventually[0,1d] paid(id == h.id) at bank
          rule some_day on h: hold at shop expect eventually paid(id == h.id) at bank
          """);
      cluster.place("--core old --journal " + journal + MACHINES);
      cluster.start("m1", "m2", "m3");
      for (int epoch = 0; epoch < EPOCHS; epoch++) {
        String holds = events("hold", IntStream.range(epoch * RATE, (epoch + 1) * RATE));
        send(cluster, "till", epoch, epoch, holds, false);
        send(cluster, "shop", epoch, epoch, holds, false);
      }
      send(cluster, "bank", 0, EPOCHS - 1, events("paid", IntStream.of(0)), false);
      for (int first = EPOCHS; first < STOPPED_AT; first += 20, Thread.sleep(300)) {
        for (String node : List.of("till", "shop", "bank")) {
          send(cluster, node, first, first + 19, "", false);
        }
      }
      assertThat(JsonMapper.shared().readTree(cluster.get("/v1/status")).get("costly"))
          .as("the rules whose instances take turns")
          .hasSize(2);
      cluster.awaitVerdicts(2);
      cluster.backUp();
      cluster.killAfter(2);
      cluster.save("turns-" + journal);
    }
  }

  @Test
  void instancesThatTookTurnsAllGetTheirVerdicts() throws Exception {
    goOnFromTurns("replicated", false);
  }

  @Test
  @TakesMinutes
  void soTheyDoFromABackupOfLocalJournals() throws Exception {
    goOnFromTurns("local", true);
  }

  private void goOnFromTurns(String journal, boolean fromBackup) throws Exception {
    try (var cluster = start("turns-" + journal, fromBackup)) {
      IntStream paid = IntStream.range(0, EPOCHS * RATE).filter(id -> isPaid(id));
      send(cluster, "bank", STOPPED_AT, STOPPED_AT, events("paid", paid), false);
      send(cluster, "till", STOPPED_AT, STOPPED_AT, "", true);
      send(cluster, "shop", STOPPED_AT, STOPPED_AT, "", true);
      for (int first = STOPPED_AT + 1; first < 900_000; first += 100_000) {
        send(cluster, "bank", first, first + 99_999, "", first > 800_000);
      }

      List<String> outcomes = new ArrayList<>();
      for (int id = 0; id < EPOCHS * RATE; id++) {
        String place = " " + id / RATE + " " + id % RATE;
        outcomes.add("in_a_day" + place + (isPaid(id) ? " met" : " broken"));
        outcomes.add("some_day" + place + (isPaid(id) ? " met" : " undecided"));
      }
      cluster.assertLogBecomes(outcomes);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "samples.folder", matches = OLD_CORES_LEVEL)
  void theOldCoreSavesLateEvents() throws Exception {
    try (var cluster = SampledCluster.ofRelease(root)) {
      cluster.write("topology.json", "{\"nodes\": [\"till\", \"bank\"]}");
      cluster.write(
          "rules.obl",
          """
          event sale(id: int)
          event paid(id: int)
          event shipped(id: int)
          rule done on s: sale(id < 4) at till
            expect (eventually paid(id == s.id) at bank) and eventually shipped(id == s.id) at till
          rule prompt on s: sale(id >= 4) at till expect eventually[0,5m] paid(id == s.id) at bank
          """);
      cluster.write(
          "sources.json",
          """
          {"sources": [
            {"from": "http", "at": "till", "time": "/ts", "id": "/id", "lateness": "1s", "writers": ["w"]},
            {"from": "http", "at": "bank", "time": "/ts", "id": "/id", "lateness": "1s", "writers": ["w"]}]}
          """);
      cluster.place("--core old --first-epoch " + START + MACHINES);
      cluster.start("m1", "m2", "m3");
      post(cluster, "till", "sale", 5, START.plusSeconds(5));
      post(cluster, "bank", "paid", 5, START.plusSeconds(6));
      post(cluster, "till", "sale", 1, START.plusSeconds(10));
      post(cluster, "till", "sale", 2, START.plusSeconds(20));
      post(cluster, "till", "sale", 3, START.plusSeconds(20));
      beat(cluster, START.plusSeconds(60));
      cluster.awaitVerdicts(1);
      Thread.sleep(5_000);
      // The first payment is after its sale, and the second only seems so by its epoch.
      post(cluster, "bank", "paid", 1, START.plusSeconds(15));
      post(cluster, "bank", "paid", 2, START.plusSeconds(15));
      post(cluster, "till", "sale", 4, START.plusSeconds(25));
      for (int second = 62; second <= 280; second += 2, Thread.sleep(200)) {
        beat(cluster, START.plusSeconds(second));
      }
      cluster.backUp();
      cluster.killAfter(1);
      cluster.save("late-events");
    }
  }

  /** The time since the backup is a gap, which hides the end of the late sale's window. */
  @Test
  @TakesMinutes
  void inheritedInstancesStillKnowWhatWasLate() throws Exception {
    try (var cluster = start("late-events", /* fromBackup= */ true)) {
      // In time for the epoch in which the sale was saved, but not for its own.
      post(cluster, "bank", "paid", 4, START.plusSeconds(340));
      post(cluster, "bank", "paid", 3, START.plusSeconds(350));
      for (int id = 1; id <= 3; id++) {
        post(cluster, "till", "shipped", id, START.plusSeconds(350));
      }
      beat(cluster, START.plusSeconds(500));

      cluster.assertLogBecomes(
          List.of(
              "prompt 17672256050 0 met",
              "done 17672256100 0 met",
              "done 17672256200 0 undecided",
              "done 17672256200 1 met",
              "prompt 17672256590 0 undecided"));
    }
  }

  private SampledCluster start(String sample, boolean fromBackup) throws Exception {
    var cluster = SampledCluster.ofSample(OLD_CORES_LEVEL + "/" + sample, root);
    if (fromBackup) {
      cluster.restore();
    } else {
      cluster.reopen();
    }
    cluster.start("m1", "m2", "m3");
    return cluster;
  }

  private static void send(
      SampledCluster cluster, String node, int first, int last, String events, boolean closes)
      throws Exception {
    cluster.post(
        "/v1/batches",
        "{\"node\": \"%s\", \"epoch\": %d, \"through\": %d, \"events\": [%s], \"close\": %b}"
            .formatted(node, first, last, events, closes));
  }

  private static boolean isPaid(int id) {
    return id % 97 != 1;
  }

  private static String events(String type, IntStream ids) {
    return ids.mapToObj(id -> "{\"type\":\"" + type + "\",\"id\":" + id + "}")
        .collect(joining(","));
  }

  private static void beat(SampledCluster cluster, Instant time) throws Exception {
    post(cluster, "till", "heartbeat", 0, time);
    post(cluster, "bank", "heartbeat", 0, time);
  }

  private static void post(SampledCluster cluster, String node, String type, int id, Instant time)
      throws Exception {
    cluster.post(
        "/v1/nodes/" + node + "/events?writer=w",
        "{\"type\": \"%s\", \"id\": %d, \"ts\": \"%s\"}".formatted(type, id, time));
  }
}
