package obligo.testbed.load;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.cli.traffic.DiskPrediction;
import obligo.cli.traffic.Floorplan;
import obligo.cli.traffic.SiteTraffic;
import obligo.cli.traffic.TrafficPrediction;
import obligo.cli.traffic.TrafficPrediction.JoinCost;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.node.baseline.Baseline;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import obligo.testbed.workload.Folders;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.Variant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code check --plan --sample} predicts. */
class TrafficPredictionTest {
  private static final long FIRST_EPOCH = 17_000_000_000L;
  private static final int PER_EPOCH = 20;

  /** What the digests of its streams add to the average message, rounded down. */
  private static final int DIGEST_BYTES = 6;

  private static final int MEMBERS = 6;

  private static final String PAID =
      "rule paid on o: order at shop expect eventually[0,5] paid(id == o.id) at bank\n";
  private static final String PACKED =
      "rule packed on o: order at shop expect eventually[0,5] packed(id == o.id) at depots\n";

  @TempDir Path root;

  @Test
  void aShortSamplePredictsTheBytesOfALongerRunWithinAQuarter() throws IOException {
    TrafficPrediction predicted = predict(meridian("sample", 5));
    var run =
        new LoadRun(
            new FolderLoad(meridian("long", 14), 1, Surge.NONE, Optional.empty()),
            Settings.DEFAULT,
            Capacity.ONE_CORE,
            Disks.EVEN,
            /* parallel= */ false);
    run.run(4, _ -> {});
    List<LoadRun.Second> steady = run.course().subList(4, 14);

    assertThat(predicted.totalBytes() / predicted.baseline().events())
        .isCloseTo(
            (double) steady.stream().mapToLong(LoadRun.Second::monitoringBytes).sum()
                / steady.stream().mapToLong(LoadRun.Second::events).sum(),
            withinPercentage(25));
  }

  /** The second join goes through a rendezvous, so most of its bytes are not its owner's. */
  @Test
  void aJoinsBytesAreWhatItAddsToMessages() throws IOException {
    TrafficPrediction both = predict(shop("both", PAID + PACKED, 60));
    Map<String, Double> joins =
        both.joins().stream().collect(toMap(it -> it.description(), JoinCost::bytes));

    assertThat(joins)
        .containsOnlyKeys(
            "order asks bank about paid by id", "order asks depots about packed by id");
    assertThat(both.joins()).allMatch(it -> it.obligations() == (long) PER_EPOCH * both.epochs());
    assertThat(joins.get("order asks bank about paid by id"))
        .isCloseTo(joinBytes(predict(shop("paid", PAID, 60))), withinPercentage(25));
    assertThat(joins.get("order asks depots about packed by id"))
        .isCloseTo(joinBytes(predict(shop("packed", PACKED, 60))), withinPercentage(25));
  }

  /** A codec that did not say what its bits are for would leave them among the watermarks. */
  @Test
  void whatNoJoinAccountsForDoesNotGrowWithTheEvents() throws IOException {
    TrafficPrediction few = predict(shop("few", PAID + PACKED, 60));
    TrafficPrediction many = predict(shop("many", PAID + PACKED, 60, 10 * PER_EPOCH));
    long moreDigestBytes = DIGEST_BYTES * (many.messages() - few.messages());

    assertThat(many.watermarkBytes() - few.watermarkBytes() - moreDigestBytes)
        .isLessThan((joinBytes(many) - joinBytes(few)) / 20);
  }

  @Test
  void aFeedThatServesOnlyJoinsAtSingleNodesIsChargedToThem() throws IOException {
    TrafficPrediction few = predictWithRareOrders("few", PER_EPOCH);
    TrafficPrediction many = predictWithRareOrders("many", 50 * PER_EPOCH);

    assertThat(many.watermarkBytes() - few.watermarkBytes())
        .isLessThan((joinBytes(many) - joinBytes(few)) / 20);
  }

  @Test
  void theDiskOfLongRulesFollowsFromTheSamplesRates() throws IOException {
    DiskPrediction disk = DiskPrediction.of(shop("days", PAID.replace("[0,5]", "[0,1d]"), 60));
    assertThat(disk).isEqualTo(new DiskPrediction(PER_EPOCH * 864_000.0 * 85, 0, 0));
    String back = "rule r on p: paid at bank expect once[0,1d] order(id == p.id) at shop";
    // Three events of 16 bytes and more for each order, and its row in an index.
    assertThat(DiskPrediction.of(shop("back", back, 60)).lookBacks() / PER_EPOCH / 864_000)
        .isBetween(3 * 16 + 30.0, 3 * 24 + 30.0);
  }

  @Test
  void theBytesBetweenSitesDependOnTheKindOfJournal() throws IOException {
    WorkloadFolder folder = shop("sites", PAID, 60, 200);
    List<Machine> machines =
        IntStream.range(0, 9).mapToObj(i -> new Machine("m" + i, "s" + i % 3, "m" + i)).toList();
    var homes = Placement.spread(folder.topology().nodes(), Set.of(), machines);

    var sites = SiteTraffic.of(folder, Floorplan.of(homes, machines).deployment(), 10, 40);

    // Each event has a uuid that is new to its node, and goes to two other sites.
    double events = (double) sites.baseline().events();
    assertThat(sites.copyBytes(JournalMode.SITES) / events).isBetween(2 * 15.25, 2 * 20.0);
    assertThat(sites.copyBytes(JournalMode.REPLICATED)).isZero();
    assertThat(sites.copyBytes(JournalMode.LOCAL)).isZero();
    assertThat(sites.collectorBytes(Baseline::centralBytes))
        .isBetween(1L, sites.baseline().centralBytes() * 2 / 3);
  }

  @Test
  void plainRecordsArePredictedLikeTheSameEventsInBatches() throws IOException {
    WorkloadFolder batches = shop("batches", PAID, 60);
    Path folder = shop("records", PAID, 60).path();
    Files.writeString(
        folder.resolve("sources.json"),
        """
        {"sources": [{"from": "http", "at": "shop", "time": "/ts", "unit": "ms",
                      "writers": ["a"], "exact": true}]}
        """);
    Files.write(
        folder.resolve("trace").resolve("shop.jsonl"),
        IntStream.range(0, 60 * PER_EPOCH)
            .mapToObj(
                id ->
                    "{\"type\": \"order\", \"id\": \"%s\", \"ts\": %d}"
                        .formatted(uuidOf(id), 100 * FIRST_EPOCH + id * 100L / PER_EPOCH))
            .toList());

    TrafficPrediction expected = predict(batches);
    TrafficPrediction predicted = predict(WorkloadFolder.load(folder));

    assertThat(predicted.crossSiteBytes())
        .isPositive()
        .isBetween(0.8 * expected.crossSiteBytes(), 1.2 * expected.crossSiteBytes());
    assertThat(predicted.sites().copyBytes(JournalMode.REPLICATED))
        .isGreaterThan(expected.sites().copyBytes(JournalMode.REPLICATED));
  }

  private static UUID uuidOf(int id) {
    return UUID.nameUUIDFromBytes(ByteBuffer.allocate(4).putInt(id).array());
  }

  @Test
  void aSampleThatIsTooShortIsRefused() {
    assertThatThrownBy(() -> predict(shop("short", PAID, 19)))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("holds 19 epochs");
  }

  private static double joinBytes(TrafficPrediction predicted) {
    return predicted.joins().stream().mapToDouble(JoinCost::bytes).sum();
  }

  private TrafficPrediction predict(WorkloadFolder folder) throws IOException {
    return TrafficPrediction.of(folder, Floorplan.of(folder), Settings.DEFAULT, _ -> {});
  }

  /** So few that they go through a hub, to which the bank then feeds all its payments. */
  private TrafficPrediction predictWithRareOrders(String name, int payments) throws IOException {
    WorkloadFolder folder = shop(name, PAID, 60, payments);
    write(
        folder.path(),
        "shop",
        "order",
        IntStream.range(0, 60),
        epoch -> IntStream.of(epoch * payments));
    return predict(folder);
  }

  private WorkloadFolder meridian(String name, int seconds) throws IOException {
    var workload = new Meridian(new Sizing(Variant.MERIDIAN, 8, 2000, 50, seconds, 1));
    Path folder = Files.createDirectories(root.resolve(name));
    Folders.writeRules(workload, folder);
    Folders.writeTrace(workload, folder, () -> {});
    return WorkloadFolder.load(folder);
  }

  private WorkloadFolder shop(String name, String rules, int epochs) throws IOException {
    return shop(name, rules, epochs, PER_EPOCH);
  }

  /**
   * As a sample would be, it is from the middle of a run, one file begins late and one is missing.
   */
  private WorkloadFolder shop(String name, String rules, int epochs, int perEpoch)
      throws IOException {
    Path folder = Files.createDirectories(root.resolve(name).resolve("trace")).resolve("..");
    String depots =
        IntStream.range(0, MEMBERS).mapToObj(i -> "\"d" + i + "\"").collect(joining(","));
    Files.writeString(
        folder.resolve("topology.json"),
        "{\"nodes\": [\"shop\", \"bank\", \"idle\", %s], \"groups\": {\"depots\": [%s]}}"
            .formatted(depots, depots));
    Files.writeString(
        folder.resolve("rules.obl"),
        "event order(id: uuid) event paid(id: uuid) event packed(id: uuid)\n" + rules);
    IntFunction<IntStream> orders =
        epoch -> IntStream.range(epoch * perEpoch, (epoch + 1) * perEpoch);
    write(folder, "shop", "order", IntStream.range(0, epochs), orders);
    write(folder, "bank", "paid", IntStream.range(2, epochs), epoch -> orders.apply(epoch - 2));
    for (int depot : IntStream.range(0, MEMBERS).toArray()) {
      write(
          folder,
          "d" + depot,
          "packed",
          IntStream.range(0, epochs),
          epoch -> orders.apply(epoch - 3).filter(id -> id % MEMBERS == depot));
    }
    return WorkloadFolder.load(folder);
  }

  private static void write(
      Path folder, String node, String type, IntStream epochs, IntFunction<IntStream> ids)
      throws IOException {
    IntFunction<String> event =
        id -> "{\"type\": \"%s\", \"id\": \"%s\"}".formatted(type, uuidOf(id));
    Files.write(
        folder.resolve("trace").resolve(node + ".jsonl"),
        epochs
            .mapToObj(
                epoch ->
                    "{\"node\": \"%s\", \"epoch\": %d, \"events\": [%s]}"
                        .formatted(
                            node,
                            FIRST_EPOCH + epoch,
                            ids.apply(epoch).mapToObj(event).collect(joining(","))))
            .toList());
  }
}
