package obligo.testbed.sources;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Carries connections from another address of loopback to the same port of the usual one. */
public final class Link implements AutoCloseable {
  private final ServerSocket entrance;
  private final List<Socket> sockets = new ArrayList<>();

  Link(String address, int port) throws IOException {
    entrance = new ServerSocket(port, 50, InetAddress.ofLiteral(address));
    Thread.ofVirtual()
        .start(
            () -> {
              while (!entrance.isClosed()) {
                try {
                  join(entrance.accept(), port);
                } catch (IOException _) {
                  // It was cut, or the far end does not listen yet. Its client tries again.
                }
              }
            });
  }

  private synchronized void join(Socket near, int port) throws IOException {
    try {
      if (entrance.isClosed()) {
        throw new IOException("the link is cut");
      }
      var far = new Socket(InetAddress.getLoopbackAddress(), port);
      sockets.addAll(List.of(near, far));
      Thread.ofVirtual().start(() -> copy(near, far));
      Thread.ofVirtual().start(() -> copy(far, near));
    } catch (IOException refused) {
      near.close();
      throw refused;
    }
  }

  private static void copy(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // Both ends see their connections close.
    }
  }

  public synchronized void cut() throws IOException {
    entrance.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    cut();
  }
}
