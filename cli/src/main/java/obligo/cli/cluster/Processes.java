package obligo.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import obligo.formats.PrivateFiles;
import obligo.model.BadInput;
import obligo.node.deployment.ProcessSpec;
import obligo.node.host.Replacements;

/** The processes that this one has started. They stop when it is closed, or when the JVM exits. */
public final class Processes implements AutoCloseable {
  private static final Duration TIME_TO_STOP = Duration.ofSeconds(5);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  /** One started process. Its output goes to the end of {@code log}. */
  public record Child(ProcessSpec spec, List<String> command, Path log, Process process) {}

  /** It keeps nothing and nothing stands in for it, so it is always started again. */
  private record Connector(List<String> command, Path log, Process process) {}

  private final List<Child> children = new ArrayList<>();
  private final Thread stopOnExit = new Thread(this::stopAtExit, "stop-processes");
  private final Runnable cleanUp;
  private Optional<Connector> connector = Optional.empty();
  private Optional<ConnectorWork> connectorWork = Optional.empty();
  private Optional<Arrivals> arrivals = Optional.empty();
  private boolean stopped;
  private boolean failed;
  private volatile boolean watched;

  private Processes(Runnable cleanUp) {
    this.cleanUp = cleanUp;
  }

  /** Starts these processes of a deployment. Their logs go in {@code logs/}, beside its file. */
  public static Processes start(Path deploymentFile, List<ProcessSpec> specs)
      throws IOException, InterruptedException {
    return start(deploymentFile, specs, () -> {});
  }

  /** {@code cleanUp} runs once they have stopped, unless an error has pointed to a log. */
  static Processes start(Path deploymentFile, List<ProcessSpec> specs, Runnable cleanUp)
      throws IOException, InterruptedException {
    Path logs = logsBeside(deploymentFile);
    var java = new JavaCommand(deploymentFile, specs);
    var processes = new Processes(cleanUp);
    Runtime.getRuntime().addShutdownHook(processes.stopOnExit);
    try {
      for (ProcessSpec spec : specs) {
        processes.add(spec, java.of(spec), logs.resolve(spec.name() + ".log"));
      }
      processes.addConnector(deploymentFile, specs);
      processes.arrivals = Optional.of(new Arrivals(deploymentFile, specs));
    } catch (IOException | RuntimeException e) {
      processes.close();
      throw e;
    }
    return processes;
  }

  /** Starts only the process that reads and writes Kafka for these, if they need one. */
  public static Processes startConnector(Path deploymentFile, List<ProcessSpec> specs)
      throws IOException {
    var processes = new Processes(() -> {});
    Runtime.getRuntime().addShutdownHook(processes.stopOnExit);
    processes.addConnector(deploymentFile, specs);
    return processes;
  }

  private static Path logsBeside(Path deploymentFile) throws IOException {
    return PrivateFiles.createFolders(deploymentFile.toAbsolutePath().resolveSibling("logs"));
  }

  private synchronized void addConnector(Path deploymentFile, List<ProcessSpec> specs)
      throws IOException {
    connector().map(Process::destroyForcibly).ifPresent(Processes::awaitEnd);
    connector = Optional.empty();
    connectorWork = Optional.of(new ConnectorWork(deploymentFile, specs));
    if (!stopped && !connectorWork.get().isEmpty()) {
      List<String> command = JavaCommand.connector(deploymentFile, specs);
      Path log = logsBeside(deploymentFile).resolve("kafka.log");
      connector = Optional.of(new Connector(command, log, spawn(command, log)));
    }
  }

  public synchronized Optional<Process> connector() {
    return connector.map(Connector::process);
  }

  /** Starts the connector again if it has ended, or has other work now. */
  public synchronized void tendConnector() throws IOException {
    ConnectorWork outdated = connectorWork.filter(it -> !stopped && it.hasChanged()).orElse(null);
    if (outdated != null) {
      addConnector(outdated.file(), outdated.processes());
    }
    Connector ended = connector.filter(it -> !stopped && !it.process.isAlive()).orElse(null);
    if (ended != null) {
      System.err.println(obituary("kafka", ended.process, ended.log) + "; starting it again");
      connector =
          Optional.of(new Connector(ended.command, ended.log, spawn(ended.command, ended.log)));
    }
  }

  /** Better one clear error now than one in the log of each process later. */
  public static void requireFreePorts(List<ProcessSpec> specs) {
    for (ProcessSpec spec : specs) {
      var ports = spec.ports();
      for (int port : List.of(ports.http(), ports.monitoring(), ports.copy())) {
        try {
          new ServerSocket(port, 1, InetAddress.getByName(spec.host())).close();
        } catch (IOException e) {
          throw new BadInput(
              "%s cannot listen on %s:%d (%s); stop what uses the port, or change the deployment file"
                  .formatted(spec.name(), spec.host(), port, e.getMessage()),
              e);
        }
      }
    }
  }

  public synchronized List<Child> children() {
    return List.copyOf(children);
  }

  /** Throws if a process has ended by itself, with the last thing that it said. */
  public synchronized void requireAlive() {
    for (Child child : children) {
      if (!stopped && !child.process().isAlive()) {
        failed = true;
        boolean badInput = child.process().exitValue() == 2;
        throw badInput ? new BadInput(obituary(child)) : new IllegalStateException(obituary(child));
      }
    }
  }

  /** A failure that the logs may explain, which are therefore kept. */
  synchronized IllegalStateException failure(String message) {
    failed = true;
    return new IllegalStateException(message);
  }

  /** What to do once a process has been started again. */
  @FunctionalInterface
  public interface AfterRestart {
    void run() throws IOException;
  }

  /** From now on, Ctrl-C is a good end. */
  public void runUntilInterrupted() {
    watched = true;
  }

  /** Reports each process that ends, and starts it again if asked to, until all are stopped. */
  public void watch(boolean restart, AfterRestart afterRestart)
      throws IOException, InterruptedException {
    Set<Long> reported = new HashSet<>();
    runUntilInterrupted();
    while (look(restart, afterRestart, reported)) {
      Thread.sleep(BETWEEN_LOOKS);
    }
  }

  private synchronized boolean look(boolean restart, AfterRestart afterRestart, Set<Long> reported)
      throws IOException, InterruptedException {
    if (!stopped && arrivals.isPresent() && follow(arrivals.get())) {
      afterRestart.run();
    }
    for (int i = 0; i < children.size() && !stopped; i++) {
      Child child = children.get(i);
      if (child.process().isAlive()) {
        continue;
      }
      if (restart && !Replacements.hasStoppedForGood(child.spec())) {
        System.err.println(obituary(child) + "; starting it again");
        children.set(i, spawn(child.spec(), child.command(), child.log()));
        afterRestart.run();
      } else if (reported.add(child.process().pid())) {
        System.err.println(obituary(child));
      }
    }
    tendConnector();
    return !stopped;
  }

  /** Returns whether any process has come or gone. */
  private boolean follow(Arrivals deployment) throws IOException, InterruptedException {
    List<Arrivals.Arrival> come = deployment.look();
    List<Child> gone = children.stream().filter(it -> deployment.hasLeft(it.spec())).toList();
    if (come.isEmpty() && gone.isEmpty()) {
      return false;
    }
    for (Child child : gone) {
      System.err.println(child.spec().name() + " has moved away");
      awaitEnd(child.process().destroyForcibly());
      children.remove(child);
    }
    for (Arrivals.Arrival each : come) {
      String name = each.spec().name();
      System.err.println("starting " + name + ", which is new");
      add(each.spec(), each.command(), logsBeside(deployment.file()).resolve(name + ".log"));
    }
    addConnector(deployment.file(), children.stream().map(Child::spec).toList());
    return true;
  }

  @Override
  public void close() {
    stop();
    try {
      Runtime.getRuntime().removeShutdownHook(stopOnExit);
    } catch (IllegalStateException _) {
      // The JVM is exiting already, and the hook finds nothing left to stop.
    }
  }

  private synchronized void add(ProcessSpec spec, List<String> command, Path log)
      throws IOException {
    if (!stopped) {
      children.add(spawn(spec, command, log));
    }
  }

  private static Child spawn(ProcessSpec spec, List<String> command, Path log) throws IOException {
    return new Child(spec, command, log, spawn(command, log));
  }

  private static Process spawn(List<String> command, Path log) throws IOException {
    PrivateFiles.open(log).close();
    return new ProcessBuilder(command)
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
        .start();
  }

  /**
   * An interruption is how watching is meant to end, so then the status is 0 and not the signal's.
   */
  private void stopAtExit() {
    if (watched) {
      // Whatever else runs here would now complain that the processes have gone.
      PrintStream said = System.err;
      System.setOut(new PrintStream(OutputStream.nullOutputStream()));
      System.setErr(System.out);
      said.println("\nstopping");
      stop();
      said.println("every process has stopped");
      Runtime.getRuntime().halt(0);
    }
    stop();
  }

  /** Killing loses nothing that was saved, so one that is slow to stop, or paused, is killed. */
  private synchronized void stop() {
    if (stopped) {
      return;
    }
    stopped = true;
    connector().map(Process::destroyForcibly).ifPresent(Processes::awaitEnd);
    children.forEach(child -> child.process().destroy());
    long deadline = System.nanoTime() + TIME_TO_STOP.toNanos();
    try {
      for (Child child : children) {
        child.process().waitFor(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    children.forEach(child -> child.process().destroyForcibly());
    children.forEach(child -> awaitEnd(child.process()));
    if (!failed) {
      cleanUp.run();
    }
  }

  /** For one that has ended already, {@code onExit} would wait for whoever has its id by now. */
  static void awaitEnd(Process process) {
    if (process.isAlive()) {
      process.onExit().join();
    }
  }

  private static String obituary(Child child) {
    return Replacements.hasStoppedForGood(child.spec())
        ? child.spec().name()
            + " stops for good: it has been moved or replaced, or its site declared lost"
        : obituary(child.spec().name(), child.process(), child.log());
  }

  private static String obituary(String name, Process process, Path log) {
    int status = process.exitValue();
    String how = status > 128 ? "by signal " + (status - 128) : "with status " + status;
    try (var lines = Files.lines(log, ISO_8859_1)) {
      String last = lines.filter(line -> line.matches("\\S.*")).reduce("", (_, later) -> later);
      String said = status > 128 || last.isEmpty() ? "" : ": " + last;
      return name + " ended " + how + said + " (see " + log + ")";
    } catch (IOException | UncheckedIOException e) {
      return name + " ended " + how + ", and its log cannot be read: " + e;
    }
  }
}
