package obligo.node;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Finds other people's programs, which tests use but the build does not bring. */
final class Installed {
  private Installed() {}

  /** Skips the test if the program is not on the path. */
  static Path program(String name, String debianPackage) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(folder -> Path.of(folder, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseGet(() -> skip("needs " + name + ": apt-get install " + debianPackage));
  }

  private static Path skip(String why) {
    System.err.println("Skipping a test that " + why);
    return abort(why);
  }
}
