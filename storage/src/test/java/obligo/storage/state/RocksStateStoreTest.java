package obligo.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import obligo.engine.store.Changes;
import obligo.engine.store.Keys;
import obligo.engine.store.StateStore;
import obligo.engine.store.Table;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksStateStoreTest extends StateStoreContract {
  @TempDir Path parent;
  private @Nullable RocksStateStore store;

  @Override
  StateStore open() {
    close();
    store = new RocksStateStore(parent.resolve("state"), monitorThread::add);
    return store;
  }

  @AfterEach
  void close() {
    if (store != null) {
      store.close();
    }
  }

  @Test
  void nothingIsOpenedBeforeTheFirstCommit() {
    StateStore unused = open();

    assertThat(unused.scan(Table.PROGRESS, Keys.first(), Keys.end(), 1)).isEmpty();
    assertThat(unused.mayHave(1)).isFalse();
    assertThat(parent).isEmptyDirectory();
  }

  @Test
  void aCommitThatCannotBeWrittenFailsTheMonitorAndEveryLaterRead() throws IOException {
    StateStore blocked = open();
    Files.createFile(parent.resolve("state"));

    assertThatThrownBy(() -> save(blocked, new Changes()))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(parent.toString());
    assertThatThrownBy(() -> blocked.mayHave(1)).isInstanceOf(UncheckedIOException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "*.log"})
  void aDamagedFileIsNeverTakenForAbsentRows(String files) throws Exception {
    var changes = new Changes();
    new Random(1)
        .longs(10_000)
        .forEach(digest -> changes.set(Table.INSTANCES, Keys.ofDigest(digest, 0), KEY));
    save(open(), changes);
    save(open(), changes); // Opening it again has made a table file of the first commit.
    close();
    try (var damaged = Files.newDirectoryStream(parent.resolve("state"), files)) {
      for (Path file : damaged) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
      }
    }

    assertThatThrownBy(() -> open().scan(Table.INSTANCES, Keys.first(), Keys.end(), 20_000))
        .isInstanceOf(UncheckedIOException.class);
  }
}
