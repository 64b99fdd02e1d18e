package obligo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.state.Keys;
import obligo.state.StateStore;
import obligo.state.Table;
import obligo.storage.state.StateStoreContract;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store on RocksDB, behind a journal with one seat that restarts for every other monitor. */
class LocalStateStoreTest extends StateStoreContract {
  private final AtomicInteger openings = new AtomicInteger();
  private Cluster<Journal> cluster;

  @BeforeEach
  void start(@TempDir Path root) {
    cluster = Journals.cluster(root, 1).startAll();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Override
  protected StateStore open() {
    int opening = openings.incrementAndGet();
    if (opening % 2 == 0) {
      cluster.killAll();
      cluster.startAll();
    }
    return cluster
        .at(cluster.leader())
        .store()
        .open(task -> monitorThread.add(openings.get() == opening ? task : () -> {}));
  }

  @Test
  void nothingIsOpenedBeforeTheFirstCommit() {
    StateStore unused = open();
    Journals.feed(cluster, 0, 3);

    assertThat(unused.scan(Table.PROGRESS, Keys.first(), Keys.end(), 1)).isEmpty();
    assertThat(unused.mayHave(1)).isFalse();
    assertThat(cluster.disk(0).resolve("journal-7")).isDirectoryNotContaining("glob:**/state*");
  }
}
