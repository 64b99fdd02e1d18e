package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import obligo.client.Endpoints;
import org.junit.jupiter.api.Test;

class LocalLeaderTest {
  @Test
  void aProcessWhosePortIsChangedIsReachedBeforeAndAfterItsRestart() throws IOException {
    HttpServer before = answering("before");
    HttpServer after = answering("after");
    try {
      var inTheFile = new ArrayList<>(List.of(urlOf(before)));
      var leader = new LocalLeader(Endpoints.of(inTheFile, "token"), () -> inTheFile, "/");
      inTheFile.set(0, urlOf(after));
      assertThat(leader.post("text/plain", new byte[0])).contains("before");

      before.stop(0);
      assertThat(leader.post("text/plain", new byte[0])).isEmpty();
      assertThat(leader.post("text/plain", new byte[0])).contains("after");
    } finally {
      before.stop(0);
      after.stop(0);
    }
  }

  private static HttpServer answering(String text) throws IOException {
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            HttpHandlers.of(200, new Headers(), text));
    server.start();
    return server;
  }

  private static URI urlOf(HttpServer server) {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
