package obligo.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import obligo.node.Main;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;

/** The argument list that starts a process. {@code OBLIGO_PROCESS_OPTS} adds options, which win. */
public final class JavaCommand {
  /** A rehearsal takes some 6 seconds of a core, and four times that for a busy process. */
  private static final int MOST_REHEARSALS_TO_A_CORE = 3;

  /**
   * A monitor's loops are long, but their methods are called only ten times a second. Left to
   * itself, the JVM optimises each such loop where it runs, and its method once more a minute
   * later. These settings compile just the method, and early. They also copy less into it, and
   * guess less about its loops, so that a surprise undoes less work.
   */
  private static final List<String> COMPILERS =
      List.of(
          "-XX:Tier3MinInvocationThreshold=2",
          "-XX:Tier4MinInvocationThreshold=20",
          "-XX:Tier4BackEdgeThreshold=5000000",
          "-XX:InlineSmallCode=1000",
          "-XX:FreqInlineSize=120",
          "-XX:-UseProfiledLoopPredicate");

  /**
   * Much code runs once for each batch or connection. With the JVM's threshold of 200 calls it
   * would outlast the rehearsal in the interpreter, and be compiled during the first minute of
   * load. And all that new code is no reason to collect the whole heap in search of old code.
   */
  private static final List<String> EARLY_COMPILING =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=2",
          "-XX:Tier0BackedgeNotifyFreqLog=7",
          "-XX:Tier3InvocationThreshold=12",
          "-XX:Tier3CompileThreshold=200",
          "-XX:ReservedCodeCacheSize=240m",
          "-XX:SweeperThreshold=50");

  /**
   * A virtual thread keeps its carrier while it waits for a class. If all carriers wait so for one
   * that has none, the process hangs for good. With this, each has a thread of the system. See
   * journal/bugs/two-carriers-waited-to-load-a-class.md.
   */
  static final String NO_CARRIERS = "-XX:-VMContinuations";

  /**
   * Its clients would log each attempt to connect. The connector says when trouble begins and ends.
   */
  private static final String QUIET_KAFKA = "-Dorg.slf4j.simpleLogger.log.org.apache.kafka=error";

  /** It would log an error whenever the connector cuts a poll short. */
  private static final String QUIET_FETCHES =
      "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.clients.consumer.internals.CompletedFetch=off";

  private final Path deploymentFile;
  private final List<ProcessSpec> onMachine;
  private final boolean crowded;
  private final boolean expectsLoad;
  private final boolean rehearses;
  private final Optional<AotCache> cache;

  /** For a machine that runs these processes. */
  public JavaCommand(Path deploymentFile, List<ProcessSpec> onMachine) throws IOException {
    int processes = onMachine.size();
    this.onMachine = onMachine;
    this.deploymentFile = deploymentFile.toAbsolutePath().normalize();
    int cores = Runtime.getRuntime().availableProcessors();
    this.crowded = 2 * processes > cores;
    this.expectsLoad = expectsLoad(deploymentFile);
    this.rehearses = processes <= MOST_REHEARSALS_TO_A_CORE * cores && expectsLoad;
    this.cache = AotCache.shipped();
  }

  private static boolean expectsLoad(Path deploymentFile) {
    return DeploymentFile.read(deploymentFile).processes().stream()
        .anyMatch(process -> process.role() == Deployment.Role.NODE && process.busy());
  }

  public List<String> of(ProcessSpec process) {
    List<String> options = new ArrayList<>(cache.map(AotCache::options).orElse(List.of()));
    options.addAll(Heap.here().optionsFor(process, onMachine, expectsLoad));
    options.addAll(List.of("-XX:MetaspaceSize=96m", "-XX:TrimNativeHeapInterval=20000"));
    options.addAll(COMPILERS);
    if (rehearses) {
      options.addAll(EARLY_COMPILING);
    }
    if (!process.busy()) {
      options.add("-XX:ActiveProcessorCount=2");
      if (crowded) {
        // So many optimising compilers would starve the work that they are to speed up.
        options.add("-XX:TieredStopAtLevel=1");
      }
    }
    Class<?> main = rehearses ? JitWarmup.class : Main.class;
    String classPath = cache.map(it -> joined(it.jars())).orElseGet(JavaCommand::classPathArgument);
    List<String> command = java(options, classPath, main.getName());
    command.addAll(List.of(deploymentFile.toString(), process.name()));
    return List.copyOf(command);
  }

  /** The process that reads and writes Kafka for these. */
  static List<String> connector(Path deploymentFile, List<ProcessSpec> processes) {
    List<String> command = withKafka("obligo.kafka.Connector", deploymentFile);
    processes.forEach(process -> command.add(process.name()));
    return List.copyOf(command);
  }

  static List<String> birthSurvey(Path workload) {
    return withKafka("obligo.kafka.BirthSurvey", workload);
  }

  /** Only these programs have Kafka's jars. */
  private static List<String> withKafka(String main, Path firstArgument) {
    String classPath = classPathArgument();
    String folder = System.getProperty("obligo.lib");
    if (folder != null) {
      classPath += File.pathSeparator + Path.of(folder, "kafka", "*");
    }
    List<String> command =
        java(
            List.of(
                "-XX:+UseSerialGC",
                "-Xms64m",
                QUIET_KAFKA,
                QUIET_FETCHES,
                "-Dobligo.starter=" + ProcessHandle.current().pid()),
            classPath,
            main);
    command.add(firstArgument.toAbsolutePath().normalize().toString());
    return command;
  }

  /** A JVM with the options that all processes share. Arguments may be added to the list. */
  static List<String> java(List<String> options, List<Path> jars, Class<?> main) {
    return java(options, joined(jars), main.getName());
  }

  private static List<String> java(List<String> options, String classPath, String main) {
    List<String> command = new ArrayList<>(List.of("env", "MALLOC_ARENA_MAX=2"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            Heap.here().limit(),
            "-XX:+UseCompactObjectHeaders",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-UsePerfData",
            "-XX:+UnlockExperimentalVMOptions",
            NO_CARRIERS,
            "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(options);
    String more = System.getenv().getOrDefault("OBLIGO_PROCESS_OPTS", "");
    Pattern.compile("\\s+").splitAsStream(more).filter(it -> !it.isEmpty()).forEach(command::add);
    command.addAll(List.of("-cp", classPath, main));
    return command;
  }

  /** The launcher's jars are one folder, and naming that keeps a hundred paths out of ps. */
  private static String classPathArgument() {
    String folder = System.getProperty("obligo.lib");
    return folder != null ? Path.of(folder, "*").toString() : joined(classPath());
  }

  private static String joined(List<Path> jars) {
    return jars.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
  }

  private static List<Path> classPath() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .toList();
  }
}
