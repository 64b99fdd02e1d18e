package obligo.node.http;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Executors;
import obligo.node.deployment.Port;
import obligo.node.deployment.Settings;
import obligo.node.security.Identity;

/** The listening socket of the HTTP API, with or without TLS. */
public final class HttpPort implements AutoCloseable {
  private static final int BACKLOG = 1024;

  static {
    // The JDK's server takes its limits from properties only. An operator's own -D wins.
    Map.of(
            "sun.net.httpserver.nodelay", "true",
            "jdk.httpserver.maxConnections", "2048",
            "sun.net.httpserver.maxIdleConnections", "1024",
            "sun.net.httpserver.idleInterval", "300",
            "sun.net.httpserver.maxReqTime", "60",
            "sun.net.httpserver.maxReqHeaderSize", "32768",
            // A client that is still sending sees a refusal only if we read on to the end.
            "sun.net.httpserver.drainAmount", String.valueOf(256 << 20))
        .forEach(System.getProperties()::putIfAbsent);
  }

  private final HttpServer server;

  /** Starts serving. */
  public HttpPort(Port port, Settings settings, Identity identity, HttpHandler api) {
    InetSocketAddress address = safeAddress(port, settings);
    try {
      server =
          settings.clientTls() ? https(address, identity) : HttpServer.create(address, BACKLOG);
    } catch (IOException e) {
      throw port.cannotListen(e);
    }
    server.createContext("/", api);
    // Not virtual threads: nothing preempts those, so a long answer would hold up the ledgers'.
    // The limit on connections bounds their number.
    server.setExecutor(
        Executors.newCachedThreadPool(Thread.ofPlatform().name("http-", 0).daemon().factory()));
    server.start();
  }

  private static InetSocketAddress safeAddress(Port port, Settings settings) {
    InetSocketAddress address = port.listenAddress();
    if (!address.getAddress().isLoopbackAddress()
        && !settings.clientTls()
        && !settings.insecure()) {
      throw port.refusal(
          "tokens would cross the network in the clear. In the deployment's settings, set"
              + " \"client_tls\": true, or \"insecure\": true if you mean it");
    }
    return address;
  }

  private static HttpServer https(InetSocketAddress address, Identity identity) throws IOException {
    HttpsServer https = HttpsServer.create(address, BACKLOG);
    https.setHttpsConfigurator(new HttpsConfigurator(identity.httpsContext()));
    return https;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
