import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** The kernel's count of traffic. */
final class Kernel {
  /** IPv4, and TCP with timestamps. */
  private static final int HEADER_BYTES = 52;

  private Kernel() {}

  /** As IP packets, both ways, on the open connections to a port. */
  static long bytesThrough(int port) throws IOException {
    String filter = "sport = :%1$d or dport = :%1$d".formatted(port);
    Process ss = new ProcessBuilder("ss", "-tinH", filter).start();
    String listing = new String(ss.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return sum("bytes_sent", listing) + HEADER_BYTES * sum("segs_out", listing);
  }

  private static long sum(String counter, String listing) {
    return Pattern.compile("\\b" + counter + ":(\\d+)")
        .matcher(listing)
        .results()
        .mapToLong(found -> Long.parseLong(found.group(1)))
        .sum();
  }
}
