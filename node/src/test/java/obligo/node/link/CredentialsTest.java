package obligo.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import javax.net.ssl.SSLPeerUnverifiedException;
import obligo.node.security.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  private static final int FLIGHTS = 6;

  /** A certificate and its signature are longer than a ticket, by more than this for both ends. */
  private static final int LEAST_SAVED_BYTES = 100;

  @Test
  void aLinkResumesItsSessionUntilEitherEndTrustsAnew(@TempDir Path folder)
      throws SSLPeerUnverifiedException {
    try (var network = new Network(folder)) {
      Identity ofA = Identity.load(network.secrets, "a");
      Identity ofB = Identity.load(network.secrets, "b");
      var a = new Credentials(ofA, Network.DIGEST);
      var b = new Credentials(ofB, Network.DIGEST);
      int resumedBelow = bytesOfAHandshake(a, b) - LEAST_SAVED_BYTES;

      assertThat(bytesOfAHandshake(a, b)).isLessThan(resumedBelow);
      assertThat(bytesOfAHandshake(a, b)).isLessThan(resumedBelow);
      b.use(ofB);
      assertThat(bytesOfAHandshake(a, b)).isGreaterThan(resumedBelow);
      a.use(ofA);
      assertThat(bytesOfAHandshake(a, b)).isGreaterThan(resumedBelow);
    }
  }

  /** Also checks that each end learns who the other is. */
  private static int bytesOfAHandshake(Credentials a, Credentials b)
      throws SSLPeerUnverifiedException {
    SslHandler dialling = a.handler("b", ByteBufAllocator.DEFAULT, Runnable::run);
    SslHandler accepting = b.handler(null, ByteBufAllocator.DEFAULT, Runnable::run);
    var atA = new EmbeddedChannel(dialling);
    var atB = new EmbeddedChannel(accepting);
    // The tickets come with the first data, which on a link is the greeting.
    var _ = atB.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
    int bytes = 0;
    for (int flight = 0; flight < FLIGHTS; flight++) {
      bytes += carry(atA, atB) + carry(atB, atA);
    }
    assertThat(Identity.peerOf(dialling.engine().getSession()).process()).isEqualTo("b");
    assertThat(Identity.peerOf(accepting.engine().getSession()).process()).isEqualTo("a");
    atA.finishAndReleaseAll();
    atB.finishAndReleaseAll();
    return bytes;
  }

  private static int carry(EmbeddedChannel from, EmbeddedChannel to) {
    int bytes = 0;
    for (ByteBuf next = from.readOutbound(); next != null; next = from.readOutbound()) {
      bytes += next.readableBytes();
      to.writeInbound(next);
    }
    return bytes;
  }
}
