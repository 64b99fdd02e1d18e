package obligo.testbed.bench.gauge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import obligo.cli.report.Traffic;
import org.jspecify.annotations.Nullable;

/**
 * What the kernel says has left some UDP ports, as IP packets. Their sockets keep no count, so this
 * takes a counter in nftables, and root. Its table filters nothing, and the kernel removes it when
 * the {@code nft} that owns it ends, as that does with this process.
 */
final class DatagramCounter implements AutoCloseable {
  private static final Pattern BYTES = Pattern.compile("counter packets \\d+ bytes (\\d+)");

  private final String table = "obligo_bench_" + ProcessHandle.current().pid();
  private final @Nullable Process owner;

  DatagramCounter(Set<Integer> ports) {
    owner = start(ports.stream().map(String::valueOf).collect(Collectors.joining(", ")));
  }

  private @Nullable Process start(String ports) {
    String definition =
        "table inet %s { flags owner; chain sent { type filter hook output priority 0;"
                .formatted(table)
            + " udp sport { %s } counter; }; }\n".formatted(ports);
    try {
      Process nft = nft("-i").redirectOutput(Redirect.DISCARD).start();
      nft.getOutputStream().write(definition.getBytes(UTF_8));
      nft.getOutputStream().flush();
      return nft;
    } catch (IOException _) {
      return null;
    }
  }

  /** The total so far, as monitoring bytes, unless this machine cannot count it. */
  Optional<Traffic> look() throws InterruptedException {
    try {
      Process nft = nft("list table inet " + table).start();
      Matcher counter = BYTES.matcher(new String(nft.getInputStream().readAllBytes(), UTF_8));
      return nft.waitFor() == 0 && counter.find()
          ? Optional.of(new Traffic(0, Long.parseLong(counter.group(1)), 0))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static ProcessBuilder nft(String argument) {
    return new ProcessBuilder("nft", argument).redirectError(Redirect.DISCARD);
  }

  @Override
  public void close() {
    if (owner != null) {
      owner.destroy();
    }
  }
}
