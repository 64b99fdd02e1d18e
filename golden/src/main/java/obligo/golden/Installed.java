package obligo.golden;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Finds other people's programs, which tests use but the build does not bring. Without one, a test
 * is skipped, or under CI it fails.
 */
public final class Installed {
  private Installed() {}

  /** The program on the path. Debian gives Prometheus's programs a prefix. */
  public static Path program(String name, String debianPackage) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .flatMap(folder -> Stream.of(Path.of(folder, name), Path.of(folder, "prometheus-" + name)))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseGet(() -> skip("needs " + name + ": apt-get install " + debianPackage));
  }

  /** A JDK 17, where Debian puts it. */
  public static Path java17() {
    return Stream.ofNullable(new File("/usr/lib/jvm").listFiles())
        .flatMap(Stream::of)
        .filter(home -> home.getName().contains("-17-") && new File(home, "bin/javac").canExecute())
        .map(home -> home.toPath().resolve("bin/java"))
        .findFirst()
        .orElseGet(() -> skip("needs Java 17: apt-get install openjdk-17-jdk-headless"));
  }

  private static Path skip(String why) {
    if (!System.getenv().getOrDefault("CI", "").isEmpty()) {
      throw new IllegalStateException("this test " + why);
    }
    System.err.println("Skipping a test that " + why);
    return abort(why);
  }
}
