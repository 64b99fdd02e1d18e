package obligo.node.link;

import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLException;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * Agrees on the keys for one connection's datagrams. The flights take the connection, so they need
 * no timers, and they are worked out on a thread aside, so that no frame waits for them.
 */
final class DtlsHandshake {
  /** A handshake costs what 40 datagrams save, which a link this busy makes up within a minute. */
  private static final int WORTHWHILE_FRAMES = 10;

  private static final int COUNTING_MS = 15_000;
  private static final int MAX_FLIGHTS = 4;

  private final Links links;
  private final Connection connection;
  private final String peer;
  private final long notBeforeMs;

  /** Differs by chance, so that links which came up together do not all begin together. */
  private final int enoughFrames =
      ThreadLocalRandom.current().nextInt(WORTHWHILE_FRAMES, 2 * WORTHWHILE_FRAMES);

  private long countingSinceMs = UdpPath.nowMs();
  private int frames;
  private int flights;

  /** Belongs to the thread aside, until it is handed to the connection. */
  private @Nullable Dtls dtls;

  DtlsHandshake(Links links, Connection connection, Link link) {
    this.links = links;
    this.connection = connection;
    this.peer = link.peer();
    this.notBeforeMs = UdpPath.nowMs() + (link.wasAway() ? waitAfterAnAbsenceMs() : 0);
  }

  /**
   * When a site returns, thousands of links come up at once, on cores that have a backlog to clear.
   * This handshake costs several times what their own does, and only saves bytes.
   */
  private static long waitAfterAnAbsenceMs() {
    return ThreadLocalRandom.current().nextLong(COUNTING_MS, 4L * COUNTING_MS);
  }

  /** A frame has gone either way. The end that dialled begins, once there have been enough. */
  void countFrame() {
    if (!mayBegin()) {
      return;
    }
    if (UdpPath.nowMs() - countingSinceMs > COUNTING_MS) {
      countingSinceMs = UdpPath.nowMs();
      frames = 0;
    }
    if (++frames == enoughFrames) {
      receive(new byte[0]);
    }
  }

  /** Begins without waiting for frames, if this is the end that dialled. */
  void beginAtOnce() {
    if (mayBegin()) {
      receive(new byte[0]);
    }
  }

  private boolean mayBegin() {
    return flights == 0 && connection.dialled() && UdpPath.nowMs() >= notBeforeMs;
  }

  void receive(byte[] flight) {
    if (++flights > MAX_FLIGHTS) {
      throw new BadInput("the handshake for datagrams does not end");
    } else if (flights == 1 && !links.expectsTraffic(peer)) {
      links.handshakes().add(connection::isOpen, () -> answerAside(flight));
    } else {
      answerAside(flight);
    }
  }

  private void answerAside(byte[] flight) {
    links.aside(
        () -> {
          try {
            answer(flight);
          } catch (SSLException | RuntimeException failure) {
            links.run(
                () -> links.warn("No datagrams to " + peer + ", so TCP carries all", failure));
          }
        });
  }

  private void answer(byte[] flight) throws SSLException {
    if (dtls == null) {
      dtls = links.credentials().dtls(connection.dialled());
    } else if (dtls.isReady()) {
      throw new BadInput("the handshake for datagrams is over");
    }
    Dtls ours = dtls;
    byte[] reply = ours.shake(flight);
    if (ours.isReady()) {
      if (!ours.peer().equals(peer)) {
        throw new BadInput(ours.peer() + " answered for the datagrams of " + peer);
      }
      InetSocketAddress address = links.port(peer).resolve();
      links.run(() -> connection.openSession(ours, address));
    }
    if (reply.length > 0) {
      links.run(() -> connection.control(ControlFrame.HANDSHAKE, reply));
    }
  }
}
