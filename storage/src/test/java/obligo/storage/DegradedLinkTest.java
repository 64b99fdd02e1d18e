package obligo.storage;

import static obligo.storage.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DegradedLinkTest {
  @TempDir Path root;

  @Test
  void aLeaderWhoseOwnLinksAreMinutesBehindGivesWayToTheTwoWithAGoodOne() {
    try (var cluster = Partitions.cluster(root)) {
      var links = new NarrowLinks(100_000);
      cluster.links = links;
      Partitions.logUpTo(cluster.startAll(), 1);
      await("seat 0 leads", () -> cluster.leader() == 0);
      var toOne = links.carry(0, 1, new byte[12_000_000]);
      var toTwo = links.carry(0, 2, new byte[12_000_000]);
      cluster.at(0).proposer(cluster.termLed(0)).propose(Partitions.bytes(2), _ -> {});

      await("another leads", () -> cluster.termLed(1) > 0 || cluster.termLed(2) > 0);
      cluster.links = null;

      assertThat(toOne).isNotDone();
      assertThat(toTwo).isNotDone();
    }
  }
}
