package obligo.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.CompletableFuture;

/** Makes a process look paused: it takes connections, and passes nothing on until it is resumed. */
final class PausingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final URI target;
  private volatile CompletableFuture<Boolean> resumed = CompletableFuture.completedFuture(true);

  PausingProxy(URI target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::accept);
  }

  URI url() {
    return URI.create("http://localhost:" + listener.getLocalPort() + "/");
  }

  void pause() {
    resumed = new CompletableFuture<>();
  }

  void resume() {
    resumed.complete(true);
  }

  private void accept() {
    try {
      while (true) {
        Socket near = listener.accept();
        Thread.startVirtualThread(() -> serve(near));
      }
    } catch (IOException _) {
      // It was closed.
    }
  }

  private void serve(Socket near) {
    try (near;
        var far = new Socket(target.getHost(), target.getPort())) {
      Thread.startVirtualThread(() -> copy(near, far));
      copy(far, near);
    } catch (IOException _) {
      // The process is down, which the client sees from the close.
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[1 << 16];
    try (to) {
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        resumed.join();
        to.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // One side has gone, and now the other has too.
    }
  }

  @Override
  public void close() throws IOException {
    resume();
    listener.close();
  }
}
