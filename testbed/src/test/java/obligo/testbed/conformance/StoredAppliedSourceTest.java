package obligo.testbed.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Goes on from a released cluster whose source was changed while it ran. */
@Timeout(400)
class StoredAppliedSourceTest {
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
  private static final String REASON = "the bank has a new word";
  private static final String SOURCES =
      """
      {"sources": [{"from": "http", "at": "till", "time": "/ts", "lateness": "1s", "writers": ["w"],
        "events": [{"type": "sale", "when": {"/status": "sold"}, "fields": {"id": "/id"}},
                   {"type": "paid", "when": {"/status": [%s]}, "fields": {"id": "/id"}}]}]}
      """;

  @TempDir Path root;

  @Test
  @EnabledIfSystemProperty(named = SampledCluster.RELEASE, matches = ".+")
  void aReleaseWidensASourceAndSetsLanes() throws Exception {
    try (var cluster = SampledCluster.ofRelease(root)) {
      cluster.write("topology.json", "{\"nodes\": [\"till\"]}");
      cluster.write(
          "rules.obl",
          """
          event sale(id: int)
          event paid(id: int)
          rule sale_paid on s: sale at till expect eventually[0,5m] paid(id == s.id) at till
          """);
      cluster.write("sources.json", SOURCES.formatted("\"paid\""));
      cluster.place(
          "--first-epoch %s --machine m1,%2$s --machine m2,%2$s --machine m3,%2$s"
              .formatted(START, "east,127.0.0.1"));
      cluster.start("m1", "m2", "m3");
      post(cluster, "sold", 1, 1);
      cluster.write("sources.json", SOURCES.formatted("\"paid\", \"settled\""));
      cluster.run("rules", "apply", cluster.rules(), "--by", "ada", "--why", REASON);
      cluster.run("routers", "--lanes", "1");
      post(cluster, "sold", 2, 2);
      post(cluster, "sold", 3, 3);
      post(cluster, "settled", 1, 4);
      post(cluster, "idle", 0, 90);
      cluster.killAfter(1);
      cluster.save("applied-source");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "level-10/applied-source",
        "level-11/applied-source",
        "level-12/applied-source",
        "level-13/applied-source",
        "level-14/applied-source",
        "level-15/applied-source"
      })
  void theChangedSettingsStillHold(String sample) throws Exception {
    try (var cluster = SampledCluster.ofSample(sample, root)) {
      cluster.reopen();
      cluster.start("m1", "m2", "m3");
      post(cluster, "settled", 2, 100);
      post(cluster, "idle", 0, 400);

      // The change left a gap up to the day on which it was made, long after these records.
      cluster.assertLogBecomes(
          List.of(
              "sale_paid 17672256010 0 met",
              "sale_paid 17672256020 0 met",
              "sale_paid 17672256030 0 undecided"));
      assertThat(cluster.get("/v1/rules")).contains(REASON);
      assertThat(cluster.get("/v1/routers")).contains("\"1\"");
    }
  }

  private static void post(SampledCluster cluster, String status, int id, int second)
      throws Exception {
    cluster.post(
        "/v1/nodes/till/events?writer=w",
        "{\"status\": \"%s\", \"id\": %d, \"ts\": \"%s\"}"
            .formatted(status, id, START.plusSeconds(second)));
  }
}
