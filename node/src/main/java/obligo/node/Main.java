package obligo.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import obligo.formats.InertOutput;
import obligo.model.BadInput;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.DeploymentFile;
import obligo.node.host.Host;
import obligo.node.host.Jvm;
import obligo.node.host.Replica;
import obligo.node.report.CoreWaits;
import obligo.storage.NativeLibraries;
import obligo.storage.SerialThread;

/** Runs one process until it is told to stop. It loads none of the commands, to stay small. */
public final class Main {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  /** If all have restarted, those that only follow must leave the cores to those that catch up. */
  private static final Duration AFTER_A_POWER_CUT = Duration.ofMinutes(1);

  private Main() {}

  /** Takes the deployment file and the name of the process. */
  public static void main(String[] args) {
    main(args, Optional.empty());
  }

  /** The same, for a process that must warm up once it serves. */
  public static void main(String[] args, Optional<BackgroundWarmup.Work> warmup) {
    try {
      if (args.length != 2) {
        throw new BadInput("give a deployment file and the name of one of its processes");
      }
      run(Path.of(args[0]), args[1], warmup);
    } catch (BadInput e) {
      System.err.println(e.getMessage());
      System.exit(2);
    } catch (RuntimeException e) {
      System.err.println(args[1] + " could not start: " + e);
      System.exit(1);
    }
  }

  /** Serves until the JVM is shut down, or throws if the process cannot go on. */
  public static void run(Path deploymentFile, String name) {
    run(deploymentFile, name, Optional.empty());
  }

  private static void run(Path deploymentFile, String name, Optional<BackgroundWarmup.Work> work) {
    // A leader whose disk hangs must still step down, though it logs to the same disk.
    System.setErr(InertOutput.over(new ImpatientOutput(System.err)));
    Thread.setDefaultUncaughtExceptionHandler(Main::endProcess);
    NativeLibraries.unpackIfNeededIn(
        Path.of(DeploymentFile.read(deploymentFile).process(name).data()));
    var waits = new CoreWaits();
    var _ =
        new SerialThread(Thread.ofPlatform().name("core-waits").daemon())
            .scheduleWithFixedDelay(waits::sample, 1, 1, TimeUnit.SECONDS);
    var warmup = work.map(it -> new BackgroundWarmup(it, BETWEEN_LOOKS));
    var jvm = new Jvm(waits, () -> warmup.map(BackgroundWarmup::isOver).orElse(true));
    Server server = Server.start(deploymentFile, name, Cluster::of, jvm);
    warmup.ifPresent(it -> warmUp(it, server.host(), waits));
    Runtime.getRuntime().addShutdownHook(new Thread(server::retire, "shutdown"));
    throw server.awaitFatal();
  }

  private static void warmUp(BackgroundWarmup warmup, Host host, CoreWaits waits) {
    boolean usuallyLeads = host.replicas().stream().anyMatch(Replica::isFirstSeat);
    long fromNanos = System.nanoTime() + (usuallyLeads ? 0 : AFTER_A_POWER_CUT.toNanos());
    var process =
        new BackgroundWarmup.Signs(
            () ->
                System.nanoTime() - fromNanos >= 0
                    && host.replicas().stream().allMatch(Replica::serving),
            () -> host.replicas().stream().anyMatch(Replica::leading),
            waits::hasRoom);
    Thread.ofPlatform().name("warm-up").daemon().start(() -> warmup.run(process));
  }

  /** Nothing else would do that thread's job, and ending loses nothing that was saved. */
  private static void endProcess(Thread thread, Throwable failure) {
    try {
      failure.printStackTrace();
      System.err.println(
          "The process ends, since its thread " + thread.getName() + " has failed: " + failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
