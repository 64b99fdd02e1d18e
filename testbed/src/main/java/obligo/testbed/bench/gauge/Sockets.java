package obligo.testbed.bench.gauge;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import obligo.cli.report.Traffic;
import obligo.node.deployment.Deployment;

/**
 * What the kernel says that some processes have sent, as IP packets, by the kind of port. A socket
 * that closes loses what it sent since the last look. For one thread.
 */
final class Sockets {
  /** IPv4, and TCP with timestamps. */
  private static final int HEADER_BYTES = 52;

  private static final Pattern SOCKET =
      Pattern.compile("(\\S+:(\\d+) +\\S+:(\\d+)) +users:\\S*?pid=(\\d+),(.*)");
  private static final Pattern BYTES = Pattern.compile("\\bbytes_sent:(\\d+)");
  private static final Pattern SEGMENTS = Pattern.compile("\\bsegs_out:(\\d+)");

  private final Set<Integer> monitoringPorts;
  private final Set<Integer> copyPorts;
  private Map<String, Long> lastSeen = Map.of();
  private Traffic total = Traffic.ZERO;

  Sockets(Set<Integer> monitoringPorts, Set<Integer> copyPorts) {
    this.monitoringPorts = monitoringPorts;
    this.copyPorts = copyPorts;
  }

  static Sockets of(Deployment deployment) {
    var ports = deployment.processes().stream().map(process -> process.ports()).toList();
    return new Sockets(
        ports.stream().map(its -> its.monitoring()).collect(Collectors.toSet()),
        ports.stream().map(its -> its.copy()).collect(Collectors.toSet()));
  }

  /** The total so far, unless this machine has no {@code ss}. It counts no messages. */
  Optional<Traffic> look(Set<Long> pids) throws InterruptedException {
    try {
      Process ss =
          new ProcessBuilder("ss", "-tinpHO")
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      String listing = new String(ss.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return ss.waitFor() == 0 ? Optional.of(add(listing, pids)) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  Traffic add(String listing, Set<Long> pids) {
    Map<String, Long> seen = new HashMap<>();
    for (Matcher socket = SOCKET.matcher(listing); socket.find(); ) {
      if (pids.contains(Long.valueOf(socket.group(4)))) {
        String ends = socket.group(1).replaceAll(" +", " ");
        long sent =
            number(BYTES, socket.group(5)) + HEADER_BYTES * number(SEGMENTS, socket.group(5));
        long before = lastSeen.getOrDefault(ends, 0L);
        long news = sent < before ? sent : sent - before;
        seen.put(ends, sent);
        total =
            total.plus(
                new Traffic(
                    0,
                    uses(monitoringPorts, socket) ? news : 0,
                    uses(copyPorts, socket) ? news : 0));
      }
    }
    lastSeen = seen;
    return total;
  }

  private static boolean uses(Set<Integer> ports, Matcher socket) {
    return ports.contains(Integer.valueOf(socket.group(2)))
        || ports.contains(Integer.valueOf(socket.group(3)));
  }

  private static long number(Pattern counter, String details) {
    Matcher found = counter.matcher(details);
    return found.find() ? Long.parseLong(found.group(1)) : 0;
  }
}
