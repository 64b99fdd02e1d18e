package obligo.node.http;

import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import obligo.formats.Json;

/** Netty's HTTP/1.1 codec, with limits on what a client can make it hold before any token. */
final class HttpCodec {
  private static final int MAX_LINE_BYTES = 32 << 10;
  private static final int MAX_HEADER_BYTES = 32 << 10;

  /** A header of three bytes takes over a hundred once decoded, and Netty counts only bytes. */
  private static final int MAX_HEADERS = 100;

  /** A connection that has sent more requests than this without their answers is closed. */
  private static final int MAX_PIPELINED = 16;

  private static final HttpDecoderConfig CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(MAX_LINE_BYTES)
          .setMaxHeaderSize(MAX_HEADER_BYTES)
          .setMaxChunkSize(RequestBody.READ_AHEAD_BYTES)
          .setHeadersFactory(new CountedHeaders())
          .setTrailersFactory(new CountedHeaders());

  private HttpCodec() {}

  static ChannelHandler create() {
    return new HttpServerCodec(CONFIG, MAX_PIPELINED);
  }

  /** The answer to a request that the codec could not decode. */
  static Problem problemOf(Throwable failure) {
    return switch (failure) {
      case TooLongHttpLineException _ ->
          Problem.lineTooLong("a request line may have " + MAX_LINE_BYTES + " bytes");
      case TooLongHttpHeaderException _ ->
          Problem.headersTooLarge(
              "a request may have %d headers, of %d bytes in all"
                  .formatted(MAX_HEADERS, MAX_HEADER_BYTES));
      default ->
          Problem.badRequest(
              "this is not well-formed HTTP: " + Json.quote(String.valueOf(failure.getMessage())));
    };
  }

  private static final class CountedHeaders implements HttpHeadersFactory {
    @Override
    public HttpHeaders newHeaders() {
      return new DefaultHttpHeaders() {
        @Override
        public HttpHeaders add(CharSequence name, Object value) {
          if (size() >= MAX_HEADERS) {
            throw new TooLongHttpHeaderException();
          }
          return super.add(name, value);
        }
      };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
      return newHeaders();
    }
  }
}
