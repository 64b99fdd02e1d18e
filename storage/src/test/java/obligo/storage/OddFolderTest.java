package obligo.storage;

import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.feed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import obligo.model.BadInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OddFolderTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"Meridian, Inc", "${java.version}", " 100% a:b;c=d#e*f\\g'h\" "})
  void aReplicaKeepsItsLogInItsFolderWhateverThatIsCalled(String name) {
    try (var cluster = Journals.cluster(root.resolve(name), 1).startAll()) {
      feed(cluster, 0, 3);
      cluster.killAll();

      assertHolds(cluster.startAll(), 0, 0, 3);
      assertThat(root.toFile().list()).containsExactly(name);
    }
  }

  @Test
  void aFolderThatAStateStoreCouldNotUseIsRefusedAtTheStart() {
    assumeTrue("UTF-8".equals(System.getProperty("sun.jnu.encoding")), "Java can name the folder");
    try (var cluster = Journals.cluster(root.resolve("data \uD83D\uDE00"), 1)) {
      assertThatThrownBy(cluster::startAll)
          .isInstanceOf(BadInput.class)
          .hasMessageContaining("such as an emoji");
    }
  }
}
