package obligo.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import obligo.formats.ClockHeaders;
import obligo.formats.VerdictQuery;
import obligo.model.BadInput;

/**
 * Finds the process that will answer, and stays with it. It follows redirects, moves on from a
 * process that is dead, silent or not ready, and backs off. One thread calls, and any may close.
 */
final class Seeker {
  static final Duration FOREVER = Duration.ofDays(36_500);

  /** A pause is never longer than this, or it would be felt in the time of a failover. */
  private static final long MAX_PAUSE_MILLIS = 200;

  private static final Duration MAX_SILENCE = Duration.ofSeconds(20);

  /** A request that has timed out may be on a slow link, so it gets the time that this needs. */
  private static final long SLOWEST_BYTES_A_SECOND = 8 << 10;

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration WORTH_A_WARNING = Duration.ofSeconds(5);
  private static final int MAX_PROBLEM_BYTES = 64 * 1024;
  private static final int MAX_LEARNED_PROCESSES = 8;

  /** Takes the body of a successful answer. If it throws, the call is tried again. */
  interface BodyReader<T> {
    T read(InputStream body) throws IOException;
  }

  private final Endpoints endpoints;
  private Consumer<String> onLoss = unused -> {};
  private final List<URI> processes;

  /**
   * Those that have yet to answer a probe. Each further probe would need a connection of its own,
   * whose handshake takes the thread that carries every request. A slow client would then only get
   * slower.
   */
  private final Set<URI> probed = ConcurrentHashMap.newKeySet();

  private final Consumer<String> whileFailing;
  private volatile Optional<ClockCheck> clock = Optional.empty();
  private int current;
  private volatile String trouble = "";
  private volatile boolean closed;
  private volatile Runnable abandon = () -> {};

  Seeker(Endpoints endpoints) {
    this(endpoints, unused -> {});
  }

  /** Tells {@code whileFailing} of each failure of a call that has gone on for some seconds. */
  Seeker(Endpoints endpoints, Consumer<String> whileFailing) {
    this.whileFailing = whileFailing;
    this.endpoints = endpoints;
    this.processes = new ArrayList<>(endpoints.urls());
  }

  String text(Call call, Duration patience) {
    return call(call, patience, body -> new String(body.readAllBytes(), StandardCharsets.UTF_8));
  }

  /** Tries until a process answers with success, or says no for good, or patience ends. */
  <T> T call(Call call, Duration patience, BodyReader<T> reader) {
    long began = System.nanoTime();
    Duration silence = call.silence();
    trouble = "no answer yet";
    for (int failures = 0; ; failures++) {
      pause(failures);
      URI process = processes.get(current);
      try {
        HttpResponse<InputStream> response = sendCheckingTheClock(call, silence);
        try (InputStream body = response.body()) {
          if (response.statusCode() / 100 == 2) {
            response.headers().firstValue(VerdictQuery.LOSS_HEADER).ifPresent(onLoss);
            return reader.read(body);
          }
          trouble = process + ": " + turnedAway(call, response, body.readNBytes(MAX_PROBLEM_BYTES));
        }
      } catch (IOException e) {
        trouble = process + ": " + (unreachable(e) ? "cannot connect" : e.getMessage());
        if (!call.repeatable() && !unreachable(e)) {
          throw new Unavailable(trouble + "; the request may have taken effect");
        }
        if (e instanceof HttpTimeoutException && silence.compareTo(MAX_SILENCE) < 0) {
          // Everyone may just be slow, and then only longer waits get anywhere.
          silence = silence.plus(silence.dividedBy(2));
        }
        moveOnFrom(process);
      }
      if (System.nanoTime() - began > patience.toNanos()) {
        throw new Unavailable("gave up after " + patience.toSeconds() + " s; " + trouble);
      } else if (System.nanoTime() - began > WORTH_A_WARNING.toNanos()) {
        whileFailing.accept(trouble);
      }
    }
  }

  /** What last went wrong with the call in progress. */
  String trouble() {
    return trouble;
  }

  /** The process that it will try next. */
  URI current() {
    return processes.get(current);
  }

  void moveOn() {
    current = (current + 1) % processes.size();
  }

  /** Moves on to any other process. Neighbours in the list share a site, and so their fate. */
  void moveFarOn() {
    current =
        (current + 1 + ThreadLocalRandom.current().nextInt(Math.max(1, processes.size() - 1)))
            % processes.size();
  }

  /** Makes the call in progress, and every later one, throw {@link Unavailable}. */
  void close() {
    closed = true;
    abandon.run();
  }

  private void moveOnFrom(URI process) {
    if (processes.get(current).equals(process)) {
      moveOn();
    }
  }

  private static boolean unreachable(IOException e) {
    return e instanceof ConnectException || e instanceof HttpConnectTimeoutException;
  }

  /**
   * The listener hears, with each read of verdicts, which ones an operator has accepted as lost.
   */
  void onLoss(Consumer<String> listener) {
    onLoss = listener;
  }

  /** Acts on an answer that is not a success, and returns what it said. */
  private String turnedAway(Call call, HttpResponse<?> response, byte[] body) {
    Refused refusal = Refused.of(response.statusCode(), body);
    switch (response.statusCode()) {
      case 307 -> goTo(redirectOf(response));
      case 429 -> {
        // Where only one process is the right one, there is nothing to do but wait for it.
        if (call.probePath().isEmpty()) {
          moveOn();
        }
      }
      case 408, 503 -> moveOn();
      case 500, 502, 504 -> {
        if (!call.repeatable()) {
          throw new Unavailable(refusal.getMessage() + "; the request may have taken effect");
        }
        moveOn();
      }
      default -> throw refusal;
    }
    return String.valueOf(refusal.getMessage());
  }

  private static URI redirectOf(HttpResponse<?> redirect) {
    URI named = Endpoints.origin(redirect.headers().firstValue("Location").orElse("(nothing)"));
    if (redirect.uri().getScheme().equals("https") && !named.getScheme().equals("https")) {
      throw new BadInput(
          redirect.uri() + " redirects to " + named + ", which would expose the token");
    }
    return named;
  }

  /** The process may be a replacement that we have not heard of. */
  void goTo(URI process) {
    if (!processes.contains(process)) {
      if (processes.size() == endpoints.urls().size() + MAX_LEARNED_PROCESSES) {
        processes.remove(endpoints.urls().size());
      }
      processes.add(process);
    }
    current = processes.indexOf(process);
  }

  /** From now on it holds a clock against the time in answers, and reports one that is wrong. */
  void check(ClockCheck check) {
    clock = Optional.of(check);
  }

  private HttpResponse<InputStream> sendCheckingTheClock(Call call, Duration silence)
      throws IOException {
    ClockCheck check = clock.orElse(null);
    if (check == null) {
      return send(call, silence);
    }
    check
        .leadOutOfBoundsMs()
        .ifPresent(lead -> call.request().setHeader(ClockHeaders.LEAD, Long.toString(lead)));
    long askedMs = check.nowMs();
    HttpResponse<InputStream> response = send(call, silence);
    response
        .headers()
        .firstValueAsLong(ClockHeaders.TIME)
        .ifPresent(ms -> check.answered(askedMs, ms));
    return response;
  }

  private HttpResponse<InputStream> send(Call call, Duration silence) throws IOException {
    TimedBody body =
        new TimedBody(call.probePath().isPresent() ? MAX_SILENCE : call.silence(), silence);
    var request = call.request().uri(URI.create(processes.get(current) + call.path())).build();
    var response = endpoints.http().sendAsync(request, unused -> body);
    Runnable cancel =
        () -> {
          response.cancel(true);
          body.close();
        };
    abandon = cancel;
    try {
      checkOpen();
      if (call.probePath().isPresent()) {
        boolean hasTimedOut = !silence.equals(call.silence());
        long bytes =
            hasTimedOut ? request.bodyPublisher().map(BodyPublisher::contentLength).orElse(0L) : 0;
        Duration limit = MAX_SILENCE.plusSeconds(bytes / SLOWEST_BYTES_A_SECOND);
        awaitWhileProbing(response, call.probePath().get(), silence, limit);
      } else if (!arrives(response, silence)) {
        throw new HttpTimeoutException("no answer");
      }
      return result(response);
    } catch (IOException | RuntimeException e) {
      cancel.run();
      throw e;
    }
  }

  /** Waits for the response, unless another process shows that it has taken over. */
  private void awaitWhileProbing(
      CompletableFuture<?> response, String path, Duration interval, Duration limit)
      throws HttpTimeoutException {
    long began = System.nanoTime();
    CompletableFuture<URI> successor = new CompletableFuture<>();
    CompletableFuture<?> either = CompletableFuture.anyOf(response, successor);
    while (!arrives(either, interval)) {
      if (System.nanoTime() - began > limit.toNanos()) {
        throw new HttpTimeoutException("no answer");
      }
      probeOthers(path, successor);
    }
    if (!response.isDone()) {
      goTo(successor.join());
      throw new HttpTimeoutException("no answer, and another process has taken over");
    }
  }

  /**
   * Asks each other process. One that redirects to a stranger has named a new replica: ask that.
   */
  private void probeOthers(String path, CompletableFuture<URI> successor) {
    List<URI> known = List.copyOf(processes);
    for (URI other : known) {
      if (!other.equals(known.get(current))) {
        probe(
            other,
            path,
            successor,
            named -> {
              if (!known.contains(named)) {
                probe(named, path, successor, unused -> {});
              }
            });
      }
    }
  }

  private void probe(
      URI process, String path, CompletableFuture<URI> successor, Consumer<URI> onRedirect) {
    if (!probed.add(process)) {
      return;
    }
    var request = endpoints.request().uri(URI.create(process + path)).timeout(PROBE_TIMEOUT);
    var unused =
        endpoints
            .http()
            .sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
            .whenComplete((answer, failure) -> probed.remove(process))
            .thenAccept(
                answer -> {
                  if (answer.statusCode() == 200) {
                    successor.complete(process);
                  } else if (answer.statusCode() == 307) {
                    onRedirect.accept(redirectOf(answer));
                  }
                });
  }

  private static boolean arrives(CompletableFuture<?> future, Duration wait) {
    try {
      future.get(wait.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | CancellationException e) {
      // A failure has arrived, and the caller takes it from the future.
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (InterruptedException e) {
      throw Unavailable.interrupted();
    }
  }

  private <T> T result(CompletableFuture<T> done) throws IOException {
    checkOpen();
    try {
      return done.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    }
  }

  /**
   * Tries every process once at full speed, then waits longer and longer, out of step with others.
   */
  private void pause(int failures) {
    checkOpen();
    if (failures < Math.min(processes.size(), 3)) {
      return;
    }
    long millis = Math.min(MAX_PAUSE_MILLIS, 5L << Math.min(failures, 10));
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(millis / 2, millis + 1));
    } catch (InterruptedException e) {
      throw Unavailable.interrupted();
    }
  }

  private void checkOpen() {
    if (closed) {
      throw new Unavailable("the client was closed");
    }
    if (Thread.currentThread().isInterrupted()) {
      throw Unavailable.interrupted();
    }
  }
}
