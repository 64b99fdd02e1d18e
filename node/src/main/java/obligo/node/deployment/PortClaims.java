package obligo.node.deployment;

import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Keeps two programs on one machine from choosing the same ports. A process's ports look free
 * before it starts and while it restarts, so whoever chooses them holds one more port as a sign.
 */
final class PortClaims {
  /** A program that makes cluster after cluster must not use up the machine's ports. */
  private static final int MOST_HELD = 128;

  private static final Queue<DatagramSocket> HELD = new ArrayDeque<>();

  private PortClaims() {}

  /** False if somebody holds that port already. */
  static synchronized boolean claim(int port) {
    try {
      HELD.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (SocketException inUse) {
      // The caller tries the next port.
      return false;
    }
    if (HELD.size() > MOST_HELD) {
      HELD.remove().close();
    }
    return true;
  }
}
