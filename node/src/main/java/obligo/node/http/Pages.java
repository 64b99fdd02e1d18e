package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;

/** The console's files and the API's description, which hold nothing of a cluster's own. */
final class Pages {
  /** The path of one of the console's files, with its name as the first group. */
  static final String FILE = "/console/([a-z-]+\\.[a-z]+)";

  /**
   * A verdict's evidence is a ledger's text: even if it became markup, it could not run or call.
   */
  private static final String POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");

  private Pages() {}

  static void send(Request request, String resource) throws IOException {
    String type = TYPES.get(resource.substring(resource.lastIndexOf('.') + 1));
    try (InputStream file = Pages.class.getResourceAsStream("/obligo/node/" + resource)) {
      if (file == null || type == null) {
        throw Problem.notFound("the console has no such file");
      }
      request.setHeader("Content-Security-Policy", POLICY);
      request.setHeader("X-Content-Type-Options", "nosniff");
      request.setHeader("Cache-Control", "no-cache");
      request.send(200, type, new String(file.readAllBytes(), UTF_8));
    }
  }
}
