package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import obligo.formats.CursorRefused;
import obligo.formats.Json;
import obligo.formats.VerdictFrame;
import obligo.model.BadInput;
import obligo.node.deployment.Directory;
import obligo.node.host.Depth;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import obligo.node.report.StatusCollector;
import obligo.node.security.Identity;
import obligo.node.security.Keyring;
import obligo.node.subscription.Halted;
import obligo.node.subscription.NoRoom;
import obligo.node.subscription.Tap;
import obligo.node.subscription.UnknownToken;
import obligo.node.subscription.Unreachable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Asks the HTTP API of other processes, with the token of the client that is being served: a
 * process has no rights of its own there. This is the JDK's older client, because only that one can
 * time out in the middle of a body.
 */
final class Peers {
  /** In the refusal of a relayed read: the partition serves nobody until an operator acts. */
  static final String HALTED = "Obligo-Halted";

  /** In the answer to a relayed read: see {@link Tap.Frames#missingBefore}. */
  static final String MISSING_BEFORE = "Obligo-Missing-Before";

  /** Asks a process for what it leads itself, so that a request is never passed on twice. */
  static final String RELAYED = "Obligo-Relayed";

  /** In a relayed read: the replica to read on its copy port, in place of the one that is asked. */
  static final String DETOUR_TO = "Obligo-Detour-To";

  /** Where a request that is passed on came from. */
  static final String ORIGIN = "Obligo-Origin";

  /** The process that has passed a client's request on. */
  static final String RELAY = "Obligo-Relay";

  /**
   * The first bytes of a body that is passed on, in base 64. The JDK sends the headers by
   * themselves, so nothing else may arrive from a process that is killed just then.
   */
  static final String BODY_START = "Obligo-Body-Start";

  private static final int BODY_START_BYTES = 2048;
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final int CONNECT_MS = 1000;

  private static final int REPORT_MS = 2500;

  static {
    // Without this, every look at the status would shake hands with every process anew.
    System.getProperties().putIfAbsent("http.keepAlive.time.server", "120");
  }

  private final String self;
  private final Directory directory;
  private final SilentPeers silent = new SilentPeers(() -> System.nanoTime() / 1_000_000);
  private volatile Optional<SSLSocketFactory> tls = Optional.empty();

  Peers(String self, Directory directory, Keyring keyring) {
    this.self = self;
    this.directory = directory;
    if (directory.deployment().settings().clientTls()) {
      use(keyring.identity());
      keyring.onChange(this::use);
    }
  }

  private void use(Identity identity) {
    tls = Optional.of(identity.httpsContext().getSocketFactory());
  }

  /** A process's report, or nothing if it does not answer in time. */
  Optional<ProcessReport> report(String process, Depth depth, String token) {
    return ask(process, "/v1/process?glance=" + (depth == Depth.GLANCE), token, ProcessReport.class)
        .filter(report -> report.name().equals(process));
  }

  /** The reports that a proxy can get of these processes. */
  Optional<StatusCollector.Squad> squad(
      String proxy, List<String> members, Depth depth, String token) {
    String path =
        "/v1/processes?glance=%s&names=%s"
            .formatted(depth == Depth.GLANCE, URLEncoder.encode(String.join(",", members), UTF_8));
    return ask(proxy, path, token, StatusCollector.Squad.class, 2 * StatusCollector.PROXY_MS);
  }

  /** What a process knows by itself, or nothing if it does not answer in time. */
  <R extends Record> Optional<R> ask(String process, String path, String token, Class<R> type) {
    return ask(process, path, token, type, REPORT_MS);
  }

  private <R extends Record> Optional<R> ask(
      String process, String path, String token, Class<R> type, int silenceMs) {
    return silent.ask(process, () -> get(process, path, token, type, silenceMs));
  }

  private <R extends Record> Optional<R> get(
      String process, String path, String token, Class<R> type, int silenceMs) {
    try (InputStream body = connect(process, path, token, silenceMs).getInputStream()) {
      return Optional.of(ReportJson.read(new String(body.readAllBytes(), UTF_8), type));
    } catch (IOException down) {
      // The caller shows this process as one that does not answer.
      return Optional.empty();
    } catch (JacksonException e) {
      LOG.warn(
          "{} answered {} with what this build cannot read: {}", process, path, e.getMessage());
      return Optional.empty();
    }
  }

  /**
   * The first of these to give what is at a path. One that is silent holds up no other for long.
   */
  Optional<String> firstToGive(List<String> processes, String path, String token) {
    var first = new CompletableFuture<String>();
    Function<String, Supplier<PeerAnswer>> asking =
        process ->
            () -> {
              PeerAnswer answer = call(process, path, null, token, REPORT_MS);
              if (answer.status() != 200) {
                answer.close();
                return PeerAnswer.unavailable();
              }
              first.complete(process);
              return answer;
            };
    FirstAnswer.of(processes.stream().map(asking).toList(), REPORT_MS).ifPresent(PeerAnswer::close);
    return Optional.ofNullable(first.getNow(null));
  }

  /** Gets a path, or posts JSON to it. A process that is down counts as unavailable. */
  PeerAnswer call(String process, String path, @Nullable String json, String token, int silenceMs) {
    try {
      HttpURLConnection connection = connect(process, path, token, silenceMs);
      if (json != null) {
        connection.setDoOutput(true);
        connection.setRequestProperty("Content-Type", "application/json");
        connection.getOutputStream().write(json.getBytes(UTF_8));
      }
      return PeerAnswer.of(connection);
    } catch (IOException down) {
      // The caller tries another replica, or passes the status on.
      return PeerAnswer.unavailable();
    }
  }

  /** Repeats a client's request at another process. One that is down counts as unavailable. */
  PeerAnswer forward(Request request, URI target, byte[] body, int silenceMs) {
    try {
      HttpURLConnection connection = connect(target, request.token(), silenceMs);
      connection.setRequestProperty(ORIGIN, request.origin());
      connection.setRequestProperty(RELAY, self);
      if (request.method().equals("POST")) {
        connection.setDoOutput(true);
        connection.setRequestProperty("Content-Type", "application/json");
        PassedHeaders.copy(request, connection);
        byte[] start = Arrays.copyOf(body, Math.min(body.length, BODY_START_BYTES));
        connection.setRequestProperty(BODY_START, Base64.getEncoder().encodeToString(start));
        sendOnce(connection, body, silenceMs);
      }
      return PeerAnswer.of(connection);
    } catch (IOException down) {
      // The client is told to send it again.
      return PeerAnswer.unavailable();
    }
  }

  /**
   * The JDK sends a body again after a reset, unless it is streamed. It has no timeout for writing,
   * but to interrupt a virtual thread closes the socket that it waits for.
   */
  static void sendOnce(HttpURLConnection connection, byte[] body, int withinMs) throws IOException {
    connection.setFixedLengthStreamingMode(body.length);
    var writing =
        new FutureTask<>(
            () -> {
              connection.getOutputStream().write(body);
              connection.getOutputStream().close();
              return body.length;
            });
    Thread.startVirtualThread(writing);
    try {
      var _ = writing.get(withinMs, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("the body was not taken", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the request was given up", e);
    } finally {
      writing.cancel(true);
    }
  }

  /** A process's replicas, as a source of verdicts. */
  Tap source(String process, String token) {
    return source(process, Optional.empty(), token);
  }

  /** The same, or else another replica, which that process is to read on its copy port. */
  Tap source(String process, Optional<String> detourTo, String token) {
    return query -> {
      HttpURLConnection connection =
          connect(process, "/v1/verdicts?" + query.toQueryString(), token, query.silenceMillis());
      connection.setRequestProperty("Accept", VerdictFrame.CONTENT_TYPE);
      detourTo.ifPresent(other -> connection.setRequestProperty(DETOUR_TO, other));
      int status;
      try {
        status = connection.getResponseCode();
      } catch (IOException e) {
        throw new Unreachable(process, e);
      }
      if (status != 200) {
        String problem = problemIn(connection);
        if (status == 400 || status == CursorRefused.STATUS) {
          String detail = Json.parse(problem).get("detail").text();
          throw status == 400 ? new BadInput(detail) : new CursorRefused(detail);
        }
        if (status == 503 && connection.getHeaderField(HALTED) != null) {
          throw new Halted(Json.parse(problem).get("detail").text());
        }
        throw switch (status) {
          case 401 -> new UnknownToken(process);
          case 429 ->
              new NoRoom(
                  process
                      + ", which leads a partition of the log, has no memory for more subscribers"
                      + " with this token");
          default -> new IOException(process + " answered " + status);
        };
      }
      return new RemoteFrames(connection, new BufferedInputStream(connection.getInputStream()));
    };
  }

  private static String problemIn(HttpURLConnection connection) throws IOException {
    try (InputStream body = connection.getErrorStream()) {
      return body == null ? "{}" : new String(body.readAllBytes(), UTF_8);
    }
  }

  private record RemoteFrames(HttpURLConnection connection, InputStream body)
      implements Tap.Frames {
    @Override
    public OptionalLong missingBefore() {
      long epoch = connection.getHeaderFieldLong(MISSING_BEFORE, 0);
      return epoch == 0 ? OptionalLong.empty() : OptionalLong.of(epoch);
    }

    @Override
    public VerdictFrame next() throws IOException {
      return VerdictFrame.read(body);
    }

    @Override
    public void close() {
      connection.disconnect();
    }
  }

  private HttpURLConnection connect(String process, String path, String token, int silenceMs)
      throws IOException {
    return connect(directory.url(process).resolve(path), token, silenceMs);
  }

  private HttpURLConnection connect(URI target, String token, int silenceMs) throws IOException {
    var connection = (HttpURLConnection) target.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection https) {
      tls.ifPresent(https::setSSLSocketFactory);
    }
    connection.setConnectTimeout(CONNECT_MS);
    connection.setReadTimeout(silenceMs);
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty(RELAYED, "true");
    return connection;
  }
}
