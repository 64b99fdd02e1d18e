package obligo.node;

import java.io.PrintStream;
import java.nio.file.Path;
import obligo.model.BadInput;
import obligo.node.deployment.DeploymentFile;
import obligo.storage.NativeLibraries;

/** Runs one process until it is told to stop. It loads none of the commands, to stay small. */
public final class Main {
  private Main() {}

  /** Takes the deployment file and the name of the process. */
  public static void main(String[] args) {
    try {
      if (args.length != 2) {
        throw new BadInput("give a deployment file and the name of one of its processes");
      }
      run(Path.of(args[0]), args[1]);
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
    // A leader whose disk hangs must still step down, though it logs to the same disk.
    System.setErr(new PrintStream(new ImpatientOutput(System.err), true, System.err.charset()));
    Thread.setDefaultUncaughtExceptionHandler(Main::endProcess);
    NativeLibraries.unpackIfNeededIn(
        Path.of(DeploymentFile.read(deploymentFile).process(name).data()));
    Server server = Server.start(deploymentFile, name);
    Runtime.getRuntime().addShutdownHook(new Thread(server::close, "shutdown"));
    throw server.awaitFatal();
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
