package obligo.client;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import obligo.client.Backlog.Entry;
import obligo.formats.BatchRequest;

/**
 * Several requests of one ledger that are in flight at once, to a process that has just saved one.
 * It only finds out which are saved. The rest are sent again in the usual way, which knows what to
 * do about each refusal.
 */
final class Pipeline implements AutoCloseable {
  /** After this, looking for another leader is likelier to help. */
  static final Duration PATIENCE = Duration.ofSeconds(2);

  /** One is being read, one checked, and one copied. */
  private static final int DEPTH = 3;

  private record Sent(List<Entry> entries, CompletableFuture<HttpResponse<Void>> answer) {}

  private final Endpoints endpoints;
  private final URI target;
  private final Deque<Sent> sent = new ArrayDeque<>();

  Pipeline(Endpoints endpoints, URI target) {
    this.endpoints = endpoints;
    this.target = target;
  }

  boolean isFull() {
    return sent.size() == DEPTH;
  }

  boolean isEmpty() {
    return sent.isEmpty();
  }

  int entriesInFlight() {
    return sent.stream().mapToInt(each -> each.entries.size()).sum();
  }

  void send(List<Entry> entries, HttpRequest.Builder request) {
    request.uri(target).header(BatchRequest.PIPELINED, "true");
    sent.add(
        new Sent(entries, endpoints.http().sendAsync(request.build(), BodyHandlers.discarding())));
  }

  /** Waits for the oldest request, and gives its entries if they are saved, or else none. */
  List<Entry> awaitOldest() {
    boolean isSaved =
        sent.getFirst()
            .answer
            .handle((answer, failure) -> failure == null && answer.statusCode() == 200)
            .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    return isSaved ? sent.removeFirst().entries : List.of();
  }

  @Override
  public void close() {
    sent.forEach(each -> each.answer.cancel(true));
  }
}
