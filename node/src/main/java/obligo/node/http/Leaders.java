package obligo.node.http;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import obligo.node.deployment.Cluster;
import obligo.node.report.ReportJson;
import org.jspecify.annotations.Nullable;

/** Puts a request to whichever process leads a participant. Its other seats refuse it at once. */
final class Leaders {
  static final int INQUIRY_MS = 5000;
  private static final int GET_MS = 1000;

  private static final int AT_ONCE = 64;

  private final Cluster cluster;
  private final Peers peers;
  private final Semaphore asking = new Semaphore(AT_ONCE, true);

  Leaders(Cluster cluster, Peers peers) {
    this.cluster = cluster;
    this.peers = peers;
  }

  /** The leader's answer to an inquiry that has only small ones, or nothing if none comes. */
  <R extends Record> Optional<R> ask(
      int participant, String path, Record inquiry, String token, Class<R> type) {
    return ask(participant, path, inquiry, token, type, _ -> {});
  }

  /** The same for any inquiry. {@code count} is told the answer's length before it is read. */
  <R extends Record> Optional<R> ask(
      int participant,
      String path,
      Record inquiry,
      String token,
      Class<R> type,
      LongConsumer count) {
    return call(participant, path, ReportJson.write(inquiry), token, INQUIRY_MS)
        .flatMap(answer -> textOfSuccess(answer, count))
        .map(text -> ReportJson.read(text, type));
  }

  /** The leader's answer at a path, or nothing if there is none in time. */
  Optional<String> get(int participant, String path, Request request) {
    return get(participant, path, request, GET_MS);
  }

  Optional<String> get(int participant, String path, Request request, int silenceMs) {
    return call(participant, path, null, request.token(), silenceMs)
        .flatMap(answer -> textOfSuccess(answer, request::countAnswer));
  }

  /**
   * The same of the control log, at a path that answers 204 if the asker is up to date. The text is
   * then empty.
   */
  Optional<String> getUnlessSame(String path, String token) {
    return call(cluster.seats().roster().controlSeats(), path, null, token, GET_MS)
        .flatMap(
            answer -> answer.status() == 204 ? Optional.of("") : textOfSuccess(answer, _ -> {}));
  }

  private static Optional<String> textOfSuccess(PeerAnswer answer, LongConsumer count) {
    try (answer) {
      return answer.status() == 200 ? answer.text(count) : Optional.empty();
    }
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
    try (PeerAnswer answer =
        call(participant, request.target(), json, request.token(), silenceMs)
            .orElseThrow(() -> Problem.unavailable("no leader of " + name + " answers"))) {
      if (answer.status() == 429) {
        throw Problem.busy("the leader of " + name + " has too many such requests");
      }
      answer.passTo(request);
    }
  }

  private Optional<PeerAnswer> call(
      int participant, String path, @Nullable String json, String token, int silenceMs) {
    return call(cluster.seats().of(participant), path, json, token, silenceMs);
  }

  private Optional<PeerAnswer> call(
      List<String> seats, String path, @Nullable String json, String token, int silenceMs) {
    return FirstAnswer.of(
        seats.stream()
            .<Supplier<PeerAnswer>>map(seat -> () -> peers.call(seat, path, json, token, silenceMs))
            .toList(),
        silenceMs);
  }
}
