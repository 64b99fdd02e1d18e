package obligo.node.http;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import obligo.node.deployment.Cluster;
import obligo.node.http.Peers.Answer;
import obligo.node.report.ReportJson;
import org.jspecify.annotations.Nullable;

/** Puts a request to whichever process leads a participant. Its other seats refuse it at once. */
final class Leaders {
  static final int INQUIRY_MS = 5000;
  private static final int GET_MS = 1000;

  private static final int AT_ONCE = 64;

  /** A seat that is paused never refuses, so the next one is asked after this long. */
  private static final int HEAD_START_MS = 400;

  private final Cluster cluster;
  private final Peers peers;
  private final Semaphore asking = new Semaphore(AT_ONCE, true);

  Leaders(Cluster cluster, Peers peers) {
    this.cluster = cluster;
    this.peers = peers;
  }

  /** The leader's answer to an inquiry, or nothing if there is none in time. */
  <R extends Record> Optional<R> ask(
      int participant, String path, Record inquiry, String token, Class<R> type) {
    return call(participant, path, ReportJson.write(inquiry), token, INQUIRY_MS)
        .filter(answer -> answer.status() == 200)
        .map(answer -> ReportJson.read(answer.body(), type));
  }

  /** The leader's answer at a path, or nothing if there is none in time. */
  Optional<String> get(int participant, String path, String token) {
    return call(participant, path, null, token, GET_MS)
        .filter(answer -> answer.status() == 200)
        .map(Answer::body);
  }

  /** Asks about many things side by side, and gives the answers that came. */
  <K, R> Map<K, R> askEach(List<K> subjects, Function<K, Optional<R>> ask) {
    Map<K, R> answers = new ConcurrentHashMap<>();
    List<CompletableFuture<Void>> asked =
        subjects.stream()
            .map(
                subject ->
                    CompletableFuture.runAsync(
                        () -> {
                          asking.acquireUninterruptibly();
                          try {
                            ask.apply(subject).ifPresent(answer -> answers.put(subject, answer));
                          } finally {
                            asking.release();
                          }
                        },
                        Thread::startVirtualThread))
            .toList();
    asked.forEach(CompletableFuture::join);
    return answers;
  }

  /** Answers a request with the leader's answer to it, unless it has been passed on already. */
  void passOn(Request request, int participant, @Nullable String json, int silenceMs)
      throws IOException {
    String name = cluster.nameOf(participant);
    if (request.relayed()) {
      throw Problem.unavailable("this process does not lead " + name);
    }
    Answer answer =
        call(participant, request.target(), json, request.token(), silenceMs)
            .orElseThrow(() -> Problem.unavailable("no leader of " + name + " answers"));
    if (answer.status() == 429) {
      throw Problem.busy("the leader of " + name + " has too many such requests");
    }
    String type = answer.status() == 200 ? "application/json" : "application/problem+json";
    request.send(answer.status(), type, answer.body());
  }

  /** The first answer, from any seat, other than that it is unavailable. */
  private Optional<Answer> call(
      int participant, String path, @Nullable String json, String token, int silenceMs) {
    List<String> seats = cluster.seats().of(participant);
    BlockingQueue<Answer> answers = new ArrayBlockingQueue<>(seats.size());
    try {
      for (int asked = 0, refused = 0; refused < seats.size(); ) {
        if (asked < seats.size()) {
          String process = seats.get(asked++);
          Thread.startVirtualThread(
              () -> answers.add(peers.call(process, path, json, token, silenceMs)));
        }
        boolean allAsked = asked == seats.size();
        Answer answer = answers.poll(allAsked ? silenceMs : HEAD_START_MS, TimeUnit.MILLISECONDS);
        if (answer == null ? allAsked : answer.status() != 503) {
          return Optional.ofNullable(answer);
        }
        refused += answer == null ? 0 : 1;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return Optional.empty();
  }
}
