package obligo.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Capacity;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Parcels are sent at one node and arrive at any other, so a rule must search the whole group. Work
 * is made so dear that a few events keep a node a fifth busy.
 */
class RecoveryTest {
  private static final int NODES = 24;
  private static final int EPOCHS = 700;
  private static final int PARCELS_AN_EPOCH = 120;
  private static final long SEED = 1;
  private static final Capacity CAPACITY = new Capacity(800_000, 30_000, 100, 200, 8 << 20);

  @TempDir static Path folder;

  @BeforeAll
  static void writeWorkload() throws IOException {
    List<String> names = IntStream.range(0, NODES).mapToObj(node -> "\"n" + node + "\"").toList();
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": " + names + "}");
    Files.writeString(
        folder.resolve("rules.obl"),
        """
        event sent(id: uuid)
        event arrived(id: uuid)
        rule delivered on s: sent at all expect eventually[0,20] arrived(id == s.id) at all
        """);
    List<List<String>> events =
        Stream.<List<String>>generate(ArrayList::new).limit(NODES * (EPOCHS + 10L)).toList();
    var random = new SplittableRandom(SEED);
    for (int parcel = 0; parcel < EPOCHS * PARCELS_AN_EPOCH; parcel++) {
      int epoch = parcel / PARCELS_AN_EPOCH;
      String event =
          "{\"type\": \"%s\", \"id\": \"" + new UUID(random.nextLong(), random.nextLong()) + "\"}";
      events.get(epoch * NODES + random.nextInt(NODES)).add(event.formatted("sent"));
      int arrival = epoch + random.nextInt(10);
      events.get(arrival * NODES + random.nextInt(NODES)).add(event.formatted("arrived"));
    }
    Path trace = Files.createDirectories(folder.resolve("trace"));
    for (int node = 0; node < NODES; node++) {
      List<String> lines = new ArrayList<>();
      for (int epoch = 0; epoch < EPOCHS; epoch++) {
        lines.add(
            "{\"node\": %s, \"epoch\": %d, \"events\": %s}"
                .formatted(names.get(node), epoch, events.get(epoch * NODES + node)));
      }
      Files.write(trace.resolve("n" + node + ".jsonl"), lines);
    }
  }

  @Test
  void itRecoversFromTenSecondsAtThreeTimesTheRate() throws IOException {
    assertRecovers(Disturbance.Kind.SURGE, 10);
  }

  @Test
  void itRecoversFromAPauseOfTheBusiestNode() throws IOException {
    assertRecovers(Disturbance.Kind.PAUSE, 10);
  }

  @Test
  void itRecoversFromTheLossOfAHub() throws IOException {
    assertRecovers(Disturbance.Kind.LOSS, 3);
  }

  private static void assertRecovers(Disturbance.Kind kind, int seconds) throws IOException {
    var disturbance = new Disturbance(kind, 8, seconds, List.of());
    StudyResults results =
        new TrafficStudy(Settings.DEFAULT, CAPACITY, Disks.EVEN, Optional.of(disturbance))
            .run(WorkloadFolder.load(folder), SEED, Optional.empty(), _ -> {});
    Recovery recovery = results.recovery().orElseThrow();
    String story = "seed " + SEED + ": " + recovery.describe();

    assertThat(results.wrong()).as(story).isZero();
    assertThat(recovery.onTimeAfterS()).as(story).isNotNull().isLessThanOrEqualTo(30.0);
    assertThat(recovery.worstBytesAnEvent()).as(story).isLessThan(2 * recovery.usualBytesAnEvent());
  }
}
