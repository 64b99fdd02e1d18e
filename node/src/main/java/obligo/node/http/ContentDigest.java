package obligo.node.http;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.Sha256;

/**
 * The SHA-256 that a writer states of its body, as in RFC 9530. A post that is cut short is known
 * by it when it comes again. Its first 64 bits are kept, and 0 stands for none.
 */
final class ContentDigest {
  static final String HEADER = "Content-Digest";

  private static final Pattern SHA_256 =
      Pattern.compile("(?:^|[ ,])sha-256=:([A-Za-z0-9+/]{43}=):");

  private ContentDigest() {}

  static long stated(Request request) {
    return request
        .header(HEADER)
        .map(SHA_256::matcher)
        .filter(Matcher::find)
        .map(it -> ByteBuffer.wrap(Base64.getDecoder().decode(it.group(1))).getLong())
        .orElse(0L);
  }

  /** A wrong one counts as none, so that one digest for all posts withdraws no doubt. */
  static long checked(Request request, byte[] body) {
    long stated = stated(request);
    return stated != 0 && stated == ByteBuffer.wrap(Sha256.begin().digest(body)).getLong()
        ? stated
        : 0;
  }
}
