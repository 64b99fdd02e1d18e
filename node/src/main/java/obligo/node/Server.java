package obligo.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import obligo.model.BadInput;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Directory;
import obligo.node.deployment.ProcessSpec;
import obligo.node.host.Host;
import obligo.node.host.Jvm;
import obligo.node.http.Api;
import obligo.node.http.HttpPort;
import obligo.node.security.Identity;
import obligo.node.security.Keyring;
import obligo.node.security.Secrets;
import obligo.node.security.Tokens;
import obligo.storage.SerialThread;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process of a deployment, running. */
public final class Server implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final Duration TIME_TO_HAND_OVER = Duration.ofMillis(1500);

  private final Keyring keyring;
  private final Tokens tokens;
  private final Host host;
  private final Api api;
  private final HttpPort http;
  private final ScheduledExecutorService chores =
      new SerialThread(Thread.ofPlatform().name("chores").daemon());

  private Server(Keyring keyring, Tokens tokens, Host host, Api api, HttpPort http) {
    this.keyring = keyring;
    this.tokens = tokens;
    this.api = api;
    this.host = host;
    this.http = http;
    var _ = chores.scheduleWithFixedDelay(this::tend, 1, 1, TimeUnit.SECONDS);
  }

  /**
   * Starts the named process, and returns once it listens on all its ports.
   *
   * @throws obligo.model.BadInput if the deployment, its rules or its secrets are wrong, or a port
   *     is in use
   */
  public static Server start(Path deploymentFile, String name) {
    return start(deploymentFile, name, Cluster::of);
  }

  /** The same, for a caller that has the rules compiled already. */
  public static Server start(
      Path deploymentFile, String name, Function<Deployment, Cluster> cluster) {
    return start(deploymentFile, name, cluster, Jvm.unmeasured());
  }

  static Server start(
      Path deploymentFile, String name, Function<Deployment, Cluster> cluster, Jvm jvm) {
    return start(
        deploymentFile,
        name,
        cluster,
        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
        System::currentTimeMillis,
        jvm);
  }

  /** The same, with the clock that times a local journal's lease, and the time of day. */
  static Server start(
      Path deploymentFile,
      String name,
      Function<Deployment, Cluster> cluster,
      LongSupplier monotonicMs,
      LongSupplier timeOfDayMs,
      Jvm jvm) {
    Directory directory = new Directory(deploymentFile);
    Deployment deployment = directory.deployment();
    ProcessSpec process = deployment.process(name);
    Secrets secrets = Secrets.of(deployment);
    secrets.requireNoSuccessor();
    Keyring keyring = new Keyring(secrets, name, Path.of(process.data()));
    if (deployment.settings().clientTls()) {
      secrets.requireCertified(process);
    }
    Tokens tokens = secrets.tokens();
    Host host =
        new Host(
            keyring, tokens, cluster.apply(deployment), directory, monotonicMs, timeOfDayMs, jvm);
    try {
      host.open();
      Api api = new Api(host, directory, keyring);
      HttpPort http =
          HttpPort.open(process.httpPort(), deployment.settings(), keyring, tokens, api);
      LOG.info("{} listens at {}", name, directory.url(name));
      return new Server(keyring, tokens, host, api, http);
    } catch (RuntimeException e) {
      host.close();
      throw e;
    }
  }

  /** Waits until the process must stop: its data has proved unreadable, or it has been replaced. */
  BadInput awaitFatal() {
    return host.awaitFatal();
  }

  Identity identity() {
    return keyring.identity();
  }

  Host host() {
    return host;
  }

  Api api() {
    return api;
  }

  private void tend() {
    try {
      keyring.reloadIfChanged();
      tokens.refresh();
      host.tend();
    } catch (RuntimeException e) {
      LOG.error("A chore failed", e);
    }
  }

  /** Closes, but first hands over what it leads, so that nobody has to miss it. */
  void retire() {
    try {
      host.retire(TIME_TO_HAND_OVER);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    close();
  }

  @Override
  public void close() {
    chores.shutdown();
    http.close();
    host.close();
  }
}
