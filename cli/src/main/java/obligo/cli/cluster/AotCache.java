package obligo.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A process's classes, loaded and linked ahead of time, in one file that all JVMs on the machine
 * map. It lies among the jars, or where systemd says. Without it, processes only start slower.
 */
final class AotCache {
  private static final long TRAINING_LIMIT_S = 120;

  private AotCache() {}

  /** The JVM options that use the cache, or none. It is made first if that is worth the wait. */
  static List<String> options(Path deploymentFile, boolean worthMaking)
      throws InterruptedException {
    List<Path> jars = JavaCommand.classPath();
    if (!jars.stream().allMatch(Files::isRegularFile)) {
      return List.of();
    }
    try {
      String name = "process-" + key(jars) + ".aot";
      String folder = System.getenv("CACHE_DIRECTORY");
      Path cache = folder == null ? jars.getFirst().resolveSibling(name) : Path.of(folder, name);
      if (worthMaking && !Files.exists(cache)) {
        make(cache, deploymentFile);
      }
      // Mapped at its own address, the file needs no patching, and so its pages stay shared.
      return Files.exists(cache)
          ? List.of(
              "-XX:AOTCache=" + cache,
              "-XX:+UnlockDiagnosticVMOptions",
              "-XX:ArchiveRelocationMode=0")
          : List.of();
    } catch (IOException e) {
      System.err.println("going on without a start-up cache: " + e.getMessage());
      return List.of();
    }
  }

  /** What the JVM checks before it uses a cache. Copying a build elsewhere may change it. */
  private static String key(List<Path> jars) throws IOException {
    List<String> facts = new ArrayList<>(List.of(Runtime.version().toString()));
    for (Path jar : jars) {
      facts.add(jar + " " + Files.size(jar) + " " + Files.getLastModifiedTime(jar));
    }
    return Integer.toHexString(facts.hashCode());
  }

  private static void make(Path cache, Path deploymentFile)
      throws IOException, InterruptedException {
    Path draft = cache.resolveSibling("draft.aot");
    Path log = cache.resolveSibling("aot.log");
    try (var lock = FileChannel.open(cache.resolveSibling("aot.lock"), CREATE, WRITE);
        var _ = lock.lock()) {
      if (Files.exists(cache)) {
        return;
      }
      System.err.println("making a start-up cache, once for this build");
      var options = List.of("-XX:+UseG1GC", "-XX:AOTCacheOutput=" + draft);
      Process training =
          new ProcessBuilder(JavaCommand.java(options, JitWarmup.class, deploymentFile.toString()))
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        if (!training.waitFor(TRAINING_LIMIT_S, TimeUnit.SECONDS) || training.exitValue() != 0) {
          throw new IOException("its training run failed; see " + log);
        }
      } finally {
        training.destroyForcibly();
      }
      try (var lines = Files.lines(log)) {
        lines.filter(line -> line.startsWith(JitWarmup.GOING_ON)).forEach(System.err::println);
      }
      Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
