import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The JVM that runs the job, and what it has used. */
final class FlinkProcess implements AutoCloseable {
  private static final String JAVA_OPTIONS =
      System.getenv()
          .getOrDefault("FLINK_JAVA_OPTS", "-Xmx512m -XX:+UseParallelGC -XX:ParallelGCThreads=4");

  private final Path checkpoints;
  private final Process process;

  FlinkProcess(Path scratch, String jobOptions) throws IOException {
    checkpoints = scratch.resolve("checkpoints");
    List<String> command = new ArrayList<>(List.of(System.getProperty("flink.java")));
    command.addAll(List.of(JAVA_OPTIONS.split(" +")));
    command.add("-Djava.io.tmpdir=" + scratch);
    command.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=error");
    command.addAll(List.of("-cp", System.getProperty("flink.classpath"), "obligo.flink.HoldJob"));
    command.addAll(List.of(jobOptions.split(" ")));
    command.addAll(List.of("--checkpoints", checkpoints.toString()));
    process = new ProcessBuilder(command).inheritIO().start();
  }

  Duration cpu() throws IOException {
    return process.info().totalCpuDuration().orElseThrow(() -> new IOException("Flink has ended"));
  }

  /** Of resident memory. */
  int peakMib() throws IOException {
    String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
    return Integer.parseInt(status.replaceFirst("(?s).*VmHWM:\\s*(\\d+).*", "$1")) / 1024;
  }

  /** The number of the latest that is complete. */
  int checkpoints() throws IOException {
    try (var files = Files.find(checkpoints, 3, (file, _) -> file.endsWith("_metadata"))) {
      return files
          .map(file -> file.getParent().getFileName().toString())
          .mapToInt(folder -> Integer.parseInt(folder.substring("chk-".length())))
          .max()
          .orElse(0);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
