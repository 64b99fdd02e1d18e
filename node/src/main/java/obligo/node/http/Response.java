package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import obligo.node.net.ConnectionLimit;
import org.jspecify.annotations.Nullable;

/** The answer to one request, as the request's thread writes it. */
final class Response {
  private static final int CHUNK_BYTES = 64 << 10;

  /** With only one, the writer and the event loop would take turns, at half the speed. */
  private static final int CHUNKS_IN_FLIGHT = 3;

  /** The most that a stream holds, for a client that does not read. */
  static final int STREAM_BYTES = (CHUNKS_IN_FLIGHT + 2) * CHUNK_BYTES;

  private final Channel channel;
  private final HttpHeaders headers = new DefaultHttpHeaders();
  private @Nullable ChannelFuture lastWrite;
  private @Nullable OutputStream stream;

  Response(Channel channel) {
    this.channel = channel;
  }

  void setHeader(String name, String value) {
    headers.set(name, value);
  }

  String remoteHost() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "unknown";
  }

  boolean begun() {
    return lastWrite != null;
  }

  /** Sends a whole answer, and does not wait for it to go. */
  void send(int status, String contentType, byte[] body) {
    headers.set(HttpHeaderNames.CONTENT_TYPE, contentType);
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    write(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(body),
            headers,
            EmptyHttpHeaders.INSTANCE));
  }

  void send(Problem problem) {
    problem.headers().forEach(headers::set);
    send(problem.status(), "application/problem+json", (problem.json() + "\n").getBytes(UTF_8));
  }

  /**
   * Begins an answer of unknown length. Only a few chunks are on their way at a time, so writing
   * blocks while the client does not read.
   */
  OutputStream stream(String contentType) {
    headers.set(HttpHeaderNames.CONTENT_TYPE, contentType);
    write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, headers));
    stream = new BufferedOutputStream(new Chunks(), CHUNK_BYTES);
    return stream;
  }

  /** Tells the client that a stream is complete. */
  void finish() throws IOException {
    if (stream != null) {
      stream.flush();
      write(LastHttpContent.EMPTY_LAST_CONTENT);
    }
  }

  /** Waits until the socket has taken all that was written, or the connection has closed. */
  void awaitSent() throws IOException {
    if (lastWrite != null) {
      await(lastWrite);
    }
  }

  /** Closes the connection, from any thread. */
  void abort() {
    ConnectionLimit.closeAtOnce(channel);
  }

  private static void await(ChannelFuture write) throws IOException {
    if (!write.awaitUninterruptibly().isSuccess()) {
      throw new IOException("the client has gone", write.cause());
    }
  }

  private void write(HttpObject part) {
    lastWrite = channel.writeAndFlush(part);
  }

  private final class Chunks extends OutputStream {
    private final Queue<ChannelFuture> inFlight = new ArrayDeque<>();

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int from = offset, end = offset + length; from < end; from += CHUNK_BYTES) {
        byte[] chunk = Arrays.copyOfRange(bytes, from, Math.min(end, from + CHUNK_BYTES));
        if (inFlight.size() == CHUNKS_IN_FLIGHT) {
          await(inFlight.remove());
        }
        inFlight.add(channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(chunk))));
      }
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void flush() throws IOException {
      if (!channel.isActive()) {
        throw new IOException("the client has gone");
      }
    }
  }
}
