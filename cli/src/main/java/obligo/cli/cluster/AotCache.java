package obligo.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;

/**
 * A process's classes, loaded and linked ahead of time, in one file that all JVMs on the machine
 * map. Making it takes longer than one start saves, so it comes with a release, and a checkout goes
 * without.
 */
record AotCache(Path file, List<Path> jars) {
  /** The one that lies among these jars. It fits them only in the same order, wherever they are. */
  private static AotCache among(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return new AotCache(
          folder.resolve("processes.aot"),
          files.filter(it -> it.toString().endsWith(".jar")).sorted().toList());
    }
  }

  static Optional<AotCache> shipped() throws IOException {
    String folder = System.getProperty("obligo.lib");
    return folder == null
        ? Optional.empty()
        : Optional.of(among(Path.of(folder))).filter(it -> Files.exists(it.file));
  }

  /** Mapped at its own address, the file needs no patching, and so its pages stay shared. */
  List<String> options() {
    return List.of(
        "-XX:AOTCache=" + file, "-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0");
  }

  /** Makes it for a release. Takes the folder of the jars, and then rules folders to train on. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    AotCache cache = among(Path.of(arguments[0]));
    List<String> options =
        List.of(
            "-XX:+UseG1GC",
            "-XX:AOTCacheOutput=" + cache.file,
            "-XX:+UnlockDiagnosticVMOptions",
            // Machine code might not suit the processor that runs it, nor profiles its rules.
            "-XX:-AOTAdapterCaching",
            "-XX:-AOTRecordTraining",
            "-XX:TieredStopAtLevel=1");
    List<String> command = JavaCommand.java(options, cache.jars, Training.class);
    command.addAll(List.of(arguments).subList(1, arguments.length));
    System.exit(new ProcessBuilder(command).inheritIO().start().waitFor());
  }

  /** The JVM keeps the classes that this loads. */
  static final class Training {
    private Training() {}

    public static void main(String[] folders) throws IOException, InterruptedException {
      for (String folder : folders) {
        var rules = WorkloadFolder.loadStored(Path.of(folder)).ruleSet();
        var _ = new JitWarmup(rules, Settings.DEFAULT, JitWarmup.Size.BUSY, JitWarmup.LIMIT).run();
      }
      System.exit(0);
    }
  }
}
