package obligo.node.http;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.Sha256;

/**
 * The SHA-256 that a writer states of its body, as in RFC 9530. A post that is cut short is known
 * by it when it comes again. It is kept as a mark of 64 bits, and 0 stands for none.
 */
final class ContentDigest {
  static final String HEADER = "Content-Digest";

  private static final Pattern SHA_256 =
      Pattern.compile("(?:^|[ ,])sha-256=:([A-Za-z0-9+/]{43}=):");

  private ContentDigest() {}

  static long stated(Request request) {
    return base64Of(request).map(it -> markOf(it, request)).orElse(0L);
  }

  /** A wrong one counts as none, so that one digest for all posts withdraws no doubt. */
  static long checked(Request request, byte[] body) {
    return base64Of(request)
        .filter(it -> it.equals(Base64.getEncoder().encodeToString(Sha256.begin().digest(body))))
        .map(it -> markOf(it, request))
        .orElse(0L);
  }

  private static Optional<String> base64Of(Request request) {
    return request
        .header(HEADER)
        .map(SHA_256::matcher)
        .filter(Matcher::find)
        .map(it -> it.group(1));
  }

  /** An equal body with another key is another post. */
  private static long markOf(String base64, Request request) {
    return ByteBuffer.wrap(Sha256.of(base64 + request.header(EventPosts.KEY).orElse(""))).getLong();
  }
}
