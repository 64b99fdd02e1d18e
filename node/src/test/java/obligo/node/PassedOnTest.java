package obligo.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A node passes {@code explain} on to the log, whose seats are sockets of this test. It waits 25 s
 * for a seat that is silent.
 */
@Timeout(120)
class PassedOnTest {
  /** With its copies, that is more than one token's share of the memory of any process. */
  private static final int HUGE_BYTES = 90 << 20;

  private final List<AutoCloseable> sockets = new ArrayList<>();
  private final List<ServerSocket> seats = new ArrayList<>();
  private LocalServers cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT);
    Deployment deployment = cluster.deployment();
    for (String process : deployment.seats(deployment.layout().hubOf(0))) {
      seats.add(new ServerSocket());
      sockets.add(seats.getLast());
      seats.getLast().bind(deployment.process(process).httpPort().resolve());
    }
    cluster.start("a");
  }

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable socket : sockets) {
      socket.close();
    }
    cluster.close();
  }

  @Test
  void anAnswerIsCountedBeforeItIsRead() throws IOException {
    List<CompletableFuture<Integer>> statuses = List.of(explain(), explain());
    List<Socket> calls = List.of(accept(0), accept(0));

    // Neither body ever comes, so only a count made beforehand can refuse one of them.
    for (Socket call : calls) {
      answer(call, HUGE_BYTES);
    }

    assertThat(CompletableFuture.anyOf(statuses.get(0), statuses.get(1)).join()).isEqualTo(429);
  }

  @Test
  void aSeatThatIsSilentIsHungUpOnOnceAnotherHasAnswered() throws IOException {
    CompletableFuture<Integer> status = explain();
    Socket unanswered = accept(0);

    answer(accept(1), 0);

    assertThat(status.join()).isEqualTo(200);
    unanswered.setSoTimeout(15_000);
    assertThat(unanswered.getInputStream().read()).isNegative();
  }

  private CompletableFuture<Integer> explain() {
    HttpRequest request =
        cluster
            .request("a", "/v1/explain?rule=answered&node=a&epoch=0&index=0", cluster.token)
            .build();
    return cluster
        .http
        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }

  /** Takes a call and reads its request. */
  private Socket accept(int seat) throws IOException {
    Socket call = seats.get(seat).accept();
    sockets.add(call);
    for (String head = ""; !head.endsWith("\r\n\r\n"); ) {
      int next = call.getInputStream().read();
      assertThat(next).isNotNegative();
      head += (char) next;
    }
    return call;
  }

  private static void answer(Socket call, int length) throws IOException {
    String head = "HTTP/1.1 200 OK\r\nContent-Length: " + length + "\r\n\r\n";
    call.getOutputStream().write(head.getBytes(US_ASCII));
  }
}
