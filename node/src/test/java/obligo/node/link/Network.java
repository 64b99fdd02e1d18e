package obligo.node.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Seats;
import obligo.node.deployment.Settings;
import obligo.node.security.Identity;
import obligo.node.security.Secrets;

/** The links of three nodes, a, b and c, which hold each other's journals. */
final class Network implements AutoCloseable {
  static final byte[] DIGEST = new byte[8];
  static final List<String> NODES = List.of("a", "b", "c");

  final Deployment deployment = Placement.onThisMachine("rules", NODES, Set.of(), Settings.DEFAULT);
  final Seats seats = new Seats(deployment);
  final Secrets secrets;
  final Map<String, Integer> replaced = new ConcurrentHashMap<>();
  private final Generations generations =
      new Generations() {
        @Override
        public int of(String process) {
          return replaced.getOrDefault(process, 0);
        }

        @Override
        public void replacedBy(int generation) {}
      };
  private final List<Links> opened = new ArrayList<>();

  Network(Path folder) {
    secrets = certified(folder.resolve("secrets"));
  }

  Secrets certified(Path folder) {
    try {
      Secrets made = new Secrets(folder);
      made.certify(deployment.processes());
      return made;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Links links(String process) {
    return links(process, secrets, DIGEST, UnaryOperator.identity());
  }

  /** The links of a process that looks for each peer at the address of {@code whereIs} it. */
  Links links(String process, Secrets from, byte[] digest, UnaryOperator<String> whereIs) {
    Credentials credentials = new Credentials(Identity.load(from, process), digest);
    opened.add(
        new Links(
            credentials,
            peer -> deployment.process(whereIs.apply(peer)).monitoringPort(),
            generations,
            true));
    return opened.getLast();
  }

  Links linksWithoutDatagrams(String process) {
    Credentials credentials = new Credentials(Identity.load(secrets, process), DIGEST);
    opened.add(
        new Links(
            credentials, peer -> deployment.process(peer).monitoringPort(), generations, false));
    return opened.getLast();
  }

  InetSocketAddress address(String process) {
    return deployment.process(process).monitoringPort().resolve();
  }

  @Override
  public void close() {
    opened.forEach(Links::close);
  }
}
