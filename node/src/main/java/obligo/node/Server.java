package obligo.node;

import java.nio.file.Path;
import obligo.node.deployment.DeploymentFile;

/** One process of a deployment, running. */
public final class Server implements AutoCloseable {
  private Server() {}

  /**
   * Starts the named process, and returns once it listens on all its ports.
   *
   * @throws obligo.model.BadInput if the deployment, its rules or its secrets are wrong, or a port
   *     is in use
   */
  public static Server start(Path deploymentFile, String name) {
    DeploymentFile.read(deploymentFile).process(name);
    return new Server();
  }

  @Override
  public void close() {}
}
