package obligo.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import obligo.model.BadInput;

/**
 * Finds the process that will answer, and stays with it. It follows redirects, moves on from a
 * process that is dead, silent or not ready, and backs off. One thread calls, and any may close.
 */
final class Route {
  static final Duration FOREVER = Duration.ofDays(36_500);

  /** A pause is never longer than this, or it would be felt in the time of a failover. */
  private static final long MAX_PAUSE_MILLIS = 200;

  private static final Duration MAX_SILENCE = Duration.ofSeconds(20);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_PROBLEM_BYTES = 64 * 1024;
  private static final int MAX_LEARNED_PROCESSES = 8;

  /** Takes the body of a successful answer. If it throws, the call is tried again. */
  interface BodyReader<T> {
    T read(InputStream body) throws IOException;
  }

  private final Endpoints endpoints;
  private final List<URI> processes;
  private int current;
  private volatile boolean closed;
  private volatile Runnable abandon = () -> {};

  Route(Endpoints endpoints) {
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
    for (int failures = 0; ; failures++) {
      pause(failures);
      URI process = processes.get(current);
      String trouble;
      try {
        HttpResponse<InputStream> response = send(call, silence);
        try (InputStream body = response.body()) {
          if (response.statusCode() / 100 == 2) {
            return reader.read(body);
          }
          trouble = turnedAway(response, body.readNBytes(MAX_PROBLEM_BYTES));
        }
      } catch (IOException e) {
        trouble = unreachable(e) ? "cannot connect" : String.valueOf(e.getMessage());
        if (!call.repeatable() && !unreachable(e)) {
          throw new Unavailable(process + ": " + trouble + "; the request may have taken effect");
        }
        if (e instanceof HttpTimeoutException && silence.compareTo(MAX_SILENCE) < 0) {
          // Everyone may just be slow, and then only longer waits get anywhere.
          silence = silence.plus(silence.dividedBy(2));
        }
        moveOnFrom(process);
      }
      if (System.nanoTime() - began > patience.toNanos()) {
        throw new Unavailable(
            "gave up after " + patience.toSeconds() + " s; " + process + ": " + trouble);
      }
    }
  }

  void moveOn() {
    current = (current + 1) % processes.size();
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

  /** Acts on an answer that is not a success, and returns what it said. */
  private String turnedAway(HttpResponse<?> response, byte[] body) {
    Refused refusal = Refused.of(response.statusCode(), body);
    switch (response.statusCode()) {
      case 307 -> learnFrom(response, true);
      case 429 -> {}
      case 408, 500, 502, 503, 504 -> moveOn();
      default -> throw refusal;
    }
    return String.valueOf(refusal.getMessage());
  }

  /** Notes the process that a redirect names, which may be a replacement we have not heard of. */
  private void learnFrom(HttpResponse<?> redirect, boolean goThere) {
    URI named = Endpoints.origin(redirect.headers().firstValue("Location").orElse("(nothing)"));
    if (redirect.uri().getScheme().equals("https") && !named.getScheme().equals("https")) {
      throw new BadInput(
          redirect.uri() + " redirects to " + named + ", which would expose the token");
    }
    if (!processes.contains(named)) {
      if (processes.size() < endpoints.urls().size() + MAX_LEARNED_PROCESSES) {
        processes.add(named);
      } else {
        processes.set(processes.size() - 1, named);
      }
    }
    if (goThere) {
      current = processes.indexOf(named);
    }
  }

  private HttpResponse<InputStream> send(Call call, Duration silence) throws IOException {
    TimedBody body = new TimedBody(call.probePath().isPresent() ? MAX_SILENCE : silence);
    var request = call.request().uri(URI.create(processes.get(current) + call.path())).build();
    var response = endpoints.http().sendAsync(request, _ -> body);
    Runnable cancel =
        () -> {
          response.cancel(true);
          body.close();
        };
    abandon = cancel;
    try {
      checkOpen();
      long began = System.nanoTime();
      Probes probes = new Probes();
      while (!arrives(response, silence)) {
        if (call.probePath().isEmpty() || System.nanoTime() - began > MAX_SILENCE.toNanos()) {
          throw new HttpTimeoutException("no answer");
        }
        probes.ask(call.probePath().get());
        if (probes.awaitMove(response, silence)) {
          throw new HttpTimeoutException("no answer, and another process has taken over");
        }
      }
      return result(response);
    } catch (IOException | RuntimeException e) {
      cancel.run();
      throw e;
    }
  }

  /** Questions to the other processes, while the current one says nothing. */
  private final class Probes {
    private final List<CompletableFuture<HttpResponse<Void>>> asked = new ArrayList<>();
    private final CompletableFuture<URI> successor = new CompletableFuture<>();

    void ask(String path) {
      for (var probe : asked) {
        if (probe.state() == Future.State.SUCCESS && probe.resultNow().statusCode() == 307) {
          learnFrom(probe.resultNow(), false);
        }
      }
      asked.removeIf(CompletableFuture::isDone);
      for (URI other : processes) {
        if (!other.equals(processes.get(current))) {
          var request = endpoints.request().uri(URI.create(other + path)).timeout(PROBE_TIMEOUT);
          var probe =
              endpoints.http().sendAsync(request.build(), HttpResponse.BodyHandlers.discarding());
          asked.add(probe);
          var _ =
              probe.thenApply(answer -> answer.statusCode() == 200 && successor.complete(other));
        }
      }
    }

    boolean awaitMove(CompletableFuture<?> response, Duration wait) {
      arrives(CompletableFuture.anyOf(response, successor), wait);
      if (response.isDone() || !successor.isDone()) {
        return false;
      }
      current = Math.max(0, processes.indexOf(successor.resultNow()));
      return true;
    }
  }

  private static boolean arrives(CompletableFuture<?> future, Duration wait) {
    try {
      future.get(wait.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | CancellationException e) {
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (InterruptedException e) {
      throw Unavailable.interrupted();
    }
  }

  private <T> T result(CompletableFuture<T> done) throws IOException {
    checkOpen();
    if (done.isCompletedExceptionally()) {
      Throwable cause = done.exceptionNow();
      throw cause instanceof IOException failure ? failure : new IOException(cause);
    }
    return done.resultNow();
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
