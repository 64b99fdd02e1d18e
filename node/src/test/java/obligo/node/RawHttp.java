package obligo.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import obligo.formats.Json;

/** A client that sends exactly the bytes that it is given, which no HTTP library would. */
public final class RawHttp implements AutoCloseable {
  private static final int PATIENCE_MS = 20_000;

  /** The headers' names are in lower case. A body of unknown length is left unread. */
  public record Answer(int status, Map<String, String> headers, String body) {
    /** Checks that this is a problem with that status, and returns its detail. */
    public String problem(int expected) {
      assertThat(status).as(body).isEqualTo(expected);
      assertThat(headers).containsEntry("content-type", "application/problem+json");
      return Json.parse(body).get("detail").text();
    }
  }

  private final Socket socket;
  private final InputStream in;

  public RawHttp(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(PATIENCE_MS);
    in = new BufferedInputStream(socket.getInputStream());
  }

  /** A request's line and headers, with a token. */
  public static String head(String methodAndPath, String token, String... more) {
    StringBuilder head = new StringBuilder(methodAndPath).append(" HTTP/1.1\r\nHost: a\r\n");
    head.append("Authorization: Bearer ").append(token).append("\r\n");
    for (String header : more) {
      head.append(header).append("\r\n");
    }
    return head.append("\r\n").toString();
  }

  public RawHttp send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return this;
  }

  public RawHttp endOutput() throws IOException {
    socket.shutdownOutput();
    return this;
  }

  /** Reads only the first line of an answer. */
  public int status() throws IOException {
    return Integer.parseInt(line().split(" ", -1)[1]);
  }

  public Answer answer() throws IOException {
    int status = status();
    Map<String, String> headers = new HashMap<>();
    for (String line = line(); !line.isEmpty(); line = line()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
    }
    int length = Integer.parseInt(headers.getOrDefault("content-length", "0"));
    return new Answer(status, headers, new String(in.readNBytes(length), ISO_8859_1));
  }

  /** Whatever comes until the server closes the connection. A reset counts as nothing more. */
  public String rest() throws IOException {
    try {
      return new String(in.readAllBytes(), ISO_8859_1);
    } catch (SocketException reset) {
      return "";
    }
  }

  private String line() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException("the server closed the connection");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
