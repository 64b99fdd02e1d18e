package obligo.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import obligo.formats.Revocations;
import obligo.formats.Trust;
import obligo.model.BadInput;

/** Some processes of a deployment, and how to be let in. It never changes, and may be shared. */
public final class Endpoints {
  private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(15);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  private final List<URI> urls;
  private final String token;
  private final HttpClient http;
  private final Duration patience;

  private Endpoints(List<URI> urls, String token, HttpClient http, Duration patience) {
    this.urls = urls;
    this.token = token;
    this.http = http;
    this.patience = patience;
  }

  /**
   * The processes at these URLs, each a string or a {@link URI}. For a ledger, give all replicas of
   * its node, the usual leader first.
   */
  public static Endpoints of(List<?> urls, String token) {
    if (!token.strip().matches("\\p{Graph}+")) {
      throw new BadInput("a token is one word of printable ASCII");
    }
    return new Endpoints(parse(urls), token.strip(), Shared.HTTP, DEFAULT_PATIENCE);
  }

  /** Other processes of the same deployment, over the same pool of connections. */
  public Endpoints at(List<?> otherUrls) {
    return new Endpoints(parse(otherUrls), token, http, patience);
  }

  /**
   * Trusts only the authorities in this PEM file, in place of Java's own list. It refuses the
   * certificates that a file {@code revoked} beside that one withdraws.
   */
  public Endpoints trusting(Path authorities) {
    Revocations revoked = Revocations.read(authorities.resolveSibling(Revocations.FILE));
    try (InputStream pem = Files.newInputStream(authorities)) {
      return new Endpoints(urls, token, newHttp().sslContext(tls(pem, revoked)).build(), patience);
    } catch (IOException | GeneralSecurityException e) {
      throw new BadInput(authorities + ": cannot read a certificate from it", e);
    }
  }

  /**
   * How long to keep trying before {@link Unavailable}; 15 s unless set. Once they have been in
   * touch, a ledger and a following subscriber never give up.
   */
  public Endpoints withPatience(Duration patience) {
    return new Endpoints(urls, token, http, patience);
  }

  public List<URI> urls() {
    return urls;
  }

  Duration patience() {
    return patience;
  }

  HttpClient http() {
    return http;
  }

  HttpRequest.Builder request() {
    return HttpRequest.newBuilder().header("Authorization", "Bearer " + token);
  }

  /** The scheme, host and port of a URL. */
  static URI origin(String url) {
    try {
      URI parsed = URI.create(url);
      if (parsed.getHost() != null && String.valueOf(parsed.getScheme()).matches("https?")) {
        return URI.create(parsed.getScheme() + "://" + parsed.getRawAuthority());
      }
    } catch (IllegalArgumentException e) {
      throw new BadInput(url + " is not a URL", e);
    }
    throw new BadInput(url + " is not a URL like https://host:4000");
  }

  private static List<URI> parse(List<?> urls) {
    if (urls.isEmpty()) {
      throw new BadInput("give the URL of at least one process");
    }
    return urls.stream().map(url -> origin(url.toString())).distinct().toList();
  }

  private static SSLContext tls(InputStream pem, Revocations revoked)
      throws GeneralSecurityException {
    List<X509Certificate> authorities =
        CertificateFactory.getInstance("X.509").generateCertificates(pem).stream()
            .map(X509Certificate.class::cast)
            .toList();
    TrustManagerFactory trust = new Trust(authorities, revoked).managers();
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }

  private static HttpClient.Builder newHttp() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .connectTimeout(CONNECT_TIMEOUT)
        // Nothing that it runs for us blocks, and passing each step to a pool only costs CPU.
        .executor(Runnable::run);
  }

  private static final class Shared {
    static final HttpClient HTTP = newHttp().build();
  }
}
