package obligo.cli.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import obligo.client.Operator;
import obligo.client.Unavailable;
import obligo.formats.PrivateFiles;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;

/** A whole cluster of real processes on this machine. It stops on {@link #close} or on Ctrl-C. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  private final DataFolder folder;
  private final FileChannel lock;
  private final Deployment deployment;
  private final String token;
  private final Connection connection;
  private final Processes processes;

  private LocalCluster(
      DataFolder folder, FileChannel lock, Deployment deployment, boolean temporary)
      throws IOException, InterruptedException {
    this.folder = folder;
    this.lock = lock;
    this.deployment = deployment;
    this.token = folder.operatorToken(deployment);
    this.connection = new Connection(deployment, token);
    Processes.requireFreePorts(deployment.processes());
    folder.withdraw();
    this.processes =
        Processes.start(
            folder.deploymentFile(),
            deployment.processes(),
            temporary ? folder::delete : folder::withdraw);
  }

  /**
   * Starts a cluster, or resumes the one whose data is in that folder, and returns once all its
   * processes serve.
   *
   * @param busy the nodes that deserve the optimising compiler and a concurrent collector
   */
  public static LocalCluster start(
      WorkloadFolder workload, Path data, Settings settings, Set<String> busy)
      throws IOException, InterruptedException {
    return start(workload, data, settings, busy, false);
  }

  /** The same in a new folder, which is deleted when the cluster stops, unless a process failed. */
  public static LocalCluster startTemporary(
      WorkloadFolder workload, Settings settings, Set<String> busy)
      throws IOException, InterruptedException {
    return start(workload, Files.createTempDirectory("obligo-"), settings, busy, true);
  }

  private static LocalCluster start(
      WorkloadFolder workload, Path data, Settings settings, Set<String> busy, boolean temporary)
      throws IOException, InterruptedException {
    if (Files.exists(data) && !Files.isDirectory(data)) {
      throw new BadInput(data + " is not a folder; give --data a folder, or a name for a new one");
    }
    var folder = new DataFolder(PrivateFiles.createFolders(data).toAbsolutePath().normalize());
    FileChannel lock = PrivateFiles.open(data.resolve("lock"));
    LocalCluster cluster = null;
    try {
      if (lock.tryLock() == null) {
        throw new BadInput("a cluster is running in " + data + "; stop it, or use another --data");
      }
      cluster = new LocalCluster(folder, lock, folder.prepare(workload, settings, busy), temporary);
      cluster.awaitServing();
      cluster.announce();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (cluster != null) {
        cluster.close();
      }
      lock.close();
      throw e;
    }
  }

  public DataFolder folder() {
    return folder;
  }

  /** With absolute paths. */
  public Deployment deployment() {
    return deployment;
  }

  /** An operator's token. */
  public String token() {
    return token;
  }

  public Connection connection() {
    return connection;
  }

  public List<Processes.Child> children() {
    return processes.children();
  }

  /** For its connector to Kafka, which is none of the {@link #children}. */
  public Processes processes() {
    return processes;
  }

  /** Throws if a process has ended, with the last thing that it said. */
  public void requireAlive() {
    processes.requireAlive();
  }

  /** See {@link Processes#runUntilInterrupted}. */
  public void runUntilInterrupted() {
    processes.runUntilInterrupted();
  }

  /** Runs until the cluster is stopped, reporting each process that ends. */
  public void watch(boolean restart) throws IOException, InterruptedException {
    processes.watch(restart, this::announce);
  }

  @Override
  public void close() throws IOException {
    processes.close();
    lock.close();
  }

  private void announce() throws IOException {
    folder.announce(token, deployment, children());
  }

  private void awaitServing() throws InterruptedException {
    List<ProcessSpec> all = deployment.processes();
    System.err.println("starting " + all.size() + " processes");
    int toACore = all.size() / Runtime.getRuntime().availableProcessors();
    long deadline = System.nanoTime() + Duration.ofSeconds(120 + 20L * toACore).toNanos();
    for (ProcessSpec process : all) {
      while (!serves(process)) {
        requireAlive();
        if (System.nanoTime() > deadline) {
          throw processes.failure(
              process.name() + " does not serve; see " + folder.path().resolve("logs"));
        }
        Thread.sleep(BETWEEN_LOOKS);
      }
    }
  }

  private boolean serves(ProcessSpec process) {
    try {
      new Operator(connection.only(process).withPatience(Duration.ZERO)).get("/healthz");
      return true;
    } catch (Unavailable notYet) {
      // The caller asks again, and reports a process that never serves.
      return false;
    }
  }
}
