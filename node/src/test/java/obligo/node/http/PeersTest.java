package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeersTest {
  @Test
  void aPostWhoseAnswerIsLostIsNotSentAgain() throws IOException {
    var posts = new AtomicInteger();
    try (ServerSocket leader = listen()) {
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                while (true) {
                  try (Socket socket = leader.accept()) {
                    var in =
                        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                    posts.addAndGet(in.lines().anyMatch("body"::equals) ? 1 : 0);
                  }
                }
              }));
      HttpURLConnection connection = postTo(leader);
      Peers.sendOnce(connection, "body\n".getBytes(UTF_8), 30_000);
      assertThatIOException().isThrownBy(connection::getResponseCode);
      assertThat(posts).hasValue(1);
    }
  }

  @Test
  void aPostThatNobodyReadsIsGivenUp() throws IOException {
    try (ServerSocket paused = listen()) {
      assertThatIOException()
          .isThrownBy(() -> Peers.sendOnce(postTo(paused), new byte[32 << 20], 200));
    }
  }

  private static ServerSocket listen() throws IOException {
    return new ServerSocket(0, 5, InetAddress.ofLiteral("127.0.0.1"));
  }

  private static HttpURLConnection postTo(ServerSocket server) throws IOException {
    URI url = URI.create("http://127.0.0.1:" + server.getLocalPort());
    var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    connection.setDoOutput(true);
    return connection;
  }
}
