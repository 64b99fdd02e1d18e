package obligo.testbed.conformance;

import java.nio.file.Path;
import java.util.List;
import obligo.golden.TakesMinutes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Goes on from the folders and backups of released clusters that had grown, or lost a site. */
@Timeout(400)
class StoredChangesTest {
  private static final String SAGA =
      """
      event auth(id: int, settle: node%s)
      event capture(id: int, ref: int, payee: node)
      event leg(ref: int%s)
      rule paid_out on a: auth at gate
        expect some[0,5m] c: capture(id == a.id) at a.settle
        then eventually[0,5m] leg(ref == c.ref) at c.payee
      """;
  private static final String FEES =
      """
      rule fee_passed_on on a: auth at gate
        expect eventually[0,5m] leg(ref == a.id, fee == a.fee) at vault
      """;

  @TempDir Path root;

  @Test
  @EnabledIfSystemProperty(named = SampledCluster.RELEASE, matches = ".+")
  void aReleaseAddsAFieldAndANodeAndStoresSteps() throws Exception {
    try (var cluster = SampledCluster.ofRelease(root)) {
      cluster.write("topology.json", "{\"nodes\": [\"gate\", \"bank\", \"shop\"]}");
      cluster.write("rules.obl", SAGA.formatted("", ""));
      cluster.place(machines("east", "east", "east").strip());
      cluster.start("m1", "m2", "m3");
      send(cluster, "gate", 0, 9, auth(1, ""), auth(2, ""), auth(3, ""), auth(4, ""), auth(5, ""));
      send(cluster, "bank", 0, 9, capture(1, "shop"), capture(2, "shop"), capture(3, "shop"));
      send(cluster, "shop", 0, 9, leg(1, ""));
      cluster.awaitVerdicts(1);

      String withFees = SAGA.formatted(", fee: int?", ", fee: int?");
      cluster.write("topology.json", "{\"nodes\": [\"gate\", \"bank\", \"shop\", \"vault\"]}");
      cluster.write("rules.obl", withFees);
      cluster.run("rules", "apply", cluster.rules(), "--machine", "m1");
      send(cluster, "vault", 0, 9);
      seal(cluster, 10, 199, "gate", "bank", "shop", "vault");
      cluster.write("rules.obl", withFees + FEES);
      cluster.run("rules", "apply", cluster.rules());
      seal(cluster, 200, 1499, "gate", "bank", "shop", "vault");

      String fee = ", 'fee': 7";
      send(cluster, "gate", 1500, 1500, auth(6, fee), auth(7, fee), auth(8, fee));
      send(cluster, "bank", 1500, 1500, capture(6, "vault"), capture(7, "vault"));
      seal(cluster, 1500, 1500, "shop", "vault");
      // In small steps, so that the instances grow old and go to the store.
      for (int first = 1501; first < 2500; first += 20, Thread.sleep(300)) {
        seal(cluster, first, first + 19, "gate", "bank", "shop", "vault");
      }
      send(cluster, "vault", 2501, 2501, leg(8, fee));
      seal(cluster, 2501, 2501, "gate", "bank", "shop");
      cluster.awaitVerdicts(2);
      cluster.backUp();
      cluster.killAfter(2);
      cluster.save("grown");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "level-4/grown, false",
    "level-4/grown, true",
    "level-5/grown, false",
    "level-5/grown, true",
    "level-6/grown, false",
    "level-6/grown, true",
    "level-7/grown, false",
    "level-7/grown, true",
    "level-8/grown, false",
    "level-8/grown, true",
    "level-9/grown, false",
    "level-9/grown, true",
    "level-10/grown, false",
    "level-10/grown, true",
    "level-11/grown, false",
    "level-11/grown, true",
    "level-12/grown, false",
    "level-12/grown, true",
    "level-13/grown, false",
    "level-13/grown, true",
    "level-14/grown, false",
    "level-14/grown, true",
    "level-15/grown, false",
    "level-15/grown, true"
  })
  @TakesMinutes
  void storedStepsGoOnWithAnAddedFieldAndNode(String sample, boolean fromBackup) throws Exception {
    try (var cluster = SampledCluster.ofSample(sample, root)) {
      if (fromBackup) {
        cluster.restore();
      } else {
        cluster.reopen();
      }
      cluster.start("m1", "m2", "m3");
      send(cluster, "bank", 2502, 9000, capture(4, "shop"));
      send(cluster, "shop", 2502, 9000, leg(2, ""), leg(4, ""));
      send(cluster, "vault", 2502, 9000, leg(6, ", 'fee': 7"), leg(7, ", 'fee': 8"));
      send(cluster, "gate", 2502, 9000);
      cluster.assertLogBecomes(
          List.of(
              "paid_out 0 0 met",
              "paid_out 0 1 met",
              "paid_out 0 2 broken",
              "paid_out 0 3 met",
              "paid_out 0 4 broken",
              "paid_out 1500 0 met",
              "paid_out 1500 1 met",
              "paid_out 1500 2 broken",
              "fee_passed_on 1500 0 met",
              "fee_passed_on 1500 1 broken",
              "fee_passed_on 1500 2 met"));
    }
  }

  @Test
  @EnabledIfSystemProperty(named = SampledCluster.RELEASE, matches = ".+")
  void aReleaseLosesASite() throws Exception {
    try (var cluster = SampledCluster.ofRelease(root)) {
      cluster.write("topology.json", "{\"nodes\": [\"gate\", \"bank\", \"far\"]}");
      cluster.write(
          "rules.obl",
          """
          event auth(id: int, settle: node)
          event leg(ref: int)
          rule paid on a: auth at gate expect eventually[0,5m] leg(ref == a.id) at a.settle
          """);
      cluster.place("--journal replicated" + machines("east", "north", "west", "west", "west"));
      cluster.start("m1", "m2", "m3", "m4", "m5");
      send(cluster, "gate", 0, 799, auth(1, ""), auth(2, ""), farAuth(3), farAuth(4));
      send(cluster, "bank", 0, 799);
      send(cluster, "far", 0, 799, leg(3, ""));
      cluster.awaitVerdicts(1);
      cluster.backUp();
      cluster.kill("m3", "m4", "m5");
      cluster.run("lose-site", "west", "--yes");
      for (int first = 800; first < 900; first += 10, Thread.sleep(1000)) {
        seal(cluster, first, first + 9, "gate", "bank");
      }
      cluster.killAfter(1);
      cluster.save("lost-site");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "level-4/lost-site-old",
        "level-4/lost-site-new",
        "level-5/lost-site-old",
        "level-5/lost-site-new",
        "level-6/lost-site-old",
        "level-6/lost-site-new",
        "level-7/lost-site-old",
        "level-7/lost-site-new",
        "level-8/lost-site",
        "level-9/lost-site",
        "level-10/lost-site",
        "level-11/lost-site",
        "level-12/lost-site",
        "level-13/lost-site",
        "level-14/lost-site",
        "level-15/lost-site"
      })
  @TakesMinutes
  void theOtherSitesGoOnWithoutALostOne(String sample) throws Exception {
    try (var cluster = SampledCluster.ofSample(sample, root)) {
      cluster.reopen();
      cluster.start("m1", "m2");
      send(cluster, "gate", 900, 4000, farAuth(5));
      send(cluster, "bank", 900, 4000, leg(1, ""));
      cluster.assertLogBecomes(
          List.of(
              "paid 0 0 met",
              "paid 0 1 broken",
              "paid 0 2 met",
              "paid 0 3 undecided",
              "paid 900 0 undecided"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "level-4/lost-site-old",
        "level-4/lost-site-new",
        "level-5/lost-site-old",
        "level-5/lost-site-new",
        "level-6/lost-site-old",
        "level-6/lost-site-new",
        "level-7/lost-site-old",
        "level-7/lost-site-new",
        "level-8/lost-site",
        "level-9/lost-site",
        "level-10/lost-site",
        "level-11/lost-site",
        "level-12/lost-site",
        "level-13/lost-site",
        "level-14/lost-site",
        "level-15/lost-site"
      })
  @TakesMinutes
  void aBackupFromBeforeTheLossBringsEverySiteBack(String sample) throws Exception {
    try (var cluster = SampledCluster.ofSample(sample, root)) {
      cluster.restore();
      cluster.start("m1", "m2", "m3", "m4", "m5");
      send(cluster, "gate", 800, 4000, farAuth(5));
      send(cluster, "bank", 800, 4000, leg(1, ""));
      send(cluster, "far", 800, 4000, leg(4, ""));
      cluster.assertLogBecomes(
          List.of(
              "paid 0 0 met",
              "paid 0 1 broken",
              "paid 0 2 met",
              "paid 0 3 met",
              "paid 800 0 broken"));
    }
  }

  private static String machines(String... sites) {
    var options = new StringBuilder();
    for (int i = 0; i < sites.length; i++) {
      options.append(" --machine m%d,%s,127.0.0.1".formatted(i + 1, sites[i]));
    }
    return options.toString();
  }

  private static void seal(SampledCluster cluster, int first, int last, String... nodes)
      throws Exception {
    for (String node : nodes) {
      send(cluster, node, first, last);
    }
  }

  /** Sends the events in the first epoch, and seals every epoch through the last. */
  private static void send(
      SampledCluster cluster, String node, int first, int last, String... events) throws Exception {
    String batch =
        "{'node': '%s', 'epoch': %d, 'through': %d, 'events': [%s]}"
            .formatted(node, first, last, String.join(",", events));
    cluster.post("/v1/batches", batch.replace('\'', '"'));
  }

  private static String auth(int id, String more) {
    return "{'type': 'auth', 'id': %d, 'settle': 'bank'%s}".formatted(id, more);
  }

  private static String farAuth(int id) {
    return auth(id, "").replace("bank", "far");
  }

  private static String capture(int id, String payee) {
    return "{'type': 'capture', 'id': %d, 'ref': %d, 'payee': '%s'}".formatted(id, id, payee);
  }

  private static String leg(int ref, String more) {
    return "{'type': 'leg', 'ref': %d%s}".formatted(ref, more);
  }
}
