package obligo.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import obligo.node.security.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UdpPathTest {
  /** Its loop runs on the caller's thread and takes no socket, and it has no TCP to ask about. */
  private static final class NoSockets extends EmbeddedChannel {
    @Override
    public boolean isActive() {
      return false;
    }
  }

  /** To begin is to write to the connection, which only the port's thread may do. */
  @Test
  void aSessionWhoseSocketFailsToOpenDoesNotBegin(@TempDir Path folder) throws IOException {
    assumeTrue(Sockets.LINUX);
    try (var network = new Network(folder)) {
      Links links = network.links("a");
      var written = new EmbeddedChannel();
      var connection = new Connection(links, written, new Link(links, "b"));
      var credentials = new Credentials(Identity.load(network.secrets, "a"), Network.DIGEST);

      new UdpPath(links, connection, new NoSockets(), credentials.dtls(true))
          .open(network.address("a"), network.address("b"));
      written.runPendingTasks();

      assertThat(written.outboundMessages()).isEmpty();
    }
  }
}
