package obligo.storage.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FloorFilesTest {
  private static final Standing PROMISED = Standing.floor(5, TermIndex.valueOf(4, 70));
  private static final long TICKET = 99;

  private final Path memory;

  @TempDir Path root;

  FloorFilesTest() throws IOException {
    memory = Files.createTempDirectory(FloorFiles.SHARED_MEMORY, "obligo-test");
  }

  @AfterEach
  void freeTheMemory() throws IOException {
    FileUtils.deleteFully(memory);
  }

  @Test
  void aFloorOutlastsSeveralStarts() throws IOException {
    promiseAt("a");
    var _ = start("a");

    assertThat(vouchedAt("a")).contains(PROMISED);
  }

  @Test
  void butNotAReboot() throws IOException {
    promiseAt("a");
    Path file = files().stream().filter(it -> !Files.isSymbolicLink(it)).findAny().orElseThrow();
    byte[] ofAnotherBoot = Files.readAllBytes(file);
    ofAnotherBoot[2 * Long.BYTES]++;
    Files.write(file, ofAnotherBoot);

    assertThat(vouchedAt("a")).isEmpty();
  }

  @Test
  void aCopyOfTheFolderHasNoneAndLeavesTheOriginalsAlone() throws IOException {
    promiseAt("a");
    Files.copy(root.resolve("a"), root.resolve("b"));

    assertThat(vouchedAt("b")).isEmpty();
    assertThat(vouchedAt("a")).contains(PROMISED);
  }

  @Test
  void thoseOfAFolderThatIsGoneAreDeletedAtAnyStart() throws IOException {
    promiseAt("a");
    List<Path> ofA = files();
    Files.delete(root.resolve("a"));

    promiseAt("b");

    assertThat(files()).hasSameSizeAs(ofA).doesNotContainAnyElementsOf(ofA);
  }

  @Test
  void aPlaceThatOthersCanWriteIsNotUsedAndTheFloorThereEndsWithThatStart() throws IOException {
    promiseAt("a");
    Path folder = files().getFirst().resolve("..").normalize();
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    assertThat(start("a").outlastsTheProcess()).isFalse();
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));

    assertThat(vouchedAt("a")).isEmpty();
  }

  @Test
  void norIsALinkToAnotherFolder() throws IOException {
    promiseAt("a");
    Path folder = files().getFirst().resolve("..").normalize();
    Files.createSymbolicLink(folder, Files.move(folder, memory.resolve("elsewhere")));

    assertThat(start("a").outlastsTheProcess()).isFalse();
  }

  private void promiseAt(String lock) throws IOException {
    Floor floor = start(lock);
    floor.noteTicketAt(1, TICKET);
    floor.beginAt(Standing.NOTHING);
    floor.raise(4, PROMISED.last());
    floor.raise(5);
  }

  private Optional<Standing> vouchedAt(String lock) throws IOException {
    Floor floor = start(lock);
    floor.noteTicketAt(1, TICKET);
    return floor.vouchedBy(1);
  }

  private Floor start(String lock) throws IOException {
    try (FileChannel open = FileChannel.open(root.resolve(lock), CREATE, READ, WRITE)) {
      return new FloorFiles(memory, root.resolve(lock), open).open(7);
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(memory)) {
      return all.filter(it -> !Files.isDirectory(it)).toList();
    }
  }
}
