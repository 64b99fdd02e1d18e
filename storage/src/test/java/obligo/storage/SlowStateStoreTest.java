package obligo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import obligo.state.Changes;
import obligo.state.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class SlowStateStoreTest {
  private static final byte[] KEY = {1};
  private static final byte[] VALUE = {2};

  /** A backup's hold makes the commit slow. Each lasts for two seconds, so it is renewed. */
  @Test
  void aNewMonitorWaitsForAStoreThatIsOnlySlow(@TempDir Path root) throws Exception {
    try (Cluster<Journal> cluster = Journals.cluster(root, 1).startAll()) {
      JournalStore store = cluster.at(cluster.leader()).store();
      var changes = new Changes();
      changes.set(Table.INSTANCES, KEY, VALUE);
      try (GroupPin backup =
          cluster.store(0).beginBackup(root.resolve("pins"), List.of()).getFirst()) {
        backup.hold();
        store.open(_ -> {}).commit(changes, () -> {});

        var opened = CompletableFuture.supplyAsync(() -> store.open(_ -> {}));
        for (int renewal = 0; renewal < 6; renewal++) {
          Thread.sleep(500);
          backup.hold();
        }

        assertThat(opened.get().get(Table.INSTANCES, KEY)).isEqualTo(VALUE);
      }
    }
  }
}
