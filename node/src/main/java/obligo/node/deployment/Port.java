package obligo.node.deployment;

import java.net.InetSocketAddress;
import obligo.model.BadInput;

/**
 * One of a process's ports.
 *
 * @param kind what it carries, for messages
 */
public record Port(String kind, String host, int number) {
  /** Where others connect. Looking the host up may block, and may leave it unresolved. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, number);
  }

  /** Where its own process listens. */
  public InetSocketAddress listenAddress() {
    InetSocketAddress address = resolve();
    if (address.isUnresolved()) {
      throw refusal("that host is not known");
    }
    // Debian gives a machine's own name a loopback address, at which nobody else could reach it.
    boolean ownName = !host.matches("localhost|[0-9.]+|.*:.*");
    return ownName && address.getAddress().isLoopbackAddress()
        ? new InetSocketAddress(number)
        : address;
  }

  /** The complaint for a port that could not be had. */
  public BadInput cannotListen(Throwable cause) {
    return refusal(
        String.valueOf(cause.getMessage()).contains("in use")
            ? "it is in use; stop what holds it, or choose another in the deployment"
            : "is that host this machine? (" + cause.getMessage() + ")");
  }

  public BadInput refusal(String why) {
    return new BadInput(
        "cannot listen on the " + kind + " port, " + host + ":" + number + ": " + why);
  }
}
