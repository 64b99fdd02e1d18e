package obligo.testbed.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.golden.Golden;

/** The zip files of what released builds stored. */
final class Samples {
  private Samples() {}

  static void unzip(String name, Path folder) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(file(name))) {
      copy(zip.getPath("/"), folder, _ -> false);
    }
  }

  static void zip(Path folder, Predicate<String> isLeftOut, String name) throws IOException {
    assertThat(file(name)).as("a sample is never replaced").doesNotExist();
    Files.createDirectories(file(name).getParent());
    try (FileSystem zip = FileSystems.newFileSystem(file(name), Map.of("create", true))) {
      copy(folder, zip.getPath("/"), isLeftOut);
    }
  }

  private static void copy(Path from, Path to, Predicate<String> isLeftOut) throws IOException {
    try (Stream<Path> entries = Files.walk(from)) {
      for (Path entry : entries.skip(1).toList()) {
        String name = from.relativize(entry).toString();
        if (!isLeftOut.test(name)) {
          Files.copy(entry, to.resolve(name));
        }
      }
    }
  }

  private static Path file(String name) {
    return Golden.DATA.resolve("clusters/" + name + ".zip");
  }
}
