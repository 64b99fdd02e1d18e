package obligo.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksLibraryTest {
  public static void main(String[] arguments) throws IOException {
    RocksLibrary.load(Path.of(arguments[0]));
    System.out.println("loaded");
  }

  @Test
  void itLoadsThoughTheTemporaryFolderIsMountedNoexec(@TempDir Path folder) throws IOException {
    Path temporary = Files.createDirectory(folder.resolve("tmp"));
    List<String> said =
        new ProcessBuilder(
                "sh",
                "-c",
                "unshare \"$@\"",
                "sh",
                "-m",
                "sh",
                "-c",
                "mount -t tmpfs -o noexec tmpfs \"$0\" && echo mounted && exec \"$@\"",
                temporary.toString(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + temporary,
                "-cp",
                System.getProperty("java.class.path"),
                RocksLibraryTest.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start()
            .inputReader(UTF_8)
            .readAllLines();

    assumeTrue(said.contains("mounted"), "only root can mount a folder");
    assertThat(said).contains("loaded");
  }
}
