package obligo.formats;

import java.io.InputStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Parsers for a stranger's events, whose memory is bounded whatever the input. */
public final class JsonLines {
  /** The parser buffers a string whole before its length can be checked, so it has a limit too. */
  private static final int MAX_STRING_CHARS = 2 << 20;

  /** The parser's factory remembers thousands of names between requests, so they must be short. */
  private static final int MAX_NAME_CHARS = 1024;

  /** For payload of 256 levels, inside a batch, its list of events and an event. */
  private static final int MAX_DEPTH = 256 + 3;

  /** A string is held twice while it is read, in two bytes for each character. */
  private static final long BUFFER_BYTES_PER_CHAR = 4;

  private static final JsonFactory PARSERS =
      Json.FACTORY
          .rebuild()
          .streamReadConstraints(
              Json.FACTORY
                  .streamReadConstraints()
                  .rebuild()
                  .maxStringLength(MAX_STRING_CHARS)
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNameLength(MAX_NAME_CHARS)
                  .build())
          .build();

  private JsonLines() {}

  public static JsonParser parser(byte[] body) {
    int start = ByteOrderMark.lengthIn(body);
    return PARSERS.createParser(ObjectReadContext.empty(), body, start, body.length - start);
  }

  /** Closing the parser closes the stream. */
  public static JsonParser parser(InputStream lines) {
    return PARSERS.createParser(ObjectReadContext.empty(), lines);
  }

  /** The most heap that one parser takes for a body of this length. */
  public static long bufferBytes(int bodyBytes) {
    return BUFFER_BYTES_PER_CHAR * Math.min(bodyBytes, MAX_STRING_CHARS);
  }
}
